package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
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
	// ArchiveLagMilliseconds is the greatest of the nodes, or nil if none has an archive.
	ArchiveLagMilliseconds *float64 `json:"archive_lag_ms,omitempty"`
	// IsProtected says whether any one cell or region could now be restored alone. It is nil if no node uses standbys.
	IsProtected *bool `json:"protected,omitempty"`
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
	// isUnreachable tells an Error without an answer from one that the node has sent.
	isUnreachable bool
	// IsTokenDenied says that Error is the node's refusal of the token, so it runs.
	IsTokenDenied bool `json:"-"`
	// isLate says that Status is empty, because the node did not answer within maxReportAge.
	isLate bool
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
// answer is a problem in the result, not an error. It waits for elections
// in progress, for at most leaderWaitTimeout.
func (c *Client) GetStatus(ctx context.Context, world *topology.World) *WorldStatus {
	return SummarizeStatus(world, c.collectSettledReports(ctx, world, world.ListPeers(), withTotals))
}

// GetBriefStatus is GetStatus without the replicas' asset totals, and so without
// their check, for which a node scans every asset.
func (c *Client) GetBriefStatus(ctx context.Context, world *topology.World) *WorldStatus {
	return SummarizeStatus(world, c.collectSettledReports(ctx, world, world.ListPeers(), withoutTotals))
}

// SampleStatus is GetBriefStatus without the wait for elections, for callers that measure or keep a schedule.
func (c *Client) SampleStatus(ctx context.Context, world *topology.World) *WorldStatus {
	return SummarizeStatus(world, c.collectPeerReports(ctx, world, world.ListPeers(), withoutTotals))
}

// GetRegionStatus is GetStatus for one region's nodes and shards. An
// unreachable link is not a problem in it.
func (c *Client) GetRegionStatus(ctx context.Context, world *topology.World, region topology.RegionID) *WorldStatus {
	return SummarizeRegion(world, c.collectSettledReports(ctx, world, listRegionPeers(world, region), withTotals), region)
}

const maxReportAge = time.Second

// GetFreshRegionStatus is GetRegionStatus without totals or the wait for elections, for callers that poll.
// No report is older than maxReportAge. While a silent node uses up requestTimeout, another one can fail.
func (c *Client) GetFreshRegionStatus(ctx context.Context, world *topology.World, region topology.RegionID) *WorldStatus {
	startedAt := time.Now()
	reports := c.collectPeerReports(ctx, world, listRegionPeers(world, region), withoutTotals)
	if time.Since(startedAt) > maxReportAge {
		ctx, cancel := context.WithTimeout(ctx, maxReportAge)
		defer cancel()
		var calls sync.WaitGroup
		for index, report := range reports {
			if report.Status != nil {
				calls.Go(func() {
					if reports[index] = c.collectReports(ctx, []topology.Node{report.Node}, withoutTotals)[0]; reports[index].Status == nil {
						reports[index].Status, reports[index].isLate = &sunreachv1.NodeStatus{}, true // It may only be slow, so it counts as running, but without replicas.
					}
				})
			}
		}
		calls.Wait()
	}
	return SummarizeRegion(world, reports, region)
}

func listRegionPeers(world *topology.World, region topology.RegionID) (nodes []topology.Node) {
	for _, cell := range world.Cells {
		if cell.Region == region {
			nodes = append(nodes, cell.ListPeers()...)
		}
	}
	return nodes
}

func (c *Client) collectSettledReports(ctx context.Context, world *topology.World, nodes []topology.Node, request *sunreachv1.GetNodeStatusRequest) []NodeReport {
	return c.waitForElections(ctx, c.collectPeerReports(ctx, world, nodes, request), request)
}

// collectPeerReports omits a departing node that does not answer, unless it is still a voter.
func (c *Client) collectPeerReports(ctx context.Context, world *topology.World, nodes []topology.Node, request *sunreachv1.GetNodeStatusRequest) []NodeReport {
	reports := c.collectReports(ctx, nodes, request)
	voters := listVoters(reports)
	return slices.DeleteFunc(reports, func(report NodeReport) bool {
		return report.isUnreachable && world.IsDeparting(report.ID) && !slices.Contains(voters, uint32(report.ID))
	})
}

