package checker

import (
	"cmp"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// trade is everything that the history says about one two-party trade.
type trade struct {
	// initial is the trade as opened, or as the initial dump has it.
	initial *sunreachv1.Trade
	// accepted has the offers, confirmations and cancellations that got ok.
	accepted []operation
	reads    []observation
	final    *sunreachv1.Trade
}

func (c *checker) addInitialTrade(source *sunreachv1.Trade) {
	c.trades.update(source.GetTradeId(), func(target *trade) { target.initial = source })
}

func (c *checker) addTradeWrite(decided operation) {
	if !decided.isOK {
		return
	}
	request, response := decided.Request, decided.Response
	id := cmp.Or(request.GetOfferTrade().GetTradeId(), request.GetConfirmTrade().GetTradeId(), request.GetCancelTrade().GetTradeId(), response.Id)
	c.trades.update(id, func(target *trade) {
		opening := request.GetOpenTrade()
		if opening == nil {
			target.accepted = append(target.accepted, decided)
			return
		}
		target.initial = &sunreachv1.Trade{
			TradeId: id, OfferVersion: 1, State: "open", ExpiresAt: int64(getCellTime(response)) + int64(opening.DurationMs)*1000,
			Sides: []*sunreachv1.TradeSide{{Player: request.Player, Amounts: opening.Amounts}, {Player: opening.Counterparty}},
		}
	})
}

func (c *checker) addTradeRead(read history.Read) {
	if view := read.Response.GetTrade(); view != nil {
		position := int64(view.OfferVersion)
		if view.State != "open" {
			position = unbounded
		}
		c.trades.update(view.TradeId, func(target *trade) { target.reads = append(target.reads, observation{read.Call, position, position}) })
	}
}

// checkInvitations requires each invitation to be for a trade with its player, who has not cancelled it before.
func (c *checker) checkInvitations(query *sunreachv1.ListTradeInvitationsRequest, read history.Read) {
	player := c.parsePlayer(query.GetPlayer())
	for _, shown := range read.Response.GetTradeInvitationPage().GetInvitations() {
		c.trades.update(shown.GetTradeId(), func(target *trade) {
			sides := target.initial.GetSides()
			if len(sides) != 2 || c.parsePlayer(sides[0].Player) != c.parsePlayer(shown.Opener) || c.parsePlayer(sides[1].Player) != player {
				c.addViolation(Rules, "player=%s has the invitation {%v}, which no open_trade explains", query.GetPlayer(), shown)
			} else if slices.ContainsFunc(target.accepted, func(request operation) bool {
				return request.player == player && request.Request.GetCancelTrade() != nil && c.isBefore(request.Call, read.Call)
			}) {
				c.addViolation(MonotonicReads, "a read invoked=%d shows the invitation {%v} after its player has cancelled the trade", read.Invoked, shown)
			}
		})
	}
}

// getTradeOrder orders the requests of one entry: each offer, then the
// confirmations of its version, and a cancellation last.
func getTradeOrder(request operation) uint64 {
	switch {
	case request.Request.GetOfferTrade() != nil:
		return 2 * request.Response.OfferVersion
	case request.Request.GetConfirmTrade() != nil:
		return 2*request.Request.GetConfirmTrade().OfferVersion + 1
	default:
		return unbounded
	}
}

// settleTrade executes a trade's accepted requests again, and moves its offers.
func (c *checker) settleTrade(id uint64, target *trade) {
	switch {
	case target.initial == nil && (target.final != nil || len(target.accepted) > 0):
		c.addViolation(Conservation, "trade=%d has accepted requests or a final state, but no request opened it", id)
		return
	case target.initial == nil || target.initial.State != "open" || len(target.initial.Sides) != 2:
		return
	case target.final == nil:
		c.addViolation(Durability, "trade=%d is not in the final state", id)
		return
	}
	expected, lastOffer := target.initial, history.Call{}
	slices.SortFunc(target.accepted, func(a, b operation) int {
		return cmp.Or(cmp.Compare(a.Response.Timestamp, b.Response.Timestamp), cmp.Compare(getTradeOrder(a), getTradeOrder(b)))
	})
	for index, request := range target.accepted {
		// Within the committing entry, a repeated confirmation came before the deciding one.
		if previous := target.accepted[max(0, index-1)]; expected.State == "committed" && request.Request.GetConfirmTrade() != nil &&
			previous.Response.Timestamp == request.Response.Timestamp && getTradeOrder(previous) == getTradeOrder(request) {
			continue
		}
		if request.Request.GetOfferTrade() != nil && c.countRestores(id, lastOffer.Invoked, request.Completed) > 0 { // A restore skips versions.
			expected.OfferVersion = max(expected.OfferVersion, request.Response.OfferVersion-1)
		}
		if !c.applyTradeRequest(expected, request) {
			c.addViolation(Rules, "trade=%d in state {%v} accepted %s", id, expected, describeWrite(request.Write))
		} else if expected.State == "committed" {
			c.addPossibleOfferReturn(target, request)
		}
		if request.Request.GetOfferTrade() != nil {
			version := int64(request.Response.OfferVersion)
			lastOffer = request.Call
			target.reads = append(target.reads, observation{request.Call, version, version - 1})
		}
	}
	expiresAt := hlc.Timestamp(expected.ExpiresAt)
	if expected.State == "open" && target.final.State == "cancelled" && c.mayBeDeclined(target) {
		expected.State = "cancelled"
	}
	if expected.State == "open" && (target.final.State != "open" && expiresAt <= c.final.Cut || expiresAt.Add(maxCloseDelay) < c.final.Cut) {
		expected.State = "expired"
	}
	if target.final.State != expected.State || target.final.OfferVersion != expected.OfferVersion {
		c.addViolation(Rules, "trade=%d has final state {%v}, expected {%v}", id, target.final, expected)
	}
	for index, side := range expected.Sides {
		switch expected.State {
		case "open":
		case "committed":
			c.moveOffer(expected.Sides[1-index].Player, side.Amounts, 1)
		default:
			c.moveOffer(side.Player, side.Amounts, 1)
		}
	}
	c.checkOrder("offer_version of trade", id, target.reads)
}

// mayBeDeclined reports whether the counterparty's move or erasure may have preceded the end of target, and so have cancelled it.
func (c *checker) mayBeDeclined(target *trade) bool {
	closing := c.closures[c.parsePlayer(target.initial.Sides[1].Player)].first
	latestExpiry := history.Call{Completed: hlc.Timestamp(target.initial.ExpiresAt).Add(maxCloseDelay)}
	return closing != nil && !c.isBefore(latestExpiry, *closing) &&
		!slices.ContainsFunc(target.reads, func(read observation) bool { return read.lower == unbounded && c.isBefore(read.Call, *closing) })
}

// mayReachErasedPlayer reports whether the erasure of recipient may have preceded the arrival of the offer that commit has sent to it.
func (c *checker) mayReachErasedPlayer(target *trade, commit operation, recipient topology.PlayerID) bool {
	erasure := c.closures[c.getLatestID(recipient)].erasure
	if erasure == nil || !c.isBefore(commit.Call, *erasure) {
		return erasure != nil
	}
	// The offer arrives with the answer to the deciding confirmation. Of those in one entry, any may be that.
	return slices.ContainsFunc(target.accepted, func(request operation) bool {
		return request.player != recipient && request.Request.GetConfirmTrade() != nil && request.Response.Timestamp == commit.Response.Timestamp
	}) && (c.getLatestID(recipient) != recipient || c.layout.GetShardMap().GetPlayerShard(recipient) != c.layout.GetShardMap().GetObjectShard(target.initial.TradeId))
}

// addPossibleOfferReturn is addPossibleReturn for a trade that commit has committed.
func (c *checker) addPossibleOfferReturn(target *trade, commit operation) {
	state, call := target.initial, commit.Call
	for index, giver := range state.Sides {
		if recipient := state.Sides[1-index]; len(recipient.Amounts) == 0 {
			var debits []amount
			for _, offered := range giver.Amounts {
				debits = append(debits, c.parseAmount(offered).negate())
			}
			if c.mayReachErasedPlayer(target, commit, c.parsePlayer(recipient.Player)) {
				c.addPossibleChange(c.parsePlayer(giver.Player), -sumFingerprints(debits))
			}
			c.addPossibleReturn(call, c.layout.GetShardMap().GetObjectShard(state.TradeId), c.parsePlayer(giver.Player), c.parsePlayer(recipient.Player), debits)
		}
	}
}

// moveOffer credits an offer to player, or debits it if sign is -1.
func (c *checker) moveOffer(player string, offer []*sunreachv1.Amount, sign int64) {
	for _, source := range offer {
		change := c.parseAmount(source)
		change.quantity *= sign
		c.creditPlayer(c.parsePlayer(player), change)
	}
}

// applyTradeRequest reports whether the rules allow request in state.
func (c *checker) applyTradeRequest(state *sunreachv1.Trade, request operation) bool {
	index := slices.IndexFunc(state.Sides, func(side *sunreachv1.TradeSide) bool { return c.parsePlayer(side.Player) == request.player })
	if index < 0 || state.State != "open" || int64(getCellTime(request.Response)) >= state.ExpiresAt {
		return false
	}
	side, otherSide := state.Sides[index], state.Sides[1-index]
	switch offer, confirmation := request.Request.GetOfferTrade(), request.Request.GetConfirmTrade(); {
	case offer != nil:
		c.moveOffer(side.Player, side.Amounts, 1)
		c.moveOffer(side.Player, offer.Amounts, -1)
		side.Amounts, side.Confirmed, otherSide.Confirmed = offer.Amounts, false, false
		state.OfferVersion++
		return request.Response.OfferVersion == state.OfferVersion
	case confirmation != nil:
		if confirmation.OfferVersion != state.OfferVersion {
			return false
		}
		for _, giver := range state.Sides {
			for _, offered := range giver.Amounts {
				c.checkHandover(request.Call, state.TradeId, c.parsePlayer(giver.Player), c.findAssetID(offered.Asset))
			}
		}
		if side.Confirmed = true; otherSide.Confirmed {
			state.State = "committed"
		}
	default:
		state.State = "cancelled"
	}
	return true
}
