package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

const sampleRecordCount = 3000

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getSampleValue(index int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%04d", index), 1000) }

// writeSampleBackup writes a backup of one shard that spans several batches.
func writeSampleBackup(t *testing.T) string {
	machines := make([]topology.Machine, 3)
	for index := range machines {
		requireNoError(t, machines[index].UnmarshalText(fmt.Appendf(nil, "host-%d.invalid", index)))
	}
	world, err := topology.BuildWorld([]topology.RegionSpecification{{Name: "europe", ShardCount: 1, Machines: machines}})
	requireNoError(t, err)
	directory, file := t.TempDir(), ShardFile{DataFormatVersion: 1, AppliedIndex: 42}
	requireNoError(t, file.write(directory, func(visit func(key, value []byte) error) (err error) {
		for index := range sampleRecordCount {
			err = errors.Join(err, visit(fmt.Appendf(nil, "s%04d", index), getSampleValue(index)))
		}
		return err
	}))
	requireNoError(t, saveDescription(directory, Manifest{FormatVersion: fullFormatVersion, Shards: []ShardFile{file}}, world))
	return directory
}

func TestShardRoundTrip(t *testing.T) {
	opened, err := Open(writeSampleBackup(t))
	requireNoError(t, err)
	records, batchCount := kv.NewMemory(), 0
	index, err := opened.readShard(0, func(batch *kv.Batch) error {
		batchCount++
		records.Apply(batch)
		return nil
	})
	if err != nil || index != 42 || batchCount != 2 {
		t.Fatalf("readShard returned index=%d and %v after %d batches; expected index=42 after 2", index, err, batchCount)
	}
	for index := range sampleRecordCount {
		if value, _ := records.Get(fmt.Appendf(nil, "s%04d", index)); !bytes.Equal(value, getSampleValue(index)) {
			t.Fatalf("record %d differs", index)
		}
	}
}

func TestDamagedBackupIsRefused(t *testing.T) {
	replace := func(old, replacement string) func([]byte) []byte {
		return func(data []byte) []byte { return bytes.Replace(data, []byte(old), []byte(replacement), 1) }
	}
	cases := []struct {
		name, file string
		change     func([]byte) []byte
		expected   string
	}{
		{"flipped bit", "0.0.zst", func(data []byte) []byte { data[len(data)/2] ^= 1; return data }, "0.0.zst"},
		{"truncated file", "0.0.zst", func(data []byte) []byte { return data[:len(data)/2] }, "0.0.zst"},
		{"empty file", "0.0.zst", func([]byte) []byte { return nil }, "but the manifest has"},
		{"newer backup", manifestName, replace("format_version = 1", "format_version = 3"), "format_version=3"},
		{"newer records", manifestName, replace("data_format_version = 1", "data_format_version = 99"), "data_format_version=99"},
		{"other shard", manifestName, replace("shard = 0", "shard = 1"), "are not the 1 shards"},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			directory := writeSampleBackup(t)
			path := filepath.Join(directory, testCase.file)
			data, err := os.ReadFile(path)
			requireNoError(t, errors.Join(err, os.WriteFile(path, testCase.change(data), 0o600)))
			opened, err := Open(directory)
			if err == nil {
				_, err = opened.readShard(0, func(*kv.Batch) error { return nil })
			}
			if err == nil || !strings.Contains(err.Error(), testCase.expected) {
				t.Errorf("the error is %v; expected it to contain %q", err, testCase.expected)
			}
		})
	}
}

func TestRestoreNeedsSameLayoutAndNewEpoch(t *testing.T) {
	opened, err := Open(writeSampleBackup(t))
	requireNoError(t, err)
	world := opened.NewWorld()
	requireNoError(t, opened.CheckWorld(world))
	world.Regions = topology.Layout{{Name: "europe", ShardCount: 2}}
	if opened.CheckWorld(world) == nil || opened.CheckWorld(opened.World) == nil {
		t.Error("CheckWorld accepted another shard count or the original epoch")
	}
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(wire.AppendBytes(wire.AppendBytes(nil, "key"), "value"))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected := wire.NewDecoder(data)
		err := decodeRecords(bufio.NewReader(bytes.NewReader(data)), func(key, value []byte) error {
			if !bytes.Equal(key, expected.ReadBytes()) || !bytes.Equal(value, expected.ReadBytes()) {
				t.Errorf("%x decoded to key %x and value %x", data, key, value)
			}
			return nil
		})
		if err == nil && expected.Len() > 0 {
			t.Errorf("%x decoded without its last %d bytes", data, expected.Len())
		}
	})
}
