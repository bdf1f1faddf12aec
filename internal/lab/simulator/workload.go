package simulator

import (
	"fmt"
	"time"

	"github.com/sulvane/sunreach/client"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// unknownAccount is never created, so transfers to it return.
const unknownAccount = 1 << 40

// workload is a few players who contend for a few objects. It knows only what
// the responses told it, so many of its requests are stale and get rejected.
type workload struct {
	*simulation
	players  []*player
	listings []knownListing
	drawIDs  []uint64
	drops    []uint64
	trades   []*knownTrade
	orders   []knownOrder
	receipts []*knownReceipt
	// lastBidders is keyed by listing ID.
	lastBidders map[uint64]*player
	// itemVersions has the highest acknowledged version of each serial.
	itemVersions map[uint64]uint64
	// requests has every request so far, for replays.
	requests   []*sunreachv1.WriteRequest
	keyCount   int
	newIDCount uint64
	// choosesControlVersions makes the operators date their controls, which the shards do otherwise.
	choosesControlVersions bool
}

type player struct {
	id                  string
	version, leaseEpoch uint64
	// committed has the writes that have succeeded, under any of the player's IDs.
	committed []committedWrite
	// The remaining fields are from the last read. items has the available unique
	// items, and offers is keyed by trade ID.
	items, claimable []*sunreachv1.Amount
	balances         map[string]int64
	offers           map[uint64][]*sunreachv1.Amount
}

func newWorkload(s *simulation) *workload {
	w := &workload{simulation: s, lastBidders: map[uint64]*player{}, itemVersions: map[uint64]uint64{}}
	for region := range topology.RegionID(len(s.world.Regions)) {
		w.addPlayers(region)
	}
	s.awaitRecovery()
	return w
}

// addPlayers starts the creation of the players of region.
func (w *workload) addPlayers(region topology.RegionID) {
	for account := range uint64(4 * w.world.Regions[region].ShardCount) {
		created := &player{id: w.world.Regions.FormatPlayer(topology.PlayerID{Region: region, Account: account + 1})}
		w.players = append(w.players, created)
		w.startWrite(write{request: w.newRequest(created, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{
			Reason: "seed", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 1000}, {Asset: "gems", Quantity: 200}, {Asset: "ore", Quantity: 50}},
		}}})})
	}
}

func (w *workload) start(duration time.Duration) {
	w.issueRequests(requestKinds, duration, 50*time.Millisecond)
}

// issueRequests issues requests for duration, up to maxInterval apart. Each seed omits some
// kinds of request, which drives the others into states that an even mix would not reach.
func (w *workload) issueRequests(kinds []requestKind, duration, maxInterval time.Duration) {
	var mix []func(*workload, *player)
	for _, kind := range kinds {
		for range kind.weight * drawElement(w.random, []int{0, 1, 1, 3}) {
			mix = append(mix, kind.issue)
		}
	}
	mix = append(mix, (*workload).issueTransfer)
	endAt := w.now + duration
	var issueNext func()
	issueNext = func() {
		for range drawElement(w.random, []int{1, 1, 1, 4}) {
			drawElement(w.random, mix)(w, w.drawPlayer())
			w.issueRead(w.drawPlayer())
		}
		if w.now < endAt {
			w.scheduleRequest(w.random.drawDuration(0, maxInterval), issueNext)
		}
	}
	issueNext()
	w.scheduleAfter(w.random.drawDuration(0, duration), w.auditUnderLoad)
}

// drawPlayer favors the first players.
func (w *workload) drawPlayer() *player {
	if w.random.drawBool(0.2) {
		return w.players[0]
	}
	return drawElement(w.random, w.players)
}

// drawRecent favors the last elements of values, which must not be empty.
func drawRecent[T any](random source, values []T) T {
	if random.drawBool(0.9) {
		values = values[max(0, len(values)-3):]
	}
	return drawElement(random, values)
}

// newRequest gives request its player and key. An old UUIDv7 and an opaque key
// are looked up on disk. actor is nil for the default operator account.
func (w *workload) newRequest(actor *player, request *sunreachv1.WriteRequest) *sunreachv1.WriteRequest {
	w.keyCount++
	request.IdempotencyKey = fmt.Sprint("key-", w.keyCount)
	if age := drawElement(w.random, []time.Duration{0, 0, 0, 55 * time.Second, time.Hour, -1}); age >= 0 {
		request.IdempotencyKey = client.DeriveKey(w.getWallTime().Add(-age).Time(), request.IdempotencyKey)
	}
	if actor != nil {
		request.Player = actor.id
	}
	w.requests = append(w.requests, request)
	return request
}

