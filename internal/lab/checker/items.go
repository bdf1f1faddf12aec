package checker

import (
	"cmp"
	"maps"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// item is everything that the history says about the state of one unique item.
type item struct {
	// minted is nil if no recorded mint has created the item. Its attributes and properties are then not checked.
	minted  *sunreachv1.Amount
	updates []itemUpdate
	// handovers are the accepted writes that offer the item to another player.
	handovers []history.Call
}

// itemUpdate is an accepted update. replayItem completes state, which has only the version before that.
type itemUpdate struct {
	history.Call
	request *sunreachv1.ItemUpdate
	state   *sunreachv1.Amount
}

func (c *checker) addItemWrite(decided operation) {
	if !decided.isOK {
		return
	}
	request, nextSerial := decided.Request, decided.Response.Serial
	for _, credit := range slices.Concat(request.GetMint().GetAmounts(), request.GetExchange().GetMint(), request.GetCompensate().GetMint(), request.GetRedeemReceipt().GetAmounts()) {
		if asset := c.catalog.FindAsset(credit.GetAsset()); nextSerial != 0 && asset != nil && asset.Kind == catalog.KindUnique {
			for range min(credit.GetQuantity(), command.MaxUniqueMintCount) {
				c.items.update(nextSerial, func(target *item) { target.minted = credit })
				nextSerial++
			}
		}
	}
	for _, update := range request.GetExchange().GetUpdate() {
		accepted := itemUpdate{decided.Call, update, &sunreachv1.Amount{ItemVersion: decided.Response.ItemVersion}}
		c.items.update(update.GetSerial(), func(target *item) { target.updates = append(target.updates, accepted) })
	}
	for _, offered := range [...][]*sunreachv1.Amount{
		request.GetTransfer().GetAmounts(), request.GetOpenTrade().GetAmounts(), request.GetOfferTrade().GetAmounts(), {request.GetCreateListing().GetItem()},
		request.GetSendMail().GetAttachments(),
	} {
		for _, debit := range offered {
			if debit.GetSerial() != 0 {
				c.items.update(debit.Serial, func(target *item) { target.handovers = append(target.handovers, decided.Call) })
			}
		}
	}
}

func (c *checker) replayItems() error {
	c.items.visitAll(c.workerCount, c.replayItem)
	return nil
}

// replayItem computes the state at each version, and checks the expected versions and the binding.
func (c *checker) replayItem(serial uint64, target *item) {
	slices.SortFunc(target.updates, func(a, b itemUpdate) int { return cmp.Compare(a.state.ItemVersion, b.state.ItemVersion) })
	previous := itemUpdate{state: cmp.Or(target.minted, &sunreachv1.Amount{})}
	bindings := []toggle{{isImposed: previous.state.Soulbound, isConfirmed: true}}
	for index, update := range target.updates {
		request, state, previousVersion := update.request, update.state, previous.state.ItemVersion
		isPreviousKnown := index > 0 || target.minted != nil
		if state.ItemVersion <= previousVersion || index > 0 && c.isBefore(update.Call, previous.Call) ||
			isPreviousKnown && request.ExpectedItemVersion != nil && request.GetExpectedItemVersion() != previousVersion {
			c.addViolation(Rules, "serial=%d got item_version=%d from update {%v} after item_version=%d", serial, state.ItemVersion, request, previousVersion)
		}
		state.Attributes = *cmp.Or(request.Attributes, &previous.state.Attributes)
		state.Soulbound = *cmp.Or(request.Soulbound, &previous.state.Soulbound)
		state.Properties = map[string]int64{}
		maps.Copy(state.Properties, previous.state.Properties)
		maps.Copy(state.Properties, request.Properties)
		for _, name := range request.RemovedProperties {
			delete(state.Properties, name)
		}
		if previous = update; request.Soulbound != nil {
			bindings = append(bindings, toggle{update.Call, state.Soulbound, true})
		}
	}
	for _, handover := range target.handovers {
		if c.isImposedThroughout(bindings, handover) {
			c.addViolation(Rules, "a write invoked=%d has offered the soulbound item with serial=%d to another player", handover.Invoked, serial)
		}
	}
}

// checkShownItems checks the state of each unique item in a response.
func (c *checker) checkShownItems(read history.Read) {
	response := read.Response
	for _, owned := range [...][]*sunreachv1.Amount{response.GetPlayer().GetAvailable(), response.GetPlayer().GetClaimable()} {
		for _, shown := range owned {
			c.checkItemState(shown)
			c.checkItemIsCurrent(shown, read.Call)
		}
	}
	c.checkItemState(response.GetListing().GetItem())
	for _, listing := range response.GetListingPage().GetListings() {
		c.checkItemState(listing.GetItem())
	}
	for _, side := range response.GetTrade().GetSides() {
		for _, shown := range side.GetAmounts() {
			c.checkItemState(shown)
		}
	}
	for _, entry := range response.GetLedgerEntryPage().GetEntries() {
		c.checkItemState(entry.GetItem())
		c.checkItemState(entry.GetMintedItem())
	}
}

// findItem returns nil unless shown is a unique item that the history has written.
func (c *checker) findItem(shown *sunreachv1.Amount) *item {
	if shown.GetSerial() == 0 {
		return nil
	}
	return c.items.find(shown.Serial)
}

func (c *checker) checkItemState(shown *sunreachv1.Amount) {
	target := c.findItem(shown)
	if target == nil || target.minted == nil {
		return
	}
	expected := target.minted
	if index := slices.IndexFunc(target.updates, func(update itemUpdate) bool { return update.state.ItemVersion == shown.ItemVersion }); index >= 0 {
		expected = target.updates[index].state
	}
	if shown.ItemVersion != expected.ItemVersion || shown.Attributes != expected.Attributes ||
		shown.Soulbound != expected.Soulbound || !maps.Equal(shown.Properties, expected.Properties) {
		c.addViolation(Rules, "a read shows the item {%v}, expected the state {%v}", shown, expected)
	}
}

func (c *checker) checkItemIsCurrent(shown *sunreachv1.Amount, read history.Call) {
	target := c.findItem(shown)
	if target != nil && slices.ContainsFunc(target.updates, func(update itemUpdate) bool {
		return update.state.ItemVersion > shown.ItemVersion && c.isBefore(update.Call, read)
	}) {
		c.addViolation(MonotonicReads, "a read invoked=%d shows the item {%v} without an acknowledged update", read.Invoked, shown)
	}
}
