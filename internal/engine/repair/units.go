package repair

import (
	"errors"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// unitMerge adds records from partial copies of units to those in stored. It runs off the event loop.
type unitMerge struct {
	layout replicastore.HistoryLayout
	stored kv.Reader
	// recordsByUnit is keyed by a unit's prefix.
	recordsByUnit map[string]replicastore.Records
}

func (m *unitMerge) addRecord(unit, key, value []byte) {
	if m.recordsByUnit == nil {
		m.recordsByUnit = map[string]replicastore.Records{}
	}
	m.recordsByUnit[string(unit)] = m.recordsByUnit[string(unit)].Append(key, value)
}

// writeUnits adds to batch the replacement of each unit that has got a record.
func (m *unitMerge) writeUnits(batch *kv.Batch) error {
	for _, unit := range slices.Sorted(maps.Keys(m.recordsByUnit)) {
		records, keys := m.recordsByUnit[unit], kv.NewPrefixRange([]byte(unit)...)
		scanError := m.stored.Scan(keys.Lower, keys.Upper, func(key, value []byte) bool {
			records = records.Append(key, value)
			batch.Delete(key)
			return true
		})
		if err := errors.Join(scanError, m.layout.MergeUnit(records.All, batch)); err != nil {
			return err
		}
	}
	return nil
}

// deleteMergedRecords adds to batch the deletion of what a salvage has merged into the missing units of response, whose
// source divides them differently. A salvage merges only rows that the source has, so it suffices to read from its first unit to its last.
func deleteMergedRecords(config *Config, prefix []byte, response *Response, missing kv.Ranges, batch *kv.Batch) error {
	var units kv.Range
	addKey := func(key, _ []byte) {
		if unit := config.History.GetUnitPrefix(key); unit != nil {
			if units.Upper = unit; units.Lower == nil {
				units.Lower = unit
			}
		}
	}
	addKey(response.Keys.Lower, nil)
	if err := response.Records.Visit(addKey); err != nil {
		return err
	} else if addKey(response.Keys.Upper, nil); units.Lower == nil {
		return nil
	}
	units.Upper = kv.GetPrefixEnd(units.Upper)
	stored := &replicastore.Reader{Source: config.Store, Prefix: prefix}
	for _, keys := range missing.Intersect(response.Keys).Intersect(units) {
		if err := stored.Scan(keys.Lower, keys.Upper, func(key, _ []byte) bool {
			if config.History.GetUnitPrefix(key) != nil {
				batch.Delete(key)
			}
			return true
		}); err != nil {
			return err
		}
	}
	return nil
}
