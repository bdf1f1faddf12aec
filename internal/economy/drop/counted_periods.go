package drop

import "github.com/sulvane/sunreach/internal/economy/market"

// ListAuctionBlockedPeriods implements market.Drops.
func (s *Set) ListAuctionBlockedPeriods(listingID uint64) market.Periods {
	return s.listCountedPeriods(s.byListingID[listingID])
}
