package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/operator/audit"
)

// amount is a signed quantity of an asset, or of one unique item.
type amount struct {
	asset    catalog.AssetID
	serial   uint64
	quantity int64
}

func (a amount) negate() amount { return amount{a.asset, a.serial, -a.quantity} }

func (a amount) getFingerprint() uint64 {
	return audit.FingerprintHolding(uint32(a.asset), a.serial, false, a.quantity)
}

func (c *checker) findAssetID(name string) catalog.AssetID {
	if asset := c.catalog.FindAsset(name); asset != nil {
		return asset.ID
	}
	return 0
}

func (c *checker) parseAmount(source *sunreachv1.Amount) amount {
	if source.GetSerial() != 0 {
		return amount{c.findAssetID(source.Asset), source.Serial, 1}
	}
	return amount{c.findAssetID(source.GetAsset()), 0, source.GetQuantity()}
}

func convertStack(stack history.Stack, serial uint64) amount {
	return amount{catalog.AssetID(stack.Asset), serial, stack.Quantity}
}

// account is the expected state of one player, apart from the population's grant.
type account struct {
	// owned is the fingerprint of what is available or claimable minus the debts, and
	// leadingBids that of the funds in open auctions.
	owned, leadingBids  uint64
	acknowledgedVersion uint64
	// existsSince is a time by which the player existed, or zero.
	existsSince hlc.Timestamp
	// details replaces owned for an explained player. Its keys have no quantity.
	details map[amount]int64
	// possibleChanges has the change of owned for each transfer that a binding may have returned, and each blocked receipt that may have executed.
	possibleChanges [][]uint64
	// needsUnconfirmedMint is set if a drop has admitted the player, whose eligibility asset can only be from a blocked receipt.
	needsUnconfirmedMint bool
	// mayHaveDebts says that a credit may repay a debt instead of raising a balance.
	mayHaveDebts bool
	// isClosed says that the player has moved or is erased, and so has nothing.
	isClosed bool

	isUndetermined, isInDump, hasRefusal, hasDeliveryInTransit bool
}

func comparePlayers(a, b topology.PlayerID) int {
	return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Account, b.Account))
}

func (c *checker) addToAccount(player topology.PlayerID, target *account, changes ...amount) {
	if target.details == nil && len(c.explained) > 0 && slices.Contains(c.explained, c.getLatestID(player)) {
		target.details = map[amount]int64{}
	}
	for _, change := range changes {
		if target.owned += change.getFingerprint(); target.details != nil {
			target.details[amount{asset: change.asset, serial: change.serial}] += change.quantity
		}
	}
}

func (c *checker) creditPlayer(player topology.PlayerID, changes ...amount) {
	c.accounts.update(player, func(target *account) { c.addToAccount(player, target, changes...) })
}

func (c *checker) markUndetermined(player topology.PlayerID) {
	c.accounts.update(player, func(target *account) { target.isUndetermined = true })
}

func (c *checker) addInitialPlayer(player *history.PlayerState) {
	c.accounts.update(player.Player, func(target *account) {
		target.existsSince, target.acknowledgedVersion = 1, player.Version
		target.isUndetermined = target.isUndetermined || player.PendingCount > 0
		for _, holding := range player.Holdings {
			target.mayHaveDebts = target.mayHaveDebts || holding.Location == history.LocationDebt
			// Settling the auction debits a leading bid again.
			c.addToAccount(player.Player, target, convertStack(holding.Stack, holding.Serial))
		}
	})
}

// transfer is value that returns to its sender if the recipient does not exist when it arrives.
type transfer struct {
	sender, recipient topology.PlayerID
	amount            amount
	call              history.Call
}

func (c *checker) addTransfer(sent transfer) {
	if !c.returnIfErased(sent) && !c.deliverTransfer(sent) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.openTransfers = append(c.openTransfers, sent)
	}
}

// deliverTransfer credits the recipient if it is known to have existed before the transfer.
func (c *checker) deliverTransfer(sent transfer) (isDelivered bool) {
	c.accounts.update(sent.recipient, func(target *account) {
		isDelivered = c.history.Setup.Population.Contains(sent.recipient) ||
			target.existsSince != 0 && c.isBefore(history.Call{Completed: target.existsSince}, sent.call)
		if isDelivered {
			c.addToAccount(sent.recipient, target, sent.amount)
		}
	})
	return isDelivered
}

func (c *checker) settleTransfers() {
	for _, sent := range c.openTransfers {
		switch {
		case c.deliverTransfer(sent):
		case c.accounts.find(sent.recipient).existsSince == 0:
			c.creditPlayer(sent.sender, sent.amount)
		default:
			// The transfer raced with the creation of its recipient.
			c.markUndetermined(sent.sender)
			c.markUndetermined(sent.recipient)
		}
	}
}

