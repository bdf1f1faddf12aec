package main

import (
	"context"
	"fmt"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/service/auth"
)

const (
	sampleFunds      = 10_000
	sampleQuantity   = 100
	sampleUnitPrice  = 25
	sampleDuration   = 24 * time.Hour
	devTokenLifetime = 30 * 24 * time.Hour
	sampleTimeout    = time.Minute
)

// sampleMarket is a funded buyer and a listing in another region.
type sampleMarket struct {
	buyer, seller  string
	currency, item string
	listingID      uint64
}

func findTradableAsset(assets *catalog.Catalog, kind catalog.Kind) string {
	for _, asset := range assets.ListAssets() {
		if asset.Kind == kind && !asset.IsSoulbound {
			return asset.Name
		}
	}
	return ""
}

// createSampleMarket mints the buyer's funds once, and a new listing on each
// day, because listings expire. A restart repeats the keys and changes nothing.
func createSampleMarket(ctx context.Context, running *cluster.Cluster, market *sampleMarket, duration time.Duration) error {
	options := running.GetProfile().GetClientOptions()
	options.Timeout = sampleTimeout
	economy, err := client.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer economy.Close()
	period := time.Now().Truncate(duration / 2).Unix()
	lot := &sunreachv1.Amount{Asset: market.item, Quantity: sampleQuantity}
	funds := &sunreachv1.Amount{Asset: market.currency, Quantity: sampleFunds}
	for _, request := range []*sunreachv1.WriteRequest{
		{Player: market.buyer, IdempotencyKey: "sample-funds", Operation: &sunreachv1.WriteRequest_Mint{
			Mint: &sunreachv1.Mint{Amounts: []*sunreachv1.Amount{funds}, Reason: "sample"},
		}},
		{Player: market.seller, IdempotencyKey: fmt.Sprint("sample-stock-", period), Operation: &sunreachv1.WriteRequest_Mint{
			Mint: &sunreachv1.Mint{Amounts: []*sunreachv1.Amount{lot, funds}, Reason: "sample"},
		}},
		{Player: market.seller, IdempotencyKey: fmt.Sprint("sample-listing-", period), Operation: &sunreachv1.WriteRequest_CreateListing{
			CreateListing: &sunreachv1.CreateListing{
				Item: lot, Currency: market.currency, UnitPrice: sampleUnitPrice, DurationMs: uint64(duration.Milliseconds()),
			},
		}},
	} {
		response, err := economy.Write(ctx, request)
		if err != nil {
			return fmt.Errorf("key %q: %w", request.IdempotencyKey, err)
		}
		market.listingID = response.Id
	}
	return nil
}

func printBanner(ctx context.Context, running *cluster.Cluster, consoleURL string) error {
	world, directory := running.GetWorld(), running.GetDirectory()
	endpoints := newTable("REGION", "HTTP", "GRPC")
	for index, region := range world.Regions {
		first := world.ListRegionNodes(topology.RegionID(index))[0]
		endpoints.addRow(region.Name, "http://"+first.HTTPAddress, first.GRPCAddress)
	}
	endpoints.print()
	token, err := directory.IssueToken(auth.Claims{Role: auth.RoleGameServer, Subject: "dev"}, devTokenLifetime)
	if err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "Game server token: %s\nOperator token:    %s\n\n", token, running.GetProfile().Token)
	if err := printSamplePurchase(ctx, running, token); err != nil {
		fmt.Fprintf(standardOutput, "No sample purchase: %v\n\n", err)
	}
	suffix := ""
	if directory != defaultWorldDirectory {
		suffix = fmt.Sprintf(" --directory %q", directory)
	}
	fmt.Fprintf(standardOutput, "Inspect and disturb the world:\n\n  sunreach status%s\n  sunreach dev fault kill %s%[1]s\n  sunreach dev fault cut %[3]s%[1]s\n\n",
		suffix, world.ListNodes()[1].Name, world.Regions[len(world.Regions)-1].Name)
	fmt.Fprintf(standardOutput, "Or use the web console:\n\n  %s\n\n", consoleURL)
	fmt.Fprintf(standardOutput, "The world is ready: %d nodes, logs in %s/node.log. Ctrl-C stops it.\n", len(world.ListNodes()), directory.GetNodePath("*"))
	return ctx.Err()
}

func printSamplePurchase(ctx context.Context, running *cluster.Cluster, token string) error {
	world := running.GetWorld()
	assets, err := running.GetAdmin().GetCatalog(ctx)
	if err != nil {
		return err
	}
	market := sampleMarket{
		buyer: world.Regions[0].Name + ":1", seller: world.Regions[len(world.Regions)/2].Name + ":2",
		currency: findTradableAsset(assets, catalog.KindCurrency), item: findTradableAsset(assets, catalog.KindStackable),
	}
	if err := createSampleMarket(ctx, running, &market, min(sampleDuration, assets.GetRules().MaxListingDuration)); err != nil {
		return err
	}
	baseURL, authorization := "http://"+world.ListRegionNodes(0)[0].HTTPAddress, "-H 'Authorization: Bearer "+token+"'"
	purchase := fmt.Sprintf(`{"player":%q,"buy":{"listing_id":"%d","quantity":1,"currency":%q,"max_unit_price":%d}}`,
		market.buyer, market.listingID, market.currency, sampleUnitPrice)
	fmt.Fprintf(standardOutput, "Buy one %s from %s. Repeat it: the same key returns the same result and charges once.\n\n", market.item, market.seller)
	fmt.Fprintf(standardOutput, "  curl -s %s/v1/write %s -H 'Idempotency-Key: purchase-%d' -d '%s'\n\n", baseURL, authorization, market.listingID, purchase)
	fmt.Fprintf(standardOutput, "  curl -s %s/v1/players/%s %s\n\n", baseURL, market.buyer, authorization)
	return nil
}
