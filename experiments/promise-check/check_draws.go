package main

import (
	"bytes"
	"crypto/sha256"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// checkDraw computes the winners from the seed and the entries that were answered with ok.
func (c *checker) checkDraw(terms *sunreachv1.CreateDrop, final *sunreachv1.Drop) {
	seed, entries, entrants := final.Draw.GetSeed(), c.listAccepted(final.DropId), map[string]bool{}
	c.expect("G2 a draw is decided, with exactly the accepted entries", len(seed) > 0 && final.Draw.EntryCount == uint64(len(entries)), final, len(entries))
	seedHash := sha256.Sum256(seed)
	if secret, entropy := final.Draw.GetSecret(), final.Draw.GetEntropy(); len(entropy) > 0 {
		expectedSeed := sha256.Sum256(slices.Concat(secret, entropy))
		c.expect("G2 a draw's seed follows from its secret and entropy", bytes.Equal(seed, expectedSeed[:]), final)
		seedHash = sha256.Sum256(secret)
	}
	for _, current := range c.reads {
		if shown := current.response.GetDrop(); shown.GetDropId() == final.DropId {
			c.expect("G2 a draw's seed has the hash that was shown", bytes.Equal(shown.Draw.GetSeedHash(), seedHash[:]), current, shown)
			if len(shown.Draw.GetSeed()) > 0 {
				isLate := func(entry decision) bool { return entry.start > current.end }
				c.expect("G2 no entry follows the seed's disclosure", !slices.ContainsFunc(entries, isLate), current)
			}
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