// compareAccounts compares every player of the final dump with its expected state.
func (c *checker) compareAccounts() error {
	for _, delivery := range c.final.InTransit {
		if c.orders.find(delivery.ObjectID) != nil || c.mail.find(delivery.ObjectID) != nil {
			continue // The final state of the order or mail does not have it yet either.
		}
		if delivery.IsTransfer {
			c.addViolation(Delivery, "a transfer to player=%s has not arrived at the end of the run", c.formatPlayer(delivery.Player))
		}
		c.accounts.update(delivery.Player, func(target *account) {
			target.hasDeliveryInTransit = true
			c.addToAccount(delivery.Player, target, convertStack(delivery.Stack, delivery.Serial).negate())
		})
	}
	c.settleClosures()
	population := &c.history.Setup.Population
	var seededCount atomic.Uint64
	buffers := make([][]history.Stack, c.workerCount)
	err := c.history.ScanPlayers(history.PhaseFinal, c.workerCount, func(workerIndex int, player *history.PlayerState) {
		if population.Contains(player.Player) {
			seededCount.Add(1)
		}
		buffers[workerIndex] = population.AppendHoldings(buffers[workerIndex][:0], player.Player)
		c.comparePlayer(player, buffers[workerIndex])
	})
	var expectedCount uint64
	for _, count := range population.PlayerCounts {
		expectedCount += count
	}
	if seededCount.Load() != expectedCount {
		c.addViolation(Durability, "the final state has %d seeded players, expected %d", seededCount.Load(), expectedCount)
	}
	c.accounts.visitAll(c.workerCount, func(player topology.PlayerID, expected *account) {
		if !expected.isInDump && (expected.existsSince != 0 || expected.owned != 0) {
			c.addViolation(Durability, "player=%s with acknowledged version=%d is not in the final state", c.formatPlayer(player), expected.acknowledgedVersion)
		}
	})
	for range len(c.mismatches) - len(c.explained) {
		c.counts[Conservation]++
	}
	return err
}

func (c *checker) formatPlayer(player topology.PlayerID) string {
	if int(player.Region) >= len(c.layout) {
		return fmt.Sprint(player)
	}
	return c.layout.FormatPlayer(player)
}

func (c *checker) comparePlayer(actual *history.PlayerState, seeded []history.Stack) {
	atomic.AddInt64(&c.coverage.PlayerCount, 1)
	player := actual.Player
	// What remains of difference after adding the grant and subtracting the dump is the error.
	var difference account
	if expected := c.accounts.find(player); expected != nil {
		expected.isInDump, difference = true, *expected
	}
	for _, stack := range seeded {
		c.addToAccount(player, &difference, convertStack(stack, 0))
	}
	for _, holding := range actual.Holdings {
		if held := convertStack(holding.Stack, holding.Serial); holding.Location == history.LocationLeadingBid {
			difference.leadingBids -= held.getFingerprint()
		} else {
			c.addToAccount(player, &difference, held.negate())
		}
	}
	if difference.owned != 0 {
		difference.applyPossibleChanges()
	} else if difference.needsUnconfirmedMint && !difference.isUndetermined {
		c.addViolation(Rules, "a drop admitted player=%s, who is not eligible: no blocked mint of the eligibility asset has executed", c.formatPlayer(player))
	}
	c.checkLimits(actual)
	if actual.Version < difference.acknowledgedVersion {
		c.addViolation(Durability, "player=%s has final version=%d, below acknowledged version=%d", c.formatPlayer(player), actual.Version, difference.acknowledgedVersion)
	}
	switch {
	case difference.isClosed && len(actual.Holdings) > 0:
		c.addViolation(Conservation, "player=%s is moved or erased, but has holdings=%v", c.formatPlayer(player), actual.Holdings)
	case difference.isClosed:
	case difference.isUndetermined:
		atomic.AddInt64(&c.coverage.UndeterminedPlayerCount, 1)
	case actual.PendingCount > 0:
		c.addViolation(Delivery, "player=%s has %d pending requests, but every request has a final result", c.formatPlayer(player), actual.PendingCount)
	case difference.owned != 0:
		c.addMismatch(player, &difference)
	case difference.leadingBids != 0 && !difference.hasDeliveryInTransit:
		c.addViolation(OneWinner, "player=%s has held funds that differ from its leading bids: holdings=%v", c.formatPlayer(player), actual.Holdings)
	}
}

// checkLimits checks the inventory capacity, unless it changed during the run.
func (c *checker) checkLimits(actual *history.PlayerState) {
	slotCount := 0
	for _, holding := range actual.Holdings {
		asset := c.catalog.GetAsset(catalog.AssetID(holding.Asset))
		if holding.Location == history.LocationAvailable && asset != nil && asset.Kind != catalog.KindCurrency {
			slotCount++
		}
	}
	if !slices.ContainsFunc(c.rules, func(rules catalog.Rules) bool { return slotCount <= rules.InventoryCapacity }) {
		c.addViolation(Rules, "player=%s uses %d slots, above inventory_capacity=%d", c.formatPlayer(actual.Player), slotCount, c.rules[0].InventoryCapacity)
	}
}

func (c *checker) addMismatch(player topology.PlayerID, difference *account) {
	c.mutex.Lock()
	c.mismatches = append(c.mismatches, player)
	c.mutex.Unlock()
	if !slices.Contains(c.explained, player) {
		return
	}
	var errors []string
	maps.DeleteFunc(difference.details, func(_ amount, quantity int64) bool { return quantity == 0 })
	for key, missing := range difference.details {
		errors = append(errors, fmt.Sprintf("asset=%s serial=%d actual-expected=%+d", c.catalog.GetAssetName(key.asset), key.serial, -missing))
	}
	slices.Sort(errors)
	message := fmt.Sprintf("player=%s has a final inventory that its results do not explain: %s", c.formatPlayer(player), strings.Join(errors, "; "))
	c.addViolation(Conservation, "%s", message)
	if difference.hasRefusal {
		c.addViolation(NoFork, "%s; a refused request of this player may have had an effect", message)
	}
}
