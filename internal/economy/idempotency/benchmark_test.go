package idempotency

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

func measureDirectoryBytes(b *testing.B, directory string) (sizeBytes int64) {
	err := filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(entry.Name()) == ".sst" {
			// A compaction may have deleted the file.
			if info, err := entry.Info(); err == nil {
				sizeBytes += info.Size()
			}
		}
		return err
	})
	if err != nil {
		b.Fatal(err)
	}
	return sizeBytes
}

// BenchmarkLookup reads keys that have left memory from a real store of 6M keys.
func BenchmarkLookup(b *testing.B) {
	const checkpointCount, keysPerCheckpoint = 6, 1_000_000
	for _, isOpaque := range []bool{false, true} {
		b.Run(map[bool]string{false: "uuidv7", true: "opaque"}[isOpaque], func(b *testing.B) {
			directory := b.TempDir()
			disk, err := storage.Open(directory, storage.Options{})
			if err != nil {
				b.Fatal(err)
			}
			defer disk.Close()
			random, table, now := rand.New(rand.NewPCG(1, 2)), New(), testStart
			makeKey := func(now hlc.Timestamp) command.KeyID {
				if isOpaque {
					return makeOpaqueKey(random)
				}
				return makeTimedKey(now, random)
			}
			var storedKeys []command.KeyID
			for range checkpointCount {
				for index := range keysPerCheckpoint {
					now += 7
					table.Advance(now, now)
					key := makeKey(now)
					if insertFinal(table, key, now/2000*2000); index%16 == 0 {
						storedKeys = append(storedKeys, key)
					}
				}
				if err := errors.Join(disk.Store.Write(nil, writeCheckpoint(table)), disk.Store.Flush()); err != nil {
					b.Fatal(err)
				}
			}
			table.Advance(now.Add(time.Hour), now.Add(time.Hour))
			table.Advance(now.Add(2*time.Hour), now.Add(2*time.Hour))
			for name, expected := range map[string]Status{"present": StatusFinal, "absent": StatusNew} {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						key := storedKeys[random.IntN(len(storedKeys))]
						if expected == StatusNew {
							key.Low = random.Uint64()
						}
						if _, status, err := findRecord(table, disk.Store, key); status != expected || err != nil {
							b.Fatalf("status=%d err=%v, expected status=%d", status, err, expected)
						}
					}
					b.ReportMetric(float64(measureDirectoryBytes(b, directory))/(checkpointCount*keysPerCheckpoint), "disk-B/key")
				})
			}
		})
	}
}
