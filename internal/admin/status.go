package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/topology"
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
	// Problems are sentences for an operator. There is none if Health is HealthOK.
	Problems []string      `json:"problems"`
	Shards   []ShardReport `json:"shards"`
	Links    []LinkReport  `json:"links"`
	Nodes    []NodeReport  `json:"nodes"`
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
	nodes := world.ListNodes()
	statuses, errs := callNodes(ctx, c, listGRPCAddresses(nodes),
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (*sunreachv1.NodeStatus, error) {
			return service.GetNodeStatus(ctx, &sunreachv1.GetNodeStatusRequest{})
		})
	reports := make([]NodeReport, len(nodes))
	for index, node := range nodes {
		reports[index] = NodeReport{Node: node, Status: statuses[index], Error: status.Convert(errs[index]).Message()}
	}
	return SummarizeStatus(world, reports)
}

// WaitUntilHealthy polls until world has no problem.
func (c *Client) WaitUntilHealthy(ctx context.Context, world *topology.World) error {
	return PollUntil(ctx, func() error { return c.GetStatus(ctx, world).CheckHealth() })
}

// CheckHealth returns an error that lists the first problems, or nil.
func (s *WorldStatus) CheckHealth() error {
	const maxListedCount = 10
	if len(s.Problems) == 0 {
		return nil
	}
	return errors.New(strings.Join(s.Problems[:min(len(s.Problems), maxListedCount)], "; "))
}

func listGRPCAddresses(nodes []topology.Node) []string {
	addresses := make([]string, len(nodes))
	for index := range nodes {
		addresses[index] = nodes[index].GRPCAddress
	}
	return addresses
}

// replicaReport is a replica's status and its node.
type replicaReport struct {
	*sunreachv1.ReplicaStatus
	node *NodeReport
}

// SummarizeStatus derives the shards, links and problems from the nodes' reports.
func SummarizeStatus(world *topology.World, nodes []NodeReport) *WorldStatus {
	summary := &WorldStatus{
		World: world, Health: HealthOK, TopologyVersion: world.Version, Nodes: nodes,
		Problems: []string{}, Links: []LinkReport{},
	}
	replicas := map[topology.ShardID][]replicaReport{}
	for index := range nodes {
		summary.addNode(&nodes[index])
		for _, replica := range nodes[index].Status.GetReplicas() {
			shard := topology.ShardID(replica.Shard)
			replicas[shard] = append(replicas[shard], replicaReport{ReplicaStatus: replica, node: &nodes[index]})
		}
	}
	for _, shard := range world.Regions.ListShards() {
		summary.addShard(shard, replicas[shard])
	}
	for _, link := range summary.Links {
		if !link.Reachable {
			summary.addProblem("region %s cannot reach region %s", link.From, link.To)
		}
	}
	return summary
}

func (s *WorldStatus) addProblem(format string, arguments ...any) {
	s.Problems = append(s.Problems, fmt.Sprintf(format, arguments...))
	if s.Health == HealthOK {
		s.Health = HealthDegraded
	}
}

func (s *WorldStatus) findLink(from, to string) *LinkReport {
	for index := range s.Links {
		if s.Links[index].From == from && s.Links[index].To == to {
			return &s.Links[index]
		}
	}
	return nil
}

func (s *WorldStatus) addNode(node *NodeReport) {
	switch {
	case node.Status == nil:
		s.addProblem("node %s does not answer: %s", node.Name, node.Error)
	case node.Status.Draining:
		s.addProblem("node %s is shutting down", node.Name)
	case node.Status.TopologyVersion != s.TopologyVersion:
		s.addProblem("node %s has topology version %d, expected %d", node.Name, node.Status.TopologyVersion, s.TopologyVersion)
	}
	for _, link := range node.Status.GetLinks() {
		if s.findLink(node.Status.Region, link.Region) == nil {
			s.Links = append(s.Links, LinkReport{From: node.Status.Region, To: link.Region, Reachable: true})
		}
		report := s.findLink(node.Status.Region, link.Region)
		report.Reachable = report.Reachable && link.Reachable
		report.RoundTripMilliseconds = max(report.RoundTripMilliseconds, link.RoundTripMs)
	}
}

func (s *WorldStatus) addShard(shard topology.ShardID, replicas []replicaReport) {
	cell := s.World.FindShardCell(shard)
	report := ShardReport{ID: shard, Name: s.World.Regions.FormatShard(shard), Cell: cell.Name}
	var leader *replicaReport
	for index := range replicas {
		replica := &replicas[index]
		switch {
		case replica.BlockedReason != "":
			s.addProblem("shard %s is blocked on node %s: %s. If the missing replicas are lost for good, run "+
				"`sunreach override --node %[2]s --shard %[1]s --accept-data-loss`",
				report.Name, replica.node.Name, replica.BlockedReason)
		case replica.State == "leader":
			if leader == nil || replica.Term > leader.Term {
				leader = replica
			}
		case replica.State != "follower" || replica.LeaderNodeId == 0:
			s.addProblem("shard %s on node %s is in state %s with leader %d",
				report.Name, replica.node.Name, replica.State, replica.LeaderNodeId)
		}
	}
	if leader == nil {
		s.addProblem("shard %s has no leader", report.Name)
		s.Health = HealthUnavailable
	} else {
		s.addLeader(&report, leader)
		s.checkPlacement(report.Name, cell, leader, replicas)
	}
	s.Shards = append(s.Shards, report)
}

func (s *WorldStatus) addLeader(report *ShardReport, leader *replicaReport) {
	report.Leader, report.LeaderID = leader.node.Name, leader.node.ID
	report.Term, report.AppliedIndex = leader.Term, leader.AppliedIndex
	for _, outbox := range leader.Outbox {
		messageCount := outbox.MarketCount + outbox.TransferCount + outbox.BacklogCount
		report.UnacknowledgedCount += messageCount
		if link := s.findLink(leader.node.Status.Region, outbox.Region); link != nil {
			link.UnacknowledgedCount += messageCount
			link.BacklogCount += outbox.BacklogCount
		}
	}
}

// checkPlacement reports a shard whose voters are not exactly the nodes of its cell.
func (s *WorldStatus) checkPlacement(name string, cell *topology.Cell, leader *replicaReport, replicas []replicaReport) {
	var expectedVoters []uint32
	for _, node := range cell.Nodes {
		expectedVoters = append(expectedVoters, uint32(node.ID))
		hasReplica := slices.ContainsFunc(replicas, func(replica replicaReport) bool { return replica.node.ID == node.ID })
		hasAnswered := slices.ContainsFunc(s.Nodes, func(report NodeReport) bool {
			return report.ID == node.ID && report.Status != nil
		})
		if hasAnswered && !hasReplica {
			s.addProblem("shard %s has no replica on node %s yet", name, node.Name)
		}
	}
	slices.Sort(expectedVoters)
	if voters := slices.Sorted(slices.Values(leader.VoterNodeIds)); !slices.Equal(voters, expectedVoters) {
		s.addProblem("shard %s has voters %v and is moving to cell %s, nodes %v", name, voters, cell.Name, expectedVoters)
	}
}
