// Command raft-log-in-pebble compares the two places for the shared Raft log:
// Pebble, with one key per entry, and the recycled-file log that Sunreach uses.
// journal/raft-log.md has the results.
//
//	go run ./experiments/raft-log-in-pebble -directory /var/tmp
package main

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sulvane/sunreach/internal/base/cputime"
	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

const (
	shardCount = 6
	// retainedBytes is how much log accumulates before it is truncated.
	retainedBytes = 128 << 20
	maxCycleCount = 4000
	maxTotalBytes = 512 << 20
)

// raftLog stores one entry for each shard in a cycle, durably.
type raftLog interface {
	appendCycle(index uint64, entries []byte) error
	truncateBelow(index uint64) error
	Close() error
}

type recycledLog struct {
	*wal.Log
	segment uint64
}

func openRecycledLog(directory string) (raftLog, error) {
	opened, err := wal.Open(vfs.Default, directory, wal.Options{})
	return &recycledLog{Log: opened}, err
}

// appendCycle prepares the next segment inline; a node does so in the background.
func (l *recycledLog) appendCycle(_ uint64, entries []byte) error {
	segment, err := l.Append(entries)
	if err != nil || segment == l.segment {
		return err
	}
	l.segment = segment
	return l.Recycle(0)
}

func (l *recycledLog) truncateBelow(uint64) error { return l.Recycle(l.segment) }

type pebbleLog struct{ *pebble.DB }

func openPebbleLog(directory string) (raftLog, error) {
	options := &pebble.Options{MemTableSize: 64 << 20, FormatMajorVersion: pebble.FormatNewest, Logger: quietLogger{pebble.DefaultLogger}}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	database, err := pebble.Open(directory, options)
	return pebbleLog{database}, err
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func formatEntryKey(shard int, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(shard)}, index)
}

func (l pebbleLog) appendCycle(index uint64, entries []byte) (err error) {
	batch, entrySizeBytes := l.NewBatch(), len(entries)/shardCount
	for shard := range shardCount {
		err = errors.Join(err, batch.Set(formatEntryKey(shard, index), entries[shard*entrySizeBytes:][:entrySizeBytes], nil))
	}
	return errors.Join(err, batch.Commit(pebble.Sync), batch.Close())
}

func (l pebbleLog) truncateBelow(index uint64) (err error) {
	for shard := range shardCount {
		err = errors.Join(err, l.DeleteRange(formatEntryKey(shard, 0), formatEntryKey(shard, index), pebble.NoSync))
	}
	return err
}

// measureLog returns the CPU time per cycle, background work included, and the
// sorted latencies of the appends.
func measureLog(open func(string) (raftLog, error), parent string, cycleSizeBytes int) (time.Duration, []time.Duration, error) {
	directory, err := os.MkdirTemp(parent, "raft-log-")
	if err != nil {
		return 0, nil, err
	}
	defer os.RemoveAll(directory)
	measured, err := open(directory)
	if err != nil {
		return 0, nil, err
	}
	entries := make([]byte, cycleSizeBytes)
	_, err = rand.Read(entries)
	latencies := make([]time.Duration, min(maxCycleCount, maxTotalBytes/cycleSizeBytes))
	cpuBefore := cputime.GetProcessTime()
	for index := 0; index < len(latencies) && err == nil; index++ {
		startedAt := time.Now()
		err = measured.appendCycle(uint64(index), entries)
		latencies[index] = time.Since(startedAt)
		if (index+1)%(retainedBytes/cycleSizeBytes) == 0 {
			err = errors.Join(err, measured.truncateBelow(uint64(index)))
		}
	}
	err = errors.Join(err, measured.Close())
	slices.Sort(latencies)
	return (cputime.GetProcessTime() - cpuBefore) / time.Duration(len(latencies)), latencies, err
}

func main() {
	directory := flag.String("directory", os.TempDir(), "parent of the temporary data, on the disk to measure")
	flag.Parse()
	candidates := []struct {
		name string
		open func(string) (raftLog, error)
	}{{"pebble", openPebbleLog}, {"recycled", openRecycledLog}}
	for _, cycleSizeBytes := range []int{1536, 132 << 10} {
		for range 3 {
			for _, candidate := range candidates {
				cpuTime, latencies, err := measureLog(candidate.open, *directory, cycleSizeBytes)
				if err != nil {
					log.Fatal(err)
				}
				fmt.Printf("%-8s cycle_bytes=%-6d cpu_us=%-4d p50_us=%-5d p99_us=%d\n", candidate.name, cycleSizeBytes,
					cpuTime.Microseconds(), latencies[len(latencies)/2].Microseconds(), latencies[len(latencies)*99/100].Microseconds())
			}
		}
	}
}
