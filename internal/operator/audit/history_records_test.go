package audit

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
)

// A replica without its stored idempotency keys executes retries again once it leads (G4),
// and a backup is taken from one replica. The same holds for the provenance of unique items.
func TestLossOfStoredHistoryOfAReplicaIsFound(t *testing.T) {
	steps := runTransfer(t)
	for name, prefix := range map[string][]byte{"idempotency keys": {kv.SpaceHistory, 'K'}, "item provenance": {kv.SpaceHistory, 'U'}} {
		var deletion kv.Batch
		deletedCount := 0
		err := scanRecords(steps.debited, func(key, _ []byte) error {
			if bytes.HasPrefix(key, prefix) {
				deletion.Delete(key)
				deletedCount++
			}
			return nil
		})
		if err != nil || deletedCount == 0 {
			t.Fatalf("%s: deleted_count=%d with error=%v; expected some records", name, deletedCount, err)
		}
		damaged := steps.debited.Clone()
		damaged.Apply(&deletion)
		if report := runAudit(t, steps.beforeCredit, steps.debited, damaged); report.ViolationCount == 0 {
			t.Errorf("%s: a replica lacks all %d records, and the audit reports no violation: %+v", name, deletedCount, report.Replicas)
		}
	}
}

// newAgedShard returns a shard with every kind of history, of which the ledger has pruned the first part.
// It takes a checkpoint after every checkpointInterval steps, and returns the final one.
func newAgedShard(t *testing.T, version format.Version, checkpointInterval int) *kv.Memory {
	east, stepCount := newTestShard(t, 0), 0
	east.version = version
	applyStep := func(text string, arguments ...any) uint64 {
		request := &sunreachv1.WriteRequest{}
		if err := prototext.Unmarshal(fmt.Appendf(nil, `player: "east:1" `+text, arguments...), request); err != nil {
			t.Fatal(err)
		}
		reference := east.applyWrite(request).Reference
		if stepCount++; stepCount%checkpointInterval == 0 {
			east.takeCheckpoint()
		}
		return reference
	}
	const mintFormat = `mint {reason: "test" amounts {asset: %q quantity: 1}}`
	for round, delay := range []time.Duration{0, 160 * time.Hour, 10 * time.Hour, 2 * time.Hour} {
		east.advanceTime(delay)
		for range 3 {
			applyStep(mintFormat, "gold")
		}
		applyStep(`idempotency_key: "receipt-%d" `+mintFormat, round, "gold")
		serial := applyStep(mintFormat, "sunblade")
		listingID := applyStep(`create_listing {item {asset: "sunblade" quantity: 1 serial: %d} currency: "gold" unit_price: 1 duration_ms: 3600000}`, serial)
		applyStep(`cancel_listing {listing_id: %d}`, listingID)
	}
	if firstSequence, _ := east.state.Ledger().GetRange(); firstSequence == 1 {
		t.Fatal("the ledger has pruned nothing")
	}
	return east.takeCheckpoint()
}

func deleteRecords(t *testing.T, records *kv.Memory, prefixes ...string) *kv.Memory {
	var deletion kv.Batch
	for _, prefix := range prefixes {
		err := kv.ScanPrefix(records, []byte(prefix), func(suffix, _ []byte) error {
			deletion.Delete(append([]byte(prefix), suffix...))
			return nil
		})
		if err != nil || deletion.SizeBytes() == 0 {
			t.Fatal(errors.Join(err, fmt.Errorf("no record has prefix=%q", prefix)))
		}
	}
	damaged := records.Clone()
	damaged.Apply(&deletion)
	return damaged
}

func listRecordKeys(t *testing.T, records *kv.Memory, prefixes ...string) (keys []string) {
	err := scanRecords(records, func(key, _ []byte) error {
		if slices.Contains(prefixes, string(key[:2])) {
			keys = append(keys, string(key))
		}
		return nil
	})
	for _, prefix := range prefixes {
		if err != nil || !slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, prefix) }) {
			t.Fatalf("no record has prefix=%q: error=%v", prefix, err)
		}
	}
	return keys
}

func TestHistoryOfReplicasIsComparedWhateverTheirCheckpoints(t *testing.T) {
	west := newTestShard(t, 1).takeCheckpoint()
	for _, version := range []format.Version{format.Version1, format.Latest} {
		first, second := newAgedShard(t, version, 1), newAgedShard(t, version, 1000)
		if violations := runAudit(t, west, first, second, newAgedShard(t, version, 5)).Violations; len(violations) > 0 {
			t.Fatalf("version=%d: intact replicas have violations=%q", version, violations)
		}
		for _, key := range listRecordKeys(t, first, "hK", "hT", "hU", "hL", "ha", "sE", "sB", "sG") {
			if report := runAudit(t, west, second, deleteRecords(t, first, key)); report.ViolationCount == 0 {
				t.Errorf("version=%d: the loss of key=%q is no violation", version, key)
			}
		}
		extended := first.Clone()
		extended.Set([]byte{kv.SpaceHistory, 0}, []byte("value"))
		if violations := runAudit(t, west, first, extended).Violations; len(violations) != 1 || !strings.Contains(violations[0], "different other_history") {
			t.Errorf("version=%d: an additional record has violations=%q", version, violations)
		}
	}
}

// A backup has one replica of each shard.
func TestLossOfHistoryIsFoundWithoutAnotherReplica(t *testing.T) {
	west, east, released := newTestShard(t, 1).takeCheckpoint(), newAgedShard(t, format.Latest, 1), newAgedShard(t, format.Version1, 1)
	for _, key := range listRecordKeys(t, east, "hK", "hT", "hU", "hL", "ho", "sB", "sG", "so") {
		if report := runAudit(t, west, deleteRecords(t, east, key)); report.ViolationCount == 0 {
			t.Errorf("the loss of key=%q is no violation", key)
		}
	}
	for expected, prefixes := range map[string][]string{"has no idempotency key": {"hK", "hT"}, "the provenance of its items": {"hU"}} {
		if violations := runAudit(t, west, deleteRecords(t, released, prefixes...)).Violations; len(violations) != 1 || !strings.Contains(violations[0], expected) {
			t.Errorf("version=1 without prefixes=%q has violations=%q; expected %q", prefixes, violations, expected)
		}
	}
}
