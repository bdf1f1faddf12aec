package main

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// itemState is a unique item after its mint or an update.
type itemState struct {
	*sunreachv1.Amount
	// written is the mint or the update. It is zero for a copy of a drop.
	written decision
}

// itemHistory has an item's states by ascending item_version.
type itemHistory []itemState

// getItemHistory starts an unknown item, which is a copy of a drop, with an empty state.
func (c *checker) getItemHistory(serial uint64) itemHistory {
	if c.items[serial] == nil {
		c.items[serial] = itemHistory{{Amount: &sunreachv1.Amount{}}}
	}
	return c.items[serial]
}

// findState returns nil if no write has produced version.
func (h itemHistory) findState(version uint64) *sunreachv1.Amount {
	if index := slices.IndexFunc(h, func(state itemState) bool { return state.ItemVersion == version }); index >= 0 {
		return h[index].Amount
	}
	return nil
}

func isSameItemState(a, b *sunreachv1.Amount) bool {
	return a != nil && b != nil && a.ItemVersion == b.ItemVersion && a.Attributes == b.Attributes && a.Soulbound == b.Soulbound && maps.Equal(a.Properties, b.Properties)
}

func applyItemUpdate(previous *sunreachv1.Amount, update *sunreachv1.ItemUpdate, version uint64) *sunreachv1.Amount {
	next := proto.CloneOf(previous)
	proto.Merge(next, &sunreachv1.Amount{Properties: update.Properties, ItemVersion: version})
	for _, name := range update.RemovedProperties {
		delete(next.Properties, name)
	}
	next.Attributes, next.Soulbound = *cmp.Or(update.Attributes, &next.Attributes), *cmp.Or(update.Soulbound, &next.Soulbound)
	return next
}

// collectItems derives every state of every unique item from the results.
func (c *checker) collectItems() {
	var exchanges []decision
	for _, decided := range c.decisions {
		if decided.result.Outcome != outcomeOK {
			continue
		}
		for _, amount := range decided.request.GetMint().GetAmounts() {
			if amount.Asset == "sword" {
				c.items[decided.result.Serial] = itemHistory{{amount, decided}}
			}
		}
		if decided.request.GetExchange() != nil {
			exchanges = append(exchanges, decided)
		}
	}
	slices.SortFunc(exchanges, func(a, b decision) int { return cmp.Compare(a.result.ItemVersion, b.result.ItemVersion) })
	for _, decided := range exchanges {
		for _, update := range decided.request.GetExchange().Update {
			history := c.getItemHistory(update.Serial)
			previous := history[len(history)-1]
			c.expect("EC item versions increase, in real-time order", decided.result.ItemVersion > previous.ItemVersion &&
				(previous.written.write == nil || previous.written.start < decided.end), decided, previous.Amount)
			if update.ExpectedItemVersion != nil {
				c.expect("EC expected_item_version admits only that version", *update.ExpectedItemVersion == previous.ItemVersion, decided, previous.Amount)
			}
			c.items[update.Serial] = append(history, itemState{applyItemUpdate(previous.Amount, update, decided.result.ItemVersion), decided})
		}
	}
}

// checkItems checks the rules of "Item updates" in docs/economy.md, except those that checkExchange checks at a player's version.
func (c *checker) checkItems() {
	c.collectItems()
	for _, current := range c.reads {
		response := current.response
		// owned has the items that no other player can have updated since the read began.
		owned := slices.Concat(response.GetPlayer().GetAvailable(), response.GetPlayer().GetClaimable())
		shown := []*sunreachv1.Amount{response.GetListing().GetItem()}
		if location := response.GetItemHistory().GetLocation(); location.GetState() == "available" || location.GetState() == "claimable" {
			owned = append(owned, location.Item)
		}
		for _, escrow := range response.GetPlayer().GetEscrow() {
			shown = append(shown, escrow.Amounts...)
		}
		for _, side := range response.GetTrade().GetSides() {
			shown = append(shown, side.Amounts...)
		}
		for _, listing := range response.GetListingPage().GetListings() {
			shown = append(shown, listing.Item)
		}
		for index, item := range slices.Concat(owned, shown) {
			if item.GetSerial() == 0 {
				continue
			}
			history := c.getItemHistory(item.Serial)
			c.expect("EC a read shows an item's state at its item_version", isSameItemState(item, history.findState(item.ItemVersion)), current, item)
			if index < len(owned) && len(history) > 1 {
				c.expect("G6 an inventory includes completed item updates", !slices.ContainsFunc(history[1:], func(state itemState) bool {
					return state.written.end < current.start && state.ItemVersion > item.ItemVersion
				}), current, item)
			}
		}
	}
	c.checkItemLedger()
}

