package control

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

const (
	// SilenceTimeout is the client.Options.SilenceTimeout of an operator, who may be on another continent.
	SilenceTimeout     = 2 * time.Second
	regionProbeTimeout = 2 * time.Second
	maxProbedNodeCount = 5
	// maxAttemptCount keeps a region that refuses a write from delaying the next region by the client's whole timeout.
	maxAttemptCount = 8
)

// Connection reaches each region through its own nodes, so that a partition between regions does not affect it.
type Connection struct {
	// Admin is a client of Profile.
	Admin   *admin.Client
	Profile *profile.Profile
	World   *topology.World
	// UsesOnlyProfileNodes sends every request to Profile.Addresses instead.
	UsesOnlyProfileNodes bool
}

// decider is a cell that can execute a control.
type decider struct {
	region string
	// player is the cell's element of ListCellPlayers, under which it does so.
	player string
	// hasKey says that player has a result for the key that was probed.
	hasKey bool
}

func newDecider(region string) decider { return decider{region: region, player: region + ":0"} }

func hasKey(candidate decider) bool { return candidate.hasKey }

// ListCellPlayers returns a player for each cell of region that has a shard: account 0, and then the highest account of each other cell.
func ListCellPlayers(world *topology.World, region topology.RegionID) []topology.PlayerID {
	players := []topology.PlayerID{{Region: region}}
	shardMap, seenShards := world.GetShardMap(), map[topology.ShardID]bool{}
	seenCells := map[*topology.Cell]bool{world.FindShardCell(shardMap.GetPlayerShard(players[0])): true}
	for player := (topology.PlayerID{Region: region, Account: math.MaxUint64}); len(seenShards) < world.Regions[region].ShardCount; player.Account-- {
		if shard := shardMap.GetPlayerShard(player); !seenShards[shard] {
			if cell := world.FindShardCell(shard); !seenCells[cell] {
				players, seenCells[cell] = append(players, player), true
			}
			seenShards[shard] = true
		}
	}
	return players
}

func (c *Connection) listDeciders(ctx context.Context, key string) []decider {
	var players []topology.PlayerID
	for region := range topology.RegionID(len(c.World.Regions)) {
		players = append(players, listControlPlayers(c.World, region)...)
	}
	return slices.DeleteFunc(probeOwners(ctx, c, players, regionProbeTimeout, func(ctx context.Context, service sunreachv1.EconomyServiceClient, player topology.PlayerID) (decider, bool) {
		candidate := decider{region: c.World.Regions[player.Region].Name, player: c.World.Regions.FormatPlayer(player)}
		_, err := service.GetRequestStatus(ctx, &sunreachv1.GetRequestStatusRequest{Player: candidate.player, IdempotencyKey: key})
		if err != nil && status.Code(err) != codes.NotFound {
			return decider{}, false
		}
		candidate.hasKey = err == nil
		return candidate, true
	}), func(answer decider) bool { return answer.region == "" })
}

func (c *Connection) send(ctx context.Context, request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
	economy, err := c.connectOwner(ctx, request.GetPlayer())
	if err != nil {
		return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: &sunreachv1.Error{Code: "unavailable", Message: err.Error()}}
	}
	defer economy.Close()
	defer context.AfterFunc(ctx, economy.Close)()
	completed := make(chan struct{})
	call := &client.Call{Write: request, MaxAttemptCount: maxAttemptCount, Done: func(*client.Call) { close(completed) }}
	economy.Submit(call)
	<-completed
	return &call.WriteResponse
}

// connectOwner connects to the region of player, which is the first if player is empty, or else to any.
func (c *Connection) connectOwner(ctx context.Context, player string) (*client.Client, error) {
	options := c.Profile.GetClientOptions()
	options.SilenceTimeout = SilenceTimeout
	if !c.UsesOnlyProfileNodes {
		id, _ := c.World.Regions.ParsePlayer(player) // A node explains an invalid player.
		ownOptions := options
		ownOptions.Region, ownOptions.Addresses = c.World.Regions[id.Region].Name, c.listAddresses(id)
		if economy, err := client.Connect(ctx, ownOptions); err == nil {
			return economy, nil
		}
	}
	economy, err := client.Connect(ctx, options)
	if err != nil {
		return nil, fmt.Errorf("no node answers: %w", err)
	}
	return economy, nil
}

// listAddresses returns the nodes of the cell of player, and some others of its region, because that cell may be the stopped destination of a move.
func (c *Connection) listAddresses(player topology.PlayerID) (addresses []string) {
	if c.UsesOnlyProfileNodes {
		return c.Profile.Addresses[:min(len(c.Profile.Addresses), maxProbedNodeCount)]
	}
	cell := c.World.FindShardCell(c.World.GetShardMap().GetPlayerShard(player))
	others := slices.DeleteFunc(c.World.ListRegionNodes(player.Region), func(node topology.Node) bool { return slices.Contains(cell.Nodes, node) })
	for _, node := range slices.Concat(cell.Nodes, others[:min(len(others), maxProbedNodeCount)]) {
		addresses = append(addresses, node.GRPCAddress)
	}
	return addresses
}

// regionProbe sends one request for region. Its answer is the zero value if the request has failed.
type regionProbe[Answer comparable] func(ctx context.Context, service sunreachv1.EconomyServiceClient, region topology.RegionID) (answer Answer, isComplete bool)

// probeRegions sends probe to several nodes of every region at once. For each region it returns
// the first complete answer, or else an incomplete one, or else the zero value.
func probeRegions[Answer comparable](ctx context.Context, c *Connection, timeout time.Duration, probe regionProbe[Answer]) []Answer {
	players := make([]topology.PlayerID, len(c.World.Regions))
	for region := range players {
		players[region].Region = topology.RegionID(region)
	}
	return probeOwners(ctx, c, players, timeout, func(ctx context.Context, service sunreachv1.EconomyServiceClient, player topology.PlayerID) (Answer, bool) {
		return probe(ctx, service, player.Region)
	})
}

// probeOwners is probeRegions for the nodes that listAddresses returns for each of players.
func probeOwners[Answer comparable](ctx context.Context, c *Connection, players []topology.PlayerID, timeout time.Duration,
	probe func(context.Context, sunreachv1.EconomyServiceClient, topology.PlayerID) (Answer, bool),
) []Answer {
	answers := make([]Answer, len(players))
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for index, player := range players {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		var hasCompleteAnswer bool
		for _, address := range c.listAddresses(player) {
			probes.Go(func() {
				connection, err := c.Admin.GetConnection(address)
				if err != nil {
					return
				}
				answer, isComplete := probe(ctx, sunreachv1.NewEconomyServiceClient(connection), player)
				mutex.Lock()
				defer mutex.Unlock()
				if !hasCompleteAnswer && answer != *new(Answer) {
					answers[index], hasCompleteAnswer = answer, isComplete
				}
				if isComplete {
					cancel()
				}
			})
		}
	}
	probes.Wait()
	return answers
}
