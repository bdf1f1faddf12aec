package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
)

const (
	// leaderWaitTimeout bounds the wait for a leader that a majority of running voters can elect.
	leaderWaitTimeout = 3 * time.Second
	// followerWaitTimeout bounds the wait for a voter to follow its leader. It is shorter, because a lasting
	// fault of one node, such as a partition or a backlog, looks the same.
	followerWaitTimeout = time.Second
)

// waitForElections returns reports, with those of the nodes that take part in an election replaced by reports from after it.
// A pause of one node causes an election in a healthy cell, so a single round of reports does not prove an outage.
func (c *Client) waitForElections(ctx context.Context, reports []NodeReport, request *sunreachv1.GetNodeStatusRequest) []NodeReport {
	for startedAt := time.Now(); ; {
		indexes := listElectingNodes(reports, time.Since(startedAt))
		if len(indexes) == 0 {
			return reports
		}
		select {
		case <-ctx.Done():
			return reports
		case <-time.After(pollInterval):
		}
		nodes := make([]topology.Node, len(indexes))
		for position, index := range indexes {
			nodes[position] = reports[index].Node
		}
		repeated := c.collectReports(ctx, nodes, request)
		if hasEnded(ctx) {
			return reports
		}
		for position, index := range indexes {
			reports[index] = repeated[position]
		}
	}
}

// listElectingNodes returns the indexes in reports of the nodes with a replica of a shard whose wait timeout exceeds elapsed.
func listElectingNodes(reports []NodeReport, elapsed time.Duration) (indexes []int) {
	shards := groupReplicasByShard(reports)
	maps.DeleteFunc(shards, func(_ topology.ShardID, replicas []replicaReport) bool {
		return getElectionWaitTimeout(replicas) <= elapsed
	})
	isElecting := func(replica *sunreachv1.ReplicaStatus) bool { return shards[topology.ShardID(replica.Shard)] != nil }
	for index := range reports {
		if slices.ContainsFunc(reports[index].Status.GetReplicas(), isElecting) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// getElectionWaitTimeout returns zero if the shard of replicas has no election in progress, or lacks the voters to complete one.
func getElectionWaitTimeout(replicas []replicaReport) time.Duration {
	voterCount, runningCount, highestTerm, hasUnsettledVoter := 0, 0, uint64(0), false
	for _, replica := range replicas {
		voterCount = max(voterCount, len(replica.VoterNodeIds))
		if replica.BlockedReason != "" || replica.HaltReason != "" {
			continue
		}
		switch replication.ReplicaState(replica.State) {
		case replication.StateLeaderless, replication.StateCatchingUp:
			hasUnsettledVoter = true
		case replication.StateLeader, replication.StateFollower, replication.StateCopyingHistory:
		default:
			continue
		}
		runningCount++
		highestTerm = max(highestTerm, replica.Term)
	}
	switch leader := findLeader(replicas); {
	case voterCount == 0 || runningCount <= voterCount/2:
		return 0
	case leader == nil || leader.Term < highestTerm:
		return leaderWaitTimeout
	case hasUnsettledVoter:
		return followerWaitTimeout
	default:
		return 0
	}
}
