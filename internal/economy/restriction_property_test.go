package economy_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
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
	frozenGiver:     func(r *pathRun) { r.SetFrozen(r.giver, true) },
	frozenReceiver:  func(r *pathRun) { r.SetFrozen(r.receiver, true) },
	binding:         func(r *pathRun) { r.UpdateAsset(r.asset, "soulbound = true, balance_limit = 1_000_000") },
	balanceLimit:    func(r *pathRun) { r.UpdateAsset(r.asset, "balance_limit = 1") },
	fullInventory:   func(r *pathRun) { r.MintAsset(r.receiver, "relic", 4) },
	tradingSwitch:   func(r *pathRun) { disableFeature(r.World, "FEATURE_TRADING") },
	transfersSwitch: func(r *pathRun) { disableFeature(r.World, "FEATURE_TRANSFERS") },
	mintSwitch:      func(r *pathRun) { disableFeature(r.World, "FEATURE_MINT_REASON reason: 'loot'") },
	dropPause: func(r *pathRun) {
		r.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, r.dropID, "PAUSE")
	},
	// A bid below the reserve price counts toward the limit, and returns at the close.
	playerLimit: func(r *pathRun) {
		auctions := r.GetDrop(r.dropID).GetAuctionListingIds()
		if len(auctions) == 0 {
			auctions = r.GetDrop(r.CreateDrop("limit_group: 'week' auction_count: 2 auction {starting_bid: 10 reserve_price: 40} auction_duration_ms: 60000")).GetAuctionListingIds()
		}
		r.QueueWrite(r.giver, r.NewKey(), economytest.BidFormat, auctions[1], 10)
		r.RunUntilIdle()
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
	*economytest.World
	giver, receiver, asset string
	// objectID is the last listing or trade that was created.
	objectID, dropID uint64
}

func disableFeature(w *economytest.World, feature string) {
	w.RequireWrite("ok", economytest.Operator, "set_switch {feature: %s enabled: false}", feature)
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
	request, failure := r.TranslateWrite(player, "key", formatWrite())
	if failure != nil {
		r.T.Fatal(failure)
	}
	return pathStep{request.Operation, func() string {
		key := r.QueueWrite(player, r.NewKey(), "%s", formatWrite())
		r.RunUntilIdle()
		result := r.Results[key]
		r.objectID = cmp.Or(result.GetCreatedID(), r.objectID)
		return result.Code.String()
	}, stoppedBy}
}

func (r *pathRun) newTimeStep(duration time.Duration, stoppedBy ...restriction) pathStep {
	step := pathStep{run: func() string { r.AdvanceTime(duration); return "ok" }, stoppedBy: stops{}}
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
	r.MintAsset(seller, "ore", 5)
	buyer := r.getOther(seller)
	steps := []pathStep{
		r.newWriteStep(r.getMarketStops(seller, stops{binding: "not_tradable"}), seller, economytest.ListOreFormat, terms),
		r.newWriteStep(r.getMarketStops(buyer, stops{binding: "not_tradable", r.getFreeze(seller): "party_frozen"}), buyer, requestFormat, &r.objectID),
	}
	if hasClose {
		steps = append(steps, r.newTimeStep(time.Minute, frozenGiver, frozenReceiver, binding, tradingSwitch))
	}
	return steps
}

const orderFormat = "create_order {side: ORDER_SIDE_%s asset: 'ore' currency: 'gold' quantity: 5 limit_unit_price: 8 duration_ms: %d}"

// buildFill returns the steps in which an order of maker rests, and the other player's fills it.
func (r *pathRun) buildFill(seller, maker string) []pathStep {
	r.MintAsset(seller, "ore", 5)
	sides, taker := map[string]string{seller: "SELL", r.getOther(seller): "BUY"}, r.getOther(maker)
	return []pathStep{
		r.newWriteStep(r.getMarketStops(maker, stops{binding: "not_tradable"}), maker, orderFormat, sides[maker], 60_000),
		r.newWriteStep(r.getMarketStops(taker, stops{binding: "not_tradable", r.getFreeze(maker): "insufficient_quantity"}), taker, orderFormat, sides[taker], 0),
	}
}

const mailFormat = "send_mail {recipient: %q duration_ms: 60000 attachments %s %s}"

