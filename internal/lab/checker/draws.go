package checker

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// drawRecord is what the history says about a draw.
type drawRecord struct {
	entries []topology.PlayerID
	// lastEntry is the accepted entry that was invoked last, and firstReveal the read that first completed with the seed.
	lastEntry, firstReveal history.Call
	// seedHashes has the time at which a read first completed with each seed_hash.
	seedHashes map[string]hlc.Timestamp
}

func (r *drawRecord) addView(view *sunreachv1.Draw, call history.Call) {
	if shownAt, isKnown := r.seedHashes[string(view.GetSeedHash())]; view != nil && (!isKnown || call.Completed < shownAt) {
		if r.seedHashes == nil {
			r.seedHashes = map[string]hlc.Timestamp{}
		}
		r.seedHashes[string(view.SeedHash)] = call.Completed
	}
	if len(view.GetSeed()) > 0 && (r.firstReveal.Completed == 0 || call.Completed < r.firstReveal.Completed) {
		r.firstReveal = call
	}
}

func (c *checker) addEntryOrReversal(decided operation) {
	if decided.Request.GetEnterDraw() != nil && hasCode(decided.Response.Error, command.CodeDropNotFound) {
		c.addDropWrite(decided)
	}
	if !decided.isOK {
		return
	}
	request := decided.Request
	c.drops.update(cmp.Or(request.GetEnterDraw().GetDropId(), request.GetReverseDropSale().GetDropId()), func(target *drop) {
		if request.GetEnterDraw() == nil {
			target.reversals = append(target.reversals, decided)
			return
		}
		if target.draw.entries = append(target.draw.entries, decided.player); decided.Invoked > target.draw.lastEntry.Invoked {
			target.draw.lastEntry = decided.Call
		}
	})
}

// settleDraw computes the winners from the accepted entries and the published seed. Every other entrant must end with all of its funds.
func (c *checker) settleDraw(id uint64, target *drop) (copies []soldCopy, isDetermined bool) {
	record, final := &target.draw, target.final.GetDraw()
	record.addView(final, history.Call{Invoked: unbounded, Completed: unbounded})
	if len(record.seedHashes) == 0 || !c.areSeedHashesExplained(id, target) || len(final.GetSeed()) > 0 && !isSeedCommitted(final, final.GetSeedHash()) {
		c.addViolation(Rules, "drop=%d published seed=%x, secret=%x, entropy=%x and the hashes %x", id, final.GetSeed(), final.GetSecret(), final.GetEntropy(), slices.Sorted(maps.Keys(record.seedHashes)))
	}
	if record.firstReveal.Completed != 0 && record.firstReveal.Completed != unbounded && c.isBefore(record.firstReveal, record.lastEntry) {
		c.addViolation(Rules, "drop=%d accepted an entry after it had published its seed", id)
	}
	slices.SortFunc(record.entries, comparePlayers)
	for index, entrant := range record.entries {
		if c.checkEligibility(id, target, entrant); index > 0 && entrant == record.entries[index-1] {
			c.addViolation(ExactStock, "drop=%d accepted two entries of player=%s", id, c.formatPlayer(entrant))
		}
	}
	state := target.final.State
	if isOver := state == "sold_out" || state == "closed" || state == "cancelled"; !isOver || target.isInitial {
		if !isOver && state != "paused" && hlc.Timestamp(final.GetClosesAt()).Add(maxCloseDelay) < c.final.Cut {
			c.addViolation(Delivery, "drop=%d is %s long after its entries closed", id, state)
		}
		for _, entrant := range record.entries {
			c.markUndetermined(entrant)
		}
		return nil, false
	}
	if len(final.GetSeed()) == 0 {
		if state != "cancelled" {
			c.addViolation(ExactStock, "drop=%d is %s without a draw", id, state)
		}
		return nil, true
	}
	copies = c.computeWinners(target, final.GetSeed())
	if final.EntryCount != uint64(len(record.entries)) || int(target.final.SoldCount) != len(copies) {
		c.addViolation(ExactStock, "drop=%d drew sold_count=%d from entry_count=%d, expected %d from the %d accepted entries",
			id, target.final.SoldCount, final.EntryCount, len(copies), len(record.entries))
	}
	for _, sold := range copies {
		c.deliverCopy(target.terms, sold)
	}
	return copies, true
}

// isSeedCommitted reports whether the seed of final follows from seedHash, directly or with its secret and entropy.
func isSeedCommitted(final *sunreachv1.Draw, seedHash []byte) bool {
	hasHash := func(value, expected []byte) bool {
		hash := sha256.Sum256(value)
		return bytes.Equal(hash[:], expected)
	}
	if len(final.GetEntropy()) == 0 {
		return hasHash(final.GetSeed(), seedHash)
	}
	return hasHash(final.GetSecret(), seedHash) && hasHash(slices.Concat(final.GetSecret(), final.GetEntropy()), final.GetSeed())
}

func (c *checker) computeWinners(target *drop, seed []byte) (copies []soldCopy) {
	type ticket struct {
		hash   [sha256.Size]byte
		player topology.PlayerID
	}
	var tickets []ticket
	for _, entrant := range target.draw.entries {
		tickets = append(tickets, ticket{sha256.Sum256(slices.Concat(seed, []byte(c.formatPlayer(entrant)))), entrant})
	}
	slices.SortFunc(tickets, func(a, b ticket) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	for rank, winner := range tickets[:min(len(tickets), int(target.terms.StockCount))] {
		copies = append(copies, soldCopy{winner.player, target.final.FirstSerial + uint64(rank)})
	}
	return copies
}
