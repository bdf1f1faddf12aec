package leaderboard

import (
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// floorRank is the regional rank below which a shard leaves entries out of its
// summary. It keeps a region's summaries small however many shards it has. The
// margin over MaxEntryCount covers leaders that fall between two summaries.
const floorRank = 2 * MaxEntryCount

// Rankings has the entries of each board, in rank order.
type Rankings map[Board][]Entry

// EncodeFloors encodes the entry at floorRank of each board that has one, as a
// summary. r is the merge of one region's summaries.
func (r Rankings) EncodeFloors() []byte {
	var floors []byte
	for board, entries := range r {
		if len(entries) >= floorRank {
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

// EncodeSummary encodes the shard's entries that can matter, given the decoded
// floors of its region. It returns false if the Tracker has lost track of the
// top entries, until it is replaced after a rescan.
func (t *Tracker) EncodeSummary(floors Rankings) ([]byte, bool) {
	var summary []byte
	for _, set := range t.sets {
		if set.hasFewerThan(MaxEntryCount) {
			return nil, false
		}
		floor := lowestEntry
		if entries := floors[set.board]; len(entries) > 0 {
			floor = entries[0]
		}
		entries := set.listEntries(floor)
		summary = appendBoard(summary, set.board, entries[:min(len(entries), floorRank)])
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

// Merge combines the rankings of disjoint sets of players. Only the first
// MaxEntryCount entries of each board are a leaderboard.
func Merge(parts []Rankings) Rankings {
	merged := Rankings{}
	for _, part := range parts {
		for board, entries := range part {
			merged[board] = append(merged[board], entries...)
		}
	}
	for board, entries := range merged {
		slices.SortFunc(entries, compareEntries)
		merged[board] = entries[:min(len(entries), floorRank)]
	}
	return merged
}
