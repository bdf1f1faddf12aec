package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Health summarizes a world.
type Health string

const (
	// HealthOK means that there is no problem.
	HealthOK Health = "ok"
	// HealthDegraded means that every shard has a leader, but there is a problem.
	HealthDegraded Health = "degraded"
	// HealthUnavailable means that a shard has no leader.
	HealthUnavailable Health = "unavailable"
)

// WorldStatus is the state of all nodes at about one time.
type WorldStatus struct {
	World           *topology.World `json:"-"`
	Health          Health          `json:"health"`
	TopologyVersion uint64          `json:"topology_version"`
	// ClusterVersion is the highest that any node knows to be finalized.
	ClusterVersion format.Version `json:"cluster_version"`
	// Problems are sentences for an operator. There is none if Health is HealthOK.
	Problems []string `json:"problems"`
	// Notices are sentences about what needs attention but impairs no request.
	Notices []string      `json:"notices"`
	Shards  []ShardReport `json:"shards"`
	Links   []LinkReport  `json:"links"`
	// HotKeys has each key's sum over the shards that report it, hottest first.
	HotKeys []HotKeyReport `json:"hot_keys"`
	Nodes   []NodeReport   `json:"nodes"`
}

// HotKeyReport is a player, listing or drop, and a lower bound of its request rate.
type HotKeyReport struct {
	Key string `json:"key"`
	// IsRecipient says that the requests are transfers to the player.
	IsRecipient       bool    `json:"is_recipient"`
	RequestsPerSecond float64 `json:"requests_per_second"`
}

// NodeReport has a node's status, or the error of the request for it.
type NodeReport struct {
	topology.Node
	Status *sunreachv1.NodeStatus `json:"status,omitempty"`
	Error  string                 `json:"error,omitempty"`
}

// ShardReport describes one shard as its leader sees it.
type ShardReport struct {
	ID   topology.ShardID `json:"id"`
	Name string           `json:"name"`
	Cell string           `json:"cell"`
	// Leader is the leader's name, or empty.
	Leader       string          `json:"leader"`
	LeaderID     topology.NodeID `json:"leader_id"`
	Term         uint64          `json:"term"`
	AppliedIndex uint64          `json:"applied_index"`
	// UnacknowledgedCount is the number of messages in the shard's outbox.
	UnacknowledgedCount uint64 `json:"unacknowledged_count"`
	// HasProblem is set if one of WorldStatus.Problems concerns this shard.
	HasProblem bool `json:"has_problem"`
}

// LinkReport describes one direction between two regions.
type LinkReport struct {
	From string `json:"from"`
	To   string `json:"to"`
	// Reachable is false if any node of From that answered cannot reach To.
	Reachable             bool    `json:"reachable"`
	RoundTripMilliseconds float64 `json:"round_trip_ms"`
	// UnacknowledgedCount is the number of outbox messages on the link, BacklogCount included.
	UnacknowledgedCount uint64 `json:"unacknowledged_count"`
	BacklogCount        uint64 `json:"backlog_count"`
}

// GetStatus asks every node of world for its status. A node that does not
// answer is a problem in the result, not an error.
func (c *Client) GetStatus(ctx context.Context, world *topology.World) *WorldStatus {
	return SummarizeStatus(world, c.collectReports(ctx, world.ListNodes(), withTotals))
}

// GetBriefStatus is GetStatus without the replicas' asset totals, and so without
// their check, for which a node scans every asset.
func (c *Client) GetBriefStatus(ctx context.Context, world *topology.World) *WorldStatus {
	return SummarizeStatus(world, c.collectReports(ctx, world.ListNodes(), withoutTotals))
}

// GetRegionStatus is GetStatus for one region's nodes and shards. An
// unreachable link is not a problem in it.
func (c *Client) GetRegionStatus(ctx context.Context, world *topology.World, region topology.RegionID) *WorldStatus {
	return SummarizeRegion(world, c.collectReports(ctx, world.ListRegionNodes(region), withTotals), region)
}

var (
	withTotals    = &sunreachv1.GetNodeStatusRequest{OmitBalancedItems: true}
	withoutTotals = &sunreachv1.GetNodeStatusRequest{OmitTotals: true}
)

func (c *Client) collectReports(ctx context.Context, nodes []topology.Node, request *sunreachv1.GetNodeStatusRequest) []NodeReport {
	statuses, errs := callNodes(ctx, c, listGRPCAddresses(nodes),
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (*sunreachv1.NodeStatus, error) {
			return service.GetNodeStatus(ctx, request)
		})
	reports := make([]NodeReport, len(nodes))
	for index, node := range nodes {
		reports[index] = NodeReport{Node: node, Status: statuses[index], Error: status.Convert(errs[index]).Message()}
	}
	return reports
}

// GetCurrentStatus is GetStatus for the current topology.
func (c *Client) GetCurrentStatus(ctx context.Context) (*WorldStatus, error) {
	world, err := c.GetWorld(ctx)
	if err != nil {
		return nil, err
	}
	return c.GetStatus(ctx, world), nil
}

// WaitUntilHealthy polls until world has no problem.
func (c *Client) WaitUntilHealthy(ctx context.Context, world *topology.World) error {
	return PollUntil(ctx, func() error { return c.GetStatus(ctx, world).CheckHealth() })
}

// WaitForRegion polls until a region has no problem, and no node is still loading
// its search index. While it waits, it passes the problems to reportProgress at intervals.
func (c *Client) WaitForRegion(ctx context.Context, world *topology.World, region topology.RegionID, reportProgress func(string)) error {
	nextReport := time.Now().Add(progressInterval)
	return PollUntil(ctx, func() error {
		status := c.GetRegionStatus(ctx, world, region)
		err := cmp.Or(status.CheckHealth(), status.checkIndexes())
		if err != nil && ctx.Err() == nil && time.Now().After(nextReport) {
			reportProgress("waiting: " + err.Error())
			nextReport = time.Now().Add(progressInterval)
		}
		return err
	})
}

// CheckHealth returns an error that lists the first problems, or nil.
func (s *WorldStatus) CheckHealth() error {
	const maxListedCount = 10
	if len(s.Problems) == 0 {
		return nil
	}
	return errors.New(strings.Join(s.Problems[:min(len(s.Problems), maxListedCount)], "; "))
}

// checkIndexes returns an error if an index node lacks a region that another
// one has. Restarting that other one could leave searches without the region.
func (s *WorldStatus) checkIndexes() error {
	loadedRegions, loadingNodes := map[string]bool{}, map[string]string{}
	for _, node := range s.Nodes {
		for _, feed := range node.Status.GetFeeds() {
			if feed.GetLoaded() {
				loadedRegions[feed.GetRegion()] = true
			} else {
				loadingNodes[feed.GetRegion()] = node.Name
			}
		}
	}
	for region, node := range loadingNodes {
		if loadedRegions[region] {
			return fmt.Errorf("node %s is loading the listings of region %s", node, region)
		}
	}
	return nil
}

func listGRPCAddresses(nodes []topology.Node) []string {
	addresses := make([]string, len(nodes))
	for index := range nodes {
		addresses[index] = nodes[index].GRPCAddress
	}
	return addresses
}
