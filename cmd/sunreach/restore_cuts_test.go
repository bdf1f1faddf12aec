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

// The sender's archived log ends early. The recipient has applied its lost transfer, and the third shard has not.
func TestRestoreDiscardsOnlyArchivedEntriesThatDependOnLostOnes(t *testing.T) {
	t.Parallel()
	sunreach, location := newShell(t), t.TempDir()
	running := clustertest.Start(t, cluster.Config{
		Directory: filepath.Join(sunreach.directory, defaultWorldDirectory),
		Regions:   []cluster.Region{{Name: "europe", ShardCount: 3}, {Name: "oceania", ShardCount: 1}},
	})
	sunreach.enableArchive(objectstore.Config{Location: location}, "")
	world, players := running.GetWorld(), make([]string, 3)
	shards := world.FindCellByName("europe-1").Shards
	for account := uint64(1); slices.Contains(players, ""); account++ {
		players[slices.Index(shards, world.GetShardMap().GetPlayerShard(topology.PlayerID{Account: account}))] = fmt.Sprintf("europe:%d", account)
	}
	sender, recipient, bystander := players[0], players[1], players[2]
	for _, player := range players {
		sunreach.runCommand("player grant " + player + " gold=5")
	}
	sunreach.waitForArchive("latest", time.Now())
	load := &transferLoad{t: t}
	load.connect(running.GetDirectory().GetProfilePath())
	// The other region is down meanwhile, or it would depend on the lost entries through their checksum probes.
	changeSurvivors := func(change func(topology.NodeID) error) {
		for _, member := range world.FindCellByName("oceania-1").Nodes {
			if err := change(member.ID); err != nil {
				t.Fatal(err)
			}
		}
	}
	changeSurvivors(running.Kill)
	sunreach.waitForArchive("europe-1", time.Now().Add(time.Second))
	listSegments := func() []string {
		paths, _ := filepath.Glob(filepath.Join(location, "*", shards[0].String(), "log", "*"))
		return paths
	}
	retainedSegments := listSegments()
	sunreach.waitForArchive("europe-1", time.Now().Add(time.Second))

	transfer := &sunreachv1.WriteRequest{Player: sender, IdempotencyKey: client.NewKey(), Operation: &sunreachv1.WriteRequest_Transfer{
		Transfer: &sunreachv1.Transfer{Recipient: recipient, Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 2}}},
	}}
	if err := load.send(transfer); err != nil {
		t.Fatal(err)
	}
	waitForGold := func(player, expected string) {
		t.Helper()
		waitForText(t, "gold="+expected+";", func() string { return formatAvailable(t, sunreach.runCommand("player show "+player)) + ";" })
	}
	waitForGold(recipient, "7")
	sunreach.runCommand("player grant " + bystander + " gold=1")
	sunreach.waitForArchive("europe-1", time.Now().Add(time.Second))
	spares := loseCells(t, running, "europe")
	for _, path := range listSegments() {
		if !slices.Contains(retainedSegments, path) {
			if err := os.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	changeSurvivors(running.Restart)
	waitForText(t, "not_found", func() string {
		_, diagnostics, _ := sunreach.tryCommand("player show oceania:1")
		return diagnostics
	})

	output := sunreach.runCommand("restore --region europe=" + spares)
	if strings.Count(output, "up to 0s of archived log") != 2 || !regexp.MustCompile(`Restored europe/1 as of .* up to [1-9]`).MatchString(output) {
		t.Errorf("output = %q, expected that only the recipient's shard europe/1 loses archived log", output)
	}
	if err := running.EditTopology(t.Context(), func(*provision.Editor) error { return nil }); err != nil {
		t.Fatal(err)
	}
	sunreach.runCommand("status --wait 2m")
	waitForGold(sender, "5")
	waitForGold(recipient, "5")
	waitForGold(bystander, "6")
	load.connect(running.GetDirectory().GetProfilePath())
	if err := load.send(transfer); err != nil {
		t.Fatal(err)
	}
	waitForGold(recipient, "7")
	sunreach.runCommand("audit")
	sunreach.waitForArchive("latest", time.Now())
	sunreach.runCommand("restore --verify-only " + archiveSettingsPath)
}