// buildMailSale returns the steps in which seller mails ore for gold, and the other player accepts.
func (r *pathRun) buildMailSale(seller string) []pathStep {
	r.MintAsset(seller, "ore", 5)
	buyer, others := r.getOther(seller), stops{binding: "not_tradable", transfersSwitch: "feature_disabled"}
	sending := r.newWriteStep(r.getMarketStops(seller, others), seller, mailFormat, buyer, economytest.FiveOre, "currency: 'gold' price: 40")
	others[r.getFreeze(seller)] = "party_frozen"
	return []pathStep{sending, r.newWriteStep(r.getMarketStops(buyer, others), buyer, "accept_mail {mail_id: %d}", &r.objectID)}
}

// buildTrade returns the steps in which the giver gives ore, and lastConfirmer commits.
func (r *pathRun) buildTrade(opener, lastConfirmer string) []pathStep {
	r.MintAsset(r.giver, "ore", 5)
	bound, offerVersion := stops{binding: "not_tradable"}, 1
	steps := []pathStep{r.newWriteStep(r.getMarketStops(opener, bound), opener, economytest.OpenTradeFormat, r.receiver, "amounts "+economytest.FiveOre)}
	if opener == r.receiver {
		offerVersion, steps = 2, []pathStep{
			r.newWriteStep(r.getMarketStops(opener, nil), opener, economytest.OpenTradeFormat, r.giver, ""),
			r.newWriteStep(r.getMarketStops(r.giver, bound), r.giver, "offer_trade {trade_id: %d amounts %s}", &r.objectID, economytest.FiveOre),
		}
	}
	for _, party := range []string{r.getOther(lastConfirmer), lastConfirmer} {
		stoppedBy := r.getMarketStops(party, bound)
		stoppedBy[frozenGiver] = cmp.Or(stoppedBy[frozenGiver], "party_frozen")
		steps = append(steps, r.newWriteStep(stoppedBy, party, economytest.ConfirmFormat, &r.objectID, offerVersion))
	}
	return steps
}

// openDrop creates a drop whose fixed-price copies are all in stockRegion, and returns what stops the giver's request.
func (r *pathRun) openDrop(stockRegion string) stops {
	var weights string
	for _, region := range r.Layout {
		weights += fmt.Sprintf("region_weights {region: %q weight: %d} ", region.Name, map[bool]int{true: 1}[region.Name == stockRegion])
	}
	r.dropID = r.RequireWrite("ok", economytest.Operator, `create_drop {item: 'sword' currency: 'gold' price: 40 stock_count: 2 %s
		auction_count: 2 auction {starting_bid: 10 reserve_price: 40} auction_duration_ms: 60000}`, weights).Reference
	return r.getMarketStops(r.giver, stops{dropPause: "drop_paused", playerLimit: "player_limit"})
}

func (r *pathRun) getGiverRegion() string {
	player, err := r.Layout.ParsePlayer(r.giver)
	economytest.RequireNoError(r.T, err)
	return r.Layout[player.Region].Name
}

// addClaimableOre gives player 5 claimable ore, and an inventory with free slots.
func addClaimableOre(w *economytest.World, player string) {
	firstSerial := w.MintAsset(player, "sword", 4)
	w.MintAsset(player, "ore", 5)
	for serial := range uint64(4) {
		w.RequireWrite("ok", player, "sink {reason: 'use' amounts {asset: 'sword' serial: %d}}", firstSerial+serial)
	}
}

