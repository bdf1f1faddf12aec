package load

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// mintUniqueItems gives player count items with the longest attributes, and returns them.
func (c *heavyCaller) mintUniqueItems(ctx context.Context, player string, count int) (items []*sunreachv1.Amount, err error) {
	const mintSize = 250
	asset, attributes := c.uniqueItems[0].Name, strings.Repeat("a", command.MaxAttributesSizeBytes)
	err = c.submitSetup(ctx, (count+mintSize-1)/mintSize, func(index int) *heavyCall {
		quantity := min(mintSize, count-index*mintSize)
		mint := newHeavyWrite(player, newMint("import", []*sunreachv1.Amount{{Asset: asset, Quantity: int64(quantity), Attributes: attributes}}))
		mint.onOK = func() {
			for offset := range uint64(quantity) {
				items = append(items, &sunreachv1.Amount{Asset: asset, Quantity: 1, Serial: mint.WriteResponse.GetSerial() + offset})
			}
		}
		return mint
	})
	return items, err
}

// createOwnPlayers creates the caller's first count players of region, with one ledger entry each.
func (c *heavyCaller) createOwnPlayers(ctx context.Context, region *regionPlan, count int) error {
	return c.submitSetup(ctx, count, func(index int) *heavyCall {
		return newHeavyWrite(c.formatOwnPlayer(region, index), newMint("import", newAmounts(currency, 1)))
	})
}

func (c *heavyCaller) prepareUniqueMints(context.Context) (heavyLoad, error) {
	items := newAmounts(c.uniqueItems[0].Name, int64(c.RowCount))
	return c.newBatchLoad(func(index int) *heavyCall {
		return newHeavyWrite(c.formatOwnPlayer(c.home, index), newMint("loot", items))
	}), nil
}

// prepareRewards uses opaque keys, each of which needs a lookup on disk.
func (c *heavyCaller) prepareRewards(context.Context) (heavyLoad, error) {
	reward := append(newAmounts(currency, 100), newAmounts(c.itemNames[0], 1)...)
	return c.newBatchLoad(func(index int) *heavyCall {
		grant := newHeavyWrite(c.formatSeededPlayer(c.home, index), newMint("season", reward))
		grant.Write.IdempotencyKey = fmt.Sprintf("season-%d-%d", c.firstAccount, index)
		return grant
	}), nil
}

func (c *heavyCaller) prepareTransfers(context.Context) (heavyLoad, error) {
	return c.newBatchLoad(func(index int) *heavyCall {
		recipient := c.formatSeededPlayer(c.regions[index%len(c.regions)], index+1)
		return newHeavyWrite(c.formatSeededPlayer(c.home, index), newTransfer(recipient, currency, 1))
	}), nil
}

// prepareNestedCatalogs sends a document that is costly to parse, with a token that may not update the catalog.
func (c *heavyCaller) prepareNestedCatalogs(context.Context) (heavyLoad, error) {
	const nestingDepth = 1_500_000
	c.expectedCode = command.CodePermissionDenied.String()
	document := "[" + strings.Repeat("a.", nestingDepth) + "a]"
	return c.newConcurrentLoad(func(ctx context.Context, index int) error {
		return c.callNode(index, func(connection *grpc.ClientConn) error {
			return c.sendOnce(ctx, connection, newCatalogWrite(&sunreachv1.UpdateCatalog{CatalogToml: document}))
		})
	}), nil
}

// sendOnce sends write in a batch of its own. A client would repeat a slow attempt, and a denial of the second leaves the first unknown.
func (c *heavyCaller) sendOnce(ctx context.Context, connection *grpc.ClientConn, write *heavyCall) error {
	write.timing.Invoked = c.getTimestamp()
	stream, err := sunreachv1.NewEconomyServiceClient(connection).SendBatch(ctx, &sunreachv1.BatchRequest{WriteIds: []uint64{0}, Writes: []*sunreachv1.WriteRequest{write.Write}})
	var response *sunreachv1.BatchResponse
	for err == nil && len(response.GetWrites()) == 0 {
		response, err = stream.Recv()
	}
	if err != nil {
		return err
	}
	proto.Merge(&write.WriteResponse, response.GetWrites()[0])
	write.timing.Completed = c.getTimestamp()
	return c.recordCall(write)
}

