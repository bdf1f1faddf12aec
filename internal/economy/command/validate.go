package command

import "github.com/sulvane/sunreach/internal/base/topology"

// IsValid reports whether the command satisfies the limits that depend on
// neither state nor catalog. The API explains violations to the client; this
// check keeps a command that bypassed it from corrupting a shard.
func (c *Command) IsValid(layout topology.Layout) bool {
	descriptor := c.Operation.GetDescriptor()
	fields := descriptor.fields
	switch {
	case int(c.Player.Region) >= len(layout),
		len(c.Reason) > MaxReasonSizeBytes,
		len(c.ExternalReference) > MaxExternalReferenceSizeBytes,
		c.ControlVersion < 0,
		c.Shortfall > ShortfallIsOwed,
		!areAmountsValid(c.Debits), !areAmountsValid(c.Credits),
		fields.contains(fieldCounterparty) && int(c.Counterparty.Region) >= len(layout),
		fields.contains(fieldDuration) && c.DurationMilliseconds > MaxDurationMilliseconds,
		fields.contains(fieldAuction) && !c.Auction.isValid(),
		fields.contains(fieldDropOptions) && !c.DropOptions.IsValid(&c.Drop, len(layout)),
		fields.contains(fieldDrop) && (c.Drop.OpensAt < 0 || c.Drop.OpensAt > MaxOpensAt):
		return false
	}
	return descriptor.isValid == nil || descriptor.isValid(c)
}

func isValidListing(c *Command) bool {
	return len(c.Debits) == 1 && c.DurationMilliseconds > 0 && c.Price >= 0 && (c.Price > 0) != (c.Auction.StartingBid > 0)
}

func isValidDrop(c *Command) bool {
	return c.Drop.IsValid() && c.Price >= 0 && (c.Drop.StockCount == 0 || c.Price > 0) &&
		(c.Drop.AuctionCount == 0 || c.Auction.StartingBid > 0 && c.DurationMilliseconds > 0)
}

func areAmountsValid(amounts []Amount) bool {
	for index := range amounts {
		amount := &amounts[index]
		if amount.Quantity <= 0 || amount.Serial != 0 && amount.Quantity != 1 || !isValidMintedState(amount.Attributes) {
			return false
		}
	}
	return len(amounts) <= MaxAmountCount
}

func (a *AuctionTerms) isValid() bool {
	return a.StartingBid == 0 || a.StartingBid > 0 && a.MinIncrement > 0 && a.ReservePrice >= 0 &&
		(a.BuyoutPrice == 0 || a.BuyoutPrice >= max(a.StartingBid, a.ReservePrice)) &&
		max(a.ExtensionMilliseconds, a.MaxExtensionMilliseconds) <= MaxDurationMilliseconds
}

// IsValid reports whether the counts are within their limits.
func (d *DropTerms) IsValid() bool {
	return d.StockCount <= MaxDropStockCount && d.AuctionCount <= MaxDropAuctionCount && d.StockCount+d.AuctionCount > 0 &&
		d.PlayerLimit > 0 && d.BucketsPerRegion > 0 && d.BucketsPerRegion <= MaxBucketsPerRegion
}
