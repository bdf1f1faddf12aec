package admin

import (
	"cmp"
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// replicaReport is a replica's status and its node.
type replicaReport struct {
	*sunreachv1.ReplicaStatus
	node *NodeReport
}

func groupReplicasByShard(nodes []NodeReport) map[topology.ShardID][]replicaReport {
	replicas := map[topology.ShardID][]replicaReport{}
	for index := range nodes {
		for _, replica := range nodes[index].Status.GetReplicas() {
			shard := topology.ShardID(replica.Shard)
			replicas[shard] = append(replicas[shard], replicaReport{ReplicaStatus: replica, node: &nodes[index]})
		}
	}
	return replicas
}

// findLeader returns the leader of the highest term, or nil.
func findLeader(replicas []replicaReport) (leader *replicaReport) {
	for index := range replicas {
		if replica := &replicas[index]; replica.State == StateLeader && (leader == nil || replica.Term > leader.Term) {
			leader = replica
		}
	}
	return leader
}

// SummarizeStatus derives the shards, links, hot keys and problems from the nodes' reports.
func SummarizeStatus(world *topology.World, nodes []NodeReport) *WorldStatus {
	summary := summarizeShards(world, nodes, world.Regions.ListShards())
	for index := range nodes {
		summary.addNetworkFaults(&nodes[index])
	}
	summary.addSilentDepartures()
	summary.addUnverifiedHistory()
	summary.addRetiredTokenKeys()
	if err := summary.CheckTokenKeys(); err != nil {
		summary.Notices = append(summary.Notices, err.Error())
	}
	if err := summary.CheckRegionsJoined(); err != nil && world.Regions[len(world.Regions)-1].IsAdded && summary.Health == HealthOK {
		summary.addProblem("a region is being added: %v", err)
	}
	summary.addArchiveStatus()
	summary.addProtection()
	for _, link := range summary.Links {
		if !link.Reachable {
			summary.addProblem("region %s cannot reach region %s", link.From, link.To)
		}
	}
	return summary
}

// addRetiredTokenKeys reports each node with a key that precedes the oldest of another node, or of a token's issuer.
func (s *WorldStatus) addRetiredTokenKeys() {
	isOldest := map[string]bool{}
	for _, node := range s.Nodes {
		for index, id := range node.Status.GetTokenKeyIds() {
			isOldest[id] = isOldest[id] || index == 0 || slices.Contains(node.Status.GetIssuerOldestKeyIds(), id)
		}
	}
	var unreportedNames []string
	for _, node := range s.Nodes {
		ids := node.Status.GetTokenKeyIds()
		if node.Status != nil && len(ids) == 0 {
			unreportedNames = append(unreportedNames, node.Name)
		}
		for index, id := range slices.Backward(ids) {
			if index > 0 && isOldest[id] {
				s.addProblem("node %s still accepts tokens of the retired keys %v; copy the current token-keys.toml to it", node.Name, ids[:index])
				break
			}
		}
	}
	if len(unreportedNames) > 0 {
		s.Notices = append(s.Notices, fmt.Sprintf("the binaries of the nodes %v do not report their token keys, so a retired key there is not shown", unreportedNames))
	}
}

// SummarizeRegion is SummarizeStatus for the reports of one region's nodes. An
// unreachable link is not a problem in it.
func SummarizeRegion(world *topology.World, nodes []NodeReport, region topology.RegionID) *WorldStatus {
	shards := slices.DeleteFunc(world.Regions.ListShards(), func(shard topology.ShardID) bool { return shard.Region() != region })
	return summarizeShards(world, nodes, shards)
}

func summarizeShards(world *topology.World, nodes []NodeReport, shards []topology.ShardID) *WorldStatus {
	summary := &WorldStatus{
		World: world, Health: HealthOK, TopologyVersion: world.Version, Nodes: nodes,
		Problems: []string{}, Notices: []string{}, Links: []LinkReport{}, HotKeys: []HotKeyReport{},
	}
	summary.ClusterVersion = world.GetClusterVersion()
	for index := range nodes {
		summary.ClusterVersion = max(summary.ClusterVersion, nodes[index].GetVersions().Finalized)
	}
	for index := range nodes {
		summary.addNode(&nodes[index])
	}
	replicas := groupReplicasByShard(nodes)
	for index := range world.Cells {
		if cell := &world.Cells[index]; slices.Contains(shards, topology.GetControlShard(cell.Region)) {
			summary.addCellRecovery(cell, replicas)
		}
	}
	for _, shard := range shards {
		summary.addShard(shard, replicas[shard])
	}
	summary.checkClocks()
	summary.addDepartures()
	slices.SortStableFunc(summary.HotKeys, func(a, b HotKeyReport) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
	return summary
}

func (s *WorldStatus) addProblem(format string, arguments ...any) {
	s.Problems = append(s.Problems, fmt.Sprintf(format, arguments...))
	if s.Health == HealthOK {
		s.Health = HealthDegraded
	}
}

// ListHaltedShards returns the names of the shards that a node reports as halted.
func (s *WorldStatus) ListHaltedShards() (names []string) {
	replicas := groupReplicasByShard(s.Nodes)
	for _, shard := range s.Shards {
		if slices.ContainsFunc(replicas[shard.ID], func(replica replicaReport) bool { return replica.HaltReason != "" && replica.State != StateFailed }) {
			names = append(names, shard.Name)
		}
	}
	return names
}

// FindLink returns one direction between two regions, or nil if no node reported it.
func (s *WorldStatus) FindLink(from, to string) *LinkReport {
	for index := range s.Links {
		if s.Links[index].From == from && s.Links[index].To == to {
			return &s.Links[index]
		}
	}
	return nil
}

func (s *WorldStatus) addNode(node *NodeReport) {
	switch {
	case node.IsTokenDenied:
		s.addProblem("node %s runs, but denies this token. If it lacks the current token-keys.toml, copy that to it; until then it accepts retired tokens. The error is: %s", node.Name, node.Error)
	case node.isUnreachable && s.World.IsDeparting(node.ID):
		s.addProblem("node %s does not answer, and still votes. Start it, or if its machine is lost repeat its `sunreach topology replace-node` command "+
			"before another node of its cell restarts. The error is: %s", node.Name, node.Error)
	case node.Status == nil:
		s.addProblem("node %s does not answer. Start it, or if its machine is lost run `sunreach topology replace-node %[1]s ADDRESS`. The error is: %s", node.Name, node.Error)
	case node.isLate:
		s.addProblem("node %s did not answer a repeated status request within %v", node.Name, maxReportAge)
	case s.hasIncompatibleBinary(node):
		s.addProblem("node %s has a binary for cluster versions %s, but the world is finalized at version %d; install a later binary on it",
			node.Name, node.GetVersions().FormatRange(), s.ClusterVersion)
	case s.ClusterVersion < format.OldestServing:
		s.addProblem("node %s runs an earlier binary: %v", node.Name, s.ClusterVersion.CheckServing())
	case node.Status.Draining:
		s.addProblem("node %s is shutting down", node.Name)
	case node.Status.DiskNearlyFull:
		s.addProblem("node %s has only %d MiB of free disk space, so the shards that it leads refuse writes; add space or shorten a retention",
			node.Name, node.Status.DiskAvailableBytes>>20)
	case node.Status.DiskStalled:
		s.addProblem("node %s has a stalled disk", node.Name)
	case node.Status.ClockTied:
		s.addProblem("%s", describeClockTie(node.Name, node.Status))
	case node.Status.ClockSkewed:
		s.addProblem("node %s has a clock %.0f ms off its cell's time; correct it, or if it is right run `sunreach clock accept`", node.Name, node.Status.ClockOffsetMs)
	case node.Status.TopologyVersion != s.TopologyVersion:
		s.addProblem("node %s has topology version %d, expected %d; if that lasts, any `sunreach topology` change sends it again", node.Name, node.Status.TopologyVersion, s.TopologyVersion)
	}
	s.addDiskReadiness(node)
	for _, link := range node.Status.GetLinks() {
		if s.FindLink(node.Status.Region, link.Region) == nil {
			s.Links = append(s.Links, LinkReport{From: node.Status.Region, To: link.Region, Reachable: true})
		}
		report := s.FindLink(node.Status.Region, link.Region)
		report.Reachable = report.Reachable && link.Reachable
		report.RoundTripMilliseconds = max(report.RoundTripMilliseconds, link.RoundTripMs)
	}
	for _, feed := range node.Status.GetFeeds() {
		if feed.GetHasDiscardedShard() {
			s.addProblem("the search index of node %s lacks a shard of region %s, whose feed was malformed; the node's log has the cause", node.Name, feed.GetRegion())
		}
	}
}

func (s *WorldStatus) addShard(shard topology.ShardID, replicas []replicaReport) {
	cell := s.World.FindShardCell(shard)
	report := ShardReport{ID: shard, Name: s.World.Regions.FormatShard(shard), Cell: cell.Name}
	previousProblemCount := len(s.Problems)
	for index := range replicas {
		replica := &replicas[index]
		if assets := ListUnbalancedAssets(replica.ReplicaStatus); len(assets) > 0 {
			s.addProblem("shard %s on node %s violates conservation of %v; run `sunreach audit`", report.Name, replica.node.Name, assets)
		}
		switch {
		case replica.State == StateFailed:
			s.addProblem("shard %s has failed on node %s: %s. Its log is intact, and the node's log has the stack trace. "+
				"Restart the node; if the failure repeats, install a binary without that defect", report.Name, replica.node.Name, replica.HaltReason)
		case replica.HaltReason != "":
			s.addProblem("shard %s has stopped on node %s: %s. Put its cell's latest disks back, or restore the world from a backup%s",
				report.Name, replica.node.Name, replica.HaltReason, s.describeCellRestore(cell, "Before you restore the world"))
			s.Health = HealthUnavailable
		case replica.BlockedReason != "" && s.hasIncompatibleReplica(replicas):
			s.addProblem("shard %s is blocked on node %s until every node of its cell has a binary for cluster version %d",
				report.Name, replica.node.Name, s.ClusterVersion)
		case replica.BlockedReason != "" && len(s.listSalvagingNodes(replicas)) > 0:
			s.addProblem("shard %s is blocked on node %s while nodes %v repair their damaged replicas, whose logs in salvage-N or corrupt-N may have later writes. "+
				"Only if that lasts for minutes while every node runs, copy those directories, and restore a backup or give up those writes with an override",
				report.Name, replica.node.Name, s.listSalvagingNodes(replicas))
		case replica.BlockedReason != "":
			s.addProblem("shard %s is blocked on node %s: %s", report.Name, replica.node.Name, replica.BlockedReason)
		case replica.RegionCount > 0 && replica.JoinedRegionCount <= uint32(shard.Region()):
			s.addProblem("shard %s on node %s is of an added region, and serves once every shard of the earlier regions has sent it its settings", report.Name, replica.node.Name)
		case !replica.Ready:
			s.addProblem("shard %s on node %s is not ready: state %s, leader %d",
				report.Name, replica.node.Name, replica.State, replica.LeaderNodeId)
		}
	}
	s.checkSources(report.Name, replicas)
	if leader := findLeader(replicas); leader == nil {
		s.addProblem("shard %s has no leader", report.Name)
		s.Health = HealthUnavailable
	} else {
		s.addLeader(&report, leader)
		s.checkPlacement(report.Name, cell, leader, replicas)
	}
	report.HasProblem = len(s.Problems) > previousProblemCount
	s.Shards = append(s.Shards, report)
}

// checkSources reports a shard whose replicas may have no peer to be repaired from.
func (s *WorldStatus) checkSources(shardName string, replicas []replicaReport) {
	const advice = "If that lasts while every node runs, all its replicas are damaged: keep their salvage-N and corrupt-N directories, and restore the world from a backup, unless the nodes can repair themselves from an archive"
	stateCounts, hasReadyReplica := map[string]int{}, false
	for _, replica := range replicas {
		stateCounts[replica.State]++
		hasReadyReplica = hasReadyReplica || replica.Ready
	}
	if len(replicas) > 0 && stateCounts["joining"] == len(replicas) {
		s.addProblem("shard %s has its state on no node that answers. %s", shardName, advice)
	} else if stateCounts["copying_history"] > 0 && !hasReadyReplica {
		s.addProblem("shard %s has no ready replica to copy history from. %s", shardName, advice)
	}
}

func (s *WorldStatus) addLeader(report *ShardReport, leader *replicaReport) {
	report.Leader, report.LeaderID = leader.node.Name, leader.node.ID
	report.Term, report.AppliedIndex = leader.Term, leader.AppliedIndex
	for _, outbox := range leader.Outbox {
		messageCount := outbox.MarketCount + outbox.TransferCount + outbox.BacklogCount
		report.UnacknowledgedCount += messageCount
		if link := s.FindLink(leader.node.Status.Region, outbox.Region); link != nil {
			link.UnacknowledgedCount += messageCount
			link.BacklogCount += outbox.BacklogCount
		}
	}
	for _, hotKey := range leader.HotKeys {
		s.addHotKey(hotKey)
	}
}

func (s *WorldStatus) addHotKey(added *sunreachv1.HotKey) {
	index := slices.IndexFunc(s.HotKeys, func(report HotKeyReport) bool {
		return report.Key == added.Key && report.IsRecipient == added.Recipient
	})
	if index < 0 {
		index, s.HotKeys = len(s.HotKeys), append(s.HotKeys, HotKeyReport{Key: added.Key, IsRecipient: added.Recipient})
	}
	s.HotKeys[index].RequestsPerSecond += added.RequestsPerSecond
}

func (s *WorldStatus) hasAnswered(node topology.NodeID) bool {
	return slices.ContainsFunc(s.Nodes, func(report NodeReport) bool { return report.ID == node && report.Status != nil })
}

// checkPlacement reports a shard whose voters are not exactly the nodes of its cell.
func (s *WorldStatus) checkPlacement(name string, cell *topology.Cell, leader *replicaReport, replicas []replicaReport) {
	for _, node := range cell.Nodes {
		hasReplica := slices.ContainsFunc(replicas, func(replica replicaReport) bool { return replica.node.ID == node.ID })
		if s.hasAnswered(node.ID) && !hasReplica {
			s.addProblem("shard %s has no replica on node %s yet", name, node.Name)
		}
	}
	if leader.Placed {
		return
	}
	isVoterOrDemoted := func(node topology.Node) bool {
		return slices.Contains(leader.VoterNodeIds, uint32(node.ID)) || slices.Contains(leader.DemotedNodeIds, uint32(node.ID))
	}
	if len(leader.DemotedNodeIds) > 0 && !slices.ContainsFunc(cell.Nodes, func(node topology.Node) bool { return !isVoterOrDemoted(node) }) {
		s.addProblem("shard %s has voters %v, and has demoted nodes %v", name, leader.VoterNodeIds, leader.DemotedNodeIds)
	} else {
		s.addProblem("shard %s has voters %v and is moving to the nodes of cell %s", name, leader.VoterNodeIds, cell.Name)
	}
}