func getLastEntryID(w *economytest.World, player string) uint64 {
	return w.SendQuery("list_ledger_entries {player: %q}", player).GetLedgerEntryPage().GetEntries()[0].GetId()
}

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
		r.MintAsset(r.giver, "ore", 5)
		return []pathStep{r.newWriteStep(transferStops, r.giver, "transfer {recipient: %q amounts %s}", r.receiver, economytest.FiveOre)}
	}
	addHandover("transfer", "ore", buildTransfer)
	// A transfer is the giver's final act, so a later freeze or switch does not take it back.
	paths["delayed_transfer"] = valuePath{"ore", true, true, true, func(r *pathRun) []pathStep {
		sending := buildTransfer(r)[0]
		return []pathStep{{sending.operation, func() string {
			defer r.SetDelay(0)
			r.SetDelay(time.Second)
			return sending.run()
		}, transferStops}, r.newTimeStep(time.Second, binding)}
	}}
	for name, sale := range map[string]struct {
		terms, requestFormat string
		hasClose             bool
	}{
		"purchase": {"unit_price: 8", economytest.BuyOreFormat, false},
		"buyout":   {"auction {starting_bid: 10 buyout_price: 40}", economytest.BidFortyFormat, false},
		"auction":  {"auction {starting_bid: 10}", economytest.BidFortyFormat, true},
	} {
		addHandover(name+"_goods", "ore", func(r *pathRun) []pathStep {
			return r.buildSale(r.giver, sale.terms, sale.requestFormat, sale.hasClose)
		})
		addHandover(name+"_payment", "gold", func(r *pathRun) []pathStep {
			return r.buildSale(r.receiver, sale.terms, sale.requestFormat, sale.hasClose)
		})
	}
	addHandover("mail_attachment", "ore", func(r *pathRun) []pathStep { return r.buildMailSale(r.giver) })
	addHandover("mail_payment", "gold", func(r *pathRun) []pathStep { return r.buildMailSale(r.receiver) })
	addHandover("resting_order_goods", "ore", func(r *pathRun) []pathStep { return r.buildFill(r.giver, r.giver) })
	addHandover("incoming_order_goods", "ore", func(r *pathRun) []pathStep { return r.buildFill(r.giver, r.receiver) })
	addHandover("resting_order_payment", "gold", func(r *pathRun) []pathStep { return r.buildFill(r.receiver, r.giver) })
	addHandover("incoming_order_payment", "gold", func(r *pathRun) []pathStep { return r.buildFill(r.receiver, r.receiver) })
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
		addClaimableOre(r.World, r.giver)
		return []pathStep{r.newWriteStep(sinkStops, r.giver, "discard_deliveries {amounts %s}", economytest.FiveOre)}
	})
	addSink("compensation_of_claimable", "ore", func(r *pathRun) []pathStep {
		addClaimableOre(r.World, r.giver)
		return []pathStep{r.newWriteStep(nil, r.giver, "compensate {corrected_entry_id: %d reason: 'loot' sink %s}", getLastEntryID(r.World, r.giver), economytest.FiveOre)}
	})
	addSink("claw_back", "ore", func(r *pathRun) []pathStep {
		addClaimableOre(r.World, r.giver)
		return []pathStep{r.newWriteStep(nil, r.giver, "claw_back {reason: 'loot' shortfall_policy: SHORTFALL_POLICY_PARTIAL amounts %s}", economytest.FiveOre)}
	})
	const redeemFormat = "redeem_receipt {receipt_id: 'store:1' reason: 'loot' amounts %s}"
	addSink("reversed_receipt", "ore", func(r *pathRun) []pathStep {
		r.RequireWrite("ok", r.giver, redeemFormat, economytest.FiveOre)
		return []pathStep{r.newWriteStep(nil, r.giver, "reverse_receipt {receipt_id: 'store:1' reason: 'loot' shortfall_policy: SHORTFALL_POLICY_DEBT}")}
	})
	addSink("deposit_at_expiry", "gold", func(r *pathRun) []pathStep {
		return []pathStep{r.buildSale(r.giver, "unit_price: 100", economytest.BuyOreFormat, false)[0], r.newTimeStep(time.Minute, frozenGiver, binding, tradingSwitch)}
	})
	addSink("deposit_at_cancellation", "gold", func(r *pathRun) []pathStep {
		r.objectID = r.ListOre(r.giver, 5, "unit_price: 100")
		// The expiry after a stopped cancellation keeps the deposit too.
		return []pathStep{r.newWriteStep(stops{frozenGiver: "player_frozen", binding: "ok"}, r.giver, economytest.CancelFormat, r.objectID)}
	})
	addSink("drop_purchase", "gold", func(r *pathRun) []pathStep {
		return []pathStep{r.newWriteStep(r.openDrop(r.getGiverRegion()), r.giver, economytest.BuyDropFormat, &r.dropID)}
	})
	// Admission commits a purchase, because other buyers get sold_out on the strength of it.
	addSink("drop_waitlist", "gold", func(r *pathRun) []pathStep {
		return []pathStep{r.newWriteStep(r.openDrop("south"), r.giver, economytest.BuyDropFormat, &r.dropID), r.newTimeStep(time.Second)}
	})
	// An entry commits a purchase too, because the published entries must give the winners.
	addSink("draw", "gold", func(r *pathRun) []pathStep {
		r.dropID = r.CreateDrop("stock_count: 1 limit_group: 'week' " + economytest.DrawTerms)
		stoppedBy := r.getMarketStops(r.giver, stops{dropPause: "drop_paused", playerLimit: "player_limit"})
		return []pathStep{r.newWriteStep(stoppedBy, r.giver, economytest.EnterDrawFormat, &r.dropID), r.newTimeStep(time.Minute, dropPause, tradingSwitch)}
	})
	addSink("drop_auction", "gold", func(r *pathRun) []pathStep {
		stoppedBy := r.openDrop("south")
		return []pathStep{
			r.newWriteStep(stoppedBy, r.giver, economytest.BidFortyFormat, r.GetDrop(r.dropID).GetAuctionListingIds()[0]),
			r.newTimeStep(time.Minute, frozenGiver, dropPause, tradingSwitch),
		}
	})

	addDelivery("mint", "ore", func(r *pathRun) pathStep {
		return r.newWriteStep(mintStops, r.receiver, "mint {reason: 'loot' amounts %s}", economytest.FiveOre)
	})
	addDelivery("receipt", "ore", func(r *pathRun) pathStep {
		return r.newWriteStep(mintStops, r.receiver, redeemFormat, economytest.FiveOre)
	})
	addDelivery("exchange_output", "ore", func(r *pathRun) pathStep {
		return r.newWriteStep(mintStops, r.receiver, "exchange {reason: 'loot' sink {asset: 'gold' quantity: 1} mint %s}", economytest.FiveOre)
	})
	addDelivery("compensation_mint", "ore", func(r *pathRun) pathStep {
		const format = "compensate {corrected_entry_id: %d reason: 'loot' mint %s}"
		return r.newWriteStep(stops{balanceLimit: "balance_limit"}, r.receiver, format, getLastEntryID(r.World, r.receiver), economytest.FiveOre)
	})
	addDelivery("claim", "ore", func(r *pathRun) pathStep {
		addClaimableOre(r.World, r.receiver)
		stoppedBy := stops{frozenReceiver: "player_frozen", balanceLimit: "balance_limit", fullInventory: "inventory_full"}
		return r.newWriteStep(stoppedBy, r.receiver, "claim_deliveries {amounts %s}", economytest.FiveOre)
	})
	addDelivery("removed_listing", "ore", func(r *pathRun) pathStep {
		return r.newWriteStep(nil, economytest.Operator, "remove_listing {listing_id: %d}", r.ListOre(r.receiver, 5, "unit_price: 8"))
	})
	addDelivery("cancelled_trade", "ore", func(r *pathRun) pathStep {
		r.MintAsset(r.receiver, "ore", 5)
		id := r.RequireWrite("ok", r.receiver, economytest.OpenTradeFormat, r.giver, "amounts "+economytest.FiveOre).Reference
		return r.newWriteStep(nil, r.giver, "cancel_trade {trade_id: %d}", id)
	})
	addDelivery("returned_mail", "ore", func(r *pathRun) pathStep {
		r.MintAsset(r.receiver, "ore", 5)
		return r.newWriteStep(nil, r.giver, "return_mail {mail_id: %d}", r.RequireWrite("ok", r.receiver, mailFormat, r.giver, economytest.FiveOre, "").Reference)
	})
	addDelivery("cancelled_order", "ore", func(r *pathRun) pathStep {
		r.MintAsset(r.receiver, "ore", 5)
		return r.newWriteStep(nil, r.receiver, "cancel_order {order_id: %d}", r.RequireWrite("ok", r.receiver, orderFormat, "SELL", 60_000).Reference)
	})
	addDelivery("cancelled_draw", "gold", func(r *pathRun) pathStep {
		id := r.CreateDrop("stock_count: 1 " + economytest.DrawTerms)
		r.RequireWrite("ok", r.receiver, economytest.EnterDrawFormat, id)
		return r.newWriteStep(nil, economytest.Operator, economytest.ControlDropFormat, id, "CANCEL")
	})
	addDelivery("reversed_drop_sale", "gold", func(r *pathRun) pathStep {
		r.openDrop("east")
		return r.newWriteStep(nil, r.receiver, economytest.ReversalFormat, r.dropID, r.RequireWrite("ok", r.receiver, economytest.BuyDropFormat, r.dropID).Reference)
	})
	addDelivery("cancelled_drop", "gold", func(r *pathRun) pathStep {
		r.openDrop("south")
		r.RequireWrite("ok", r.receiver, economytest.BidFortyFormat, r.GetDrop(r.dropID).GetAuctionListingIds()[0])
		return r.newWriteStep(nil, economytest.Operator, economytest.ControlDropFormat, r.dropID, "CANCEL")
	})
	return paths
}