// listVoters returns the node IDs of each shard's voters, according to its leader, or without one to any of its replicas.
func listVoters(reports []NodeReport) (voters []uint32) {
	for _, replicas := range groupReplicasByShard(reports) {
		if leader := findLeader(replicas); leader != nil {
			replicas = []replicaReport{*leader}
		}
		for _, replica := range replicas {
			voters = append(voters, replica.VoterNodeIds...)
		}
	}
	return voters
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
		reports[index].isUnreachable, reports[index].IsTokenDenied = isUnreachableError(errs[index]), isTokenDenied(errs[index])
		if id := statuses[index].GetNodeId(); id != 0 && id != uint32(node.ID) {
			name := cmp.Or(statuses[index].GetName(), fmt.Sprintf("%d, which was removed,", id))
			reports[index] = NodeReport{Node: node, Error: fmt.Sprintf("node %s answers at its address", name), isUnreachable: true}
		}
	}
	return reports
}

func isUnreachableError(err error) bool {
	return slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded}, status.Code(err))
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
	return pollWithProgress(ctx, reportProgress, func() error {
		return checkReadiness(world, c.collectPeerReports(ctx, world, listRegionPeers(world, region), withTotals), region, "")
	})
}

// WaitForUsedCells is WaitForRegion that ignores the silent nodes of the cells without shards, except for the cell named destination.
func (c *Client) WaitForUsedCells(ctx context.Context, world *topology.World, region topology.RegionID, destination string, reportProgress func(string)) error {
	return pollWithProgress(ctx, reportProgress, func() error {
		reports := slices.DeleteFunc(c.collectPeerReports(ctx, world, listRegionPeers(world, region), withTotals), func(report NodeReport) bool {
			_, cell := world.FindNode(report.ID)
			return report.Status == nil && len(cell.Shards) == 0 && cell.Name != destination
		})
		return checkReadiness(world, reports, region, destination)
	})
}

// WaitForNodes polls until all of nodes answer.
func (c *Client) WaitForNodes(ctx context.Context, nodes []topology.Node, reportProgress func(string)) error {
	return pollWithProgress(ctx, reportProgress, func() error {
		status := WorldStatus{Nodes: c.collectReports(ctx, nodes, withoutTotals)}
		return status.checkNodes(func(*NodeReport) error { return nil })
	})
}

// WaitForReturnMoves polls until WorldStatus.ListReturnMoves succeeds.
func (c *Client) WaitForReturnMoves(ctx context.Context, world *topology.World, cell *topology.Cell, reportProgress func(string)) (moves []topology.Move, err error) {
	err = pollWithProgress(ctx, reportProgress, func() (err error) {
		moves, err = c.GetRegionStatus(ctx, world, cell.Region).ListReturnMoves(cell)
		return err
	})
	return moves, err
}

// checkReadiness requires disk space only of the cell named destination, because a move or a restart is the remedy for a full disk.
func checkReadiness(world *topology.World, reports []NodeReport, region topology.RegionID, destination string) error {
	for _, report := range reports {
		if _, cell := world.FindNode(report.ID); report.Status != nil && cell.Name != destination {
			report.Status.DiskNearlyFull = false
		}
		// Until the last change is settled, a restarted replica waits for the removed ones.
		for _, replica := range report.Status.GetReplicas() {
			replica.Placed = replica.Placed && !replica.ChangingMembership
		}
	}
	summary := SummarizeRegion(world, reports, region)
	return cmp.Or(summary.CheckHealth(), summary.checkIndexes())
}

// pollWithProgress is PollUntil that passes check's error to reportProgress at intervals.
func pollWithProgress(ctx context.Context, reportProgress func(string), check func() error) error {
	nextReport := time.Now().Add(progressInterval)
	return PollUntil(ctx, func() error {
		err := check()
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
