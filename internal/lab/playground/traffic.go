package playground

import (
	"math"
	"math/rand/v2"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

const (
	// actionsPerTick gives 500 actions a second.
	actionsPerTick     = 10
	firstPlayerAccount = 1000
	playersPerRegion   = 200
	recentListingCount = 512
)

type sampleListing struct {
	id        uint64
	price     int64
	isAuction bool
}

func (p *Playground) sendTraffic() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-p.lifetime.Done():
			return
		}
		for count := 0; count < actionsPerTick && p.isTrafficRunning.Load(); count++ {
			p.performAction()
		}
	}
}

// pickSkewed returns an index below count, with a probability that falls as 1/index.
func pickSkewed(count int) int { return int(math.Pow(float64(count+1), rand.Float64())) - 1 }

func (p *Playground) pickPlayer() string {
	return p.formatPlayer(p.pickRegion(), firstPlayerAccount+pickSkewed(playersPerRegion))
}

// performAction sends one player's write and two reads.
func (p *Playground) performAction() {
	player, itemIndex := p.pickPlayer(), pickSkewed(len(p.items))
	lot := &sunreachv1.Amount{Asset: p.items[itemIndex], Quantity: 1 + rand.Int64N(5)}
	request := &sunreachv1.WriteRequest{Player: player}
	switch choice := rand.IntN(10); {
	case choice < 4:
		p.submitWrite(newMint(player, "loot", lot, p.newFunds(10+rand.Int64N(200))), func(*sunreachv1.WriteResponse) {
			if choice == 0 {
				p.listLot(player, lot, int64(10+itemIndex)+rand.Int64N(15))
			}
		})
	case choice < 6:
		request.Operation = &sunreachv1.WriteRequest_Sink{Sink: &sunreachv1.Sink{
			Amounts: []*sunreachv1.Amount{p.newFunds(1 + rand.Int64N(60))}, Reason: "repair",
		}}
	case choice < 8:
		request.Operation = &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{
			Recipient: p.pickPlayer(), Amounts: []*sunreachv1.Amount{p.newFunds(1 + rand.Int64N(50))},
		}}
	default:
		p.fillPurchase(request)
	}
	if request.GetOperation() != nil {
		p.submitWrite(request, nil)
	}
	for _, read := range []*sunreachv1.ReadRequest{
		{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: player, Assets: []string{p.currency}}}},
		{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{Assets: []string{lot.GetAsset()}}}},
	} {
		p.getClient(player).Submit(&client.Call{Read: read, Done: func(*client.Call) {}})
	}
}

func (p *Playground) listLot(seller string, lot *sunreachv1.Amount, unitPrice int64) {
	listing := &sampleListing{price: unitPrice, isAuction: rand.IntN(4) == 0}
	terms := &sunreachv1.CreateListing{
		Item: lot, Currency: p.currency, UnitPrice: unitPrice, DurationMs: uint64((p.listingDuration/2 + rand.N(p.listingDuration/2)).Milliseconds()),
	}
	if listing.isAuction {
		listing.price *= lot.GetQuantity()
		terms.UnitPrice, terms.Auction = 0, &sunreachv1.AuctionTerms{StartingBid: listing.price}
	}
	request := &sunreachv1.WriteRequest{Player: seller, Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: terms}}
	p.submitWrite(request, func(response *sunreachv1.WriteResponse) {
		listing.id = response.GetId()
		p.listings[rand.IntN(len(p.listings))].Store(listing)
	})
}

// fillPurchase makes request a buy or a bid, if it picks a listing.
func (p *Playground) fillPurchase(request *sunreachv1.WriteRequest) {
	switch listing := p.listings[rand.IntN(len(p.listings))].Load(); {
	case listing == nil:
	case listing.isAuction:
		request.Operation = &sunreachv1.WriteRequest_Bid{Bid: &sunreachv1.Bid{
			ListingId: listing.id, Currency: p.currency, Amount: listing.price + rand.Int64N(listing.price),
		}}
	default:
		request.Operation = &sunreachv1.WriteRequest_Buy{Buy: &sunreachv1.Buy{
			ListingId: listing.id, Currency: p.currency, Quantity: 1, MaxUnitPrice: listing.price,
		}}
	}
}
