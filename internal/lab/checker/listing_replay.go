package checker

import (
	"cmp"
	"math/big"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
)

const (
	phaseOpen      = sunreachv1.ListingState_LISTING_STATE_OPEN
	phaseSold      = sunreachv1.ListingState_LISTING_STATE_SOLD
	phaseCancelled = sunreachv1.ListingState_LISTING_STATE_CANCELLED
	phaseExpired   = sunreachv1.ListingState_LISTING_STATE_EXPIRED

	// maxCloseDelay is how long after its closing time an object may still be open at the cut.
	maxCloseDelay = 30 * time.Second
)

func applyRate(rate catalog.BasisPoints, base int64) int64 {
	product := new(big.Int).Mul(big.NewInt(base), big.NewInt(int64(rate)))
	return product.Div(product, big.NewInt(10_000)).Int64()
}

// listingReplay executes one listing's accepted requests again.
type listingReplay struct {
	*checker
	*listingTerms
	id uint64
	// states has the initial state, one after each accepted request, and the close.
	states []listingState
	// deadline is closesAt with the extensions so far.
	deadline hlc.Timestamp
	// finalClosesAt is that of the final state, which includes all blocked time.
	finalClosesAt hlc.Timestamp
	observations  []observation
}

func (r *listingReplay) getState() listingState { return r.states[len(r.states)-1] }

// getGuarantee returns the guarantee that a wrong result of this listing breaks.
func (r *listingReplay) getGuarantee() Guarantee {
	if r.auction != nil {
		return OneWinner
	}
	return ExactStock
}

func (r *listingReplay) addListingViolation(guarantee Guarantee, problem string, detail any) {
	r.addViolation(guarantee, "listing=%d: %s: %+v; the expected state is %+v", r.id, problem, detail, r.getState())
}

// settleListing checks a listing's answers and final state, and pays its parties.
func (c *checker) settleListing(id uint64, target *listing) {
	if target.terms == nil {
		if len(target.accepted) > 0 || !target.isClosedInitially && target.final.phase != 0 {
			c.addViolation(Conservation, "listing=%d has accepted requests or a final state, but no request created it", id)
		}
		return
	}
	atomic.AddInt64(&c.coverage.ListingCount, 1)
	replay := &listingReplay{checker: c, listingTerms: target.terms, id: id, states: []listingState{target.terms.initial}, deadline: target.terms.closesAt, finalClosesAt: target.final.closesAt}
	replay.checkDeposit()
	// Within one entry, the rules allow only one order of bids, and any order of buys.
	slices.SortFunc(target.accepted, func(a, b listingRequest) int {
		return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(a.kind, b.kind), cmp.Compare(a.price, b.price), cmp.Compare(a.Invoked, b.Invoked))
	})
	for _, request := range target.accepted {
		replay.applyRequest(request)
	}
	replay.observeAccepted(target.accepted)
	replay.applyClose(target.final)
	for _, request := range target.rejected {
		replay.observeRejection(request)
	}
	for _, view := range target.views {
		replay.observeView(view)
	}
	for _, view := range target.cachedViews {
		replay.observeCachedView(view, target.accepted)
	}
	c.checkOrder("listing", id, replay.observations)
}

func (r *listingReplay) checkDeposit() {
	isExpected := func(rules catalog.Rules) bool { return applyRate(rules.ListingDeposit, r.askingPrice) == r.deposit }
	if r.drop == nil && !slices.ContainsFunc(r.rules, isExpected) {
		r.addListingViolation(Rules, "the deposit is not the catalog's fraction of the asking price", r.deposit)
	}
}

func (r *listingReplay) getMinimumBid(state listingState) uint64 {
	minimum := uint64(r.auction.GetStartingBid())
	if state.highestBid > 0 {
		minimum = uint64(state.highestBid) + uint64(max(1, r.auction.GetMinIncrement()))
	}
	if buyout := r.auction.GetBuyoutPrice(); buyout > 0 {
		return min(minimum, uint64(buyout))
	}
	return minimum
}

func (r *listingReplay) isPastDeadline(cellTime hlc.Timestamp) bool {
	return r.deadline != 0 && cellTime >= r.deadline && (!r.mayBeDelayed() || cellTime >= r.finalClosesAt)
}

