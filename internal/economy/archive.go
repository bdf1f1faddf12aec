package economy

import (
	"iter"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// archiveMarkCount is the number of pruning steps per retention period.
const archiveMarkCount = 16

// archiveMark has the last IDs up to which all objects were closed at some time.
// In format.Version1 it has the last IDs that were assigned.
type archiveMark struct {
	timestamp                      hlc.Timestamp
	listingSequence, tradeSequence uint64
}

// pruneArchive deletes the objects that have been closed for as long as a ledger
// entry or a result can name them.
func (s *State) pruneArchive() {
	rules, marks := s.context.Catalog.GetRules(), s.archiveMarks
	retention := max(rules.LedgerRetention, rules.KeyRetention)
	if s.context.Superseded.PrunesOpenObjects {
		retention = rules.LedgerRetention + rules.MaxListingDuration
	}
	if len(marks) > 0 && s.context.Clock.Now < marks[len(marks)-1].timestamp.Add(retention/archiveMarkCount) {
		return
	}
	for ; len(marks) > 0 && marks[0].timestamp.Add(retention) <= s.context.Clock.GetRetentionTime(); marks = marks[1:] {
		s.deleteArchiveRange(objectid.Listing, marks[0].listingSequence)
		s.deleteArchiveRange(objectid.Trade, marks[0].tradeSequence)
	}
	lastSequences := s.context.IDs.LastSequences
	if !s.context.Superseded.PrunesOpenObjects {
		for _, openIDs := range [...]iter.Seq[uint64]{s.listings.OpenIDs, s.visitOpenTradesAndOrders} {
			for id := range openIDs {
				kind := objectid.GetKind(id)
				lastSequences[kind] = min(lastSequences[kind], objectid.GetSequence(id)-1)
			}
		}
	}
	s.archiveMarks = append(marks, archiveMark{s.context.Clock.Now, lastSequences[objectid.Listing], lastSequences[objectid.Trade]})
}

func (s *State) deleteArchiveRange(kind objectid.Kind, lastSequence uint64) {
	s.context.Records.DeleteArchived(objectid.New(s.context.Shard, kind, 0), objectid.New(s.context.Shard, kind, lastSequence+1))
}

// visitOpenTradesAndOrders iterates over the IDs of objectid.Trade, which orders share, that are not archived yet.
func (s *State) visitOpenTradesAndOrders(yield func(uint64) bool) {
	for id := range s.trades.OpenIDs {
		if !yield(id) {
			return
		}
	}
	s.orders.Orders.OpenIDs(yield)
}
