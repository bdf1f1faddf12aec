package simulator

import (
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
)

// rescheduleLead is how much later a drop opens that the workload reschedules.
const rescheduleLead = 2 * time.Second

func (w *workload) issueDrop(actor *player) { w.createDrop(actor, 0) }

// createDrop creates a drop that opens soon after delay.
func (w *workload) createDrop(actor *player, delay time.Duration) {
	terms := &sunreachv1.CreateDrop{
		Item: "mount", Currency: "gold", Price: w.drawQuantity(100), StockCount: uint32(w.drawQuantity(10)), PlayerLimit: uint32(w.drawQuantity(3)),
		OpensAt: int64(w.getWallTime().Add(delay + w.random.drawDuration(0, 600*time.Millisecond))), BucketsPerRegion: uint32(w.drawQuantity(2)),
	}
	for _, region := range w.world.Regions {
		terms.RegionWeights = append(terms.RegionWeights, &sunreachv1.RegionWeight{Region: region.Name, Weight: drawElement(w.random, []uint32{1, 1, 10})})
	}
	if w.random.drawBool(0.5) {
		terms.AuctionCount, terms.Auction, terms.AuctionDurationMs = 2, w.drawAuctionTerms(terms.Price), w.drawMilliseconds(time.Second, 4*time.Second)
	}
	w.drawDropOptions(terms)
	// Such a drop opens late enough to be moved either way.
	isRescheduled := w.random.drawBool(0.3)
	if isRescheduled {
		if terms.OpensAt += rescheduleLead.Microseconds(); terms.AnnouncesAt != 0 {
			terms.AnnouncesAt += rescheduleLead.Microseconds()
		}
	}
	w.issueWrite(actor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateDrop{CreateDrop: terms}}, func(response *sunreachv1.WriteResponse) {
		if isRescheduled {
			control := &sunreachv1.ControlDrop{
				DropId: response.Id, Action: sunreachv1.DropAction_DROP_ACTION_RESCHEDULE, OpensAt: int64(w.getWallTime().Add(w.random.drawDuration(0, 2*rescheduleLead))),
			}
			w.issueWrite(w.drawPlayer(), w.chooseControlVersion(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{ControlDrop: control}}),
				func(*sunreachv1.WriteResponse) { w.result.EventCounts["drop_reschedule"]++ })
		}
		if w.random.drawBool(0.2) {
			w.drops = append(w.drops, response.Id+1) // It does not exist until the same shard creates another drop.
		}
		if w.drops = append(w.drops, response.Id); terms.EntryDurationMs > 0 {
			w.drawIDs = append(w.drawIDs, response.Id)
			w.crowdDraw(response.Id, terms)
			w.followDraw(response.Id)
		}
		query := &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: response.Id}}
		w.startRead(nil, &sunreachv1.ReadRequest{Query: query}, func(response *sunreachv1.ReadResponse) {
			for _, id := range response.GetDrop().GetAuctionListingIds() {
				w.listings = append(w.listings, knownListing{id: id, currency: terms.Currency, isAuction: true, price: new(terms.Price)})
			}
		})
	})
}

func (w *workload) issueDropPurchase(actor *player) {
	if len(w.drops) == 0 {
		return
	}
	id := drawRecent(w.random, w.drops)
	request := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: id}}}
	if slices.Contains(w.drawIDs, id) && w.random.drawBool(0.95) {
		request.Operation = &sunreachv1.WriteRequest_EnterDraw{EnterDraw: &sunreachv1.EnterDraw{DropId: id}}
	}
	w.issueWrite(actor, request, nil)
}

func (w *workload) issueDropControl(actor *player) {
	if len(w.drops) == 0 {
		return
	}
	control := &sunreachv1.ControlDrop{DropId: drawRecent(w.random, w.drops), Action: sunreachv1.DropAction(w.drawQuantity(int64(sunreachv1.DropAction_DROP_ACTION_CANCEL)))}
	if control.Action == sunreachv1.DropAction_DROP_ACTION_RESCHEDULE {
		control.OpensAt = int64(w.getWallTime().Add(w.random.drawDuration(0, time.Second)))
	}
	w.issueWrite(actor, w.chooseControlVersion(&sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{ControlDrop: control}}), nil)
}

// drawDropOptions sometimes restricts a drop, or makes it a draw.
func (w *workload) drawDropOptions(terms *sunreachv1.CreateDrop) {
	if w.random.drawBool(0.3) {
		terms.AnnouncesAt = terms.OpensAt - w.random.Int64N(200_000)
	}
	if w.random.drawBool(0.2) {
		terms.LimitGroup = "season"
	}
	if w.random.drawBool(0.15) {
		terms.RegionWeights, terms.Regions = nil, []string{drawElement(w.random, w.world.Regions).Name}
	}
	if w.random.drawBool(0.15) {
		terms.EligibilityAsset = "pass"
		for range 4 {
			mint := &sunreachv1.Mint{Reason: "invitation", Amounts: []*sunreachv1.Amount{{Asset: "pass", Quantity: 1}}}
			w.issueWrite(w.drawPlayer(), &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Mint{Mint: mint}}, nil)
		}
	}
	if w.random.drawBool(0.4) {
		terms.Mode, terms.EntryDurationMs = sunreachv1.DropMode_DROP_MODE_DRAW, w.drawMilliseconds(200*time.Millisecond, 5*time.Second)
		terms.RegionWeights, terms.AuctionCount, terms.StockCount = nil, 0, uint32(w.drawQuantity(4))
	}
}

