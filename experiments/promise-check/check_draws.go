package main

import (
	"bytes"
	"crypto/sha256"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// checkDraw computes the winners from the seed and the entries that were answered with ok.
func (c *checker) checkDraw(drop *dropModel) {
	terms, final := drop.CreateDrop, drop.final
	seed, entries, entrants := final.Draw.GetSeed(), c.listAccepted(final.DropId), map[string]bool{}
	c.checkEntryWindows(drop, entries)
	if len(seed) == 0 && (final.State == "cancelled" || final.Unannounced) {
		return // The final inventories show that every entry is refunded.
	}
	if c.isVersion4(drop.created.start) {
		c.expect("G2 a draw has entropy from its close", len(final.Draw.GetEntropy()) > 0 && len(final.Draw.GetSecret()) > 0, final)
	}
	c.expect("G2 a draw is decided, with exactly the accepted entries", len(seed) > 0 && final.Draw.EntryCount == uint64(len(entries)), final, len(entries))
	seedHash := sha256.Sum256(seed)
	if secret, entropy := final.Draw.GetSecret(), final.Draw.GetEntropy(); len(entropy) > 0 {
		expectedSeed := sha256.Sum256(slices.Concat(secret, entropy))
		c.expect("G2 a draw's seed follows from its secret and entropy", bytes.Equal(seed, expectedSeed[:]), final)
		seedHash = sha256.Sum256(secret)
	}
	for _, current := range drop.reads {
		shown := current.response.GetDrop()
		c.expect("G2 a draw's seed has the hash that was shown", bytes.Equal(shown.Draw.GetSeedHash(), seedHash[:]), current, shown)
		if len(shown.Draw.GetSeed())+len(shown.Draw.GetSecret())+len(shown.Draw.GetEntropy()) > 0 {
			isLate := func(entry decision) bool { return entry.start > current.end }
			c.expect("G2 no entry follows the seed's disclosure", !slices.ContainsFunc(entries, isLate), current)
		}
	}
	computeTicket := func(entry decision) []byte {
		ticket := sha256.Sum256(slices.Concat(seed, []byte(entry.request.Player)))
		return ticket[:]
	}
	slices.SortFunc(entries, func(a, b decision) int { return bytes.Compare(computeTicket(a), computeTicket(b)) })
	for rank, entry := range entries {
		player := entry.request.Player
		c.expect("G2 a player enters a draw once", !entrants[player], entry)
		if entrants[player] = true; rank < int(terms.StockCount) {
			c.moveAmounts("", player, &sunreachv1.Amount{Asset: terms.Item, Quantity: 1, Serial: final.FirstSerial + uint64(rank)})
			c.moveAmounts(player, "", newAmount("gold", terms.Price))
		}
	}
}

// checkEntryWindows checks that each shard takes entries for the draw's duration of its open time. entries has the accepted ones in order.
func (c *checker) checkEntryWindows(drop *dropModel, entries []decision) {
	endedAt, windows := drop.findPossibleEnd(control.endsDrop), map[topology.ShardID]*deadline{}
	for shard := range c.possibleGaps {
		local := slices.DeleteFunc(slices.Clone(entries), func(entry decision) bool { return c.playerShards[entry.request.Player] != shard })
		windows[shard] = c.newDeadline(shard, drop.getOpening(int(shard.Region()), local), 1000*int64(drop.EntryDurationMs), drop.created.start, &drop.pauses)
		windows[shard].limitsGracePeriods = true
	}
	for _, decided := range drop.requests {
		if window := windows[c.playerShards[decided.request.Player]]; decided.result.Outcome == outcomeOK {
			c.checkAcceptance("DR a draw accepts no entry after its window", window, decided)
		} else if decided.getCode() == "drop_closed" && decided.end < endedAt {
			c.expect("DR every shard's entry window has its whole duration", decided.getShardTime() >= window.getEarliest(), decided, window.getEarliest())
		}
	}
	for _, current := range drop.reads {
		if shown := current.response.GetDrop(); shown.State == "open" && endedAt == never && c.isVersion4(drop.created.start) {
			c.expect("DR a draw's closes_at is a lower bound", shown.Draw.GetClosesAt() <= drop.final.Draw.GetClosesAt(), current, shown, drop.final)
		}
	}
}
