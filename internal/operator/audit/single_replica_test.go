package audit

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
)

// requireLoss audits records as a shard's only replica, with and without keys.
func requireLoss(t *testing.T, records *kv.Memory, expected string, keys ...string) {
	t.Helper()
	west := newTestShard(t, 1).takeCheckpoint()
	if violations := runAudit(t, west, records).Violations; len(violations) > 0 {
		t.Fatalf("the intact replica has violations=%q", violations)
	}
	if violations := runAudit(t, west, deleteRecords(t, records, keys...)).Violations; !strings.Contains(strings.Join(violations, "\n"), expected) {
		t.Errorf("without keys=%q: violations=%q, expected %q", keys, violations, expected)
	}
}

// Each sword of newAgedShard has three records: its mint, and its listing and return, which cancel. Only the first sword's entries are pruned.
func TestLostProvenanceThatCancelsIsFound(t *testing.T) {
	current, released := newAgedShard(t, format.Latest, 1), newAgedShard(t, format.Version1, 1)
	requireLoss(t, current, "provenance records", listRecordKeys(t, current, "hU")[1:3]...)
	requireLoss(t, released, "provenance records", listRecordKeys(t, released, "hU")[4:6]...)
}

func TestLostClosedListingIsFound(t *testing.T) {
	for _, version := range []format.Version{format.Version1, format.Latest} {
		records := newAgedShard(t, version, 1)
		keys := listRecordKeys(t, records, "ha")
		for _, key := range keys[len(keys)-3:] {
			requireLoss(t, records, "neither open nor stored", key)
		}
	}
}

func TestLostKeyIsFoundUntilItExpires(t *testing.T) {
	for startMinute := range 7 {
		east := newTestShard(t, 0)
		east.advanceTime(time.Duration(10*startMinute) * time.Minute)
		east.mintAsset("east:1", "gold", 1)
		east.advanceTime(24*time.Hour - time.Minute)
		records := east.takeCheckpoint()
		requireLoss(t, records, "idempotency keys dated", listRecordKeys(t, records, "hK")...)
	}
}

// Version 1 recorded nothing from which one replica could tell how many keys it should have.
func TestPartialLossOfVersion1KeysIsFound(t *testing.T) {
	records := newAgedShard(t, format.Version1, 1)
	west, damaged := newTestShard(t, 1).takeCheckpoint(), deleteRecords(t, records, listRecordKeys(t, records, "hT")[0])
	if violations := runAudit(t, west, records, damaged).Violations; len(violations) != 1 || !strings.Contains(violations[0], "replicas differ") {
		t.Errorf("the audit of two replicas has violations=%q, expected that they differ", violations)
	}
	var failure error
	if runAudit(t, west, damaged).ViolationCount == 0 {
		failure = errors.New("the audit of one replica passes without one key of version 1")
	}
	expectedfailure.Require(t, "K22", failure)
}
