package load

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/lab/scenario"
)

// expiryLead is the time between the last listing's creation and the expiry.
const expiryLead = time.Second

func (p *plan) planExpiry(expiry scenario.Expiry) {
	start := -p.scenario.Warmup.Duration
	for index, count := range p.regionWeights.divide(expiry.ListingCount) {
		region := p.regions[index]
		arrivals := newCountedSchedule(start, expiry.At.Duration-expiryLead-start, count)
		p.addLoad(region.id, arrivals, func(w *worker, _ int, scheduled time.Duration) {
			seller := region.drawAnyPlayer(w.random)
			terms := w.drawListingTerms(seller, 1, expiry.At.Duration-scheduled)
			terms.isAuction = w.drawChance(expiry.AuctionShare)
			w.sendWrite(&request{
				operation: "expiring_list", class: classLoad, scheduled: scheduled, player: seller, write: newCreateListing(terms),
				onDecided: func(response *sunreachv1.WriteResponse) {
					if terms.isAuction && isOK(response) {
						w.sendWrite(&request{
							operation: "expiring_bid", class: classLoad, scheduled: w.lastCompleted, target: response.GetId(),
							player: region.drawAnyPlayer(w.random), write: newBid(response.GetId(), terms.price),
						})
					}
				},
			})
		})
	}
}
