package checker

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
)

type grant struct {
	player topology.PlayerID
	asset  catalog.AssetID
}

type groupMember struct {
	player topology.PlayerID
	name   string
}

// groupCount has the highest limit of the drops that sold the copies.
type groupCount struct{ copyCount, limit int }

func (c *checker) addGrants(player topology.PlayerID, changes []amount, isConfirmed bool) {
	for _, change := range changes {
		if asset := c.catalog.GetAsset(change.asset); asset != nil && asset.IsSoulbound && change.serial == 0 && change.quantity > 0 {
			c.grants.update(grant{player, change.asset}, func(hasConfirmedMint *bool) { *hasConfirmedMint = *hasConfirmedMint || isConfirmed })
		}
	}
}

// checkEligibility can tell only that a player never had the asset, and only in a run that began with an empty world.
func (c *checker) checkEligibility(id uint64, target *drop, player topology.PlayerID) {
	terms := target.terms
	isExcluded := len(terms.Regions) > 0 && !slices.Contains(terms.Regions, c.layout[player.Region].Name)
	needsMint := terms.EligibilityAsset != "" && c.findDump(history.PhaseInitial) == nil && !c.history.Setup.Population.Contains(player) && !c.foundSuccessors[player]
	hasConfirmedMint := c.grants.find(grant{player, c.findAssetID(terms.EligibilityAsset)})
	if isExcluded || needsMint && hasConfirmedMint == nil {
		c.addViolation(Rules, "drop=%d admitted player=%s, who is not eligible", id, c.formatPlayer(player))
	} else if needsMint && !*hasConfirmedMint {
		c.accounts.update(player, func(admitted *account) { admitted.needsUnconfirmedMint = true })
	}
}

// checkBuyers checks who got copies against the drop's restrictions and its lists of winners.
func (c *checker) checkBuyers(id uint64, target *drop, copies []soldCopy) {
	copyCounts, owners, limit := map[topology.PlayerID]int{}, map[uint64]topology.PlayerID{}, int(max(1, target.terms.PlayerLimit))
	for _, sold := range copies {
		copyCounts[sold.player]++
		owners[sold.serial] = sold.player
	}
	for _, winner := range target.auctionWinners {
		copyCounts[winner]++
	}
	for _, reversal := range target.reversals {
		copyCounts[reversal.player]--
	}
	for buyer, count := range copyCounts {
		if c.checkEligibility(id, target, buyer); count > limit {
			c.addViolation(ExactStock, "drop=%d sold player=%s more than player_limit=%d copies", id, c.formatPlayer(buyer), limit)
		}
		if name := target.terms.LimitGroup; name != "" {
			c.groupCounts.update(groupMember{buyer, name}, func(sum *groupCount) { *sum = groupCount{sum.copyCount + count, max(sum.limit, limit)} })
		}
	}
	for _, listed := range target.listedWinners {
		if owner, isSold := owners[listed.serial]; !target.isInitial && (isSold || target.isFixedPrice(listed.serial)) && (!isSold || owner != listed.player) {
			c.addViolation(ExactStock, "drop=%d listed player=%s as the winner of serial=%d", id, c.formatPlayer(listed.player), listed.serial)
		}
	}
}

func (d *drop) isFixedPrice(serial uint64) bool {
	return serial-d.final.FirstSerial < uint64(d.terms.StockCount)
}

func (c *checker) checkGroupLimit(member groupMember, sum *groupCount) {
	if sum.copyCount > sum.limit {
		c.addViolation(ExactStock, "limit_group=%q sold player=%s more than player_limit=%d copies", member.name, c.formatPlayer(member.player), sum.limit)
	}
}

func (c *checker) addListedWinners(id uint64, read history.Read) {
	c.drops.update(id, func(target *drop) {
		for _, winner := range read.Response.GetDropWinnerPage().GetWinners() {
			target.listedWinners = append(target.listedWinners, soldCopy{c.parsePlayer(winner.Player), winner.Serial})
		}
		for _, entry := range read.Response.GetDrawEntryPage().GetEntries() {
			if entry.Serial != 0 {
				target.listedWinners = append(target.listedWinners, soldCopy{c.parsePlayer(entry.Player), entry.Serial})
			}
		}
	})
}

// settleReversals takes back copies. copies has all that the run sold at the fixed price if isDetermined.
func (c *checker) settleReversals(id uint64, target *drop, copies []soldCopy, isDetermined bool) {
	terms, reversed := target.terms, map[uint64]bool{}
	for _, reversal := range target.reversals {
		serial, refund := reversal.Request.GetReverseDropSale().GetSerial(), reversal.Response.Price
		isSold := slices.Contains(target.auctionWinners, reversal.player)
		if target.isFixedPrice(serial) || slices.ContainsFunc(copies, func(sold soldCopy) bool { return sold.serial == serial }) {
			isSold = refund == terms.Price && slices.Contains(copies, soldCopy{reversal.player, serial})
		}
		if reversed[serial] || !isSold && isDetermined && !target.isInitial {
			c.addViolation(Conservation, "drop=%d reversed a sale twice, or one that it did not make: %s", id, describeWrite(reversal.Write))
		}
		reversed[serial] = true
		c.creditPlayer(reversal.player, amount{c.findAssetID(terms.Item), serial, -1}, amount{asset: c.findAssetID(terms.Currency), quantity: refund})
	}
}
