package procedures

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/bench"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/operator/backup"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

func newAsiaSpecification(running *cluster.Cluster) (topology.RegionSpecification, error) {
	machines, err := running.AllocateMachines(3)
	return topology.RegionSpecification{Name: "asia", ShardCount: 2, Machines: machines}, err
}

func addRegion(ctx context.Context, running *cluster.Cluster, specification topology.RegionSpecification) error {
	return running.EditTopology(ctx, func(editor *provision.Editor) error {
		_, err := editor.AddRegion(ctx, specification)
		return err
	})
}

// interruptAddRegion ends the command once it has published the region, and before it has written the nodes' data.
func interruptAddRegion(ctx context.Context, running *cluster.Cluster, specification topology.RegionSpecification) error {
	commandContext, interrupt := context.WithCancel(ctx)
	defer interrupt()
	return running.EditTopology(ctx, func(editor *provision.Editor) error {
		_, err := editor.AddRegion(cancelAfterVersion{commandContext, interrupt, editor, editor.GetWorld().Version}, specification)
		if !errors.Is(err, context.Canceled) {
			return errors.Join(errors.New("the interrupted command was not cancelled"), err)
		}
		return nil
	})
}

// cancelAfterVersion is a context that ends at its first use after editor has passed version.
type cancelAfterVersion struct {
	context.Context //nolint:containedctx // It is a context.
	cancel          func()
	editor          *provision.Editor
	version         uint64
}

func (c cancelAfterVersion) Done() <-chan struct{} {
	if c.editor.GetWorld().Version > c.version {
		c.cancel()
	}
	return c.Context.Done()
}

// connectRegion returns a client of the region with the given name.
func connectRegion(ctx context.Context, running *cluster.Cluster, name string) (*client.Client, error) {
	options := running.GetProfile().GetClientOptions()
	options.Region, options.Timeout = name, procedureTimeout
	region, _ := running.GetWorld().Regions.FindRegion(name)
	for _, node := range running.GetWorld().ListRegionNodes(region) {
		options.Addresses = append(options.Addresses, node.GRPCAddress)
	}
	return client.Connect(ctx, options)
}

// The command is interrupted, and repeated twice. The checker covers the new region's writes too.
func TestAddRegion(t *testing.T) {
	runActionDuringDrop(t, cluster.Config{Executable: clustertest.BuildExecutable(t)}, func(ctx context.Context, environment *bench.Environment) error {
		running, writer := environment.Cluster, environment.Recorder.NewWriter()
		defer writer.Flush()
		specification, err := newAsiaSpecification(running)
		if err = errors.Join(err, interruptAddRegion(ctx, running, specification)); err != nil {
			return err
		}
		// Another command must not give the new nodes a topology without data.
		if err := errors.Join(running.EditTopology(ctx, func(*provision.Editor) error { return nil }),
			addRegion(ctx, running, specification), running.WaitUntilHealthy(ctx), addRegion(ctx, running, specification)); err != nil {
			return err
		}
		connected, err := connectRegion(ctx, running, "asia")
		if err != nil {
			return err
		}
		defer connected.Close()
		requests := &marketWorld{t: t}
		for account := range 20 {
			player := fmt.Sprint("asia:", account+1)
			for _, request := range []*sunreachv1.WriteRequest{
				requests.buildWrite(player, `mint {reason: "quest" amounts {asset: "gold" quantity: 100}}`),
				requests.buildWrite(player, `transfer {recipient: "europe:%d" amounts {asset: "gold" quantity: 10}}`, account+1),
			} {
				invoked := environment.Clock.GetTimestamp(environment.Clock.Now())
				response, err := connected.Write(ctx, request)
				if err != nil {
					return err
				}
				writer.RecordWrite(request, response, history.Call{Invoked: invoked, Completed: environment.Clock.GetTimestamp(environment.Clock.Now())})
			}
		}
		return auditAllReplicas(ctx, t, running)
	})
}

