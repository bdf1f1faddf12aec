package economy_test

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// A path moves an asset from a giver to a receiver in steps. The property test
// imposes each restriction before each step, so also while the asset is in escrow.

type restriction string

const (
	noRestriction   restriction = "none"
	frozenGiver     restriction = "frozen_giver"
	frozenReceiver  restriction = "frozen_receiver"
	binding         restriction = "binding"
	tradingSwitch   restriction = "trading_switch"
	transfersSwitch restriction = "transfers_switch"
	mintSwitch      restriction = "mint_switch"
	dropPause       restriction = "pause"
	playerLimit     restriction = "player_limit"
	balanceLimit    restriction = "balance_limit"
	fullInventory   restriction = "full_inventory"
)

var restrictions = map[restriction]func(*pathRun){
	noRestriction:   func(*pathRun) {},
	frozenGiver:     func(r *pathRun) { r.setFrozen(r.giver, true) },
	frozenReceiver:  func(r *pathRun) { r.setFrozen(r.receiver, true) },
	binding:         func(r *pathRun) { r.updateAsset(r.asset, "soulbound = true, balance_limit = 1_000_000") },
	balanceLimit:    func(r *pathRun) { r.updateAsset(r.asset, "balance_limit = 1") },
	fullInventory:   func(r *pathRun) { r.mintAsset(r.receiver, "relic", 4) },
	tradingSwitch:   func(r *pathRun) { r.disableFeature("FEATURE_TRADING") },
	transfersSwitch: func(r *pathRun) { r.disableFeature("FEATURE_TRANSFERS") },
	mintSwitch:      func(r *pathRun) { r.disableFeature("FEATURE_MINT_REASON reason: 'loot'") },
	dropPause:       func(r *pathRun) { r.requireWrite("ok", operator, controlDropFormat, r.dropID, "PAUSE") },
	// A bid below the reserve price counts toward the limit, and returns at the close.
	playerLimit: func(r *pathRun) {
		auctions := r.getDrop(r.dropID).GetAuctionListingIds()
		if len(auctions) == 0 {
			auctions = r.getDrop(r.createDrop("limit_group: 'week' auction_count: 2 auction {starting_bid: 10 reserve_price: 40} auction_duration_ms: 60000")).GetAuctionListingIds()
		}
		r.queueWrite(r.giver, r.newKey(), bidFormat, auctions[1], 10)
		r.runUntilIdle()
	},
}

// stops has the restrictions that stop a step, each with the code that the step then returns.
type stops map[restriction]string

type pathStep struct {
	// operation is zero for a step that only lets time pass.
	operation command.Operation
	run       func() (code string)
	stoppedBy stops
}

type valuePath struct {
	asset string
	// A sink has no receiver; a mint, a claim and a return from escrow have no giver.
	hasGiver, hasReceiver bool
	// needsLink excludes two players of one shard.
	needsLink bool
	// prepare runs without a restriction, and returns the steps.
	prepare func(*pathRun) []pathStep
}

// pathRun is one path in one world.
type pathRun struct {
	*world
	giver, receiver, asset string
	// objectID is the last listing or trade that was created.
	objectID, dropID uint64
}

func (w *world) setFrozen(player string, isFrozen bool) command.Result {
	w.t.Helper()
	return w.requireWrite("ok", player, "freeze_player {frozen: %t}", isFrozen)
}

func (w *world) disableFeature(feature string) {
	w.requireWrite("ok", operator, "set_switch {feature: %s enabled: false}", feature)
}

// updateAsset replaces the optional keys of an asset of testCatalog.
func (w *world) updateAsset(asset, keys string) {
	w.t.Helper()
	w.requireWrite("ok", operator, "update_catalog {catalog_toml: %q}", formatCatalogWithAsset(asset, keys))
}

func formatCatalogWithAsset(asset, keys string) string {
	return regexp.MustCompile(`("`+asset+`", kind = "\w+")[^}]*`).ReplaceAllString(testCatalog, "$1, "+keys+" ")
}

