package admin

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	regionProbeTimeout = 2 * time.Second
	maxProbedNodeCount = 5
)

// Decider is a region that can execute an operator's action now.
type Decider struct {
	Region string `json:"region"`
	// Player is the region's account 0, under which it does so.
	Player string `json:"player"`
	// HasKey says that Player has a result for the key that was probed.
	HasKey bool `json:"-"`
	// recordedAt is set by RecordKey.
	recordedAt int64
}

// ListDeciders returns, in the world's order, the regions whose account 0 answers whether it
// has key. It asks through addresses or, if that is empty, through each region's own nodes.
func (c *Client) ListDeciders(ctx context.Context, world *topology.World, addresses []string, key string) []Decider {
	return c.probeRegions(ctx, world, addresses, func(ctx context.Context, service sunreachv1.EconomyServiceClient, candidate *Decider) bool {
		_, err := service.GetRequestStatus(ctx, &sunreachv1.GetRequestStatusRequest{Player: candidate.Player, IdempotencyKey: key})
		candidate.HasKey = err == nil
		return err == nil || status.Code(err) == codes.NotFound
	})
}

// RecordKey records a rejection of key under account 0 of each of deciders, so that ListDeciders finds it there. It
// returns the latest timestamp of those records. It leaves out a region that does not commit in time.
func (c *Client) RecordKey(ctx context.Context, world *topology.World, addresses []string, deciders []Decider, key string) (timestamp int64) {
	recorded := c.probeRegions(ctx, world, addresses, func(ctx context.Context, service sunreachv1.EconomyServiceClient, candidate *Decider) bool {
		if !slices.ContainsFunc(deciders, func(decider Decider) bool { return decider.Region == candidate.Region }) {
			return false
		}
		response, _ := service.Write(ctx, newKeyRecordRequest(world.GetClusterVersion(), candidate.Player, key)) // After an error, the response is nil.
		candidate.recordedAt = response.GetTimestamp()
		return response.GetOutcome() == sunreachv1.Outcome_OUTCOME_REJECTED
	})
	for _, decider := range recorded {
		timestamp = max(timestamp, decider.recordedAt)
	}
	return timestamp
}

// newKeyRecordRequest returns a write that is always rejected, and that a node admits whenever it admits an operator's action.
func newKeyRecordRequest(version format.Version, player, key string) *sunreachv1.WriteRequest {
	request := &sunreachv1.WriteRequest{Player: player, IdempotencyKey: key, Operation: &sunreachv1.WriteRequest_AbandonKey{AbandonKey: &sunreachv1.AbandonKey{}}}
	if version == format.Version1 {
		// That version has no abandon_key, and no trail in which this action would appear.
		request.Operation, request.ExpectedVersion = &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{}}, new(uint64(math.MaxInt64))
	}
	return request
}

// regionProbe sends one request for candidate, which it may change, and reports whether that was answered.
type regionProbe func(ctx context.Context, service sunreachv1.EconomyServiceClient, candidate *Decider) bool

func (c *Client) probeRegions(ctx context.Context, world *topology.World, addresses []string, probe regionProbe) (deciders []Decider) {
	answers := make([]*Decider, len(world.Regions))
	var probes sync.WaitGroup
	for index, region := range world.Regions {
		id, regionAddresses := topology.RegionID(index), addresses[:min(len(addresses), maxProbedNodeCount)]
		if len(addresses) == 0 {
			regionAddresses = listDeciderAddresses(world, id)
		}
		candidate := Decider{Region: region.Name, Player: world.Regions.FormatPlayer(topology.PlayerID{Region: id})}
		probes.Go(func() {
			answers[index] = c.probeDecider(ctx, candidate, regionAddresses, probe)
		})
	}
	probes.Wait()
	for _, answer := range answers {
		if answer != nil {
			deciders = append(deciders, *answer)
		}
	}
	return deciders
}

// listDeciderAddresses returns the nodes of the cell of the region's account 0, and some others, because that cell may be the stopped destination of a move.
func listDeciderAddresses(world *topology.World, region topology.RegionID) []string {
	cell := world.FindShardCell(world.GetShardMap().GetPlayerShard(topology.PlayerID{Region: region}))
	others := slices.DeleteFunc(world.ListRegionNodes(region), func(node topology.Node) bool { return slices.Contains(cell.Nodes, node) })
	return listGRPCAddresses(slices.Concat(cell.Nodes, others[:min(len(others), maxProbedNodeCount)]))
}

// probeDecider returns nil unless one of addresses gets an answer.
func (c *Client) probeDecider(ctx context.Context, candidate Decider, addresses []string, probe regionProbe) *Decider {
	ctx, cancel := context.WithTimeout(ctx, regionProbeTimeout)
	defer cancel()
	results := make(chan *Decider, len(addresses))
	for _, address := range addresses {
		go func() {
			answer := candidate
			if connection, err := c.GetConnection(address); err == nil && probe(ctx, sunreachv1.NewEconomyServiceClient(connection), &answer) {
				results <- &answer
			} else {
				results <- nil
			}
		}()
	}
	for range addresses {
		if answer := <-results; answer != nil {
			return answer
		}
	}
	return nil
}
