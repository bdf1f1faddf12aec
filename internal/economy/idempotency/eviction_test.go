package idempotency

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestKeysEvictedByTheirCountAreNeverNew(t *testing.T) {
	random, table, store := rand.New(rand.NewPCG(1, 2)), New(), kv.NewMemory()
	table.limits.generationKeyCount = 10
	var keys []command.KeyID
	for now := testStart; len(keys) < 40; now = now.Add(100 * time.Millisecond) {
		table.Advance(now, now)
		keys = append(keys, makeTimedKey(now, random))
		insertFinal(table, keys[len(keys)-1], now)
		store.Apply(writeCheckpoint(table))
		for _, key := range keys {
			if _, status, err := findRecord(table, store, key); err != nil || status != StatusFinal {
				t.Fatalf("after %d keys, key=%x has status=%d err=%v, expected StatusFinal", len(keys), key, status, err)
			}
		}
	}
	if _, status := table.Check(keys[0], nil); status != StatusNeedsLookup {
		t.Errorf("the oldest key has status=%d without evidence, expected StatusNeedsLookup", status)
	}
}

// listLosses summarizes the records of store, apart from those with skippedPrefix.
func listLosses(t *testing.T, store *kv.Memory, skippedPrefix keyPrefix) string {
	t.Helper()
	var summary StoreSummary
	if err := kv.ScanRange(store, []byte{0}, []byte{0xff}, func(key, value []byte) (err error) {
		if keyPrefix(key) != skippedPrefix {
			_, err = summary.AddRecord(key, value)
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return strings.Join(summary.ListLosses(), "; ")
}

func TestKeyCountsSurviveRestartsUntilTheirKeysExpire(t *testing.T) {
	const bucketDuration = (bucketGenerationCount << generationTimeBits) * time.Millisecond
	bucketStart := testStart - testStart%hlc.Timestamp(bucketDuration.Microseconds())
	random, store := rand.New(rand.NewPCG(1, 2)), kv.NewMemory()
	restartAndInsert := func(now hlc.Timestamp, keys ...command.KeyID) {
		table, err := Load(store)
		if err != nil {
			t.Fatal(err)
		}
		table.Advance(now, now)
		for _, key := range keys {
			table.InsertFinal(key, Origin{HasAccount: true}, &command.Result{Timestamp: now})
		}
		store.Apply(writeCheckpoint(table))
	}
	requireLosses := func(skippedPrefix keyPrefix, expected string) {
		t.Helper()
		if losses := listLosses(t, store, skippedPrefix); losses != expected {
			t.Errorf("without the records of prefix=%q, losses=%q, expected %q", skippedPrefix, losses, expected)
		}
	}
	restartAndInsert(bucketStart, makeOpaqueKey(random), makeTimedKey(bucketStart, random), makeTimedKey(bucketStart-1000, random))
	restartAndInsert(bucketStart+1, makeTimedKey(bucketStart, random), makeOpaqueKey(random))
	requireLosses(keyPrefix{}, "")
	requireLosses(individualPrefix, "the store has 0 of the 2 opaque idempotency keys")

	// The earlier bucket has expired, and the later one is about to.
	restartAndInsert(bucketStart.Add(DefaultRetention))
	requireLosses(keyPrefix{}, "")
	requireLosses(generationPrefix, "the store has 0 of the 2 idempotency keys dated in the 70 minutes from "+bucketStart.Time().UTC().Format("2006-01-02 15:04 UTC"))
	restartAndInsert(bucketStart.Add(DefaultRetention + 5*time.Minute))
	requireLosses(keyPrefix{}, "")
}

func TestMalformedPageIsAnError(t *testing.T) {
	key, table := makeTimedKey(testStart, rand.New(rand.NewPCG(1, 2))), New()
	table.Advance(testStart, testStart)
	insertFinal(table, key, testStart)
	row := table.generations[0].chunks[0]
	row = row[:generationKeySizeBytes+1+int(row[generationKeySizeBytes])]
	oversized := append(append(row[:generationKeySizeBytes:generationKeySizeBytes], maxRowSizeBytes), make([]byte, maxRowSizeBytes)...)
	store := kv.NewMemory()
	store.Apply(writeCheckpoint(table))
	for name, page := range map[string][]byte{"truncated key": row[:5], "truncated record": row[:len(row)-1], "oversized record": oversized} {
		store.Set(makePageKey(generationPrefix, pageID{setNumber: getGeneration(key), position: 0xffff}), page)
		if _, err := Load(store); err == nil {
			t.Errorf("Load accepted a page with a %s", name)
		}
	}
}