// newWriteStep returns a step that formats its write when it runs. An argument may be a *uint64.
func (r *pathRun) newWriteStep(stoppedBy stops, player, format string, arguments ...any) pathStep {
	formatWrite := func() string {
		values := slices.Clone(arguments)
		for index, value := range values {
			if id, isID := value.(*uint64); isID {
				values[index] = cmp.Or(*id, 1)
			}
		}
		return fmt.Sprintf(format, values...)
	}
	request, failure := r.translateWrite(player, "key", formatWrite())
	if failure != nil {
		r.t.Fatal(failure)
	}
	return pathStep{request.Operation, func() string {
		key := r.queueWrite(player, r.newKey(), "%s", formatWrite())
		r.runUntilIdle()
		result := r.results[key]
		r.objectID = cmp.Or(result.GetCreatedID(), r.objectID)
		return result.Code.String()
	}, stoppedBy}
}

func (r *pathRun) newTimeStep(duration time.Duration, stoppedBy ...restriction) pathStep {
	step := pathStep{run: func() string { r.advanceTime(duration); return "ok" }, stoppedBy: stops{}}
	for _, stopping := range stoppedBy {
		step.stoppedBy[stopping] = "ok"
	}
	return step
}

func (r *pathRun) getFreeze(player string) restriction {
	if player == r.giver {
		return frozenGiver
	}
	return frozenReceiver
}

func (r *pathRun) getOther(player string) string {
	if player == r.giver {
		return r.receiver
	}
	return r.giver
}

// getMarketStops returns what stops any request of player to a market.
func (r *pathRun) getMarketStops(player string, others stops) stops {
	all := stops{r.getFreeze(player): "player_frozen", tradingSwitch: "feature_disabled"}
	maps.Copy(all, others)
	return all
}

// buildSale returns the steps in which seller sells ore for gold.
func (r *pathRun) buildSale(seller, terms, requestFormat string, hasClose bool) []pathStep {
	r.mintAsset(seller, "ore", 5)
	buyer := r.getOther(seller)
	steps := []pathStep{
		r.newWriteStep(r.getMarketStops(seller, stops{binding: "not_tradable"}), seller, listOreFormat, terms),
		r.newWriteStep(r.getMarketStops(buyer, stops{binding: "not_tradable", r.getFreeze(seller): "party_frozen"}), buyer, requestFormat, &r.objectID),
	}
	if hasClose {
		steps = append(steps, r.newTimeStep(time.Minute, frozenGiver, frozenReceiver, binding, tradingSwitch))
	}
	return steps
}

// buildTrade returns the steps in which the giver gives ore, and lastConfirmer commits.
func (r *pathRun) buildTrade(opener, lastConfirmer string) []pathStep {
	r.mintAsset(r.giver, "ore", 5)
	bound, offerVersion := stops{binding: "not_tradable"}, 1
	steps := []pathStep{r.newWriteStep(r.getMarketStops(opener, bound), opener, openTradeFormat, r.receiver, "amounts "+fiveOre)}
	if opener == r.receiver {
		offerVersion, steps = 2, []pathStep{
			r.newWriteStep(r.getMarketStops(opener, nil), opener, openTradeFormat, r.giver, ""),
			r.newWriteStep(r.getMarketStops(r.giver, bound), r.giver, "offer_trade {trade_id: %d amounts %s}", &r.objectID, fiveOre),
		}
	}
	for _, party := range []string{r.getOther(lastConfirmer), lastConfirmer} {
		stoppedBy := r.getMarketStops(party, bound)
		stoppedBy[frozenGiver] = cmp.Or(stoppedBy[frozenGiver], "party_frozen")
		steps = append(steps, r.newWriteStep(stoppedBy, party, confirmFormat, &r.objectID, offerVersion))
	}
	return steps
}

// openDrop creates a drop whose fixed-price copies are all in stockRegion, and returns what stops the giver's request.
func (r *pathRun) openDrop(stockRegion string) stops {
	var weights string
	for _, region := range r.layout {
		weights += fmt.Sprintf("region_weights {region: %q weight: %d} ", region.Name, map[bool]int{true: 1}[region.Name == stockRegion])
	}
	r.dropID = r.requireWrite("ok", operator, `create_drop {item: 'sword' currency: 'gold' price: 40 stock_count: 2 %s
		auction_count: 2 auction {starting_bid: 10 reserve_price: 40} auction_duration_ms: 60000}`, weights).Reference
	return r.getMarketStops(r.giver, stops{dropPause: "drop_paused", playerLimit: "player_limit"})
}