// checkItemLedger replays each player's entries. An item arrives unbound, so only its owner's entries bind it.
func (c *checker) checkItemLedger() {
	type ownedItem struct {
		player string
		serial uint64
	}
	// bindings has the player's versions at which an item has become bound and unbound, alternately.
	bindings, updateCounts := map[ownedItem][]uint64{}, map[uint64]int{}
	for _, entry := range c.ledger {
		if entry.Serial == 0 {
			continue
		}
		history, key := c.getItemHistory(entry.Serial), ownedItem{entry.Player, entry.Serial}
		wasBound := len(bindings[key])%2 == 1
		isBound := wasBound
		switch entry.Kind {
		case "mint":
			isBound = history[0].Soulbound
		case "updated":
			state := history.findState(entry.Item.GetItemVersion())
			isFirst := len(history) > 1 && state == history[1].Amount
			c.expect("EC an updated entry has the item's new state, and the first its minted one",
				isSameItemState(entry.Item, state) && (!isFirst || isSameItemState(entry.MintedItem, history[0].Amount)), entry, state)
			isBound = state.GetSoulbound()
			updateCounts[entry.Serial]++
		case "sent", "listed", "held":
			c.expect("EC a soulbound item does not leave its owner", !isBound, entry)
		}
		if isBound != wasBound {
			bindings[key] = append(bindings[key], entry.Version)
		}
	}
	for serial, history := range c.items {
		if len(history) > 1 || updateCounts[serial] > 0 {
			c.expect("EC each item update has one ledger entry", updateCounts[serial] == len(history)-1, serial, updateCounts[serial], len(history)-1)
		}
	}
	for _, decided := range c.decisions {
		if request := decided.request; decided.getCode() == "not_tradable" {
			offered := slices.Concat(request.GetTransfer().GetAmounts(), request.GetOpenTrade().GetAmounts(), request.GetOfferTrade().GetAmounts())
			c.expect("EC not_tradable is true at its version", slices.ContainsFunc(append(offered, request.GetCreateListing().GetItem()), func(item *sunreachv1.Amount) bool {
				changeCount, _ := slices.BinarySearch(bindings[ownedItem{request.Player, item.GetSerial()}], decided.result.Version+1)
				return changeCount%2 == 1
			}), decided)
		}
	}
}

// checkExchange compares an exchange's result with the player's available inventory at the result's version.
func (c *checker) checkExchange(decided decision, available inventory) {
	updates := decided.request.GetExchange().Update
	isAnyMissing := slices.ContainsFunc(updates, func(update *sunreachv1.ItemUpdate) bool {
		return available[assetKey{"sword", update.Serial}]+available[assetKey{"crown", update.Serial}] == 0
	})
	switch decided.getCode() {
	case "":
		c.expect("EC only available items are updated", !isAnyMissing, decided)
	case "insufficient_items":
		c.expect("EC insufficient_items is true for an update", isAnyMissing, decided)
	case "item_version_mismatch":
		actual := uint64(decided.result.Error.Value)
		c.expect("EC item_version_mismatch is true", slices.ContainsFunc(updates, func(update *sunreachv1.ItemUpdate) bool {
			history := c.getItemHistory(update.Serial)
			return update.ExpectedItemVersion != nil && *update.ExpectedItemVersion != actual && history.findState(actual) != nil &&
				!slices.ContainsFunc(history[1:], func(state itemState) bool { return state.ItemVersion > actual && state.written.end < decided.start })
		}), decided)
	}
}
