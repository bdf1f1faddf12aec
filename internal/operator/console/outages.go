package console

import (
	"fmt"
	"slices"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
)

// findServingReplicas returns each shard's leader, if a majority of its voters report its term. Any other
// replica may lack committed entries, also one that was paused as the leader and has not noticed its successor.
func findServingReplicas(status *admin.WorldStatus) map[topology.ShardID]*sunreachv1.ReplicaStatus {
	replicas := map[topology.ShardID]map[uint32]*sunreachv1.ReplicaStatus{}
	for _, shard := range status.Shards {
		replicas[shard.ID] = map[uint32]*sunreachv1.ReplicaStatus{}
	}
	for _, node := range status.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			replicas[topology.ShardID(replica.GetShard())][uint32(node.ID)] = replica
		}
	}
	serving := map[topology.ShardID]*sunreachv1.ReplicaStatus{}
	for _, shard := range status.Shards {
		leader, voteCount := replicas[shard.ID][uint32(shard.LeaderID)], 0
		for _, voter := range leader.GetVoterNodeIds() {
			if replicas[shard.ID][voter].GetTerm() == leader.GetTerm() {
				voteCount++
			}
		}
		if leader.GetHaltReason() == "" && 2*voteCount > len(leader.GetVoterNodeIds()) {
			serving[shard.ID] = leader
		}
	}
	return serving
}

// findLatestVoters returns the voters of shard according to its most advanced replica that answers. They lack a demoted node.
func findLatestVoters(status *admin.WorldStatus, shard topology.ShardID) []uint32 {
	var latest *sunreachv1.ReplicaStatus
	for _, node := range status.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			if replica.GetShard() == uint32(shard) && (latest == nil || replica.GetAppliedIndex() > latest.GetAppliedIndex()) {
				latest = replica
			}
		}
	}
	return latest.GetVoterNodeIds()
}

// addOutages describes each cell with a shard that does not serve. If the cell lacks
// a majority of its voters, that explains its shards' problems, so they become details.
func (o *overview) addOutages(status *admin.WorldStatus, serving map[topology.ShardID]*sunreachv1.ReplicaStatus) {
	explainedShards := map[string]bool{}
	for _, cell := range status.World.Cells {
		if len(cell.Shards) == 0 {
			continue
		}
		o.CellCount++
		stoppedShards := slices.DeleteFunc(slices.Clone(cell.Shards), func(shard topology.ShardID) bool { return serving[shard] != nil })
		if len(stoppedShards) == 0 {
			continue
		}
		var silentNodes, silentVoters []string
		voters := findLatestVoters(status, stoppedShards[0])
		for _, node := range cell.Nodes {
			if !slices.ContainsFunc(status.Nodes, func(report admin.NodeReport) bool { return report.ID == node.ID && report.Status != nil }) {
				if silentNodes = append(silentNodes, node.Name); slices.Contains(voters, uint32(node.ID)) {
					silentVoters = append(silentVoters, node.Name)
				}
			}
		}
		outage := fmt.Sprintf("Cell %s does not serve %d of its %d shards.", cell.Name, len(stoppedShards), len(cell.Shards))
		if len(silentNodes) > 0 {
			outage += fmt.Sprintf(" No answer from %s.", strings.Join(silentNodes, ", "))
		}
		switch {
		case len(silentVoters) > 0 && len(voters) < len(cell.Nodes) && 2*len(silentVoters) >= len(voters):
			o.Outages = append(o.Outages, fmt.Sprintf("%s Only %d of its nodes vote, so it needs %d of these: %s. Start that many, or repair their network.",
				outage, len(voters), len(voters)/2+1-len(voters)+len(silentVoters), strings.Join(silentVoters, ", ")))
		case 2*len(silentNodes) >= len(cell.Nodes):
			o.Outages = append(o.Outages, fmt.Sprintf("%s It needs %d of its %d nodes: start them, or repair their network.", outage, len(cell.Nodes)/2+1, len(cell.Nodes)))
		default:
			o.Outages = append(o.Outages, outage+" If that outlasts an election, see the problems below.")
			continue
		}
		for _, shard := range stoppedShards {
			explainedShards[status.World.Regions.FormatShard(shard)] = true
		}
	}
	for _, problem := range status.Problems {
		if shard, _, _ := strings.Cut(strings.TrimPrefix(problem, "shard "), " "); explainedShards[shard] {
			o.ProblemDetails = append(o.ProblemDetails, problem)
		} else {
			o.Problems = append(o.Problems, problem)
		}
	}
}