func (r *pathRun) getGiverRegion() string {
	player, err := r.layout.ParsePlayer(r.giver)
	requireNoError(r.t, err)
	return r.layout[player.Region].Name
}

// addClaimableOre gives player 5 claimable ore, and an inventory with free slots.
func (w *world) addClaimableOre(player string) {
	firstSerial := w.mintAsset(player, "sword", 4)
	w.mintAsset(player, "ore", 5)
	for serial := range uint64(4) {
		w.requireWrite("ok", player, "sink {reason: 'use' amounts {asset: 'sword' serial: %d}}", firstSerial+serial)
	}
}

func (w *world) getLastEntryID(player string) uint64 {
	return w.sendQuery("list_ledger_entries {player: %q}", player).GetLedgerEntryPage().GetEntries()[0].GetId()
}

const (
	fiveOre         = "{asset: 'ore' quantity: 5}"
	listOreFormat   = "create_listing {item " + fiveOre + " currency: 'gold' duration_ms: 60000 %s}"
	openTradeFormat = "open_trade {counterparty: %q duration_ms: 60000 %s}"
	buyOreFormat    = "buy {listing_id: %d quantity: 5 currency: 'gold' max_unit_price: 8}"
	bidFortyFormat  = "bid {listing_id: %d currency: 'gold' amount: 40}"
)

