package economy_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// A golden replay is a log that a released version recorded, with the hashes of
// what that version made of it. Every later binary must reproduce them, because
// it may replay such a log, or share a shard with that version. The files under
// testdata/golden are append-only; TestRecordGoldenReplay adds a version.

const (
	goldenDirectory = "testdata/golden"
	// goldenBlockLength is the number of entries per checkpoint and line of hashes.
	goldenBlockLength = 64
)

// goldenShard is the input of one shard.
type goldenShard struct {
	ID      topology.ShardID
	Genesis map[string][]byte
	Entries [][]byte
}

func readGoldenLog(t *testing.T, path string) (shards []goldenShard) {
	compressed, err := os.ReadFile(path)
	economytest.RequireNoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	economytest.RequireNoError(t, err)
	economytest.RequireNoError(t, gob.NewDecoder(reader).Decode(&shards))
	return shards
}

// goldenHashes accumulates the hashes of one block. It names each field, so
// that a field which a later version adds does not change them.
type goldenHashes struct{ results, changes, outbox, records uint64 }

func extendHash(hash *uint64, values ...any) { *hash = xxhash.Sum64(fmt.Appendln(nil, *hash, values)) }

func (h *goldenHashes) addEntry(state *economy.State, output *economy.Output) {
	for _, result := range output.Results {
		extendHash(&h.results, result.Append(nil))
	}
	for _, completion := range output.Completions {
		extendHash(&h.results, completion.KeyID.High, completion.KeyID.Low, completion.Result.Append(nil))
	}
	extendHash(&h.changes, int64(output.Timestamp), output.HasBacklogMessages, int64(state.GetNextDeadline()))
	for _, image := range output.ListingChanges {
		extendHash(&h.changes, image.Append(nil), image.Attributes)
	}
	for _, change := range output.ScoreChanges {
		extendHash(&h.changes, change.Account, uint64(change.Asset), uint8(change.Kind), change.Previous, change.Value)
	}
	for _, row := range output.PriceChanges {
		extendHash(&h.changes, row.Append(nil))
	}
	for _, totals := range state.GetTotals() {
		extendHash(&h.changes, uint64(totals.Asset), totals.GetHeld().String())
	}
	var sum uint64 // The order of channels is unspecified.
	for channel := range state.Outbox().NonEmptyChannels() {
		for sequence, encoded := range state.Outbox().Messages(channel.Destination, channel.Lane) {
			sum += economy.HashRecord(fmt.Appendln(nil, uint16(channel.Destination), uint8(channel.Lane), sequence), encoded)
		}
	}
	extendHash(&h.outbox, sum)
}

// replayGoldenShard returns a line of hashes for each block. If isReloaded, the
// state is loaded again from each checkpoint. Otherwise each checkpoint runs
// during the next block.
func replayGoldenShard(t *testing.T, shard goldenShard, isReloaded bool) (lines []string) {
	store := kv.NewMemory()
	for key, value := range shard.Genesis {
		store.Set([]byte(key), value)
	}
	state, err := economy.Load(shard.ID, store)
	economytest.RequireNoError(t, err)
	var output economy.Output
	for first := 0; first < len(shard.Entries); first += goldenBlockLength {
		var hashes goldenHashes
		if !isReloaded {
			state.BeginCheckpoint()
		}
		for offset, entry := range shard.Entries[first:min(first+goldenBlockLength, len(shard.Entries))] {
			state.Apply(uint64(first+offset+1), entry, &output)
			hashes.addEntry(state, &output)
		}
		if isReloaded {
			state.BeginCheckpoint()
		}
		if economytest.FinishCheckpoint(state, store); isReloaded {
			state, err = economy.Load(shard.ID, store)
			economytest.RequireNoError(t, err)
		}
		economytest.RequireNoError(t, store.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
			hashes.records += economy.HashRecord(key, value)
			return true
		}))
		lines = append(lines, fmt.Sprintf("shard=%s reloaded=%t first=%d results=%08x changes=%08x outbox=%08x records=%08x state=%08x",
			shard.ID, isReloaded, first+1, uint32(hashes.results), uint32(hashes.changes), uint32(hashes.outbox), uint32(hashes.records), uint32(state.GetHash())))
	}
	return lines
}

func replayGoldenLog(t *testing.T, shards []goldenShard) (lines []string) {
	for _, shard := range shards {
		lines = append(append(lines, replayGoldenShard(t, shard, false)...), replayGoldenShard(t, shard, true)...)
	}
	return lines
}

func requireGoldenLines(t *testing.T, actual, expected []string) {
	economytest.RequireEqual(t, "line count", len(actual), len(expected))
	for index := range expected {
		if actual[index] != expected[index] {
			t.Fatalf("the replay differs from the released version's:\n  actual %s\nexpected %s", actual[index], expected[index])
		}
	}
}

func TestGoldenReplays(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(goldenDirectory, "*.log.gz"))
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "a golden replay exists", len(paths) > 0, true)
	for _, path := range paths {
		name := strings.TrimSuffix(path, ".log.gz")
		t.Run(filepath.Base(name), func(t *testing.T) {
			t.Parallel()
			recorded, err := os.ReadFile(name + ".hashes")
			economytest.RequireNoError(t, err)
			remainingLines := strings.Split(strings.TrimSpace(string(recorded)), "\n")
			for _, shard := range readGoldenLog(t, path) {
				blockCount := (len(shard.Entries) + goldenBlockLength - 1) / goldenBlockLength
				for _, isReloaded := range []bool{false, true} {
					expected := remainingLines[:min(blockCount, len(remainingLines))]
					remainingLines = remainingLines[len(expected):]
					t.Run(fmt.Sprintf("shard=%s/reloaded=%t", shard.ID, isReloaded), func(t *testing.T) {
						t.Parallel()
						requireGoldenLines(t, replayGoldenShard(t, shard, isReloaded), expected)
					})
				}
			}
			economytest.RequireEqual(t, "count of recorded lines without a replayed block", len(remainingLines), 0)
		})
	}
}
