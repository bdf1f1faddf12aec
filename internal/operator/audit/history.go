package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/trail"
)

// recentWriteAge is far below the retention of keys, so the key of a write of that age has not expired.
const recentWriteAge = time.Hour

// historyAudit covers the records that the hash of a replica's state and ledger does not:
// idempotency keys, provenance, closed listings and trades, and any further kind of history.
type historyAudit struct {
	keys idempotency.StoreSummary
	// hashes is keyed by the description of a kind of record.
	hashes map[string]uint64
	// provenance sums the copies of unique items' entries, which are never pruned.
	provenance ledger.Totals
	// provenanceCount has those copies, and retainedProvenanceCount the ones from firstPageSequence on.
	provenanceCount, retainedProvenanceCount, firstPageSequence uint64
	archive                                                     economy.ArchiveSummary
	// storedActions is the operator trail in the store, and expectedActions according to the state.
	storedActions, expectedActions trail.Summary
}

func (h *historyAudit) addRecord(key, value []byte) error {
	if isKeyRecord, err := h.keys.AddRecord(key, value); isKeyRecord {
		return err
	}
	var kind string
	switch {
	case ledger.IsPageKey(key):
		h.firstPageSequence = cmp.Or(h.firstPageSequence, ledger.GetFirstSequence(value))
		return nil
	case ledger.IsItemKey(key):
		kind = "item_provenance"
		if h.provenanceCount++; ledger.GetFirstSequence(value) >= h.firstPageSequence {
			h.retainedProvenanceCount++
		}
		if err := ledger.VisitPage(value, h.provenance.AddEntry); err != nil {
			return err
		}
	case trail.IsStoredKey(key):
		kind = "operator_trail"
		h.storedActions.AddRecord(value)
	case ledger.IsTotalsKey(key):
		kind = "ledger_totals"
	case economy.IsArchiveKey(key):
		kind = "closed_listings_and_trades"
		h.archive.AddKey(key)
	case len(key) > 0 && key[0] == kv.SpaceHistory:
		kind = "other_history"
	default:
		return nil
	}
	if h.hashes == nil {
		h.hashes = map[string]uint64{}
	}
	h.hashes[kind] += economy.HashRecord(key, value)
	return nil
}

func (h *historyAudit) formatHashes() map[string]string {
	formatted := map[string]string{"idempotency_keys": formatHash(h.keys.GetHash())}
	for kind, hash := range h.hashes {
		formatted[kind] = formatHash(hash)
	}
	return formatted
}

func formatHash(hash uint64) string { return fmt.Sprintf("%016x", hash) }

// listDifferentKinds returns the sorted kinds of which two results of formatHashes differ.
func listDifferentKinds(a, b map[string]string) []string {
	union := maps.Clone(a)
	maps.Copy(union, b)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(union)), func(kind string) bool { return a[kind] == b[kind] })
}

// isKeyedWrite reports whether only a command with an idempotency key on the entry's own shard makes such an entry.
func isKeyedWrite(entry *ledger.Entry) bool {
	return entry.Kind == ledger.KindSent || entry.Kind == ledger.KindListed || entry.Kind == ledger.KindMint && entry.Reference == 0
}

// checkHistory needs no other replica, so it also applies to a backup.
func (s *replicaAudit) checkHistory() {
	keys := &s.history.keys
	for _, loss := range keys.ListLosses() {
		s.addViolation("%s", loss)
	}
	// The keys of cluster version 1 are not counted.
	if writtenAt := s.replay.lastKeyedWrite; keys.GetKeyCount() == 0 && writtenAt != 0 && writtenAt.Add(recentWriteAge) >= s.timestamp {
		s.addViolation("the store has no idempotency key, but the ledger has a write at timestamp=%d", writtenAt)
	}
	if keys.GetPendingCount() < s.pendingHoldCount {
		s.addViolation("the store has %d pending idempotency keys for %d pending requests", keys.GetPendingCount(), s.pendingHoldCount)
	}
	if stored, expected := s.history.storedActions, s.history.expectedActions; stored != expected {
		s.addViolation("the operator trail has %d actions with hash=%x, expected %d with hash=%x", stored.Count, stored.Hash, expected.Count, expected.Hash)
	}
	if err := s.retained.CheckSegments(); err != nil {
		s.addViolation("%v", err)
	}
	s.checkProvenance()
}

func (s *replicaAudit) checkProvenance() {
	violationCount := len(s.violations)
	provenance := map[uint32]ledger.AssetTotals{}
	for _, totals := range s.history.provenance.ListAssets() {
		provenance[totals.Asset] = totals
	}
	for _, expected := range s.replay.totals.ListAssets() {
		asset := s.catalog.GetAsset(catalog.AssetID(expected.Asset))
		if actual := provenance[expected.Asset]; asset != nil && asset.Kind == catalog.KindUnique && actual != expected {
			s.addViolation("asset=%s: the provenance of its items sums to %+v, but the ledger to %+v", asset.Name, actual, expected)
		}
	}
	if len(s.violations) > violationCount {
		return
	}
	// Lost records can cancel in those sums.
	if storedCount, expected := s.history.provenanceCount, s.retained.GetItemRecordCount(); storedCount < expected {
		s.addViolation("the store has %d of at least %d provenance records", storedCount, expected)
	} else if storedCount, expected := s.history.retainedProvenanceCount, s.replay.itemEntryCount; storedCount < expected {
		s.addViolation("the store has %d provenance records for the ledger's %d entries of unique items", storedCount, expected)
	}
}
