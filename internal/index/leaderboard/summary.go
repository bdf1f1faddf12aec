package leaderboard

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// floorRank is the regional rank below which a shard leaves entries out of its
// summary. It keeps a region's summaries small however many shards it has. The
// margin over MaxEntryCount covers leaders that fall between two summaries.
const floorRank = 2 * MaxEntryCount

const (
	// regionEntryCount is divided among a region's shards. Each sends its share
	// whatever the floor, so up to 16 shards always send a whole leaderboard.
	regionEntryCount = 16 * MaxEntryCount
	// cutoffFlag marks the Metric of a board that has only a cutoff: the best entry
	// that a summary has left out of the board without the flag.
	cutoffFlag Metric = 0x80
)

// SummaryOptions say which entries a shard can leave out of its summary.
type SummaryOptions struct {
	// Floors are the decoded floors of the shard's region.
	Floors           Rankings
	RegionShardCount int
}

// Rankings has the entries of each board, in rank order.
type Rankings map[Board][]Entry

// EncodeFloors encodes the entry at floorRank of each board that has one, as a
// summary. r is the merge of one region's summaries.
func (r Rankings) EncodeFloors() []byte {
	var floors []byte
	for board, entries := range r {
		if len(entries) >= floorRank && board.Metric&cutoffFlag == 0 {
			floors = appendBoard(floors, board, entries[floorRank-1:floorRank])
		}
	}
	return floors
}

func appendBoard(summary []byte, board Board, entries []Entry) []byte {
	summary = binary.AppendUvarint(append(summary, byte(board.Metric)), uint64(board.Currency))
	summary = binary.AppendUvarint(summary, uint64(len(entries)))
	for _, entry := range entries {
		summary = binary.AppendUvarint(binary.AppendUvarint(summary, entry.Player.Account), uint64(entry.Score))
	}
	return summary
}

// EncodeSummary encodes the shard's entries that are likely to matter. It returns false
// if the Tracker has lost track of the top entries, until it is replaced after a rescan.
func (t *Tracker) EncodeSummary(options SummaryOptions) ([]byte, bool) {
	var summary []byte
	for _, set := range t.sets {
		if set.hasFewerThan(MaxEntryCount) {
			return nil, false
		}
		entries := set.listTopEntries()
		count := len(entries)
		if floors := options.Floors[set.board]; len(floors) > 0 {
			for count > min(regionEntryCount/options.RegionShardCount, MaxEntryCount) && compareEntries(entries[count-1], floors[0]) > 0 {
				count--
			}
		}
		summary = appendBoard(summary, set.board, entries[:count])
		if count < min(len(entries), MaxEntryCount) {
			summary = appendBoard(summary, Board{set.board.Currency, set.board.Metric | cutoffFlag}, entries[count:count+1])
		}
	}
	return summary, true
}

// DecodeSummary parses a summary that EncodeSummary or EncodeFloors wrote in region.
func DecodeSummary(summary []byte, region topology.RegionID) (Rankings, error) {
	rankings := Rankings{}
	decoder := wire.NewDecoder(summary)
	for decoder.Len() > 0 {
		board := Board{Metric: Metric(decoder.ReadUint8()), Currency: catalog.AssetID(decoder.ReadUvarint())}
		entries := make([]Entry, decoder.ReadCount())
		for index := range entries {
			entries[index] = Entry{Player: topology.PlayerID{Region: region, Account: decoder.ReadUvarint()}, Score: int64(decoder.ReadUvarint())}
		}
		rankings[board] = entries
	}
	return rankings, decoder.Err()
}

// IsComplete reports whether no entry that belongs on a leaderboard was left out of
// the merged summaries. That happens when most leaders fall at once, until the floors have followed.
func (r Rankings) IsComplete() bool {
	for board, cutoffs := range r {
		if board.Metric&cutoffFlag == 0 || len(cutoffs) == 0 {
			continue
		}
		entries := r[Board{board.Currency, board.Metric &^ cutoffFlag}]
		if len(entries) < MaxEntryCount || compareEntries(cutoffs[0], entries[MaxEntryCount-1]) < 0 {
			return false
		}
	}
	return true
}

// Merge combines the rankings of disjoint sets of players. Only the first
// MaxEntryCount entries of each board are a leaderboard.
func Merge(parts []Rankings) Rankings {
	merged := Rankings{}
	for _, part := range parts {
		for board, entries := range part {
			merged[board] = mergeEntries(merged[board], entries)
		}
	}
	return merged
}

// mergeEntries returns the best floorRank entries of two lists in rank order.
func mergeEntries(first, second []Entry) []Entry {
	merged := make([]Entry, min(len(first)+len(second), floorRank))
	for index := range merged {
		if len(first) == 0 || len(second) > 0 && compareEntries(second[0], first[0]) < 0 {
			first, second = second, first
		}
		merged[index], first = first[0], first[1:]
	}
	return merged
}
