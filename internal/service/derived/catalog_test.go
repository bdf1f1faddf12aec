package derived_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

const assetsWithAdditions = `assets = [
  { id = 9001, name = "pearls", kind = "currency" },
  { id = 9002, name = "rapier", display_name = "Épée of the Bear", kind = "stackable", category = "fencing" },`

// A cut keeps a catalog update from lateRegion, while a third region sends it the new assets.
// That region relays the update first.
func TestDerivedDataConvergesAfterLateCatalogUpdate(t *testing.T) {
	const lateRegion, sender, recipient = "oceania", remoteRegion + ":1", "oceania:2"
	running := clustertest.Start(t, cluster.Config{Regions: []cluster.Region{
		{Name: homeRegion, ShardCount: 1}, {Name: remoteRegion, ShardCount: 1}, {Name: lateRegion, ShardCount: 1},
	}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	economy := connectClient(t, ctx, running, remoteRegion)
	w := &testWorld{T: t, ctx: ctx, cluster: running, session: economy.NewSession(), nodes: running.GetWorld().ListNodes()}
	w.mint(recipient, "gold", 1)
	w.requireNoError(running.InjectFault(ctx, cluster.Fault{Kind: cluster.FaultCut, Target: homeRegion, Peer: lateRegion}))
	economy.Submit(&client.Call{Done: func(*client.Call) {}, Write: &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_UpdateCatalog{
		UpdateCatalog: &sunreachv1.UpdateCatalog{CatalogToml: strings.Replace(string(catalog.GetDefaultFile()), "assets = [", assetsWithAdditions, 1)},
	}}})
	amounts := []*sunreachv1.Amount{{Asset: "pearls", Quantity: 70}, {Asset: "rapier", Quantity: 10}}
	writeUntilAccepted := func(request *sunreachv1.WriteRequest) {
		t.Helper()
		w.requireNoError(admin.PollUntil(ctx, func() error {
			request.IdempotencyKey = ""
			return dropResult(w.session.Write(ctx, request))
		}))
	}
	writeUntilAccepted(&sunreachv1.WriteRequest{Player: sender, Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Amounts: amounts, Reason: "test"}}})
	writeUntilAccepted(&sunreachv1.WriteRequest{Player: sender, Operation: &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{Recipient: recipient, Amounts: amounts}}})
	w.requireNoError(admin.PollUntil(ctx, func() error {
		player, err := w.session.Read(ctx, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: recipient}}})
		if !strings.Contains(player.String(), "pearls") {
			return fmt.Errorf("player = %v, expected a balance of a new asset: err=%w", player, err)
		}
		return nil
	}))
	w.requireNoError(running.InjectFault(ctx, cluster.Fault{Kind: cluster.FaultHeal}))
	writeUntilAccepted(&sunreachv1.WriteRequest{Player: recipient, Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: &sunreachv1.CreateListing{
		Item: amounts[1], Currency: "pearls", UnitPrice: 1, DurationMs: 3_600_000,
	}}})

	w.waitOnNodes(w.nodes, func(market sunreachv1.MarketServiceClient) error {
		page, err := market.SearchListings(ctx, &sunreachv1.SearchListingsRequest{Name: "bear epee", Category: "fencing", Currency: "pearls"})
		if listings := page.GetListings(); len(listings) != 1 || listings[0].GetCurrency() != "pearls" || listings[0].GetItem().GetAsset() != "rapier" {
			return fmt.Errorf("page = %v, expected one listing of rapier for pearls: err=%w", page, err)
		}
		return nil
	})
	w.waitForLeaderboard(w.nodes, &sunreachv1.GetLeaderboardRequest{Kind: "richest", Currency: "pearls"}, recipient+" 70 stale=false")
}
