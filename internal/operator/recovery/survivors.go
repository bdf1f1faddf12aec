package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/standby"
)

// survivorTimeout bounds each wait for the other cells.
const survivorTimeout = time.Minute

// dependencies has, for each lost shard, the positions of the other shards' channels with it.
type dependencies map[topology.ShardID][]outbox.ChannelPosition

// pollSurvivors returns the first reports of the other cells' nodes in the Editor's topology that pass check.
func (r *restore) pollSurvivors(ctx context.Context, check func([]admin.NodeReport) error) (reports []admin.NodeReport, err error) {
	world := r.editor.GetWorld()
	survivors := slices.DeleteFunc(world.ListPeers(), func(member topology.Node) bool {
		_, cell := world.FindNode(member.ID)
		return slices.Contains(r.cellNames, cell.Name) || !r.hasStarted(cell)
	})
	waitContext, cancel := context.WithTimeout(ctx, survivorTimeout)
	defer cancel()
	err = admin.PollUntil(waitContext, func() error {
		reports = r.editor.GetClient().GetChannelReports(ctx, survivors, r.shards)
		return check(reports)
	})
	return reports, err
}

// collectDependencies waits until checkSurvivors passes.
func (r *restore) collectDependencies(ctx context.Context) (dependencies, error) {
	reports, err := r.pollSurvivors(ctx, r.checkSurvivors)
	if err != nil {
		return nil, err
	}
	r.reports = reports
	collected := dependencies{}
	for _, report := range reports {
		for _, listed := range report.Status.GetChannelPositions() {
			decoder, shard := wire.NewDecoder(listed.GetPositions()), topology.ShardID(listed.GetShard())
			for decoder.Len() > 0 {
				collected[shard] = append(collected[shard], outbox.ReadChannelPosition(&decoder))
			}
			if err := decoder.Err(); err != nil {
				return nil, fmt.Errorf("the channel positions of node %s: %w", report.Name, err)
			}
		}
	}
	return collected, nil
}

// ListLastDropIDs returns the argument of economy.MarkResumed. A lost entry can have sold a copy of any drop that exists
// after the fence, also of one that the restored shard has yet to learn of, and of no later one.
func ListLastDropIDs(world *topology.World, reports []admin.NodeReport, lostStates []*economy.State) []uint64 {
	if !storesLastDropIDs(world) {
		return nil
	}
	lastIDs := map[topology.ShardID]uint64{}
	for _, report := range reports {
		for _, replica := range report.Status.GetReplicas() {
			if shard := topology.ShardID(replica.GetShard()); replica.GetLastDropId() > lastIDs[shard] {
				lastIDs[shard] = replica.GetLastDropId()
			}
		}
	}
	for _, state := range lostStates {
		lastIDs[state.GetShard()] = state.GetLastDropID()
	}
	return slices.Sorted(maps.Values(lastIDs))
}

// checkSurvivors requires that every other shard's leader, and every node that may be
// a standby, has the Editor's topology, that the archive has the standbys' entries, and that no lost shard has a leader.
func (r *restore) checkSurvivors(reports []admin.NodeReport) error {
	world := r.editor.GetWorld()
	var candidates []topology.NodeID
	if slices.ContainsFunc(reports, func(report admin.NodeReport) bool { return report.Status.GetStandby().GetEnabled() }) {
		for _, name := range r.cellNames {
			candidates = append(candidates, standby.ListCandidates(r.previous, r.previous.FindCellByName(name))...)
		}
	}
	for _, report := range reports {
		switch status := report.Status; {
		case status == nil && slices.Contains(candidates, report.ID):
			return fmt.Errorf("node %s may be a standby of the lost shards, and does not answer; start it, or replace it with `sunreach topology replace-node`, which needs --accept-data-loss in the region of a lost cell: %s", report.Name, report.Error)
		case status != nil && status.GetTopologyVersion() != world.Version:
			return fmt.Errorf("node %s has topology version %d, expected %d", report.Name, status.GetTopologyVersion(), world.Version)
		}
		for _, shard := range report.Status.GetStandby().GetStoredShards() {
			if slices.Contains(r.shards, topology.ShardID(shard)) {
				return fmt.Errorf("node %s has entries of shard %s that are not archived: that shard still runs, or the node cannot reach the archive",
					report.Name, world.Regions.FormatShard(topology.ShardID(shard)))
			}
		}
	}
	return CheckLeaders(r.next, r.startedRegions, r.cellNames, reports)
}

// CheckLeaders requires that exactly the shards of regions outside the lost cells of next, the topology after the restore, have a leader.
func CheckLeaders(next *topology.World, regions topology.Layout, lostCellNames []string, reports []admin.NodeReport) error {
	hasLeader := map[topology.ShardID]bool{}
	for _, report := range reports {
		for _, replica := range report.Status.GetReplicas() {
			shard := topology.ShardID(replica.GetShard())
			hasLeader[shard] = hasLeader[shard] || replica.GetLeaderNodeId() == uint32(report.ID)
		}
	}
	for _, shard := range regions.ListShards() {
		cellName := next.FindShardCell(shard).Name
		if isLost := slices.Contains(lostCellNames, cellName); isLost && hasLeader[shard] {
			return fmt.Errorf("shard %s has a leader again; repeat the command", next.Regions.FormatShard(shard))
		} else if !isLost && !hasLeader[shard] {
			return fmt.Errorf("shard %s has no leader, so what it depends on is unknown; if cell %s is lost too, name it, and if it has lost only some disks, first run `sunreach override --cell %[2]s --lost-cell %s --accept-data-loss`",
				next.Regions.FormatShard(shard), cellName, strings.Join(lostCellNames, ","))
		}
	}
	return nil
}