// runSteps imposes a restriction before the step at StepIndex, and reports whether it has stopped the path.
func (r *pathRun) runSteps(steps []pathStep, imposed restriction, stepIndex int) (isStopped bool) {
	for index, step := range steps {
		if index == stepIndex {
			restrictions[imposed](r)
			r.RestartLeaders()
		}
		code := step.run()
		r.CheckVisibility(r.giver, r.receiver)
		if expectedCode, isStopping := step.stoppedBy[imposed]; isStopping && index >= stepIndex {
			economytest.RequireEqual(r.T, fmt.Sprintf("code of step %d", index), code, expectedCode)
			return true
		}
		if code != "ok" && code != "pending" {
			r.T.Fatalf("step %d has code=%s, expected it to pass", index, code)
		}
	}
	return false
}

func (r *pathRun) checkPath(path valuePath, steps []pathStep, imposed restriction, stepIndex int) {
	giverBefore, receiverBefore := r.ReadOwnership(r.giver, r.asset), r.ReadOwnership(r.receiver, r.asset)
	isStopped := r.runSteps(steps, imposed, stepIndex)
	r.AdvanceTime(time.Hour)
	r.CheckVisibility(r.giver, r.receiver)
	giver, receiver := r.ReadOwnership(r.giver, r.asset), r.ReadOwnership(r.receiver, r.asset)
	if path.hasGiver {
		economytest.RequireEqual(r.T, "the giver has lost value", giver.Total < giverBefore.Total, !isStopped)
	}
	if !path.hasReceiver {
		return
	}
	gains := [2]bool{receiver.Available > receiverBefore.Available, receiver.Claimable > receiverBefore.Claimable}
	isOverflowing := imposed == balanceLimit || imposed == fullInventory && r.asset != "gold"
	economytest.RequireEqual(r.T, "the receiver has gained [available claimable]", gains, [2]bool{!isStopped && !isOverflowing, !isStopped && isOverflowing})
}