func (r *listingReplay) applyRequest(request listingRequest) {
	state, guarantee := r.getState(), r.getGuarantee()
	if r.drop == nil && request.kind <= requestBid {
		r.checkHandover(request.Call, r.id, r.seller, r.item.asset, r.currency)
	}
	switch isSeller := r.drop == nil && request.player == r.seller; {
	case state.phase != phaseOpen || request.kind <= requestBid && r.isPastDeadline(request.cellTime):
		r.addListingViolation(guarantee, "a request was accepted after the listing had ended", request)
	case request.kind == requestBuy:
		if r.auction != nil || isSeller || request.quantity > state.quantity || request.price < r.unitPrice || request.charged != request.quantity*r.unitPrice {
			r.addListingViolation(guarantee, "a purchase exceeds the stock or breaks the terms", request)
		}
		state = r.sellUnits(state, request, request.quantity, request.quantity*r.unitPrice)
	case request.kind == requestBid:
		if r.auction == nil || isSeller || uint64(request.price) < r.getMinimumBid(state) {
			r.addListingViolation(guarantee, "a bid below the minimum or against the terms was accepted", request)
		}
		state = r.applyBid(state, request)
	default:
		if request.kind == requestCancel && (!isSeller || state.highestBid > 0) {
			r.addListingViolation(guarantee, "a cancellation after a bid or by another player was accepted", request)
		}
		if request.refundedDeposit != 0 && (request.refundedDeposit != r.deposit || !r.mayBeRestricted(state)) {
			r.addListingViolation(Rules, "a cancellation refunded a wrong deposit", request)
		}
		state = r.endUnsold(state, phaseCancelled, request.kind == requestRemove || request.refundedDeposit != 0)
	}
	r.states = append(r.states, state)
}

func (r *listingReplay) applyBid(state listingState, request listingRequest) listingState {
	state.highestBid, state.highestBidder = request.price, request.player
	if buyout := r.auction.GetBuyoutPrice(); buyout > 0 && request.price >= buyout {
		if state.highestBid = buyout; request.charged != buyout {
			r.addListingViolation(OneWinner, "a buyout was not charged buyout_price", request)
		}
		return r.sellUnits(state, request, state.quantity, buyout)
	}
	if r.deadline != 0 {
		extended := request.cellTime + hlc.Timestamp(r.auction.GetExtensionMs()*1000)
		r.deadline = max(r.deadline, min(extended, r.closesAt+hlc.Timestamp(r.auction.GetMaxExtensionMs()*1000)))
	}
	return state
}

func (r *listingReplay) sellUnits(state listingState, request listingRequest, quantity, price int64) listingState {
	fee := r.getSaleFee(state, price)
	if state.quantity -= quantity; state.quantity <= 0 {
		state.phase = phaseSold
	}
	// A drop's copy is paid for and minted only when the settlement arrives.
	isUnsettled := r.drop != nil && slices.ContainsFunc(r.final.InTransit, func(delivery history.Delivery) bool {
		return delivery.Player == request.player && delivery.Quantity == price
	})
	if isUnsettled {
		r.markUndetermined(request.player)
	}
	r.creditPlayer(request.player, amount{r.item.asset, r.item.serial, quantity}, amount{asset: r.currency, quantity: -price})
	if r.drop != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.drop.auctionWinners = append(r.drop.auctionWinners, request.player)
		return state
	}
	proceeds := price - fee
	if state.phase == phaseSold {
		proceeds += r.deposit
	}
	r.creditPlayer(r.seller, amount{asset: r.currency, quantity: proceeds})
	// A client cannot tell when a new rate reached the seller's shard.
	if slices.ContainsFunc(r.rules, func(rules catalog.Rules) bool {
		return rules.SaleFee != r.rules[0].SaleFee || r.isInitial && rules.ListingDeposit != r.rules[0].ListingDeposit
	}) {
		r.markUndetermined(r.seller)
	}
	return state
}

func (r *listingReplay) endUnsold(state listingState, phase sunreachv1.ListingState, refundsDeposit bool) listingState {
	if state.phase = phase; r.drop == nil {
		r.creditPlayer(r.seller, amount{r.item.asset, r.item.serial, state.quantity})
		if refundsDeposit {
			r.creditPlayer(r.seller, amount{asset: r.currency, quantity: r.deposit})
		}
	}
	return state
}

