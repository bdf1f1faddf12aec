package main

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/process/node"
)

// bootstrapWithMalformedMessage gives oceania/0 a message for destination that no binary can decode.
func bootstrapWithMalformedMessage(config node.Config, destination topology.ShardID) error {
	world, err := config.LoadWorld()
	if err != nil {
		return err
	}
	return node.BootstrapFrom(config, world, func(shard topology.ShardID, write func(*kv.Batch) error) (uint64, error) {
		genesis, messages := economy.NewGenesis(shard, world.Regions, catalog.GetDefault()), outbox.New(shard)
		if shard == topology.NewShardID(1, 0) {
			messages.Append(destination, outbox.LaneTransfer, []byte{0xff})
		}
		for messages.BeginCheckpoint(genesis); !messages.ContinueCheckpoint(); {
		}
		return 0, write(genesis)
	})
}

func fetchMonitoringPage(config node.Config, path string) string {
	response, err := http.Get("http://" + config.Listen.MonitoringAddress + path) //nolint:noctx // The caller repeats it with a timeout.
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return fmt.Sprint(response.Status, "\n", string(body), err)
}

func TestMalformedMessageStopsOnlyItsShard(t *testing.T) {
	t.Parallel()
	sunreach, failing := newShell(t), topology.NewShardID(0, 0)
	running := clustertest.Start(t, cluster.Config{
		Directory: filepath.Join(sunreach.directory, defaultWorldDirectory), Regions: []cluster.Region{{Name: "europe", ShardCount: 2}, {Name: "oceania", ShardCount: 1}},
		BootstrapNode: func(config node.Config) error { return bootstrapWithMalformedMessage(config, failing) }, SkipsHealthCheck: true,
	})
	world, bystander := running.GetWorld(), topology.PlayerID{Account: 1}
	for world.Regions.GetShardMap().GetPlayerShard(bystander) == failing {
		bystander.Account++
	}
	player := world.Regions.FormatPlayer(bystander)
	for startCount := 1; startCount <= 2; startCount++ {
		// If two replicas fail before the third has the entry, its log is too short for an election, and it never applies the entry.
		status := waitForText(t, "has_majority_failed=true", func() string {
			output, diagnostics, _ := sunreach.tryCommand("status")
			failedCount := strings.Count(output+diagnostics, "shard europe/0 has failed on node ")
			return fmt.Sprintf("has_majority_failed=%t\n%s%s", failedCount >= 2, output, diagnostics)
		})
		for _, member := range world.Cells[0].Nodes {
			config, err := node.LoadConfig(running.GetDirectory().GetConfigPath(member.Name))
			requireNoError(t, err)
			if failure := "shard europe/0 has failed on node " + member.Name; strings.Contains(status, failure) {
				sunreach.waitForOutput("status", failure+": its state machine failed after index=")
				waitForText(t, `sunreach_replica_failed{shard="europe/0"} 1`, func() string { return fetchMonitoringPage(config, "/metrics") })
				waitForText(t, "200 OK", func() string { return fetchMonitoringPage(config, "/readyz") })
			}
		}
		sunreach.waitForOutput("status", "error: the world is unavailable") // The third may lead briefly before it fails.
		game := connectFixtureClient(sunreach, defaultWorldDirectory)
		game.requireWrite("", player, "mint {reason: 'quest' amounts {asset: 'tin_ore' quantity: 1}}")
		game.requireWrite("", "oceania:2", "mint {reason: 'quest' amounts {asset: 'gold' quantity: 700}}")
		game.requireWrite("", "oceania:2", "transfer {recipient: %q amounts {asset: 'gold' quantity: 700}}", player)
		sunreach.waitForOutput("player show "+player, fmt.Sprint(700*startCount))
		for _, member := range world.Cells[0].Nodes {
			requireNoError(t, running.Kill(member.ID))
		}
		for _, member := range world.Cells[0].Nodes {
			requireNoError(t, running.Restart(member.ID))
		}
	}
}
