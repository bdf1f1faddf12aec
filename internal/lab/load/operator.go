package load

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// switchedReason is a mint reason that only buildSwitch uses.
const switchedReason = "promotion"

// defaultOperator is the player of a request that names none, as a change of the world's settings must.
var defaultOperator topology.PlayerID

// buildFreeze freezes a player until the response has arrived.
func buildFreeze(w *worker, r *request) {
	r.operation, r.write = "freeze", newFreeze(true)
	r.continueIfOK(func(*sunreachv1.WriteResponse) {
		release := w.newFollowUp("freeze", r.player, newFreeze(false))
		release.isRequired = true
		w.sendWrite(release)
	})
}

// buildRemoval is an operator's removal of an auction, which may have a bidder to refund. It is no bystander, because the auction then stays open for 2 s.
func buildRemoval(w *worker, r *request) {
	if w.setMarketTarget(r, true) {
		r.operation, r.class = "remove_listing", classLoad
		r.write = &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_RemoveListing{
			RemoveListing: &sunreachv1.RemoveListing{ListingId: r.target},
		}}
	}
}

// buildCompensation loots, reads the player's ledger, and corrects its newest entry.
func buildCompensation(w *worker, r *request) {
	buildLoot(w, r)
	r.continueIfOK(func(*sunreachv1.WriteResponse) {
		read := w.newFollowUp("", r.player, nil)
		buildLedgerRead(w, read)
		read.onRead = func(response *sunreachv1.ReadResponse) {
			if entries := response.GetLedgerEntryPage().GetEntries(); len(entries) > 0 {
				w.sendWrite(w.newFollowUp("compensate", r.player, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Compensate{
					Compensate: &sunreachv1.Compensate{
						CorrectedEntryId: entries[0].GetId(), Reason: "support", Additional: w.random.IntN(2) == 0,
						Sink: newAmounts(w.drawOwnedItem(r.player), 1), Mint: newAmounts(currency, w.drawGoldAmount()),
					},
				}}))
			}
		}
		w.sendFirstCall(read)
	})
}

// newWorldFollowUp returns a follow-up that goes to every shard, and so is no bystander.
func (w *worker) newWorldFollowUp(operation string, player topology.PlayerID, write *sunreachv1.WriteRequest) *request {
	followUp := w.newFollowUp(operation, player, write)
	followUp.class, followUp.isRequired = classLoad, true
	return followUp
}

// newUndatedKey returns a key for which the shard chooses a control's version. Only defaultOperator may send such a control.
func newUndatedKey() string { return "ticket-" + client.NewKey() }

// buildSwitch disables a mint reason, and then races a mint for that reason against enabling it.
func buildSwitch(w *worker, r *request) {
	newSwitch := func(isEnabled bool) *sunreachv1.WriteRequest {
		// The workers race for one switch, so a control with a dated key could be refused as outdated.
		return &sunreachv1.WriteRequest{IdempotencyKey: newUndatedKey(), Operation: &sunreachv1.WriteRequest_SetSwitch{
			SetSwitch: &sunreachv1.SetSwitch{Feature: sunreachv1.Feature_FEATURE_MINT_REASON, Reason: switchedReason, Enabled: isEnabled},
		}}
	}
	recipient := r.player
	r.operation, r.class, r.player, r.write = "set_switch", classLoad, defaultOperator, newSwitch(false)
	r.continueIfOK(func(*sunreachv1.WriteResponse) {
		w.sendWrite(w.newFollowUp("switched_mint", recipient, newMint(switchedReason, newAmounts(currency, w.drawGoldAmount()))))
		w.sendWrite(w.newWorldFollowUp("set_switch", r.player, newSwitch(true)))
	})
}

// buildCatalogUpdate installs the world's own catalog again. Other rules would
// leave the sellers' proceeds undetermined for the checker.
func buildCatalogUpdate(w *worker, r *request) {
	r.operation, r.class, r.player = "update_catalog", classLoad, defaultOperator
	r.write = &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_UpdateCatalog{
		UpdateCatalog: &sunreachv1.UpdateCatalog{CatalogToml: string(w.config.CatalogFile)},
	}}
}

// buildDropControl creates a small drop, and then pauses, resumes and cancels it.
// A purchase races with each of those.
func buildDropControl(w *worker, r *request) {
	const stockCount = 5
	r.operation, r.class, r.write = "create_drop", classLoad, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_CreateDrop{
		CreateDrop: &sunreachv1.CreateDrop{
			Item: w.uniqueItems[w.random.IntN(len(w.uniqueItems))].Name, Currency: currency, Price: defaultDropPrice,
			StockCount: stockCount,
		},
	}}
	r.continueIfOK(func(created *sunreachv1.WriteResponse) {
		operator := r.player
		if w.drawChance(w.scenario.Client.OpaqueKeyShare) {
			operator = defaultOperator
		}
		w.sendDropControls(operator, created.GetId(),
			sunreachv1.DropAction_DROP_ACTION_PAUSE, sunreachv1.DropAction_DROP_ACTION_RESUME, sunreachv1.DropAction_DROP_ACTION_CANCEL)
	})
}

func (w *worker) sendDropControls(operator topology.PlayerID, dropID uint64, actions ...sunreachv1.DropAction) {
	if len(actions) == 0 {
		return
	}
	// The copy may be in another region's bucket.
	purchase := w.newFollowUp("controlled_drop_buy", w.regions[w.region].drawActivePlayer(w.random), newBuyDrop(dropID))
	purchase.class = classLoad
	w.sendWrite(purchase)
	control := w.newWorldFollowUp("control_drop", operator, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ControlDrop{
		ControlDrop: &sunreachv1.ControlDrop{DropId: dropID, Action: actions[0]},
	}})
	if control.write.IdempotencyKey = newUndatedKey(); operator != defaultOperator {
		// The date is the control's version, so it must rise even if the previous control has taken under a millisecond.
		control.write.IdempotencyKey = client.DeriveKey(time.Now().Add(-time.Duration(len(actions))*time.Millisecond), client.NewKey())
	}
	control.continueIfOK(func(*sunreachv1.WriteResponse) { w.sendDropControls(operator, dropID, actions[1:]...) })
	w.sendWrite(control)
}