func preparePath(t *testing.T, path valuePath, giverShard topology.ShardID) (*pathRun, []pathStep) {
	w := economytest.NewCheckedWorld(t)
	w.HasFollowers = false
	run := &pathRun{World: w, receiver: w.AddPlayer(0, 1000), giver: w.AddPlayer(giverShard, 1000), asset: path.asset}
	return run, path.prepare(run)
}

func TestEveryPathObeysEveryRestriction(t *testing.T) {
	t.Parallel()
	for name, path := range listValuePaths() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sample, sampleSteps := preparePath(t, path, 0)
			for placement, giverShard := range map[string]topology.ShardID{"same_shard": 0, "across_shards": 1, "across_regions": economytest.WestShard} {
				for imposed := range restrictions {
					if path.needsLink && giverShard == 0 || (imposed == dropPause || imposed == playerLimit) && sample.dropID == 0 {
						continue
					}
					for stepIndex := range sampleSteps {
						t.Run(fmt.Sprintf("%s/%s/before_step_%d", placement, imposed, stepIndex), func(t *testing.T) {
							t.Parallel()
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
		command.OperationFreezePlayer, command.OperationSetSwitch, command.OperationUpdateCatalog, command.OperationSetSystemAccount,
		// These close the ID that a path would read. Package account tests their restrictions.
		command.OperationMovePlayer, command.OperationErasePlayer,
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