func listValuePaths() map[string]valuePath {
	transferStops := stops{frozenGiver: "player_frozen", binding: "not_tradable", transfersSwitch: "feature_disabled"}
	mintStops := stops{frozenReceiver: "player_frozen", mintSwitch: "feature_disabled", balanceLimit: "balance_limit"}
	sinkStops := stops{frozenGiver: "player_frozen"}
	paths := map[string]valuePath{}
	addHandover := func(name, asset string, prepare func(*pathRun) []pathStep) {
		paths[name] = valuePath{asset: asset, hasGiver: true, hasReceiver: true, prepare: prepare}
	}
	addSink := func(name, asset string, prepare func(*pathRun) []pathStep) {
		paths[name] = valuePath{asset: asset, hasGiver: true, prepare: prepare}
	}
	addDelivery := func(name, asset string, prepare func(*pathRun) pathStep) {
		paths[name] = valuePath{asset: asset, hasReceiver: true, prepare: func(r *pathRun) []pathStep { return []pathStep{prepare(r)} }}
	}

	buildTransfer := func(r *pathRun) []pathStep {
		r.mintAsset(r.giver, "ore", 5)
		return []pathStep{r.newWriteStep(transferStops, r.giver, "transfer {recipient: %q amounts %s}", r.receiver, fiveOre)}
	}
	addHandover("transfer", "ore", buildTransfer)
	// A transfer is the giver's final act, so a later freeze or switch does not take it back.
	paths["delayed_transfer"] = valuePath{"ore", true, true, true, func(r *pathRun) []pathStep {
		sending := buildTransfer(r)[0]
		return []pathStep{{sending.operation, func() string {
			defer r.setDelay(0)
			r.setDelay(time.Second)
			return sending.run()
		}, transferStops}, r.newTimeStep(time.Second, binding)}
	}}
	for name, sale := range map[string]struct {
		terms, requestFormat string
		hasClose             bool
	}{
		"purchase": {"unit_price: 8", buyOreFormat, false},
		"buyout":   {"auction {starting_bid: 10 buyout_price: 40}", bidFortyFormat, false},
		"auction":  {"auction {starting_bid: 10}", bidFortyFormat, true},
	} {
		addHandover(name+"_goods", "ore", func(r *pathRun) []pathStep {
			return r.buildSale(r.giver, sale.terms, sale.requestFormat, sale.hasClose)
		})
		addHandover(name+"_payment", "gold", func(r *pathRun) []pathStep {
			return r.buildSale(r.receiver, sale.terms, sale.requestFormat, sale.hasClose)
		})
	}
	addHandover("opening_offer_confirmed_last_by_giver", "ore", func(r *pathRun) []pathStep { return r.buildTrade(r.giver, r.giver) })
	addHandover("opening_offer_confirmed_last_by_receiver", "ore", func(r *pathRun) []pathStep { return r.buildTrade(r.giver, r.receiver) })
	addHandover("later_offer_confirmed_last_by_giver", "ore", func(r *pathRun) []pathStep { return r.buildTrade(r.receiver, r.giver) })
	addHandover("later_offer_confirmed_last_by_receiver", "ore", func(r *pathRun) []pathStep { return r.buildTrade(r.receiver, r.receiver) })

	for name, text := range map[string]string{"sink": "sink {reason: 'loot' amounts %s}", "exchange_input": "exchange {reason: 'loot' sink %s}"} {
		addSink(name, "gold", func(r *pathRun) []pathStep {
			return []pathStep{r.newWriteStep(sinkStops, r.giver, text, "{asset: 'gold' quantity: 5}")}
		})
	}
	addSink("discard", "ore", func(r *pathRun) []pathStep {
		r.addClaimableOre(r.giver)
		return []pathStep{r.newWriteStep(sinkStops, r.giver, "discard_deliveries {amounts %s}", fiveOre)}
	})
	addSink("compensation_of_claimable", "ore", func(r *pathRun) []pathStep {
		r.addClaimableOre(r.giver)
		return []pathStep{r.newWriteStep(nil, r.giver, "compensate {corrected_entry_id: %d reason: 'loot' sink %s}", r.getLastEntryID(r.giver), fiveOre)}
	})
	addSink("deposit_at_expiry", "gold", func(r *pathRun) []pathStep {
		return []pathStep{r.buildSale(r.giver, "unit_price: 100", buyOreFormat, false)[0], r.newTimeStep(time.Minute, frozenGiver, binding, tradingSwitch)}
	})
	addSink("deposit_at_cancellation", "gold", func(r *pathRun) []pathStep {
		r.objectID = r.listOre(r.giver, 5, "unit_price: 100")
		// The expiry after a stopped cancellation keeps the deposit too.
		return []pathStep{r.newWriteStep(stops{frozenGiver: "player_frozen", binding: "ok"}, r.giver, cancelFormat, r.objectID)}
	})
	addSink("drop_purchase", "gold", func(r *pathRun) []pathStep {
		return []pathStep{r.newWriteStep(r.openDrop(r.getGiverRegion()), r.giver, buyDropFormat, &r.dropID)}
	})
	// Admission commits a purchase, because other buyers get sold_out on the strength of it.
	addSink("drop_waitlist", "gold", func(r *pathRun) []pathStep {
		return []pathStep{r.newWriteStep(r.openDrop("south"), r.giver, buyDropFormat, &r.dropID), r.newTimeStep(time.Second)}
	})
	// An entry commits a purchase too, because the published entries must give the winners.
	addSink("draw", "gold", func(r *pathRun) []pathStep {
		r.dropID = r.createDrop("stock_count: 1 limit_group: 'week' " + drawTerms)
		stoppedBy := r.getMarketStops(r.giver, stops{dropPause: "drop_paused", playerLimit: "player_limit"})
		return []pathStep{r.newWriteStep(stoppedBy, r.giver, enterDrawFormat, &r.dropID), r.newTimeStep(time.Minute, dropPause, tradingSwitch)}
	})
	addSink("drop_auction", "gold", func(r *pathRun) []pathStep {
		stoppedBy := r.openDrop("south")
		return []pathStep{
			r.newWriteStep(stoppedBy, r.giver, bidFortyFormat, r.getDrop(r.dropID).GetAuctionListingIds()[0]),
			r.newTimeStep(time.Minute, frozenGiver, dropPause, tradingSwitch),
		}
	})

	addDelivery("mint", "ore", func(r *pathRun) pathStep {
		return r.newWriteStep(mintStops, r.receiver, "mint {reason: 'loot' amounts %s}", fiveOre)
	})
	addDelivery("exchange_output", "ore", func(r *pathRun) pathStep {
		return r.newWriteStep(mintStops, r.receiver, "exchange {reason: 'loot' sink {asset: 'gold' quantity: 1} mint %s}", fiveOre)
	})
	addDelivery("compensation_mint", "ore", func(r *pathRun) pathStep {
		const format = "compensate {corrected_entry_id: %d reason: 'loot' mint %s}"
		return r.newWriteStep(stops{balanceLimit: "balance_limit"}, r.receiver, format, r.getLastEntryID(r.receiver), fiveOre)
	})
	addDelivery("claim", "ore", func(r *pathRun) pathStep {
		r.addClaimableOre(r.receiver)
		stoppedBy := stops{frozenReceiver: "player_frozen", balanceLimit: "balance_limit", fullInventory: "inventory_full"}
		return r.newWriteStep(stoppedBy, r.receiver, "claim_deliveries {amounts %s}", fiveOre)
	})
	addDelivery("removed_listing", "ore", func(r *pathRun) pathStep {
		return r.newWriteStep(nil, operator, "remove_listing {listing_id: %d}", r.listOre(r.receiver, 5, "unit_price: 8"))
	})
	addDelivery("cancelled_trade", "ore", func(r *pathRun) pathStep {
		r.mintAsset(r.receiver, "ore", 5)
		id := r.requireWrite("ok", r.receiver, openTradeFormat, r.giver, "amounts "+fiveOre).Reference
		return r.newWriteStep(nil, r.giver, "cancel_trade {trade_id: %d}", id)
	})
	addDelivery("cancelled_draw", "gold", func(r *pathRun) pathStep {
		id := r.createDrop("stock_count: 1 " + drawTerms)
		r.requireWrite("ok", r.receiver, enterDrawFormat, id)
		return r.newWriteStep(nil, operator, controlDropFormat, id, "CANCEL")
	})
	addDelivery("reversed_drop_sale", "gold", func(r *pathRun) pathStep {
		r.openDrop("east")
		return r.newWriteStep(nil, r.receiver, reversalFormat, r.dropID, r.requireWrite("ok", r.receiver, buyDropFormat, r.dropID).Reference)
	})
	addDelivery("cancelled_drop", "gold", func(r *pathRun) pathStep {
		r.openDrop("south")
		r.requireWrite("ok", r.receiver, bidFortyFormat, r.getDrop(r.dropID).GetAuctionListingIds()[0])
		return r.newWriteStep(nil, operator, controlDropFormat, r.dropID, "CANCEL")
	})
	return paths
}