// issueWrite sends a new request, and sometimes duplicates of it. onSuccess, which may be nil,
// gets the first ok response. That may be a duplicate's, which can execute after the original has been refused.
func (w *workload) issueWrite(actor *player, request *sunreachv1.WriteRequest, onSuccess func(*sunreachv1.WriteResponse)) {
	w.newRequest(actor, request)
	if w.keyCount%4 == 0 && w.isLatestVersionKnown() {
		request.ExternalReference = fmt.Sprint("reference-", w.keyCount)
	}
	reportSuccess := func(response *sunreachv1.WriteResponse) {
		if callback := onSuccess; callback != nil && response.Outcome == sunreachv1.Outcome_OUTCOME_OK {
			onSuccess = nil
			callback(response)
		}
	}
	recordCommit := func(response *sunreachv1.WriteResponse) {
		if actor != nil && response.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK {
			actor.committed = append(actor.committed, committedWrite{request, response})
		}
	}
	w.startReplaceableWrite(write{request: request, acceptsRefusal: w.random.drawBool(0.5), onAttempt: recordCommit, done: func(response *sunreachv1.WriteResponse) {
		if actor != nil {
			actor.version = max(actor.version, response.Version)
			if w.random.drawBool(0.3) {
				w.readPlayer(actor)
			}
		}
		reportSuccess(response)
	}})
	if w.random.drawBool(0.1) {
		w.scheduleRequest(w.network.drawLongDelay(), func() {
			w.startWrite(write{request: request, isRepeat: true, acceptsRefusal: true, done: reportSuccess})
		})
	}
}

// issueConflict reuses a recent key with another payload.
func (w *workload) issueConflict(*player) {
	original := drawRecent(w.random, w.requests)
	if original.Player != "" {
		w.startWrite(write{isRepeat: true, request: &sunreachv1.WriteRequest{
			Player: original.Player, IdempotencyKey: original.IdempotencyKey,
			Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Reason: "conflict", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 7}}}},
		}})
	}
}

// replayKeys repeats earlier requests and reads every player, after the faults.
func (w *workload) replayKeys() {
	for range 50 {
		request := drawElement(w.random, w.requests)
		w.startWrite(write{request: request, isRepeat: true})
		w.readRequestStatus(request)
	}
	for _, target := range w.players {
		w.readPlayer(target)
	}
}

// readBeforeWrite keeps the run going until done, which may issue a write, has the answer or nil.
func (w *workload) readBeforeWrite(request *sunreachv1.ReadRequest, done func(*sunreachv1.ReadResponse)) {
	w.unfinishedCount++
	w.startRead(nil, request, func(response *sunreachv1.ReadResponse) {
		w.unfinishedCount--
		done(response)
	})
}

func (w *workload) readPlayer(target *player) {
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: target.id}}}
	w.startRead(nil, request, func(response *sunreachv1.ReadResponse) {
		if view := response.GetPlayer(); view != nil {
			target.version, target.items = view.Version, nil
			target.claimable, target.balances, target.offers = removeAttributes(view.Claimable), map[string]int64{}, map[uint64][]*sunreachv1.Amount{}
			for _, available := range removeAttributes(view.Available) {
				if target.balances[available.Asset] = available.Quantity; available.Serial != 0 {
					target.items = append(target.items, available)
				}
			}
			for _, escrow := range view.Escrow {
				if escrow.Location == "trade" {
					target.offers[escrow.ObjectId] = removeAttributes(escrow.Amounts)
				}
			}
		}
	})
}

// removeAttributes returns copies of amounts that a request can debit.
func removeAttributes(amounts []*sunreachv1.Amount) (copies []*sunreachv1.Amount) {
	for _, amount := range amounts {
		copies = append(copies, &sunreachv1.Amount{Asset: amount.Asset, Quantity: amount.Quantity, Serial: amount.Serial})
	}
	return copies
}

func (w *workload) readRequestStatus(request *sunreachv1.WriteRequest) {
	if request.Player != "" {
		query := &sunreachv1.GetRequestStatusRequest{Player: request.Player, IdempotencyKey: request.IdempotencyKey}
		w.startRead(nil, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetRequestStatus{GetRequestStatus: query}}, nil)
	}
}

func (w *workload) issueRead(target *player) {
	request := new(sunreachv1.ReadRequest)
	switch choice := w.random.IntN(10); {
	case choice < 2 && len(w.listings) > 0:
		request.Query = &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: drawRecent(w.random, w.listings).id}}
	case choice == 2 && len(w.drops) > 0:
		request.Query = &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: drawRecent(w.random, w.drops)}}
	case choice == 3 && len(w.trades) > 0:
		request.Query = &sunreachv1.ReadRequest_GetTrade{GetTrade: &sunreachv1.GetTradeRequest{TradeId: drawRecent(w.random, w.trades).id}}
	case choice == 4:
		w.readRequestStatus(drawRecent(w.random, w.requests))
		return
	default:
		w.readPlayer(target)
		return
	}
	w.startRead(nil, request, nil)
}
