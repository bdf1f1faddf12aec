package history_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

type eventStream = sunreachv1.HistoryService_StreamEventsClient

// openEvents returns a stream on node, and the cursor of its first batch.
func (c *testCluster) openEvents(node topology.Node, request *sunreachv1.StreamEventsRequest) (events eventStream, cursor string) {
	c.t.Helper()
	connection, err := client.Dial(node.GRPCAddress, c.GetProfile().GetClientOptions())
	c.checkError(err)
	c.t.Cleanup(func() { _ = connection.Close() })
	c.checkError(admin.PollUntil(c.ctx, func() (err error) {
		var first *sunreachv1.LedgerBatch
		if events, err = sunreachv1.NewHistoryServiceClient(connection).StreamEvents(c.ctx, request); err == nil {
			first, err = events.Recv()
		}
		cursor = first.GetCursor()
		return err
	}))
	return events, cursor
}

// receiveUntil returns the entries up to that of version.
func (c *testCluster) receiveUntil(events eventStream, version uint64) (entries []*sunreachv1.LedgerEntry) {
	c.t.Helper()
	for len(entries) == 0 || entries[len(entries)-1].GetVersion() < version {
		batch, err := events.Recv()
		c.checkError(err)
		entries = append(entries, batch.GetEntries()...)
	}
	return entries
}

// One node of europe is upgraded. All others, and so the player's shard, run the release.
func TestStreamsStartDuringACutBesideAReleasedBinary(t *testing.T) {
	t.Parallel()
	clustertest.RunForEachRelease(t, func(t *testing.T, release clustertest.Release) {
		const remoteRegion, player = "americas-east", "americas-east:1"
		c := &testCluster{t: t, Cluster: clustertest.Start(t, cluster.Config{
			Executable: release.BuildExecutable(t), ClusterVersion: release.Version,
			Regions: []cluster.Region{{Name: "europe", ShardCount: 1}, {Name: remoteRegion, ShardCount: 1}},
		})}
		upgraded, released, executable := c.GetWorld().Cells[0].Nodes[0], c.GetWorld().Cells[0].Nodes[1], clustertest.BuildExecutable(t)
		var cancel context.CancelFunc
		c.ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		c.checkError(c.Kill(upgraded.ID))
		c.checkError(c.SetExecutable(upgraded.ID, executable))
		c.checkError(c.Restart(upgraded.ID))
		c.checkError(c.WaitUntilHealthy(c.ctx))
		options := c.GetProfile().GetClientOptions()
		options.Region, options.Timeout = remoteRegion, testTimeout
		var err error
		c.client, err = client.Connect(c.ctx, options)
		c.checkError(err)
		defer c.client.Close()
		readSearch := func() string { return c.readHTTP("/v1/listings") }
		c.checkError(admin.PollUntil(c.ctx, func() error {
			if page := readSearch(); containsAny(page, "error", "missing_regions", "stale_regions") {
				return fmt.Errorf("the upgraded node's search returns %s", page)
			}
			return nil
		}))

		c.mintAsset(player, "gold")
		c.checkError(c.InjectFault(c.ctx, cluster.Fault{Kind: cluster.FaultCut, Target: "europe"}))
		c.waitForText(readSearch, `"stale_regions":["americas-east"]`)
		earlier, players := c.mintAsset(player, "gold").GetVersion(), []string{player}
		opened, upgradedCursor := c.openEvents(upgraded, &sunreachv1.StreamEventsRequest{Players: players})
		_, releasedCursor := c.openEvents(released, &sunreachv1.StreamEventsRequest{Players: players})
		exact, _ := c.openEvents(upgraded, &sunreachv1.StreamEventsRequest{Players: players, AfterVersions: map[string]uint64{player: earlier - 1}})
		later := c.mintAsset(player, "gold").GetVersion()
		onReleased, _ := c.openEvents(released, &sunreachv1.StreamEventsRequest{Players: players, Cursor: upgradedCursor})
		onUpgraded, _ := c.openEvents(upgraded, &sunreachv1.StreamEventsRequest{Players: players, Cursor: releasedCursor})
		c.checkError(c.InjectFault(c.ctx, cluster.Fault{Kind: cluster.FaultHeal}))

		if entries := c.receiveUntil(exact, later); len(entries) != 2 || entries[0].GetVersion() != earlier || slices.ContainsFunc(entries, (*sunreachv1.LedgerEntry).GetMayPrecedeStart) {
			t.Errorf("with after_versions, entries = %v, expected versions %d and %d without marks", entries, earlier, later)
		}
		// Each stream would block here if it had skipped the entry after its opening.
		c.receiveUntil(onReleased, later)
		for _, entry := range append(c.receiveUntil(opened, later), c.receiveUntil(onUpgraded, later)...) {
			if !entry.GetMayPrecedeStart() {
				t.Errorf("entry {%v} is from before the heal, expected may_precede_start", entry)
			}
		}
	})
}

func containsAny(text string, parts ...string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
}
