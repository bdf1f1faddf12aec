package procedures

import (
	"context"
	"errors"
	"fmt"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

// formatCatalogWithItems returns a catalog that is too large for one part, with the items item_0 to item_(count-1).
func formatCatalogWithItems(count int) string {
	text := []byte("assets = [{ id = 1, name = 'gold', kind = 'currency' },\n")
	for index := range count {
		text = fmt.Appendf(text, "{ id = %d, name = 'item_%d', kind = 'stackable', display_name = 'An item with a long name' },\n", 10+index, index)
	}
	return string(text) + "]"
}

func TestEveryNodeServesANewAssetOrRefusesRetryably(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), procedureTimeout)
	defer cancel()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	initial, err := catalog.Parse([]byte(formatCatalogWithItems(3000)))
	requireNoError(err)
	running := clustertest.Start(t, cluster.Config{
		Directory: t.TempDir(), Regions: []cluster.Region{{Name: "europe"}}, EmulateOwnRegion: true, Catalog: initial,
	})
	machines, err := running.AllocateMachines(3)
	requireNoError(err)
	requireNoError(running.EditTopology(ctx, func(editor *provision.Editor) error {
		_, err := editor.AddCell(ctx, "europe", machines)
		return err
	}))
	cells := running.GetWorld().Cells
	current, lagging, shardless := cells[0].Nodes[0], cells[0].Nodes[2], cells[1].Nodes[0]
	// writeThrough returns the error code of the last attempt.
	writeThrough := func(node topology.Node, isRetried bool, request *sunreachv1.WriteRequest) (code string) {
		t.Helper()
		connection, err := running.GetAdmin().GetConnection(node.GRPCAddress)
		requireNoError(err)
		request.IdempotencyKey = client.NewKey()
		requireNoError(admin.PollUntil(ctx, func() error {
			response, err := sunreachv1.NewEconomyServiceClient(connection).Write(ctx, request)
			outcome := response.GetOutcome()
			if code = response.GetError().GetCode(); isRetried && outcome != sunreachv1.Outcome_OUTCOME_OK && outcome != sunreachv1.Outcome_OUTCOME_ERROR {
				return errors.Join(err, fmt.Errorf("node %s answered {%v}", node.Name, response))
			}
			return err
		}))
		return code
	}
	requireMint := func(node topology.Node, asset, expectedCode string) {
		t.Helper()
		mint := &sunreachv1.Mint{Reason: "test", Amounts: []*sunreachv1.Amount{{Asset: asset, Quantity: 1}}}
		request := &sunreachv1.WriteRequest{Player: "europe:1", Operation: &sunreachv1.WriteRequest_Mint{Mint: mint}}
		if code := writeThrough(node, expectedCode != "unavailable", request); code != expectedCode {
			t.Fatalf("minting asset=%s through node %s has code=%q, expected %q", asset, node.Name, code, expectedCode)
		}
	}
	setCut := func(isCut bool) {
		for _, peer := range running.GetWorld().ListNodes() {
			running.GetEmulator().SetNodeCut(peer.ID, lagging.ID, isCut)
			running.GetEmulator().SetNodeCut(lagging.ID, peer.ID, isCut)
		}
	}

	setCut(true)
	update := &sunreachv1.WriteRequest_UpdateCatalog{UpdateCatalog: &sunreachv1.UpdateCatalog{CatalogToml: formatCatalogWithItems(3001)}}
	if code := writeThrough(current, true, &sunreachv1.WriteRequest{Operation: update}); code != "" {
		t.Fatalf("the update has code=%q", code)
	}
	requireMint(lagging, "item_3000", "unavailable")
	setCut(false)
	for _, node := range []topology.Node{lagging, shardless} {
		requireMint(node, "item_3000", "")
		requireMint(node, "item_3001", "unknown_asset")
	}
}

func TestRegionCutOffFromTheCatalogRefusesAnUnknownAssetRetryably(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), procedureTimeout)
	defer cancel()
	running := clustertest.Start(t, cluster.Config{Directory: t.TempDir(), Regions: []cluster.Region{{Name: "europe"}, {Name: "oceania"}}})
	connection, err := running.GetAdmin().GetConnection(running.GetWorld().ListRegionNodes(1)[0].GRPCAddress)
	if err != nil {
		t.Fatal(err)
	}
	mint := &sunreachv1.Mint{Reason: "test", Amounts: []*sunreachv1.Amount{{Asset: "new_item", Quantity: 1}}}
	request := &sunreachv1.WriteRequest{Player: "oceania:1", IdempotencyKey: client.NewKey(), Operation: &sunreachv1.WriteRequest_Mint{Mint: mint}}
	for _, expectedCode := range []string{"unknown_asset", "unavailable", "unknown_asset"} {
		running.GetEmulator().SetRegionCut(0, 1, expectedCode == "unavailable")
		err := admin.PollUntil(ctx, func() error {
			response, err := sunreachv1.NewEconomyServiceClient(connection).Write(ctx, request)
			if response.GetError().GetCode() != expectedCode {
				return errors.Join(err, fmt.Errorf("the response is {%v}, expected code=%s", response, expectedCode))
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
