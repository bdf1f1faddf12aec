package repair

import (
	"bytes"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// repairableKeys are those that a replica can lose and keep its identity.
var repairableKeys = replicastore.AllHistory.Add(catchup.ArchiveKeys)

// ListRepairableRanges returns keys of the store whose loss costs no replica its vote.
func (n *Node) ListRepairableRanges() (repairable kv.Ranges, err error) {
	for _, replica := range n.replicas {
		state := replica.group.GetState()
		if state.isEmpty() {
			continue
		}
		sealed, err := n.config.History.ListSealedRanges(&replicastore.Reader{Source: n.config.Store, Prefix: state.Prefix})
		if err != nil {
			return nil, err
		}
		for _, keys := range sealed.Add(catchup.ArchiveKeys) {
			repairable = repairable.Add(replicastore.AddPrefix(state.Prefix, keys))
		}
	}
	return repairable, nil
}

// MarkLostRanges turns the store's lost ranges into the missing history of reader's generation, whose checkpoint is at applied.
// It reports false if the replica has lost more than sealed history and archived log.
func (n *Node) MarkLostRanges(reader *replicastore.Reader, applied replicastore.Position, storeRanges kv.Ranges) (isRepairable bool, err error) {
	prefix := reader.Prefix
	var lost kv.Ranges
	for _, keys := range storeRanges {
		if !keys.Overlaps(kv.NewPrefixRange(prefix...)) {
			continue
		}
		if !bytes.HasPrefix(keys.Lower, prefix) || !bytes.HasPrefix(keys.Upper, prefix) {
			return false, nil
		}
		lost = lost.Add(replicastore.ExtendToUnits(n.config.History, replicastore.RemovePrefix(keys)))
	}
	if len(lost.Subtract(repairableKeys...)) > 0 {
		return false, nil
	}
	if lost = lost.Subtract(catchup.ArchiveKeys); len(lost) == 0 {
		return true, nil
	}
	sealed, err := n.config.History.ListSealedRanges(reader)
	if err != nil {
		return false, err
	}
	if unsealed := lost.Subtract(sealed...); len(unsealed) > 0 {
		if isRestored, err := n.restoreUnsealedHistory(prefix, applied, unsealed); !isRestored || err != nil {
			return false, err
		} else if lost = lost.Subtract(unsealed...); len(lost) == 0 {
			return true, nil
		}
	}
	missing, err := replicastore.LoadMissingHistory(reader)
	if err != nil {
		return false, err
	}
	if missing == nil {
		missing = &replicastore.MissingHistory{}
	}
	// The missing ranges are emptied, because a unit that was begun may no longer be the first of one.
	missing.Ranges, missing.Index = missing.RestartUnits(n.config.History).Ranges.Add(lost...), applied.Index
	batch := missing.ToBatch()
	for _, keys := range missing.Ranges {
		batch.DeleteRange(keys.Lower, keys.Upper)
	}
	return true, n.config.Store.Write(prefix, batch)
}

// restoreUnsealedHistory reports whether a salvage copy of the same checkpoint had all of unsealed intact.
// A table's bounds can include such history although its damaged block has only sealed records.
func (n *Node) restoreUnsealedHistory(prefix []byte, applied replicastore.Position, unsealed kv.Ranges) (bool, error) {
	for _, source := range slices.Backward(n.config.SalvageCopies) {
		reader, batch := &replicastore.Reader{Source: exactReader{source}, Prefix: prefix}, &kv.Batch{}
		metadata, metadataError := replicastore.LoadMetadata(reader)
		excised, err := storage.LoadLostRanges(exactReader{source})
		isIntact := metadataError == nil && err == nil && metadata.Applied == applied && replicastore.CheckOwner(exactReader{source}, n.config.Node, n.config.Environment.GetWorld()) == nil
		for _, keys := range unsealed {
			batch.DeleteRange(keys.Lower, keys.Upper)
			storeKeys := replicastore.AddPrefix(prefix, keys)
			isIntact = isIntact && !slices.ContainsFunc(excised, storeKeys.Overlaps) && reader.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
				batch.Set(key, value)
				return true
			}) == nil
		}
		if isIntact {
			return true, n.config.Store.Write(prefix, batch)
		}
	}
	return false, nil
}
