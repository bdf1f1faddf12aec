package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// ledgerPosition is the latest of a player's entries that a reader has seen.
type ledgerPosition struct{ id, version uint64 }

// advance returns an error unless entry is later.
func (p *ledgerPosition) advance(entry *sunreachv1.LedgerEntry) error {
	if entry.GetId() <= p.id || entry.GetVersion() < p.version {
		return fmt.Errorf("entry {%v} is repeated or out of order after id=%d and version=%d", entry, p.id, p.version)
	}
	*p = ledgerPosition{entry.GetId(), entry.GetVersion()}
	return nil
}

// runningBalance follows a player's available quantity of one asset. A missing entry breaks its sum.
type runningBalance struct {
	quantity int64
	isKnown  bool
}

// advance returns an error unless the balance of entry, which is of the same asset, follows.
func (b *runningBalance) advance(entry *sunreachv1.LedgerEntry) error {
	if entry.GetHolding() != "available" || entry.GetSerial() != 0 {
		return nil
	}
	if b.isKnown && b.quantity+entry.GetQuantity() != entry.GetBalance() {
		return fmt.Errorf("entry {%v} does not follow balance=%d", entry, b.quantity)
	}
	*b = runningBalance{entry.GetBalance(), true}
	return nil
}

// checkLedgerPage requires a page to be consecutive entries of its player, newest first.
func (c *checker) checkLedgerPage(query *sunreachv1.ListLedgerEntriesRequest, page *sunreachv1.LedgerEntryPage) {
	var position ledgerPosition
	balances := map[string]runningBalance{}
	for _, entry := range slices.Backward(page.GetEntries()) {
		balance, err := balances[entry.GetAsset()], position.advance(entry)
		if entry.GetPlayer() != query.GetPlayer() {
			err = fmt.Errorf("entry {%v} is of another player", entry)
		} else if err == nil {
			err = cmp.Or(balance.advance(entry), c.checkExternalReference(entry))
		}
		if balances[entry.GetAsset()] = balance; err != nil {
			c.addViolation(Conservation, "ledger of player=%s: %v", query.GetPlayer(), err)
			return
		}
	}
}

func (c *checker) addExternalReference(decided operation) {
	if reference := decided.Request.ExternalReference; reference != "" {
		c.references.update(reference, func(writers *[]topology.PlayerID) { *writers = append(*writers, decided.player) })
	}
}

// checkExternalReference requires the reference of an entry with a counterparty to be that of a write of one of its two players.
func (c *checker) checkExternalReference(entry *sunreachv1.LedgerEntry) error {
	writers := c.references.find(entry.GetExternalReference())
	if writers == nil || entry.GetCounterparty() == "" {
		return nil
	}
	parties := []topology.PlayerID{c.parseLatestID(entry.Player), c.parseLatestID(entry.Counterparty)}
	if slices.ContainsFunc(*writers, func(writer topology.PlayerID) bool { return slices.Contains(parties, c.getLatestID(writer)) }) {
		return nil
	}
	return fmt.Errorf("entry {%v} has the external reference of a third player's write", entry)
}

// StreamVerifier checks an event stream as it arrives, because its entries are too many to record.
type StreamVerifier struct {
	currency string
	// indexes is keyed by the hash of a player's name, so that a collection need not scan millions of them.
	indexes map[uint64]int
	players []streamedPlayer
}

type streamedPlayer struct {
	position ledgerPosition
	balance  runningBalance
}

// NewStreamVerifier returns a verifier for a stream of players, which follows their balances of currency.
func NewStreamVerifier(players []string, currency string) *StreamVerifier {
	v := &StreamVerifier{currency, make(map[uint64]int, len(players)), make([]streamedPlayer, len(players))}
	for index, player := range players {
		v.indexes[xxhash.Sum64String(player)] = index
	}
	return v
}

// CheckEntries returns an error if the next entries include another player's, repeat one, or follow a gap.
func (v *StreamVerifier) CheckEntries(entries []*sunreachv1.LedgerEntry) error {
	for _, entry := range entries {
		index, isFollowed := v.indexes[xxhash.Sum64String(entry.GetPlayer())]
		if !isFollowed {
			return fmt.Errorf("event stream: entry {%v} is of another player", entry)
		}
		err := v.players[index].position.advance(entry)
		if err == nil && entry.GetAsset() == v.currency {
			err = v.players[index].balance.advance(entry)
		}
		if err != nil {
			return fmt.Errorf("event stream: %w", err)
		}
	}
	return nil
}