func (w *world) setDelay(delay time.Duration) {
	w.getDelay = func(_, _ topology.ShardID) time.Duration { return delay }
}

// ownership has a player's quantities of one asset.
type ownership struct{ available, claimable, total int64 }

func (w *world) readOwnership(player, asset string) (owned ownership) {
	sumAmounts := func(amounts ...*sunreachv1.Amount) (sum int64) {
		for _, amount := range amounts {
			if amount.GetAsset() == asset {
				sum += amount.GetQuantity()
			}
		}
		owned.total += sum
		return sum
	}
	view := w.getPlayer(player)
	owned.available, owned.claimable = sumAmounts(view.GetAvailable()...), sumAmounts(view.GetClaimable()...)
	for _, escrow := range view.GetEscrow() {
		sumAmounts(escrow.GetAmounts()...)
	}
	for _, pending := range view.GetPendingRequests() {
		sumAmounts(pending.GetHeld())
	}
	return owned
}

// checkVisibility checks that get_player shows all that players own on any shard. No request may be in transit.
func (w *world) checkVisibility(players ...string) {
	w.t.Helper()
	assets, stored := w.shards[0].leader.state.GetCatalog(), map[[2]string]int64{}
	for _, shard := range w.shards {
		requireNoError(w.t, shard.leader.state.VisitHoldings(func(holding economy.Holding) {
			if holding.Location != economy.LocationMessage {
				stored[[2]string{w.layout.FormatPlayer(holding.Player), assets.GetAssetName(holding.Asset)}] += holding.Quantity
			}
		}))
	}
	for _, player := range players {
		for _, asset := range assets.ListAssets() {
			requireEqual(w.t, asset.Name+" in get_player of "+player, w.readOwnership(player, asset.Name).total, stored[[2]string{player, asset.Name}])
		}
	}
}

