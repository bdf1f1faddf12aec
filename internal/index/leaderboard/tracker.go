// Package leaderboard ranks players. A Tracker maintains one shard's top
// players from score changes and encodes them as a summary; Merge combines
// summaries. Each player is on one shard, so the merged ranking is exact.
package leaderboard

import (
	"cmp"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// MaxEntryCount is the length of a leaderboard.
	MaxEntryCount = 100

	// A board keeps between rescanCandidateCount and maxCandidateCount
	// candidates, so that many leaders must fall before a rescan is needed.
	rescanCandidateCount = 3 * MaxEntryCount
	maxCandidateCount    = 20 * MaxEntryCount

	// A board's cache takes 64 KiB, so only the first maxCachedSetCount boards that reach MaxEntryCount candidates have one.
	recentSlotBits    = 12
	maxCachedSetCount = 16
	// scannedSetCount boards are compared faster than they are looked up.
	scannedSetCount = 8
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
	// floorHint has recently ranked a little below floorRank.
	floorHint Entry
	// scores is keyed by account, because a shard has the players of one region.
	scores map[uint64]int64
	region topology.RegionID
	// recent is nil, or a write-back cache of scores, which spares the busiest candidates
	// the map. It has only accounts that scores has. A free slot has no score.
	recent *[1 << recentSlotBits]recentScore
	// topEntries is the result of listTopEntries, or nil if a candidate has changed since.
	topEntries []Entry
}

type recentScore struct {
	account uint64
	score   int64
}

func (c *candidateSet) getRecentSlot(account uint64) *recentScore {
	return &c.recent[account*0x9e3779b97f4a7c15>>(64-recentSlotBits)]
}

func (c *candidateSet) setScore(account uint64, score int64) {
	if c.topEntries = nil; c.recent == nil {
		c.scores[account] = score
		return
	}
	slot := c.getRecentSlot(account)
	if slot.account != account || slot.score == 0 {
		c.writeBack(slot)
		c.scores[account] = score
	}
	*slot = recentScore{account, score}
}

func (c *candidateSet) writeBack(slot *recentScore) {
	if slot.score != 0 {
		c.scores[slot.account], slot.score = slot.score, 0
	}
}

func (c *candidateSet) removeAccount(account uint64) {
	if c.topEntries = nil; c.recent != nil && c.getRecentSlot(account).account == account {
		c.getRecentSlot(account).score = 0
	}
	delete(c.scores, account)
}

func (c *candidateSet) hasFewerThan(count int) bool {
	return c.threshold != lowestEntry && len(c.scores) < count
}

// listEntries returns the candidates that rank at or above floor, in rank order.
func (c *candidateSet) listEntries(floor Entry) []Entry {
	if c.recent != nil {
		for index := range c.recent {
			c.writeBack(&c.recent[index])
		}
	}
	entries := make([]Entry, 0, min(len(c.scores), 2*floorRank))
	for account, score := range c.scores {
		if entry := (Entry{topology.PlayerID{Region: c.region, Account: account}, score}); score >= floor.Score && compareEntries(entry, floor) <= 0 {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, compareEntries)
	return entries
}

// listTopEntries returns the best floorRank candidates, in rank order. It usually sorts few others.
func (c *candidateSet) listTopEntries() []Entry {
	const hintRank = floorRank * 9 / 8
	if c.topEntries != nil {
		return c.topEntries
	}
	entries := c.listEntries(c.floorHint)
	if len(entries) < min(floorRank, len(c.scores)) {
		entries = c.listEntries(lowestEntry)
	}
	if len(entries) >= hintRank {
		c.floorHint = entries[hintRank-1]
	}
	c.topEntries = entries[:min(len(entries), floorRank)]
	return c.topEntries
}

// Tracker holds the top players of one shard. An update costs one comparison
// unless it concerns a candidate. The zero value is empty and ready to use. It
// is not safe for concurrent use.
type Tracker struct {
	sets           []*candidateSet
	setsByBoard    map[Board]*candidateSet
	cachedSetCount int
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
			set.removeAccount(entry.Player.Account)
		}
		return
	}
	if set.recent == nil && len(set.scores) >= MaxEntryCount && t.cachedSetCount < maxCachedSetCount {
		set.recent, t.cachedSetCount = new([1 << recentSlotBits]recentScore), t.cachedSetCount+1
	}
	if set.setScore(entry.Player.Account, entry.Score); len(set.scores) > maxCandidateCount {
		entries := set.listEntries(lowestEntry)
		for _, evicted := range entries[maxCandidateCount/2:] {
			set.removeAccount(evicted.Player.Account)
		}
		set.threshold = entries[maxCandidateCount/2-1]
	}
}

func (t *Tracker) getSet(board Board, region topology.RegionID) *candidateSet {
	for _, set := range t.sets[:min(len(t.sets), scannedSetCount)] {
		if set.board == board {
			return set
		}
	}
	set := t.setsByBoard[board]
	if set == nil {
		set = &candidateSet{board: board, threshold: lowestEntry, floorHint: lowestEntry, scores: map[uint64]int64{}, region: region}
		if t.sets = append(t.sets, set); t.setsByBoard == nil {
			t.setsByBoard = map[Board]*candidateSet{}
		}
		t.setsByBoard[board] = set
	}
	return set
}

// NeedsRescan reports whether so many candidates have fallen below a threshold
// that a new Tracker should be filled from the shard's state.
func (t *Tracker) NeedsRescan() bool {
	return slices.ContainsFunc(t.sets, func(set *candidateSet) bool { return set.hasFewerThan(rescanCandidateCount) })
}
