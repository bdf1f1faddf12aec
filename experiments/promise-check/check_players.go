package main

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// assetKey is a currency, a stackable item type, or one unique item.
type assetKey struct {
	asset  string
	serial uint64
}

// inventory has no zero quantities.
type inventory map[assetKey]int64

func (i inventory) addAmounts(sign int64, amounts ...*sunreachv1.Amount) inventory {
	for _, amount := range amounts {
		key := assetKey{amount.Asset, amount.Serial}
		if i[key] += sign * amount.Quantity; i[key] == 0 {
			delete(i, key)
		}
	}
	return i
}

func getEntryAmount(entry *sunreachv1.LedgerEntry) *sunreachv1.Amount {
	return &sunreachv1.Amount{Asset: entry.Asset, Quantity: entry.Quantity, Serial: entry.Serial}
}

// moveAmounts changes the expected inventories. An empty from is a mint, and an empty to is a sink.
func (c *checker) moveAmounts(from, to string, amounts ...*sunreachv1.Amount) {
	from, to = getOwner(from), getOwner(to)
	for _, player := range []string{from, to} {
		if c.expected[player] == nil {
			c.expected[player] = inventory{}
		}
	}
	c.expected[from].addAmounts(-1, amounts...)
	c.expected[to].addAmounts(1, amounts...)
}

// observation is a player's version, as some moment between start and end had it.
type observation struct {
	start, end int64
	version    uint64
	source     any
	// compare, if set, gets the ledger's available and claimable assets, and the negated debts, at version.
	compare func(available, claimable, debts inventory)
}

func (c *checker) checkPlayers() {
	observations := map[string][]observation{}
	leases := map[string][]*sunreachv1.WriteResponse{}
	for _, decided := range c.decisions {
		player := decided.request.Player
		observations[player] = append(observations[player], c.observeDecision(decided))
		if decided.result.LeaseEpoch != 0 {
			leases[player] = append(leases[player], decided.result)
		}
	}
	for _, decided := range c.decisions {
		if epoch := decided.request.LeaseEpoch; epoch != 0 && decided.getCode() != "key_abandoned" {
			c.expect("G6 a replaced lease is fenced", !slices.ContainsFunc(leases[decided.request.Player], func(lease *sunreachv1.WriteResponse) bool {
				return lease.LeaseEpoch > epoch && lease.Version <= decided.result.Version
			}), decided)
		}
	}
	ledgers := groupByPlayer(c.ledger)
	for _, decided := range c.decisions {
		if amounts := decided.request.GetClaimDeliveries().GetAmounts(); amounts != nil && decided.result.Outcome == outcomeOK {
			c.checkChosenClaim(decided, amounts, ledgers[decided.request.Player])
		}
	}
	for _, current := range c.reads {
		if player := current.response.GetPlayer(); player != nil {
			observations[player.Player] = append(observations[player.Player], observation{current.start, current.end, player.Version, current,
				func(available, claimable, debts inventory) {
					rule := "G3 a read equals the ledger at its version"
					if getInterface(current.route) == packedInterface {
						rule = "G3 a packed inventory equals the ledger at its version"
					}
					c.expect(rule, len(player.PackedStacks) == 0 && maps.Equal(available, inventory{}.addAmounts(1, player.Available...)) &&
						maps.Equal(claimable, inventory{}.addAmounts(1, player.Claimable...)), current, player, available, claimable)
					if len(debts)+len(player.Debts) > 0 {
						c.expect("PA a read has the ledger's debts", maps.Equal(debts, inventory{}.addAmounts(-1, player.Debts...)), current, player, debts)
					}
				}})
		}
		if page := current.response.GetLedgerEntryPage().GetEntries(); len(page) > 0 {
			c.checkLedgerPage(current, page, ledgers[page[0].Player])
		}
		if current.start >= c.finalStart {
			c.checkFinalRead(current)
		}
	}
	for player, observed := range observations {
		c.checkVersionOrder(observed)
		c.replayLedger(ledgers[player], observed)
	}
	for index, stream := range c.eventStreams {
		if index < len(regionNames) {
			// These players did not exist at the opening, so the start is known.
			stream = &eventStream{players: stream.players, entries: stream.entries, afterVersions: map[string]uint64{}}
			for _, player := range stream.players {
				stream.afterVersions[player] = 0
			}
		} else if stream.openedAt == 0 {
			continue
		}
		c.checkEventStream(stream, ledgers, observations)
	}
	c.checkLedgerTotals()
}

