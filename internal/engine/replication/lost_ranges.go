package replication

import (
	"bytes"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/platform/storage"
)

// repairableKeys are those that a replica can lose and keep its identity.
var repairableKeys = allHistory.Add(kv.NewPrefixRange(archivePagePrefix...))

// ListRepairableRanges returns keys of the store whose loss costs no replica its vote.
func (h *Host) ListRepairableRanges() (repairable kv.Ranges, err error) {
	if !h.hasVersion2() {
		return nil, nil
	}
	for _, group := range h.groups {
		reader := group.data.reader
		if reader == nil {
			continue
		}
		sealed, err := h.config.History.ListSealedRanges(reader)
		if err != nil {
			return nil, err
		}
		for _, keys := range sealed.Add(kv.NewPrefixRange(archivePagePrefix...)) {
			repairable = repairable.Add(kv.Range{Lower: slices.Concat(reader.prefix, keys.Lower), Upper: slices.Concat(reader.prefix, keys.Upper)})
		}
	}
	return repairable, nil
}

// markLostRanges turns the store's lost ranges into the replica's missing history.
// It reports false if the replica has lost more than sealed history and archived log.
func (h *Host) markLostRanges(data *replicaData, storeRanges kv.Ranges) (isRepairable bool, err error) {
	prefix := data.reader.prefix
	var lost kv.Ranges
	for _, keys := range storeRanges {
		if !keys.Overlaps(kv.NewPrefixRange(prefix...)) {
			continue
		}
		if !bytes.HasPrefix(keys.Lower, prefix) || !bytes.HasPrefix(keys.Upper, prefix) {
			return false, nil
		}
		lost = lost.Add(extendToUnits(h.config.History, kv.Range{Lower: keys.Lower[prefixSizeBytes:], Upper: keys.Upper[prefixSizeBytes:]}))
	}
	if len(lost.Subtract(repairableKeys...)) > 0 {
		return false, nil
	}
	// A gap in the archive only makes the replica that needs it ask for a snapshot.
	if lost = lost.Subtract(kv.NewPrefixRange(archivePagePrefix...)); len(lost) == 0 {
		return true, nil
	}
	sealed, err := h.config.History.ListSealedRanges(data.reader)
	if err != nil {
		return false, err
	}
	if unsealed := lost.Subtract(sealed...); len(unsealed) > 0 {
		if isRestored, err := h.restoreUnsealedHistory(data, unsealed); !isRestored || err != nil {
			return false, err
		} else if lost = lost.Subtract(unsealed...); len(lost) == 0 {
			return true, nil
		}
	}
	missing, err := loadMissingHistory(data.reader)
	if err != nil {
		return false, err
	}
	if missing == nil {
		missing = &missingHistory{}
	}
	// The missing ranges are emptied, because a unit that was begun may no longer be the first of one.
	missing.restartUnits(h.config.History)
	missing.ranges, missing.index = missing.ranges.Add(lost...), data.applied.index
	batch := missing.toBatch()
	for _, keys := range missing.ranges {
		batch.DeleteRange(keys.Lower, keys.Upper)
	}
	return true, h.config.Store.Write(prefix, batch)
}

// restoreUnsealedHistory reports whether a salvage copy of the same checkpoint had all of unsealed intact.
// A table's bounds can include such history although its damaged block has only sealed records.
func (h *Host) restoreUnsealedHistory(data *replicaData, unsealed kv.Ranges) (bool, error) {
	prefix := data.reader.prefix
	for _, source := range slices.Backward(h.config.SalvageCopies) {
		reader, batch := &prefixReader{source: exactReader{source}, prefix: prefix}, &kv.Batch{}
		metadata, metadataError := loadCheckpointMetadata(reader)
		excised, err := storage.LoadLostRanges(exactReader{source})
		isIntact := metadataError == nil && err == nil && metadata.applied == data.applied && CheckOwner(exactReader{source}, h.config.Node, h.world) == nil
		for _, keys := range unsealed {
			batch.DeleteRange(keys.Lower, keys.Upper)
			storeKeys := kv.Range{Lower: slices.Concat(prefix, keys.Lower), Upper: slices.Concat(prefix, keys.Upper)}
			isIntact = isIntact && !slices.ContainsFunc(excised, storeKeys.Overlaps) && reader.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
				batch.Set(key, value)
				return true
			}) == nil
		}
		if isIntact {
			return true, h.config.Store.Write(prefix, batch)
		}
	}
	return false, nil
}

func extendToUnits(layout HistoryLayout, keys kv.Range) kv.Range {
	if unit := layout.GetUnitPrefix(keys.Lower); unit != nil {
		keys.Lower = unit
	}
	if unit := layout.GetUnitPrefix(keys.Upper); unit != nil && !slices.Equal(unit, keys.Upper) {
		keys.Upper = kv.GetPrefixEnd(unit)
	}
	return keys
}