// crowdDraw has most players enter a draw, and sometimes any region cancel it as it closes or is decided.
func (w *workload) crowdDraw(id uint64, terms *sunreachv1.CreateDrop) {
	opening := hlc.Timestamp(terms.OpensAt).Sub(w.getWallTime())
	closing := opening + time.Duration(terms.EntryDurationMs)*time.Millisecond
	schedule := func(lower, upper time.Duration, actor *player, request *sunreachv1.WriteRequest) {
		w.scheduleRequest(max(0, w.random.drawDuration(lower, upper)), func() { w.issueWrite(actor, request, nil) })
	}
	for _, entrant := range w.players {
		if w.random.drawBool(0.7) {
			schedule(opening, closing, entrant, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_EnterDraw{EnterDraw: &sunreachv1.EnterDraw{DropId: id}}})
		}
	}
	control := &sunreachv1.ControlDrop{DropId: id, Action: sunreachv1.DropAction_DROP_ACTION_CANCEL}
	cancellation := &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{ControlDrop: control}}
	if w.random.drawBool(0.3) {
		schedule(closing-50*time.Millisecond, closing+100*time.Millisecond, w.drawPlayer(), cancellation)
	} else if w.random.drawBool(0.6) {
		w.scheduleRequest(max(0, closing), func() { w.cancelAfterSeed(id, cancellation) })
	}
}

// cancelAfterSeed polls the draw id, whose close any gap or delay moves. Once its creator has every close,
// it sends cancellation during the round trip in which the shards report their tickets.
func (w *workload) cancelAfterSeed(id uint64, cancellation *sunreachv1.WriteRequest) {
	w.readBeforeWrite(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}}, func(response *sunreachv1.ReadResponse) {
		switch drop := response.GetDrop(); {
		case drop.GetState() == "drawing" && !drop.GetStale():
			w.scheduleRequest(w.random.drawDuration(0, 100*time.Millisecond), func() { w.issueWrite(w.drawPlayer(), cancellation, nil) })
		case slices.Contains([]string{"", "scheduled", "open", "drawing"}, drop.GetState()):
			w.scheduleRequest(20*time.Millisecond, func() { w.cancelAfterSeed(id, cancellation) })
		}
	})
}

// followDraw keeps the run going until the draw is over or paused, and then reads its entries.
func (w *workload) followDraw(id uint64) {
	w.unfinishedCount++
	w.scheduleAfter(200*time.Millisecond, func() {
		w.startRead(nil, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}}, func(response *sunreachv1.ReadResponse) {
			w.unfinishedCount--
			if drop := response.GetDrop(); slices.Contains([]string{"", "scheduled", "open", "drawing"}, drop.GetState()) {
				w.followDraw(id)
			} else if drop.GetSoldCount() > 0 {
				w.result.EventCounts["draw_with_winners"]++
				w.readDrawEntries(&sunreachv1.ListDrawEntriesRequest{DropId: id, PageSize: 3})
			}
		})
	})
}

func (w *workload) readDrawEntries(query *sunreachv1.ListDrawEntriesRequest) {
	w.startRead(nil, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrawEntries{ListDrawEntries: query}}, func(response *sunreachv1.ReadResponse) {
		if token := response.GetDrawEntryPage().GetNextPageToken(); token != "" {
			w.readDrawEntries(&sunreachv1.ListDrawEntriesRequest{DropId: query.DropId, PageSize: query.PageSize, PageToken: token})
		}
	})
}

// issueReversal reverses a sale of the shard that created a drop, possibly again.
func (w *workload) issueReversal(*player) {
	if len(w.drops) == 0 {
		return
	}
	query := &sunreachv1.ListDropWinnersRequest{DropId: drawRecent(w.random, w.drops)}
	w.readBeforeWrite(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDropWinners{ListDropWinners: query}}, func(response *sunreachv1.ReadResponse) {
		if winners := response.GetDropWinnerPage().GetWinners(); len(winners) > 0 {
			winner := drawElement(w.random, winners)
			buyer := &player{id: winner.Player} // The winner may have moved since.
			if index := slices.IndexFunc(w.players, func(candidate *player) bool { return candidate.id == winner.Player }); index >= 0 {
				buyer = w.players[index]
			}
			reversal := &sunreachv1.ReverseDropSale{DropId: query.DropId, Serial: winner.Serial}
			w.issueWrite(buyer, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ReverseDropSale{ReverseDropSale: reversal}},
				func(*sunreachv1.WriteResponse) { w.result.EventCounts["drop_reversal"]++ })
		}
	})
}