func (c *checker) checkChosenClaim(decided decision, amounts []*sunreachv1.Amount, entries []*sunreachv1.LedgerEntry) {
	claimed := inventory{}
	for _, entry := range entries {
		if entry.Version == decided.result.Version && entry.Kind == "claimed" && entry.Holding == "available" {
			claimed.addAmounts(1, getEntryAmount(entry))
		}
	}
	c.expect("G3 a chosen claim moves exactly its amounts", maps.Equal(claimed, inventory{}.addAmounts(1, amounts...)), decided, claimed)
}

func isSameEntry(a, b *sunreachv1.LedgerEntry) bool { return proto.Equal(a, b) }

func groupByPlayer(entries []*sunreachv1.LedgerEntry) map[string][]*sunreachv1.LedgerEntry {
	groups := map[string][]*sunreachv1.LedgerEntry{}
	for _, entry := range entries {
		groups[entry.Player] = append(groups[entry.Player], entry)
	}
	return groups
}

// observeDecision also applies a mint, sink, exchange, discard or transfer to the expected inventories.
func (c *checker) observeDecision(decided decision) observation {
	request, result := decided.request, decided.result
	observed := observation{start: decided.start, end: decided.end, version: result.Version, source: decided}
	debits := slices.Concat(request.GetSink().GetAmounts(), request.GetTransfer().GetAmounts(), request.GetDiscardDeliveries().GetAmounts(), request.GetExchange().GetSink())
	switch recipient := request.GetTransfer().GetRecipient(); {
	case decided.getCode() == "insufficient_funds":
		observed.compare = func(available, _, _ inventory) {
			balance := available[assetKey{asset: result.Error.Asset}]
			c.expect("G6 insufficient_funds is true at its version", result.Error.Value == balance && (debits == nil || balance < debits[0].Quantity), decided, balance)
		}
	case decided.getCode() == "not_claimable":
		observed.compare = func(_, claimable, _ inventory) {
			amount := slices.Concat(debits, request.GetClaimDeliveries().GetAmounts())[0]
			c.expect("G6 not_claimable is true at its version", claimable[assetKey{amount.Asset, amount.Serial}] < amount.Quantity, decided, claimable)
		}
	case result.Outcome != outcomeOK:
	case result.Shortfall > 0:
		observed.compare = func(available, _, _ inventory) {
			c.expect("PA a shortfall leaves nothing available", available[assetKey{asset: premiumCurrency}] == 0, decided, available)
		}
	case request.GetMint() != nil:
		for _, amount := range request.GetMint().Amounts {
			minted := newAmount(amount.Asset, amount.Quantity)
			if amount.Asset == "sword" {
				minted.Serial = result.Serial
			}
			c.moveAmounts("", request.Player, minted)
		}
	case recipient != unknownPlayer:
		c.moveAmounts(request.Player, recipient, debits...)
	}
	if request.GetExchange() != nil && observed.compare == nil {
		observed.compare = func(available, _, _ inventory) { c.checkExchange(decided, available) }
	}
	if request.ExpectedVersion != nil && result.Outcome == outcomeOK {
		c.expect("G6 expected_version admits only that version", result.Version == *request.ExpectedVersion+1, decided)
	}
	return observed
}

// checkVersionOrder expects no observation to be older than one that ended before it started.
func (c *checker) checkVersionOrder(observed []observation) {
	slices.SortFunc(observed, func(a, b observation) int { return cmp.Compare(a.start, b.start) })
	byEnd := slices.SortedFunc(slices.Values(observed), func(a, b observation) int { return cmp.Compare(a.end, b.end) })
	var latest observation
	for _, current := range observed {
		for ; len(byEnd) > 0 && byEnd[0].end < current.start; byEnd = byEnd[1:] {
			if byEnd[0].version > latest.version {
				latest = byEnd[0]
			}
		}
		c.expect("G6 versions follow real time", current.version >= latest.version, current.version, current.source, "follows", latest.version, latest.source)
	}
}

// replayLedger compares one player's entries with each other and with the observations.
func (c *checker) replayLedger(entries []*sunreachv1.LedgerEntry, observed []observation) {
	slices.SortFunc(observed, func(a, b observation) int { return cmp.Compare(a.version, b.version) })
	holdings := map[string]inventory{"available": {}, "claimable": {}, "escrow": {}, "debt": {}}
	for _, current := range observed {
		for ; len(entries) > 0 && entries[0].Version <= current.version; entries = entries[1:] {
			entry := entries[0]
			balance := holdings[entry.Holding].addAmounts(1, getEntryAmount(entry))[assetKey{entry.Asset, entry.Serial}]
			switch entry.Holding {
			case "debt":
				c.expect("PA debts add up and are never negative", balance <= 0 && -balance == entry.Balance, entry, balance)
			case "available":
				c.expect("G3 ledger balances add up and are never negative", balance >= 0 && (entry.Serial != 0 || balance == entry.Balance), entry, balance)
			}
		}
		if current.compare != nil {
			current.compare(holdings["available"], holdings["claimable"], holdings["debt"])
		}
	}
}

