package backup

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

func changeFile(t *testing.T, path string, change func([]byte) []byte) {
	t.Helper()
	data, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, os.WriteFile(path, change(data), 0o600)))
}

func TestEveryDamagedByteOfTheDescriptionIsRefused(t *testing.T) {
	directory := writeSampleBackup(t)
	for _, name := range []string{manifestName, worldName} {
		path := filepath.Join(directory, name)
		original, err := os.ReadFile(path)
		requireNoError(t, err)
		for offset := range original {
			flipped := slices.Clone(original)
			flipped[offset] ^= 2
			for _, damaged := range [][]byte{flipped, original[:offset]} {
				requireNoError(t, os.WriteFile(path, damaged, 0o600))
				if _, err := Open(directory); err == nil {
					t.Fatalf("Open accepted %s with damage at offset=%d", name, offset)
				}
			}
		}
		requireNoError(t, os.WriteFile(path, original, 0o600))
	}
}

// writeLedgerBackup writes a backup of a shard whose ledger has 2,000 entries for each of amounts. base may be nil.
func writeLedgerBackup(t *testing.T, world *topology.World, base *Backup, amounts ...int64) (*Backup, error) {
	records, entries, batch := kv.NewMemory(), ledger.New(), &kv.Batch{}
	records.Apply(economy.NewGenesis(0, world.Regions, catalog.GetDefault()))
	for index := range 2000 * len(amounts) {
		entries.Append(&ledger.Entry{Kind: ledger.KindMint, Account: uint64(index), Asset: 1, Amount: amounts[index/2000]}, nil)
	}
	for entries.BeginCheckpoint(batch); !entries.ContinueCheckpoint(); {
	}
	records.Apply(batch)
	readRecords := func(visit func(key, value []byte) error) error {
		return kv.ScanRange(records, []byte{0}, []byte{math.MaxUint8}, visit)
	}
	directory, formatVersion := t.TempDir(), fullFormatVersion
	file := ShardFile{DataFormatVersion: uint32(format.Latest), AppliedIndex: uint64(len(amounts))}
	if base == nil {
		requireNoError(t, file.write(directory, readRecords))
	} else {
		shards, err := base.listBaseShards(t.Context(), world)
		if formatVersion = incrementalFormatVersion; err == nil {
			err = file.writeIncrement(directory, shards[0], readRecords)
		}
		if err != nil {
			return nil, err
		}
	}
	requireNoError(t, saveDescription(directory, Manifest{FormatVersion: formatVersion, Shards: []ShardFile{file}}, world))
	return Open(directory)
}

// writeIncrementalBackup returns a backup with two ledger files, whose entries have the amounts 1 and 2.
func writeIncrementalBackup(t *testing.T) *Backup {
	sample, err := Open(writeSampleBackup(t))
	requireNoError(t, err)
	full, err := writeLedgerBackup(t, sample.NewWorld(), nil, 1)
	requireNoError(t, err)
	incremental, err := writeLedgerBackup(t, full.World, full, 1, 2)
	requireNoError(t, err)
	return incremental
}

func TestDamagedDescriptionWithoutChecksumsIsRefused(t *testing.T) {
	for _, testCase := range []struct {
		file     string
		change   func([]byte) []byte
		expected string
	}{
		{worldName, slices.Clone[[]byte], "<nil>"},
		{worldName, func(data []byte) []byte { return bytes.Replace(data, []byte("europe"), []byte("eurore"), 1) }, "the shard has regions="},
		{manifestName, func(data []byte) []byte { return data[:bytes.LastIndex(data, []byte("[["))] }, "the ledger's pages have size_bytes="},
	} {
		directory := writeIncrementalBackup(t).directory
		changeFile(t, filepath.Join(directory, manifestName), func(data []byte) []byte { return data[bytes.Index(data, []byte("format_version")):] })
		changeFile(t, filepath.Join(directory, testCase.file), testCase.change)
		opened, err := Open(directory)
		requireNoError(t, err)
		if _, err := opened.readShard(0, func(*kv.Batch) error { return nil }); !strings.Contains(fmt.Sprint(err), testCase.expected) {
			t.Errorf("%s: error = %v, expected %q", testCase.file, err, testCase.expected)
		}
	}
}

func TestBaseMustBeIntactAndOfTheSameHistory(t *testing.T) {
	base := writeIncrementalBackup(t)
	_, err := writeLedgerBackup(t, base.World, base, 1, 2, 3)
	requireNoError(t, err)
	if _, err := writeLedgerBackup(t, base.World, base, 1, 5, 3); !strings.Contains(fmt.Sprint(err), "does not continue that of the base") {
		t.Errorf("with another history: error = %v, expected a refusal", err)
	}
	changeFile(t, getLedgerPath(base.directory, 0, base.Shards[0].LedgerFiles[0]), func(data []byte) []byte {
		data[len(data)/2] ^= 1
		return data
	})
	if _, err := writeLedgerBackup(t, base.World, base, 1, 2, 3); !strings.Contains(fmt.Sprint(err), "read the base") {
		t.Errorf("with a flipped bit: error = %v, expected a refusal", err)
	}
}
