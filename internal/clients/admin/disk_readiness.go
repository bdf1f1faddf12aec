package admin

import (
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// addDiskReadiness reports what node's disk may lack beside its replicas.
func (s *WorldStatus) addDiskReadiness(node *NodeReport) {
	var names []string
	for _, shard := range node.Status.GetUnconfirmedShards() {
		if id := topology.ShardID(shard); s.World.Regions.HasShard(id) {
			names = append(names, s.World.Regions.FormatShard(id))
		}
	}
	if len(names) > 0 {
		s.addProblem("the disk on node %s is not ready: it has no replica of the shards %v, and their leaders have not confirmed that it needs none", node.Name, names)
	}
	if cause := node.Status.GetTopologySaveError(); cause != "" {
		s.Notices = append(s.Notices, fmt.Sprintf("node %s cannot save the topology, and would restart with an earlier one: %s", node.Name, cause))
	}
}

// addUnverifiedHistory is no part of SummarizeRegion: a scrub can take hours, and a restart or a move costs no disk.
func (s *WorldStatus) addUnverifiedHistory() {
	for _, node := range s.Nodes {
		if node.Status.GetHistoryUnverified() {
			s.addProblem("the disk on node %s is not ready: the first scrub since its start has not verified all history. The node serves, and needs no action", node.Name)
		}
	}
}

// addSilentDepartures reports the departing nodes that collectPeerReports has omitted. Such a node may return without its tombstones.
func (s *WorldStatus) addSilentDepartures() {
	for _, cell := range s.World.Cells {
		for _, node := range cell.DepartingNodes {
			if !slices.ContainsFunc(s.Nodes, func(report NodeReport) bool { return report.ID == node.ID }) {
				s.addProblem("the replaced node %s is not ready, because it does not answer. It no longer votes: repeat its `sunreach topology replace-node` command, which removes it", node.Name)
			}
		}
	}
}