func (c *checker) checkLedgerPage(current *read, page, entries []*sunreachv1.LedgerEntry) {
	end := sort.Search(len(entries), func(index int) bool { return entries[index].Id > page[0].Id })
	expected := slices.Clone(entries[max(end-len(page), 0):end])
	slices.Reverse(expected)
	c.expect("G1 a ledger page is part of the final ledger", slices.EqualFunc(page, expected, isSameEntry), current)
}

func (c *checker) checkFinalRead(current *read) {
	if player := current.response.GetPlayer(); player != nil {
		actual := inventory{}.addAmounts(1, player.Available...).addAmounts(1, player.Claimable...).addAmounts(-1, player.Debts...)
		difference := maps.Clone(actual)
		for key, quantity := range c.expected[getOwner(player.Player)] {
			difference.addAmounts(-1, &sunreachv1.Amount{Asset: key.asset, Serial: key.serial, Quantity: quantity})
		}
		c.expect("G3 each final inventory is what the results imply", len(difference) == 0, player.Player, "has an excess of", difference)
		c.expect("G5 no funds stay held", len(player.Held)+len(player.PendingRequests)+len(player.Escrow) == 0, player)
	}
	if history := current.response.GetItemHistory(); history != nil && len(history.MissingRegions) == 0 {
		location, key := history.Location, assetKey{"sword", current.request.GetGetItemHistory().Serial}
		isExpected := c.expected[location.GetPlayer()][key] == 1
		if location.GetState() == "destroyed" {
			isExpected = c.expected[""][key] == 0
		}
		c.expect("G3 an item's history has its mint and its location", isExpected && len(history.Entries) > 0 && history.Entries[0].Kind == "mint", history)
	}
	for _, entry := range current.response.GetLeaderboard().GetEntries() {
		c.expect("G7 leaderboards converge", entry.Score == c.expected[entry.Player][assetKey{asset: "gold"}] && !entry.Stale, current, entry)
	}
}

// checkLedgerTotals matches mints and sinks with the results, and departures with arrivals.
func (c *checker) checkLedgerTotals() {
	type route struct {
		from, to string
		assetKey
		quantity int64
	}
	total, departures, arrivals := inventory{}, map[route][]int64{}, map[route][]int64{}
	for _, entry := range c.ledger {
		key := assetKey{entry.Asset, entry.Serial}
		if getCustomer(entry.Player) != 0 && entry.Kind != "mint" && entry.Kind != "sink" {
			continue // Mail and moves have no deadline. The final inventories show that a customer's credits arrive once.
		}
		switch entry.Kind {
		case "mint", "sink":
			c.expect("G3 every mint and sink has a reason", entry.Reason != "", entry)
			total.addAmounts(-1, getEntryAmount(entry))
		case "sent":
			sent := route{entry.Player, entry.Counterparty, key, -entry.Quantity}
			departures[sent] = append(departures[sent], entry.Timestamp)
		case "received":
			sent := route{entry.Counterparty, entry.Player, key, entry.Quantity}
			arrivals[sent] = append(arrivals[sent], entry.Timestamp)
		case "returned":
			sent := route{entry.Player, entry.Counterparty, key, entry.Quantity}
			arrivals[sent] = append(arrivals[sent], entry.Timestamp)
		}
	}
	c.expect("G3 the ledger's mints and sinks are those of the results", maps.Equal(total, c.expected[""]))
	for key, quantity := range total {
		if key.serial != 0 {
			c.expect("G3 a serial is minted once", quantity == -1, key, quantity)
		}
	}
	for sent, times := range departures {
		c.expect("G7 each transfer arrives once", len(times) == len(arrivals[sent]), sent, times, arrivals[sent])
		for index, arrival := range arrivals[sent][:min(len(times), len(arrivals[sent]))] {
			healedAt := c.finalStart
			if next := slices.IndexFunc(c.episodes, func(later episode) bool { return later.end > times[index] }); next >= 0 {
				healedAt = c.episodes[next].end
			}
			c.expect("G7 a transfer arrives within 30 s of the next repair", arrival <= healedAt+30*second, sent, arrival)
		}
	}
}
