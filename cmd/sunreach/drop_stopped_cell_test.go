package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
)

func TestDropsOutliveTheCellOfTheirCreatorAndBucket(t *testing.T) {
	t.Parallel()
	sunreach := newShell(t)
	running := clustertest.Start(t, cluster.Config{
		Directory: filepath.Join(sunreach.directory, defaultWorldDirectory),
		Regions:   []cluster.Region{{Name: "europe", CellCount: 2, ShardCount: 2}},
	})
	world, game := running.GetWorld(), connectFixtureClient(sunreach, defaultWorldDirectory)
	stopped, buyer := world.FindShardCell(0), topology.PlayerID{Account: 1}
	for world.GetShardMap().GetPlayerShard(buyer) == 0 {
		buyer.Account++
	}
	player := world.Regions.FormatPlayer(buyer)
	sunreach.runCommand("player grant " + player + " gold=7")
	// Successive drops have their buckets on successive shards.
	const maxBuyerCount = 30
	dropsByBucket := map[uint32]uint64{}
	for range 2 {
		created := sunreach.readDrop(game, fmt.Sprintf("drop create sunblade --stock %d --price 7", 1+maxBuyerCount))
		dropsByBucket[created.GetBuckets()[0].GetShard()] = created.GetDropId()
	}
	for _, member := range stopped.Nodes {
		requireNoError(t, running.Kill(member.ID))
	}

	added := sunreach.readField("drop create sunblade --stock 1 --price 7", "id")
	if !strings.Contains(sunreach.runCommand("drop list"), added) {
		t.Errorf("drop list lacks drop_id=%s", added)
	}
	game.requireWrite("", player, "buy_drop {drop_id: %d}", dropsByBucket[1])
	if shown := sunreach.runCommand(fmt.Sprint("drop show ", dropsByBucket[1])); strings.Contains(shown, `"sold_count"`) || !strings.Contains(shown, `"unknown"`) {
		t.Errorf("drop show without the creator printed %s, expected its terms without a count", shown)
	}
	connection, err := running.GetProfile().Dial(world.FindShardCell(1).Nodes[0].GRPCAddress)
	requireNoError(t, err)
	defer connection.Close()
	if view, err := sunreachv1.NewEconomyServiceClient(connection).GetDrop(t.Context(), &sunreachv1.GetDropRequest{DropId: dropsByBucket[1], AllowStale: true}); err == nil {
		t.Errorf("get_drop with allow_stale returned {%v} without the creator, expected an error", view)
	}
	// Each leader of the buyers' shard has to notice the stop. TestStoppedBucketCausesRefusalsAndSellsItsShareLater checks how soon.
	response := &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_PENDING}
	for buyerCount := 0; buyerCount < maxBuyerCount && response.GetOutcome() == sunreachv1.Outcome_OUTCOME_PENDING; buyerCount++ {
		for buyer.Account++; world.GetShardMap().GetPlayerShard(buyer) == 0; {
			buyer.Account++
		}
		player = world.Regions.FormatPlayer(buyer)
		game.requireWrite("", player, "mint {reason: 'quest' amounts {asset: 'gold' quantity: 14}}")
		response, err = sunreachv1.NewEconomyServiceClient(connection).Write(t.Context(), &sunreachv1.WriteRequest{
			Player: player, IdempotencyKey: "purchase", Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: dropsByBucket[0]}},
		})
	}
	if response.GetOutcome() != sunreachv1.Outcome_OUTCOME_REFUSED {
		t.Errorf("buy_drop from the stopped bucket has response {%v} and error=%v, expected a refusal", response, err)
	}

	for _, member := range stopped.Nodes {
		requireNoError(t, running.Restart(member.ID))
	}
	requireNoError(t, running.WaitUntilHealthy(t.Context()))
	game.requireWrite("", player, "buy_drop {drop_id: %d}", dropsByBucket[0])
	game.requireWrite("", player, "buy_drop {drop_id: %s}", added)
	sunreach.runCommand("audit")
}
