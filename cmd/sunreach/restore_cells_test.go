package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/platform/objectstore"
)

// loseCells deletes the disks of the nodes whose names start with prefix, and returns as many spare machines.
func loseCells(t *testing.T, running *cluster.Cluster, prefix string) string {
	lost := slices.DeleteFunc(running.GetWorld().ListNodes(), func(member topology.Node) bool { return !strings.HasPrefix(member.Name, prefix) })
	for _, fail := range []func(topology.NodeID) error{running.Pause, running.Wipe} {
		for _, member := range lost {
			if err := fail(member.ID); err != nil {
				t.Fatal(err)
			}
		}
	}
	return allocateSpares(t, running, len(lost))
}

// allocateSpares returns count machines, separated by commas.
func allocateSpares(t *testing.T, running *cluster.Cluster, count int) string {
	machines, err := running.AllocateMachines(count)
	if err != nil {
		t.Fatal(err)
	}
	var spares []string
	for index, machine := range machines {
		spares = append(spares, fmt.Sprintf("%s@rack-%d", machine.GetPeerAddress(), index))
	}
	return strings.Join(spares, ",")
}

// listInEurope lists an item for each of 12 players in europe, and waits until a search in oceania has expectedCount listings.
func (l *transferLoad) listInEurope(expectedCount int) {
	for index := 0; index < backupPlayerCount; index += 2 {
		item := &sunreachv1.Amount{Asset: "iron_ore", Quantity: 1}
		for _, request := range []*sunreachv1.WriteRequest{
			{Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Reason: "loot", Amounts: []*sunreachv1.Amount{item, {Asset: "gold", Quantity: 100}}}}},
			{Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: &sunreachv1.CreateListing{Item: item, Currency: "gold", UnitPrice: 1, DurationMs: 3_600_000}}},
		} {
			request.Player, request.IdempotencyKey = fmt.Sprintf("europe:%d", 2000+index), client.NewKey()
			if err := l.send(request); err != nil {
				l.t.Fatal(err)
			}
		}
	}
	waitForText(l.t, fmt.Sprintf("listing_count=%d;", expectedCount), func() string {
		response, err := l.read("oceania:1", &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{PageSize: 100}}})
		return fmt.Sprintf("listing_count=%d; error=%v", len(response.GetListingPage().GetListings()), err)
	})
}

func TestRestoreRegion(t *testing.T) {
	t.Parallel()
	sunreach, location := newShell(t), objectstore.Config{Location: t.TempDir()}
	running := clustertest.Start(t, cluster.Config{
		Directory: filepath.Join(sunreach.directory, defaultWorldDirectory),
		Regions:   []cluster.Region{{Name: "europe", CellCount: 2, ShardCount: 4}, {Name: "oceania", ShardCount: 2}},
	})
	sunreach.expectFailure("restore --region oceania", "needs the world's archive")
	sunreach.enableArchive(location, "--standbys")
	load, stopLoad := startTransferLoad(sunreach)
	sunreach.expectFailure("restore --region oceania", "runs and has data")
	sunreach.expectFailure("restore --cell europe-1=127.0.0.1:1", "has 3 nodes")

	// The same clients, with the same tokens, keep sending. They wait while their shards are lost.
	const export = "ledger export --region oceania --cursor-file cursor"
	sunreach.runCommand(export)
	load.listInEurope(backupPlayerCount / 2)
	for lossIndex, loss := range []struct{ flag, name string }{{"--cell", "europe-2"}, {"--region", "europe"}} {
		sunreach.waitForOutput("status", "protected by standbys: true")
		load.waitForMoreTransfers(200)
		sunreach.waitForArchive("latest", load.getLastTime()) // The listings must not be among the lost writes.
		spares, lostAt := loseCells(t, running, loss.name), time.Now()
		sunreach.runCommand("player grant oceania:1001 gold=1")
		output := sunreach.runCommand(fmt.Sprintf("restore %s %s=%s", loss.flag, loss.name, spares))
		sunreach.runCommand("player grant oceania:1001 gold=1")
		cut, err := time.Parse(time.RFC3339Nano, regexp.MustCompile(`as of (\S+)\.`).FindStringSubmatch(output)[1])
		if err != nil {
			t.Fatal(err)
		}
		t.Logf("%s is restored as of %v before its loss", loss.name, lostAt.Sub(cut))
		if err := running.EditTopology(t.Context(), func(*provision.Editor) error { return nil }); err != nil {
			t.Fatal(err)
		}
		sunreach.runCommand("status --wait 2m")
		load.waitForMoreTransfers(200)
		stopLoad()

		// Only writes of the lost shards after the cut are missing, and sending them again applies each once.
		load.connect(running.GetDirectory().GetProfilePath())
		recorded, world := load.listRecorded(), running.GetWorld()
		for index, request := range load.acknowledged {
			player, _ := world.Regions.ParsePlayer(request.Player)
			cellName, decidedAt := world.FindShardCell(world.GetShardMap().GetPlayerShard(player)).Name, time.UnixMicro(load.timestamps[request])
			isLost := strings.HasPrefix(cellName, loss.name) && decidedAt.After(cut) && decidedAt.Before(lostAt.Add(time.Second))
			if _, isRecorded := slices.BinarySearch(recorded, index); !isRecorded && !isLost {
				t.Fatalf("the write {%v} of cell %s at %v is missing; the cut is %v", request, cellName, decidedAt, cut)
			}
		}
		load.waitForBalances(recorded)
		load.forEachRequest(func(_ int, request *sunreachv1.WriteRequest) error { return load.send(request) })
		load.checkRestoredTime(time.Now().Add(time.Hour))
		sunreach.runCommand("audit")
		load.listInEurope((lossIndex + 2) * backupPlayerCount / 2)
		if count := strings.Count(sunreach.runCommand(export), `"oceania:1001"`); count != 2 {
			t.Errorf("the other region's cursor continues with %d of the 2 grants", count)
		}
		stopLoad = load.start()
	}
	stopLoad()
	sunreach.waitForArchive("latest", load.getLastTime())
	sunreach.runCommand("restore --verify-only " + archiveSettingsPath)
}

// Without standbys, the other region has applied transfers that the archive lacks.
func TestRestoreOfAnUnprotectedRegionIsRefused(t *testing.T) {
	t.Parallel()
	sunreach, location := newShell(t), t.TempDir()
	sunreach.startDev("--region europe --region oceania")
	sunreach.enableArchive(objectstore.Config{Location: location}, "")
	load, stopLoad := startTransferLoad(sunreach)
	sunreach.waitForArchive("latest", load.getLastTime())
	if err := os.Rename(location, location+".unmounted"); err != nil {
		t.Fatal(err)
	}
	load.waitForMoreTransfers(200)
	stopLoad()
	load.checkRestoredTime(time.Now().Add(time.Hour))
	nodes := []string{"oceania-1-a", "oceania-1-b", "oceania-1-c"}
	for _, node := range nodes {
		sunreach.runCommand("dev fault kill " + node)
	}
	if err := os.Rename(location+".unmounted", location); err != nil {
		t.Fatal(err)
	}
	sunreach.expectFailure("restore --region oceania", "were not protected by standbys")
	for _, node := range nodes {
		sunreach.runCommand("dev fault restart " + node)
	}
	sunreach.runCommand("status --wait 2m")
}
