package main

import (
	"context"
	"errors"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/control"
)

// creatorTimeout exceeds a failover. After it, the commands do without the shard that creates, or has created, a drop.
const creatorTimeout = 5 * time.Second

// listCreatorCandidates returns players whose shards are in different cells: account 0 of each region, and
// then the highest account of each other cell of the first region.
func listCreatorCandidates(world *topology.World) (candidates []topology.PlayerID) {
	for region := range topology.RegionID(len(world.Regions)) {
		candidates = append(candidates, topology.PlayerID{Region: region})
	}
	return append(candidates, control.ListCellPlayers(world, 0)[1:]...)
}

// chooseCreator returns the first of listCreatorCandidates whose shard answers, or "" for the default one.
func (f *connectionFlags) chooseCreator(ctx context.Context) string {
	adminClient, world, err := f.connectAdmin(ctx)
	if err != nil {
		return "" // The write reports the failure.
	}
	adminClient.Close()
	candidates := listCreatorCandidates(world)
	index := slices.IndexFunc(candidates, func(candidate topology.PlayerID) bool {
		return f.isShardServing(ctx, world.Regions[candidate.Region].Name, world.Regions.FormatPlayer(candidate))
	})
	if index <= 0 {
		return ""
	}
	return world.Regions.FormatPlayer(candidates[index])
}

func (f *connectionFlags) isShardServing(ctx context.Context, region, player string) bool {
	ctx, cancel := context.WithTimeout(ctx, creatorTimeout)
	defer cancel()
	economy, err := f.connectClient(ctx, region)
	if err != nil {
		return false
	}
	defer economy.Close()
	query := &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: player, PageSize: 1}}
	_, err = economy.Read(ctx, &sunreachv1.ReadRequest{Query: query})
	failure, isFailure := errors.AsType[*client.Error](err)
	return err == nil || isFailure && failure.Code == "player_not_found"
}