func TestAddedRegionHasTheWorldsSettingsAndJoinsItsMarket(t *testing.T) {
	t.Parallel()
	w := startMarketWorld(t)
	const gold, ore = `amounts {asset: "gold" quantity: %d}`, `item {asset: "copper_ore" quantity: 1} currency: "gold" unit_price: 5 duration_ms: 3600000`
	const dropTerms = `create_drop {item: "phoenix_mount" currency: "gold" price: 1 stock_count: 30 auction_count: 3 auction {starting_bid: 1} auction_duration_ms: 3600000}`
	w.requireWrite("", "europe:1", `mint {reason: "quest" `+gold+` amounts {asset: "copper_ore" quantity: 9}}`, 100)
	oldListing := w.requireWrite("", "europe:1", `create_listing {`+ore+`}`)
	oldOrder := w.requireWrite("", "europe:1", orderFormat, "SELL", 1, 3, "duration_ms: 3600000")
	oldDrop := w.requireWrite("", "europe:0", dropTerms)
	w.requireWrite("", "oceania:0", `set_switch {feature: FEATURE_MINT_REASON reason: "exploit" enabled: false}`)
	exported := w.startFollowingLedger("asia:1")

	specification, err := newAsiaSpecification(w.running)
	w.requireNoError(errors.Join(err, interruptAddRegion(w.ctx, w.running, specification)))
	// Until the region's nodes start, transfers to it are queued, drops leave it out, and searches are complete.
	w.requireWrite("", "oceania:1", `mint {reason: "quest" `+gold+`}`, 50)
	w.requireWrite("", "oceania:1", `transfer {recipient: "europe:1" `+gold+`}`, 1)
	w.requireWrite("", "oceania:0", `set_switch {feature: FEATURE_MINT_REASON reason: "later_exploit" enabled: false}`)
	pendingDrop := w.requireWrite("", "europe:0", dropTerms)
	w.waitForRead(0, `search_listings {assets: "copper_ore"}`, func(response *sunreachv1.ReadResponse) string {
		// The client's token covers the drop in every region.
		return fmt.Sprint(len(response.GetListingPage().GetListings()), response.GetListingPage().GetMissingRegions())
	}, "1 [asia]")
	page, err := w.clients[0].NewSession().SearchListings(w.ctx, &sunreachv1.SearchListingsRequest{Assets: []string{"copper_ore"}})
	w.requireNoError(err)
	w.requireEqual("the missing and stale regions of a search without a token", fmt.Sprint(page.MissingRegions, page.StaleRegions), "[] []")
	w.requireNoError(errors.Join(addRegion(w.ctx, w.running, specification), w.running.WaitUntilHealthy(w.ctx)))
	connected, err := connectRegion(w.ctx, w.running, "asia")
	w.requireNoError(err)
	t.Cleanup(connected.Close)
	w.clients = append(w.clients, connected)

	for _, reason := range []string{"exploit", "later_exploit"} {
		w.requireWrite("feature_disabled", "asia:1", `mint {reason: %q `+gold+`}`, reason, 1)
	}
	w.requireWrite("", "asia:1", `mint {reason: "quest" `+gold+` amounts {asset: "copper_ore" quantity: 9}}`, 5000)
	for _, earlier := range []uint64{oldDrop.Id, pendingDrop.Id} {
		w.requireWrite("not_eligible", "asia:1", `buy_drop {drop_id: %d}`, earlier)
		w.requireWrite("", "europe:1", `buy_drop {drop_id: %d}`, earlier)
		w.waitForRead(2, fmt.Sprintf("get_drop {drop_id: %d}", earlier), func(response *sunreachv1.ReadResponse) string {
			return fmt.Sprint(response.GetDrop().GetSoldCount(), response.GetDrop().GetStale())
		}, "1 false")
	}
	w.requireNoError(admin.PollUntil(w.ctx, func() error {
		return w.running.GetAdmin().GetBriefStatus(w.ctx, w.running.GetWorld()).CheckRegionsJoined()
	}))
	w.requireWrite("", "asia:1", `buy_drop {drop_id: %d}`, w.requireWrite("", "europe:0", dropTerms).Id)

	newListing := w.requireWrite("", "asia:1", `create_listing {`+ore+`}`)
	for region := range topology.RegionID(3) {
		w.waitForListings(region, newListing.ConsistencyToken, oldListing.Id, newListing.Id)
		w.waitForRead(region, `get_leaderboard {kind: "richest" currency: "gold" limit: 1}`, func(response *sunreachv1.ReadResponse) string {
			return fmt.Sprint(len(response.GetLeaderboard().GetRegions()), strings.Contains(fmt.Sprint(response.GetLeaderboard().GetEntries()), "asia:1"))
		}, "3 true")
	}
	w.requireWrite("", "asia:1", `buy {listing_id: %d quantity: 1 currency: "gold" max_unit_price: 5}`, oldListing.Id)
	w.requireWrite("", "europe:1", `buy {listing_id: %d quantity: 1 currency: "gold" max_unit_price: 5}`, newListing.Id)
	fill := w.requireWrite("", "asia:1", orderFormat, "BUY", 1, 3, "duration_ms: 3600000")
	w.requireEqual(fmt.Sprint("the quantity filled from order ", oldOrder.Id), fill.FilledQuantity, "1")
	w.requireNoError(<-exported)

	created, err := backup.Create(w.ctx, w.running.GetAdmin(), w.running.GetWorld(), filepath.Join(t.TempDir(), "backup"), nil, func(backup.ShardFile) {})
	w.requireNoError(err)
	report, err := created.Audit()
	w.requireNoError(err)
	w.requireEqual("the backup's shards and violations", fmt.Sprint(report.ShardCount, report.Violations), "6 []")
}

// waitForListings waits until a complete search for copper_ore in region finds exactly the listings with expectedIDs, which are ascending.
func (w *marketWorld) waitForListings(region topology.RegionID, token string, expectedIDs ...uint64) {
	w.t.Helper()
	w.waitForRead(region, fmt.Sprintf(`search_listings {assets: "copper_ore" consistency_token: %q}`, token), func(response *sunreachv1.ReadResponse) string {
		var ids []uint64
		for _, listing := range response.GetListingPage().GetListings() {
			ids = append(ids, listing.GetListingId())
		}
		slices.Sort(ids)
		return fmt.Sprint(ids, response.GetListingPage().GetMissingRegions())
	}, fmt.Sprint(expectedIDs, []string{}))
}

// startFollowingLedger returns once an export of all regions runs. The channel gets nil when that has had an entry of player.
func (w *marketWorld) startFollowingLedger(player string) <-chan error {
	started, done, errFound := make(chan struct{}, 1), make(chan error, 1), errors.New("found")
	go func() {
		err := w.clients[0].ExportLedger(w.ctx, &sunreachv1.ExportLedgerRequest{Follow: true}, func(batch *sunreachv1.LedgerBatch) error {
			select {
			case started <- struct{}{}:
			default:
			}
			if slices.ContainsFunc(batch.GetEntries(), func(entry *sunreachv1.LedgerEntry) bool { return entry.GetPlayer() == player }) {
				return errFound
			}
			return nil
		})
		if close(started); errors.Is(err, errFound) {
			err = nil
		}
		done <- err
	}()
	<-started
	return done
}
