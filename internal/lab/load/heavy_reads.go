package load

import (
	"context"
	"math/rand/v2"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// prepareLogins alternates between a player's inventory and a page of its ledger.
func (c *heavyCaller) prepareLogins(context.Context) (heavyLoad, error) {
	return c.newBatchLoad(func(index int) *heavyCall {
		player := c.formatSeededPlayer(c.home, index/2)
		if index%2 == 0 {
			return newHeavyRead(newGetInventory(player, 0, ""))
		}
		return newHeavyRead(newListLedger(&sunreachv1.ListLedgerEntriesRequest{Player: player}))
	}), nil
}

func (c *heavyCaller) prepareInventoryPages(ctx context.Context) (heavyLoad, error) {
	player := c.formatOwnPlayer(c.home, 0)
	_, err := c.mintUniqueItems(ctx, player, c.RowCount)
	return c.newBatchLoad(func(int) *heavyCall { return newHeavyRead(newGetInventory(player, protocol.MaxInventoryPageSize, "")) }), err
}

// prepareLedgerPages alternates between the largest page and a filter that matches no entry.
func (c *heavyCaller) prepareLedgerPages(ctx context.Context) (heavyLoad, error) {
	player := c.formatOwnPlayer(c.home, 0)
	var amounts []*sunreachv1.Amount
	for _, item := range c.listMostItemNames() {
		amounts = append(amounts, newAmounts(item, 1)...)
	}
	err := c.submitSetup(ctx, (c.RowCount+len(amounts)-1)/len(amounts), func(int) *heavyCall { return newHeavyWrite(player, newMint("loot", amounts)) })
	return c.newBatchLoad(func(index int) *heavyCall {
		return newHeavyRead(newListLedger(&sunreachv1.ListLedgerEntriesRequest{Player: player, PageSize: protocol.MaxPageSize, Asset: []string{"", currency}[index%2]}))
	}), err
}

// listMostItemNames returns as many item types as one request may name.
func (c *heavyCaller) listMostItemNames() []string {
	return c.itemNames[:min(len(c.itemNames), command.MaxAmountCount)]
}

// prepareItemHistories makes requests of which each asks every shard of the world.
func (c *heavyCaller) prepareItemHistories(ctx context.Context) (heavyLoad, error) {
	items, err := c.mintUniqueItems(ctx, c.formatOwnPlayer(c.home, 0), min(c.RequestCount, command.MaxUniqueMintCount))
	return c.newBatchLoad(func(index int) *heavyCall {
		return newHeavyRead(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetItemHistory{
			GetItemHistory: &sunreachv1.GetItemHistoryRequest{Serial: items[index%len(items)].GetSerial(), PageSize: protocol.MaxPageSize},
		}})
	}), err
}

// prepareSearches asks for the largest pages, with filters that match many item types or few listings.
func (c *heavyCaller) prepareSearches(context.Context) (heavyLoad, error) {
	const maxPageSize = 200
	orders := []string{"price", "price_descending", "closing", "closing_descending"}
	return c.newBatchLoad(func(index int) *heavyCall {
		query := &sunreachv1.SearchListingsRequest{PageSize: maxPageSize, Order: orders[index%len(orders)]}
		switch index % 7 {
		case 0:
			query.Region = c.layout[c.findFarthestRegion().id].Name
		case 1:
			query.Assets = c.listMostItemNames()
		case 2:
			query.Name = "of the " + generatedSuffixes[index%len(generatedSuffixes)]
		case 3:
			query.Name = c.formatNameFragments(index)
		case 4:
			query.MinUnitPrice, query.MaxUnitPrice, query.Type = maxListingPrice/2, maxListingPrice/2, "auction"
		}
		return newHeavyRead(newSearch(query))
	}), nil
}

// formatNameFragments returns the longest text that a search accepts, of parts of item names that vary with seed.
func (c *heavyCaller) formatNameFragments(seed int) string {
	const maxTextSizeBytes, maxFragmentSizeBytes = 128, 6
	random := rand.New(rand.NewPCG(c.config.Seed, uint64(seed)))
	var text []byte
	for len(text) < maxTextSizeBytes-maxFragmentSizeBytes {
		name := c.itemNames[random.IntN(len(c.itemNames))]
		start := random.IntN(len(name))
		text = append(append(text, name[start:min(len(name), start+1+random.IntN(maxFragmentSizeBytes))]...), ' ')
	}
	return string(text)
}

// prepareMarketReads alternates between the world's leaderboard and a price history.
func (c *heavyCaller) prepareMarketReads(context.Context) (heavyLoad, error) {
	return c.newBatchLoad(func(index int) *heavyCall {
		if index%2 == 0 {
			return newHeavyRead(newGetLeaderboard(&sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: currency}))
		}
		return newHeavyRead(newGetPriceHistory(c.itemNames[index/2%len(c.itemNames)]))
	}), nil
}
