package holds

import (
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

// newBidKey identifies a leading bid: a player has at most one on a listing.
func newBidKey(account, listingID uint64) flat.Pair {
	return flat.Pair{First: account, Second: listingID}
}

func (t *Table) indexLeadingBid(hold *Hold, owner *holdings.Player) {
	t.holdings.AddToIndex(owner, holdings.IndexLeadingHolds, hold.Key)
	t.leadingBids.Set(newBidKey(hold.Value.Account, hold.Value.Target), hold.Key)
}

func (t *Table) unindexLeadingBid(hold *Hold, owner *holdings.Player) {
	t.holdings.RemoveFromIndex(owner, holdings.IndexLeadingHolds, hold.Key)
	t.leadingBids.Delete(newBidKey(hold.Value.Account, hold.Value.Target))
}

// FindLeadingBid returns the hold of the accepted bid of account on listingID, or nil.
func (t *Table) FindLeadingBid(account, listingID uint64) *Hold {
	if id, exists := t.leadingBids.Get(newBidKey(account, listingID)); exists {
		return t.rows.Find(id)
	}
	return nil
}

// MergeLeadingBid replaces the leading bid on the target of hold, whose settlement
// has begun, by adding its funds to hold. It reports whether there was one.
func (t *Table) MergeLeadingBid(hold *Hold, owner *holdings.Player) bool {
	leading := t.FindLeadingBid(owner.Key, hold.Value.Target)
	if leading == nil {
		return false
	}
	hold.Value.Quantity += leading.Value.Quantity
	t.unindexLeadingBid(leading, owner)
	t.removeHold(leading)
	return true
}
