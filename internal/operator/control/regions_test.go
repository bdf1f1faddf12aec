package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

// recordedKeyService has every key.
type recordedKeyService struct {
	sunreachv1.UnimplementedEconomyServiceServer
}

func (recordedKeyService) GetRequestStatus(context.Context, *sunreachv1.GetRequestStatusRequest) (*sunreachv1.WriteResponse, error) {
	return &sunreachv1.WriteResponse{}, nil
}

func serveEconomy(t *testing.T, service sunreachv1.EconomyServiceServer) topology.Node {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	t.Cleanup(server.Stop)
	sunreachv1.RegisterEconomyServiceServer(server, service)
	go func() { _ = server.Serve(listener) }()
	return topology.Node{GRPCAddress: listener.Addr().String()}
}

func TestRegionDecidesWhileACellOfFiveIsStopped(t *testing.T) {
	t.Parallel()
	for _, isDestinationOfMove := range []bool{false, true} {
		world := &topology.World{Regions: topology.Layout{{Name: "europe", ShardCount: 1}}, Cells: []topology.Cell{
			{Nodes: slices.Repeat([]topology.Node{serveEconomy(t, sunreachv1.UnimplementedEconomyServiceServer{})}, 5)},
			{Nodes: []topology.Node{serveEconomy(t, recordedKeyService{})}, Shards: []topology.ShardID{0}},
		}}
		if isDestinationOfMove {
			world.Cells[0].Nodes, world.Cells[1].Nodes = world.Cells[1].Nodes, world.Cells[0].Nodes
		}
		connection := &Connection{Admin: admin.NewClient(&profile.Profile{}), World: world}
		defer connection.Admin.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if err := admin.PollUntil(ctx, func() error {
			if !slices.ContainsFunc(connection.listDeciders(ctx, "key"), hasKey) {
				return errors.New("the region is no decider")
			}
			return nil
		}); err != nil {
			t.Errorf("is_destination_of_move=%t: %v", isDestinationOfMove, err)
		}
	}
}

// stoppedShardService has no key, and cannot reach the shard of account 0.
type stoppedShardService struct {
	sunreachv1.UnimplementedEconomyServiceServer
}

func (stoppedShardService) GetRequestStatus(_ context.Context, request *sunreachv1.GetRequestStatusRequest) (*sunreachv1.WriteResponse, error) {
	if request.GetPlayer() == "europe:0" {
		return nil, status.Error(codes.Unavailable, "shard 0 has no leader")
	}
	return nil, status.Error(codes.NotFound, "the key is unused")
}

func TestAnotherCellDecidesWhileTheFirstIsStopped(t *testing.T) {
	t.Parallel()
	nodes := []topology.Node{serveEconomy(t, stoppedShardService{})}
	world := &topology.World{ClusterVersion: format.Latest, Regions: topology.Layout{{Name: "europe", ShardCount: 4}}, Cells: []topology.Cell{
		{Nodes: nodes, Shards: []topology.ShardID{0, 1, 3}}, {Nodes: nodes, Shards: []topology.ShardID{2}},
	}}
	connection := &Connection{Admin: admin.NewClient(&profile.Profile{}), World: world}
	defer connection.Admin.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := admin.PollUntil(ctx, func() error {
		deciders := connection.listDeciders(ctx, "key")
		if len(deciders) != 1 {
			return fmt.Errorf("deciders=%v, expected one", deciders)
		}
		if player, _ := world.Regions.ParsePlayer(deciders[0].player); world.GetShardMap().GetPlayerShard(player) != 2 {
			return fmt.Errorf("player=%s is not of shard 2", deciders[0].player)
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
}

// In version 4 every cell would forward a drop's control to the stopped one, and cost a timeout.
func TestOnlyOneCellOfARegionIsTriedBeforeVersion5(t *testing.T) {
	t.Parallel()
	world := &topology.World{ClusterVersion: format.Version4, Regions: topology.Layout{{Name: "europe", ShardCount: 2}}, Cells: []topology.Cell{
		{Shards: []topology.ShardID{0}}, {Shards: []topology.ShardID{1}},
	}}
	if players := listControlPlayers(world, 0); len(players) != 1 {
		t.Errorf("players=%v, expected only account 0", players)
	}
}

func TestReadOfSwitchesIsRepeatedWhileItLacksAShard(t *testing.T) {
	t.Parallel()
	for incompleteCount, expected := range map[int]string{0: "1 false", 2: "3 false", 3: "3 true"} {
		readCount := 0
		view, _ := readRegionSwitches(0, false, func() (*sunreachv1.Switches, error) {
			readCount++
			return &sunreachv1.Switches{Regions: []*sunreachv1.RegionSwitches{{Unreachable: readCount <= incompleteCount}}}, nil
		})
		if actual := fmt.Sprint(readCount, view.GetRegions()[0].GetUnreachable()); actual != expected {
			t.Errorf("incomplete_count=%d: read_count and unreachable = %q, expected %q", incompleteCount, actual, expected)
		}
	}
}
