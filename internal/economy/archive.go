package economy

import (
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// archiveMarkCount is the number of pruning steps per retention period.
const archiveMarkCount = 16

// archiveMark has the last IDs that were assigned at some time.
type archiveMark struct {
	timestamp                      hlc.Timestamp
	listingSequence, tradeSequence uint64
}

// pruneArchive deletes the objects that were created so long ago that they
// have been closed for the ledger's retention.
func (s *State) pruneArchive() {
	rules, marks := s.context.Catalog.GetRules(), s.archiveMarks
	retention := rules.LedgerRetention + rules.MaxListingDuration
	if len(marks) > 0 && s.context.Clock.Now < marks[len(marks)-1].timestamp.Add(retention/archiveMarkCount) {
		return
	}
	for ; len(marks) > 0 && marks[0].timestamp.Add(retention) <= s.context.Clock.GetRetentionTime(); marks = marks[1:] {
		s.deleteArchiveRange(objectid.Listing, marks[0].listingSequence)
		s.deleteArchiveRange(objectid.Trade, marks[0].tradeSequence)
	}
	lastSequences := &s.context.IDs.LastSequences
	s.archiveMarks = append(marks, archiveMark{s.context.Clock.Now, lastSequences[objectid.Listing], lastSequences[objectid.Trade]})
}

func (s *State) deleteArchiveRange(kind objectid.Kind, lastSequence uint64) {
	s.context.Records.DeleteArchived(objectid.New(s.context.Shard, kind, 0), objectid.New(s.context.Shard, kind, lastSequence+1))
}
