package derived

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestWatchDoesNotCacheAuctionThatCanBeHidden(t *testing.T) {
	for listing, expected := range map[*sunreachv1.Listing]bool{
		{State: sunreachv1.ListingState_LISTING_STATE_OPEN}:                            false,
		{State: sunreachv1.ListingState_LISTING_STATE_CANCELLED}:                       true,
		{State: sunreachv1.ListingState_LISTING_STATE_CANCELLED, DropId: 1}:            false,
		{State: sunreachv1.ListingState_LISTING_STATE_EXPIRED, DropId: 1}:              false,
		{State: sunreachv1.ListingState_LISTING_STATE_SOLD, DropId: 1, HighestBid: 10}: true,
	} {
		if actual := isListingFinal(listing); actual != expected {
			t.Errorf("isListingFinal({%v}) = %t, expected %t", listing, actual, expected)
		}
	}
}
