package inventory

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/records"
)

const (
	recordCorrection = 'e'
	// correctionPruningInterval is the number of rows between two removals of those whose entries are pruned.
	correctionPruningInterval = 1024
)

// correctionTable has a row for each ledger.Entry.Corrects of a compensation
// from format.Version2 on. Each has the ledger's next sequence number at
// that time. Row 0, which is no entry, has that of the upgrade from format.Version1.
type correctionTable struct{ records.Table[uint64] }

func (c *correctionTable) register(store *records.Store) {
	c.Register(store, recordCorrection, records.Codec[uint64]{
		Append: func(buffer []byte, source *records.Row[uint64]) []byte {
			return records.AppendIntegers(buffer, source.Value)
		},
		Load: func(decoder *wire.Decoder, target *records.Row[uint64]) { target.Value = decoder.ReadUvarint() },
	})
}

// BeginVersion2 records which ledger entries may have been corrected without a row.
func (r *Rules) BeginVersion2() {
	if nextSequence := r.Holdings.Ledger.GetView().NextSequence; nextSequence > 1 {
		r.corrections.Insert(0).Value = nextSequence
	}
}

// IsUpgradedFromVersion1 reports whether the shard had ledger entries when it left format.Version1.
func (r *Rules) IsUpgradedFromVersion1() bool { return r.corrections.Find(0) != nil }

// mayHaveUnrecordedCorrection reports whether only the ledger tells if the entry was corrected.
func (r *Rules) mayHaveUnrecordedCorrection(sequence uint64) bool {
	upgrade := r.corrections.Find(0)
	return upgrade != nil && sequence < upgrade.Value
}

func (r *Rules) recordCorrection(corrects uint64) {
	view := r.Holdings.Ledger.GetView()
	r.corrections.Insert(corrects).Value = view.NextSequence
	if r.corrections.Len()%correctionPruningInterval != 0 {
		return
	}
	var pruned []*records.Row[uint64]
	for row := range r.corrections.All {
		// Another shard may retain its entry for longer.
		if row.Value <= view.FirstSequence && row.Key == topology.GetObjectSequence(row.Key) {
			pruned = append(pruned, row)
		}
	}
	for _, row := range pruned {
		r.corrections.Remove(row)
	}
}
