package economy

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// archiveMarkCount is the number of pruning steps per retention period.
const archiveMarkCount = 16

// archive holds closed listings and trades. They are only read, so they leave
// memory with the next checkpoint.
type archive struct {
	// next and running have the records of the checkpoints of the same names.
	next, running archiveGeneration
	// marks is in ascending order.
	marks []archiveMark
}

type archiveGeneration struct {
	// offsets locates each length-prefixed record in data.
	offsets map[uint64]int
	data    []byte
}

// reset keeps the memory, unless a burst made it far larger than usual.
func (g *archiveGeneration) reset() {
	const maxRetainedSizeBytes = 4 << 20
	if cap(g.data) > maxRetainedSizeBytes {
		*g = archiveGeneration{}
	}
	clear(g.offsets)
	g.data = g.data[:0]
}

// archiveMark has the last IDs that were assigned at some time.
type archiveMark struct {
	timestamp                      hlc.Timestamp
	listingSequence, tradeSequence uint64
}

func (s *State) archiveObject(id uint64, record []byte) {
	generation := &s.archive.next
	if generation.offsets == nil {
		generation.offsets = map[uint64]int{}
	}
	generation.offsets[id] = len(generation.data)
	generation.data = wire.AppendBytes(generation.data, record)
	s.checkpoint.next.Set(formatArchiveKey(id), record)
}

// findRecord returns nil unless the record of id is still in memory.
func (a *archive) findRecord(id uint64) []byte {
	for _, generation := range [...]*archiveGeneration{&a.next, &a.running} {
		if offset, isFound := generation.offsets[id]; isFound {
			decoder := wire.NewDecoder(generation.data[offset:])
			return decoder.ReadBytes()
		}
	}
	return nil
}

// pruneArchive deletes the objects that were created so long ago that they
// have been closed for the ledger's retention.
func (s *State) pruneArchive() {
	rules, marks := s.catalog.GetRules(), s.archive.marks
	retention := rules.LedgerRetention + rules.MaxListingDuration
	if len(marks) > 0 && s.clock.Now < marks[len(marks)-1].timestamp.Add(retention/archiveMarkCount) {
		return
	}
	for ; len(marks) > 0 && marks[0].timestamp.Add(retention) <= s.clock.GetRetentionTime(); marks = marks[1:] {
		s.deleteArchiveRange(objectListing, marks[0].listingSequence)
		s.deleteArchiveRange(objectTrade, marks[0].tradeSequence)
	}
	s.archive.marks = append(marks, archiveMark{s.clock.Now, s.lastSequences[objectListing], s.lastSequences[objectTrade]})
}

func (s *State) deleteArchiveRange(kind objectKind, lastSequence uint64) {
	s.checkpoint.next.DeleteRange(formatArchiveKey(s.formatObjectID(kind, 0)), formatArchiveKey(s.formatObjectID(kind, lastSequence+1)))
}

func formatArchiveKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 10), kv.SpaceHistory, recordArchive), id)
}
