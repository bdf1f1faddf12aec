package checker

import (
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// maxChangeSumCount bounds the combinations of possible changes that are tried for one player.
const maxChangeSumCount = 1 << 16

// toggle is a successful write that imposes or lifts a freeze or a binding.
type toggle struct {
	history.Call
	// isConfirmed says that every region had applied it when it completed.
	isImposed, isConfirmed bool
}

// catalogUpdate is a toggle of the binding of every asset.
type catalogUpdate struct {
	toggle
	catalog            *catalog.Catalog
	unconfirmedRegions []string
}

func newToggle(decided operation, isImposed bool) toggle {
	return toggle{decided.Call, isImposed, len(decided.Response.UnconfirmedRegions) == 0}
}

func (c *checker) addFreeze(decided operation, isFrozen bool) {
	if decided.isOK {
		c.freezes.update(decided.player, func(toggles *[]toggle) { *toggles = append(*toggles, newToggle(decided, isFrozen)) })
	}
}

func (c *checker) addCatalogUpdate(decided operation, text string, isPartial bool) {
	if !decided.isOK {
		return
	}
	parse := catalog.Parse
	if isPartial {
		parse = catalog.ParsePartial
	}
	parsed, err := parse([]byte(text))
	if c.addRules(parsed, err) != nil {
		c.addViolation(Rules, "an invalid catalog was accepted: %s", describeWrite(decided.Write))
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.catalogUpdates = append(c.catalogUpdates, catalogUpdate{newToggle(decided, false), parsed, decided.Response.UnconfirmedRegions})
}

// listBindings returns the toggles of each asset that an update has made soulbound.
func (c *checker) listBindings() map[catalog.AssetID][]toggle {
	bindings := map[catalog.AssetID][]toggle{}
	initial, _ := catalog.Parse(c.history.Setup.Catalog)
	for _, asset := range c.catalog.ListAssets() {
		isBound := func(source *catalog.Catalog) bool {
			return source != nil && source.GetAsset(asset.ID) != nil && source.GetAsset(asset.ID).IsSoulbound
		}
		// A partial update lacks the assets that it leaves unchanged.
		updates := slices.DeleteFunc(slices.Clone(c.catalogUpdates), func(update catalogUpdate) bool { return update.catalog.GetAsset(asset.ID) == nil })
		if slices.ContainsFunc(updates, func(update catalogUpdate) bool { return isBound(update.catalog) != isBound(initial) }) {
			for _, update := range updates {
				bindings[asset.ID] = append(bindings[asset.ID], toggle{update.Call, isBound(update.catalog), update.isConfirmed})
			}
		}
	}
	return bindings
}

func (c *checker) listFreezes(player topology.PlayerID) []toggle {
	if toggles := c.freezes.find(player); toggles != nil {
		return *toggles
	}
	return nil
}

// isImposedThroughout reports whether a restriction was in force on every shard for the whole of call.
func (c *checker) isImposedThroughout(toggles []toggle, call history.Call) bool {
	return slices.ContainsFunc(toggles, func(imposing toggle) bool {
		return imposing.isImposed && imposing.isConfirmed && c.isBefore(imposing.Call, call) && !slices.ContainsFunc(toggles, func(lifting toggle) bool {
			return !lifting.isImposed && !c.isBefore(lifting.Call, imposing.Call) && !c.isBefore(call, lifting.Call)
		})
	})
}

// checkHandover checks an accepted request that lets assets of giver leave escrow for another player.
func (c *checker) checkHandover(call history.Call, objectID uint64, giver topology.PlayerID, assets ...catalog.AssetID) {
	if len(assets) > 0 && c.isImposedThroughout(c.listFreezes(giver), call) {
		c.addViolation(Rules, "object=%d accepted a request invoked=%d for the escrow of frozen player=%s", objectID, call.Invoked, c.formatPlayer(giver))
	}
	for _, asset := range assets {
		if c.isImposedThroughout(c.bindings[asset], call) {
			c.addViolation(Rules, "object=%d accepted a request invoked=%d for soulbound asset=%s", objectID, call.Invoked, c.catalog.GetAssetName(asset))
		}
	}
}

// mayBeRestricted reports whether a freeze or a binding may have ended the listing in state.
func (r *listingReplay) mayBeRestricted(state listingState) bool {
	return state.highestBid > 0 && len(r.listFreezes(state.highestBidder)) > 0 ||
		r.drop == nil && len(r.listFreezes(r.seller))+len(r.bindings[r.item.asset])+len(r.bindings[r.currency]) > 0
}

// mayBeBoundOnArrival reports whether asset may be soulbound at the destination of what a shard of region has sent during call.
// The destination's catalog is as recent as the source's, so only an update that the source may have lacked counts.
func (c *checker) mayBeBoundOnArrival(asset catalog.AssetID, region topology.RegionID, call history.Call) bool {
	return slices.ContainsFunc(c.bindings[asset], func(imposing toggle) bool {
		return imposing.isImposed && !slices.ContainsFunc(c.catalogUpdates, func(known catalogUpdate) bool {
			return (known.Call == imposing.Call || c.isBefore(imposing.Call, known.Call)) &&
				c.isBefore(known.Call, call) && !slices.Contains(known.unconfirmedRegions, c.layout[region].Name)
		})
	})
}

// addPossibleReturn notes that a transfer or an unpaid offer, which source has sent
// during call, returns if one of its amounts is soulbound when it arrives.
func (c *checker) addPossibleReturn(call history.Call, source topology.ShardID, sender, recipient topology.PlayerID, debits []amount) {
	if !slices.ContainsFunc(debits, func(debit amount) bool { return c.mayBeBoundOnArrival(debit.asset, source.Region(), call) }) {
		return
	}
	if source != c.layout.GetShardMap().GetPlayerShard(recipient) || c.getLatestID(recipient) != recipient {
		change := sumFingerprints(debits)
		c.addPossibleChange(recipient, change)
		c.addPossibleChange(sender, -change)
	}
}

// addPossibleReceipt notes that an unknown attempt of a blocked receipt may have arrived after the restriction had ended.
// The calls have one key, so at most one of their payloads has executed.
func (c *checker) addPossibleReceipt(calls []history.Write) {
	player := c.parsePlayer(calls[0].Request.Player)
	var alternatives []uint64
	for _, attempt := range calls {
		if attempt.Response.Outcome != sunreachv1.Outcome_OUTCOME_UNKNOWN || !slices.ContainsFunc(calls, func(call history.Write) bool {
			return isBlockedReceipt(call.Response) && hasSamePayload(call.Request, attempt.Request)
		}) {
			continue
		}
		if redemption := attempt.Request.GetRedeemReceipt(); redemption != nil {
			c.receipts.update(redemption.ReceiptId, func(target *receipt) { target.mayHaveUnknownRedemption = true })
			c.markUndetermined(player)
			c.addGrants(player, c.appendMints(nil, redemption.Amounts, 0), false)
		}
		changes := c.listOwnChanges(operation{Write: &attempt, player: player})
		c.addGrants(player, changes, false)
		if slices.ContainsFunc(changes, func(change amount) bool {
			asset := c.catalog.GetAsset(change.asset)
			return asset == nil || asset.Kind == catalog.KindUnique && change.quantity > 0
		}) {
			c.markUndetermined(player) // No client knows the serials.
			return
		}
		alternatives = append(alternatives, sumFingerprints(changes))
	}
	if len(alternatives) > 0 {
		c.addPossibleChange(player, alternatives...)
	}
}

func sumFingerprints(amounts []amount) (sum uint64) {
	for _, current := range amounts {
		sum += current.getFingerprint()
	}
	return sum
}

// addPossibleChange notes that at most one of alternatives has happened.
func (c *checker) addPossibleChange(player topology.PlayerID, alternatives ...uint64) {
	c.accounts.update(player, func(target *account) { target.possibleChanges = append(target.possibleChanges, alternatives) })
}

// applyPossibleChanges clears owned if some of the possible changes explain it.
func (a *account) applyPossibleChanges() {
	sums := map[uint64]bool{a.owned: true}
	for _, alternatives := range a.possibleChanges {
		if sums[0] {
			break
		}
		if len(sums) > maxChangeSumCount {
			a.isUndetermined = true
			return
		}
		next := make(map[uint64]bool, 2*len(sums))
		for sum := range sums {
			next[sum] = true
			for _, change := range alternatives {
				next[sum+change] = true
			}
		}
		sums = next
	}
	if sums[0] {
		a.owned = 0
	}
}

// isBlockedReceipt reports whether a restriction has stopped a write without consuming its key.
func isBlockedReceipt(response *sunreachv1.WriteResponse) bool {
	return response.GetOutcome() == sunreachv1.Outcome_OUTCOME_ERROR && protocol.FindCode(response.Error.GetCode()).IsTemporary()
}

func (c *checker) checkBlockedReceipt(write *history.Write) {
	request := write.Request
	isMint := request.GetMint() != nil || len(request.GetExchange().GetMint()) > 0 || request.GetCreatePlayer() != nil || request.GetRedeemReceipt() != nil
	if isBlockedReceipt(write.Response) && (!isMint || command.NewKeyID(c.parsePlayer(request.Player), request.IdempotencyKey).IsTimed()) {
		c.addViolation(Idempotency, "a rejection did not consume its key: %s", describeWrite(write))
	}
}

// relaxFreezes forgets what the steps that overlap a freeze say about it, because
// a freeze is in force on its player's shard before it gets its version.
func (c *checker) relaxFreezes(steps []playerStep) {
	for index := range steps {
		freeze := &steps[index]
		for otherIndex := 0; freeze.control.setsFreeze && otherIndex < len(steps); otherIndex++ {
			if other := &steps[otherIndex]; other.version < freeze.version && !c.isBefore(other.Call, freeze.Call) {
				other.control.showsFreeze = false
				freeze.control.isOrderUnknown = freeze.control.isOrderUnknown || other.control.setsFreeze
			}
		}
	}
}

// checkHeldFunds checks that held is the sum of the pending requests, bids and entries of a read that has all of them.
func (c *checker) checkHeldFunds(view *sunreachv1.Player) {
	var difference uint64
	for _, held := range view.Held {
		difference += c.parseAmount(held).getFingerprint()
	}
	for _, pending := range view.PendingRequests {
		difference -= c.parseAmount(pending.Held).getFingerprint()
	}
	for _, escrow := range view.Escrow {
		if escrow.Location == "bid" || escrow.Location == "draw" {
			difference -= c.parseAmount(escrow.Amounts[0]).getFingerprint()
		}
	}
	if difference != 0 {
		c.addViolation(Rules, "held is not the sum of the pending requests and the bids in escrow: {%v}", view)
	}
}