// applyClose takes from the dump only whether the listing's time had come, and
// then compares the result with the dump.
func (r *listingReplay) applyClose(final listingView) {
	state := r.getState()
	switch {
	case state.phase != phaseOpen:
	case final.phase == phaseOpen || final.phase == 0:
		bid := amount{asset: r.currency, quantity: state.highestBid}
		if bid.quantity > 0 {
			r.creditPlayer(state.highestBidder, bid.negate())
			r.accounts.update(state.highestBidder, func(target *account) { target.leadingBids += bid.getFingerprint() })
		}
		if final.phase == phaseOpen && final.closesAt.Add(maxCloseDelay) < r.final.Cut && !r.mayBeBlocked() {
			r.addListingViolation(OneWinner, "it is open long after its closing time", final)
		}
	case r.drop != nil && r.drop.isCancelled && final.phase == phaseCancelled:
		r.states = append(r.states, r.endUnsold(state, phaseCancelled, false))
	case final.closesAt > r.final.Cut:
		r.addListingViolation(OneWinner, "it ended before its closing time", final)
	case final.phase == phaseCancelled && r.mayBeRestricted(state):
		r.states = append(r.states, r.endUnsold(state, phaseCancelled, true))
	case state.highestBid > 0 && state.highestBid >= r.auction.GetReservePrice():
		r.states = append(r.states, r.sellUnits(state, listingRequest{player: state.highestBidder}, state.quantity, state.highestBid))
	default:
		r.states = append(r.states, r.endUnsold(state, phaseExpired, false))
	}
	switch {
	case final.phase == 0 && r.drop != nil && r.drop.mayLackAuctions() && state.highestBid == 0:
	case final.phase == 0:
		r.addListingViolation(Durability, "it is not in the final state", r.creation)
	case !matchesState(final.listingState, r.getState()) || r.deadline != 0 && final.closesAt < r.deadline,
		r.deadline != 0 && final.phase == phaseOpen && final.closesAt > r.deadline && !r.mayBeDelayed():
		r.addListingViolation(r.getGuarantee(), "its final state is wrong", final)
	}
}

// matchesState ignores the refunded bid of a listing that ended unsold.
func matchesState(actual, expected listingState) bool {
	if expected.phase == phaseCancelled || expected.phase == phaseExpired {
		return actual.phase == expected.phase && actual.quantity == expected.quantity
	}
	return actual == expected
}

// observeAccepted orders the accepted requests. Buys of one entry may have run
// in any order, so each gets the range of the entry.
func (r *listingReplay) observeAccepted(accepted []listingRequest) {
	if !r.isInitial {
		r.observations = append(r.observations, observation{r.creation, 0, -1})
	}
	for index, request := range accepted {
		first, last := index, index
		if request.kind == requestBuy {
			first = sort.Search(index, func(other int) bool { return accepted[other].timestamp == request.timestamp })
			last = sort.Search(len(accepted), func(other int) bool { return accepted[other].timestamp > request.timestamp }) - 1
		}
		r.observations = append(r.observations, observation{request.Call, int64(first + 1), int64(last)})
	}
}

// findFirstState returns the index of the first state that has a monotonic property, or len(states).
func (r *listingReplay) findFirstState(hasProperty func(listingState) bool) int {
	return sort.Search(len(r.states), func(index int) bool { return hasProperty(r.states[index]) })
}

// observeRejection finds the states in which a rejection is true. A stale fact
// may justify it at any later time.
func (r *listingReplay) observeRejection(request listingRequest) {
	if request.code == command.CodeListingNotFound {
		r.observeView(listingView{Call: request.Call})
		return
	}
	index := r.findFirstState(func(state listingState) bool {
		switch request.code {
		case command.CodeListingClosed:
			return state.phase != phaseOpen
		case command.CodeListingHasBids:
			return state.highestBid > 0
		case command.CodePriceTooHigh:
			return request.price < r.unitPrice
		case command.CodeInsufficientQuantity:
			return request.quantity > state.quantity
		default:
			return uint64(request.price) < r.getMinimumBid(state)
		}
	})
	if index == len(r.states) {
		r.addListingViolation(r.getGuarantee(), "the rejection "+request.code.String()+" was never true", request)
		return
	}
	r.observations = append(r.observations, observation{request.Call, int64(index), unbounded})
}

// findViewedState returns the index of the state that a read showed, or -1.
func (r *listingReplay) findViewedState(view listingState) int {
	index := r.findFirstState(func(state listingState) bool {
		return state.phase != phaseOpen || view.phase == phaseOpen && state.quantity <= view.quantity && state.highestBid >= view.highestBid
	})
	if index == len(r.states) || !matchesState(view, r.states[index]) {
		return -1
	}
	return index
}

func (r *listingReplay) observeView(view listingView) {
	if view.phase == 0 {
		if r.drop == nil || !r.mayBeHidden(r.drop, view.Call) {
			r.observations = append(r.observations, observation{view.Call, -1, -1})
		}
		return
	}
	if index := int64(r.findViewedState(view.listingState)); index >= 0 {
		r.observations = append(r.observations, observation{view.Call, index, index})
	} else {
		r.addListingViolation(MonotonicReads, "a read showed a state that it never had", view)
	}
}