// prepareCatalogUpdates adds up to RowCount item types with each request. Once the catalog is full, requests
// rename those. Each request names the digest of its result, so they are sent one at a time.
func (c *heavyCaller) prepareCatalogUpdates(context.Context) (heavyLoad, error) {
	const firstAddedID = 500_000
	current, ownCount := c.catalog, c.catalog.CountAssets()
	updates := make([]*sunreachv1.UpdateCatalog, c.RequestCount)
	for index := range updates {
		assets := slices.Clone(current.ListAssets())
		for row := range c.RowCount {
			offset := (index*c.RowCount + row) % (catalog.MaxAssetCount - ownCount)
			asset := catalog.Asset{
				ID: catalog.AssetID(firstAddedID + offset), Name: fmt.Sprint("relic_", offset), DisplayName: fmt.Sprintf("Relic %d of Season %d", offset, index),
				Category: "relic", Kind: catalog.KindStackable, BalanceLimit: c.catalog.FindAsset(c.itemNames[0]).BalanceLimit,
			}
			if ownCount+offset == len(assets) {
				assets = append(assets, asset)
			}
			assets[ownCount+offset] = asset
		}
		next, err := catalog.New(current.GetRules(), assets)
		if err == nil {
			updates[index], err = buildPartialUpdate(current, next)
		}
		if current = next; err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context) error {
		return c.submitCalls(ctx, len(updates), 1, func(index int) *heavyCall { return newCatalogWrite(updates[index]) })
	}, nil
}

func buildPartialUpdate(current, next *catalog.Catalog) (*sunreachv1.UpdateCatalog, error) {
	partial, err := current.BuildPartial(next)
	if err != nil {
		return nil, err
	}
	document, err := partial.FormatFile()
	return &sunreachv1.UpdateCatalog{CatalogToml: string(document), MergedSha256: hex.EncodeToString(next.ComputeDigest())}, err
}

func newCatalogWrite(update *sunreachv1.UpdateCatalog) *heavyCall {
	return newHeavyWrite("", &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_UpdateCatalog{UpdateCatalog: update}})
}

func (c *heavyCaller) prepareCompensations(ctx context.Context) (heavyLoad, error) {
	if err := c.createOwnPlayers(ctx, c.home, c.RequestCount); err != nil {
		return nil, err
	}
	entryIDs := make([]uint64, c.RequestCount)
	err := c.submitSetup(ctx, c.RequestCount, func(index int) *heavyCall {
		read := newHeavyRead(newListLedger(&sunreachv1.ListLedgerEntriesRequest{Player: c.formatOwnPlayer(c.home, index)}))
		read.KeepsResultEncoded = false
		read.onOK = func() {
			for _, entry := range read.ReadResponse.GetLedgerEntryPage().GetEntries() {
				entryIDs[index] = entry.GetId()
			}
		}
		return read
	})
	return c.newBatchLoad(func(index int) *heavyCall {
		return newHeavyWrite(c.formatOwnPlayer(c.home, index), &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Compensate{
			Compensate: &sunreachv1.Compensate{CorrectedEntryId: entryIDs[index], Reason: "support", Mint: newAmounts(currency, 1)},
		}})
	}), err
}

// prepareFreezes makes requests of which each sends a message to every shard of the world.
func (c *heavyCaller) prepareFreezes(ctx context.Context) (heavyLoad, error) {
	return c.newBatchLoad(func(index int) *heavyCall {
		return newHeavyWrite(c.formatOwnPlayer(c.home, index), newFreeze(true))
	}), c.createOwnPlayers(ctx, c.home, c.RequestCount)
}
