package admin

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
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
}

// ListDeciders returns, in the world's order, the regions whose account 0 answers whether it
// has key. It asks through addresses or, if that is empty, through each region's own nodes.
func (c *Client) ListDeciders(ctx context.Context, world *topology.World, addresses []string, key string) (deciders []Decider) {
	answers := make([]*Decider, len(world.Regions))
	var probes sync.WaitGroup
	for index, region := range world.Regions {
		id, regionAddresses := topology.RegionID(index), addresses
		if len(addresses) == 0 {
			for _, node := range world.ListRegionNodes(id) {
				regionAddresses = append(regionAddresses, node.GRPCAddress)
			}
		}
		candidate := Decider{Region: region.Name, Player: world.Regions.FormatPlayer(topology.PlayerID{Region: id})}
		probes.Go(func() {
			answers[index] = c.probeDecider(ctx, candidate, regionAddresses[:min(len(regionAddresses), maxProbedNodeCount)], key)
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

// probeDecider returns nil unless one of addresses gets an answer.
func (c *Client) probeDecider(ctx context.Context, candidate Decider, addresses []string, key string) *Decider {
	ctx, cancel := context.WithTimeout(ctx, regionProbeTimeout)
	defer cancel()
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			connection, err := c.GetConnection(address)
			if err == nil {
				_, err = sunreachv1.NewEconomyServiceClient(connection).GetRequestStatus(ctx,
					&sunreachv1.GetRequestStatusRequest{Player: candidate.Player, IdempotencyKey: key})
			}
			results <- err
		}()
	}
	for range addresses {
		if err := <-results; err == nil || status.Code(err) == codes.NotFound {
			candidate.HasKey = err == nil
			return &candidate
		}
	}
	return nil
}