// runSteps imposes a restriction before the step at stepIndex, and reports whether it has stopped the path.
func (r *pathRun) runSteps(steps []pathStep, imposed restriction, stepIndex int) (isStopped bool) {
	for index, step := range steps {
		if index == stepIndex {
			restrictions[imposed](r)
			r.restartLeaders()
		}
		code := step.run()
		r.checkVisibility(r.giver, r.receiver)
		if expectedCode, isStopping := step.stoppedBy[imposed]; isStopping && index >= stepIndex {
			requireEqual(r.t, fmt.Sprintf("code of step %d", index), code, expectedCode)
			return true
		}
		if code != "ok" && code != "pending" {
			r.t.Fatalf("step %d has code=%s, expected it to pass", index, code)
		}
	}
	return false
}

func (r *pathRun) checkPath(path valuePath, steps []pathStep, imposed restriction, stepIndex int) {
	giverBefore, receiverBefore := r.readOwnership(r.giver, r.asset), r.readOwnership(r.receiver, r.asset)
	isStopped := r.runSteps(steps, imposed, stepIndex)
	r.advanceTime(time.Hour)
	r.checkVisibility(r.giver, r.receiver)
	giver, receiver := r.readOwnership(r.giver, r.asset), r.readOwnership(r.receiver, r.asset)
	if path.hasGiver {
		requireEqual(r.t, "the giver has lost value", giver.total < giverBefore.total, !isStopped)
	}
	if !path.hasReceiver {
		return
	}
	gains := [2]bool{receiver.available > receiverBefore.available, receiver.claimable > receiverBefore.claimable}
	isOverflowing := imposed == balanceLimit || imposed == fullInventory && r.asset != "gold"
	requireEqual(r.t, "the receiver has gained [available claimable]", gains, [2]bool{!isStopped && !isOverflowing, !isStopped && isOverflowing})
}

func preparePath(t *testing.T, path valuePath, giverShard topology.ShardID) (*pathRun, []pathStep) {
	w := newCheckedWorld(t)
	w.hasFollowers = false
	run := &pathRun{world: w, receiver: w.addPlayer(0, 1000), giver: w.addPlayer(giverShard, 1000), asset: path.asset}
	return run, path.prepare(run)
}

func TestEveryPathObeysEveryRestriction(t *testing.T) {
	t.Parallel()
	for name, path := range listValuePaths() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sample, sampleSteps := preparePath(t, path, 0)
			for placement, giverShard := range map[string]topology.ShardID{"same_shard": 0, "across_shards": 1, "across_regions": westShard} {
				for imposed := range restrictions {
					if path.needsLink && giverShard == 0 || (imposed == dropPause || imposed == playerLimit) && sample.dropID == 0 {
						continue
					}
					for stepIndex := range sampleSteps {
						t.Run(fmt.Sprintf("%s/%s/before_step_%d", placement, imposed, stepIndex), func(t *testing.T) {
							run, steps := preparePath(t, path, giverShard)
							run.checkPath(path, steps, imposed, stepIndex)
						})
					}
				}
			}
		})
	}
}

func TestEveryOperationIsInAPathOrMovesNoValue(t *testing.T) {
	t.Parallel()
	classified := []command.Operation{
		command.OperationCreatePlayer, command.OperationAcquireLease, command.OperationAbandonKey, command.OperationCreateDrop,
		command.OperationFreezePlayer, command.OperationSetSwitch, command.OperationUpdateCatalog,
	}
	for _, path := range listValuePaths() {
		_, steps := preparePath(t, path, 1)
		for _, step := range steps {
			classified = append(classified, step.operation)
		}
	}
	for _, operation := range command.ListOperations() {
		if !slices.Contains(classified, operation) {
			t.Errorf("operation=%s is neither a step of listValuePaths nor listed as moving no value", operation)
		}
	}
}
