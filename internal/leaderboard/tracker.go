// Package leaderboard ranks players. A Tracker maintains one shard's top
// players from score changes and encodes them as a summary; Merge combines
// summaries. Each player is on one shard, so the merged ranking is exact.
package leaderboard

import (
	"cmp"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/catalog"
	"github.com/sulvane/sunreach/internal/topology"
)

const (
	// MaxEntryCount is the length of a leaderboard.
	MaxEntryCount = 100

	// A board keeps between rescanCandidateCount and maxCandidateCount
	// candidates, so that many leaders must fall before a rescan is needed.
	rescanCandidateCount = 3 * MaxEntryCount
	maxCandidateCount    = 20 * MaxEntryCount
)

// Metric is what a leaderboard ranks by. The values are part of the wire format.
type Metric uint8

// The metrics.
const (
	MetricBalance Metric = iota
	MetricSales
)

// Board identifies a leaderboard.
type Board struct {
	Currency catalog.AssetID
	Metric   Metric
}

// Entry is a player's positive score.
type Entry struct {
	Player topology.PlayerID
	Score  int64
}

// compareEntries orders by descending score, then by region and account.
func compareEntries(a, b Entry) int {
	if a.Score != b.Score {
		return cmp.Compare(b.Score, a.Score)
	}
	return cmp.Or(cmp.Compare(a.Player.Region, b.Player.Region), cmp.Compare(a.Player.Account, b.Player.Account))
}

// lowestEntry ranks at or below every Entry with a positive score.
var lowestEntry = Entry{Score: 1, Player: topology.PlayerID{Region: math.MaxUint8, Account: math.MaxUint64}}

// candidateSet holds exactly the players that rank at or above threshold.
type candidateSet struct {
	board     Board
	threshold Entry
	// scores is keyed by account, because a shard has the players of one region.
	scores map[uint64]int64
	region topology.RegionID
}

func (c *candidateSet) hasFewerThan(count int) bool {
	return c.threshold != lowestEntry && len(c.scores) < count
}

// listEntries returns the candidates that rank at or above floor, in rank order.
func (c *candidateSet) listEntries(floor Entry) []Entry {
	var entries []Entry
	for account, score := range c.scores {
		if entry := (Entry{topology.PlayerID{Region: c.region, Account: account}, score}); compareEntries(entry, floor) <= 0 {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, compareEntries)
	return entries
}

// Tracker holds the top players of one shard. An update costs one comparison
// unless it concerns a candidate. The zero value is empty and ready to use. It
// is not safe for concurrent use.
type Tracker struct {
	sets []candidateSet
}

// Update records that a player's score changed from previous to entry.Score. A
// scan passes zero for previous, and may interleave with changes.
func (t *Tracker) Update(board Board, entry Entry, previous int64) {
	set := t.getSet(board, entry.Player.Region)
	if max(entry.Score, previous) < set.threshold.Score {
		return
	}
	if compareEntries(entry, set.threshold) > 0 {
		if compareEntries(Entry{entry.Player, previous}, set.threshold) <= 0 {
			delete(set.scores, entry.Player.Account)
		}
		return
	}
	if set.scores[entry.Player.Account] = entry.Score; len(set.scores) > maxCandidateCount {
		entries := set.listEntries(lowestEntry)
		for _, evicted := range entries[maxCandidateCount/2:] {
			delete(set.scores, evicted.Player.Account)
		}
		set.threshold = entries[maxCandidateCount/2-1]
	}
}

func (t *Tracker) getSet(board Board, region topology.RegionID) *candidateSet {
	for index := range t.sets {
		if t.sets[index].board == board {
			return &t.sets[index]
		}
	}
	t.sets = append(t.sets, candidateSet{board, lowestEntry, map[uint64]int64{}, region})
	return &t.sets[len(t.sets)-1]
}

// NeedsRescan reports whether so many candidates have fallen below a threshold
// that a new Tracker should be filled from the shard's state.
func (t *Tracker) NeedsRescan() bool {
	return slices.ContainsFunc(t.sets, func(set candidateSet) bool { return set.hasFewerThan(rescanCandidateCount) })
}
