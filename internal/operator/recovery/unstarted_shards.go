package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy"
)

// A shard of an added region of which the archive has no entry restarts from a genesis. The other shards' outboxes still have all that it
// needs, and verifyShards refuses it if any of them has heard from it. Its numbers skip ahead like those of every restored shard.

// partitionShards moves the unstarted shards to the end of r.shards, and returns the number of the others.
func (r *restore) partitionShards(ctx context.Context) (startedCount int, err error) {
	var started, unstarted []topology.ShardID
	for _, shard := range r.shards {
		hasStarted := !r.previous.Regions[shard.Region()].IsAdded
		if !hasStarted {
			if hasStarted, err = r.source.HasStarted(ctx, shard); err != nil {
				return 0, err
			}
		}
		if hasStarted {
			started = append(started, shard)
		} else {
			unstarted = append(unstarted, shard)
		}
	}
	r.shards = append(started, unstarted...)
	return len(started), nil
}

// resumeUnstartedShards sets the elements of r.resumed after those of the replayed shards.
func (r *restore) resumeUnstartedShards(ctx context.Context) error {
	if len(r.cuts) == len(r.shards) {
		return nil
	}
	initialCatalog, err := r.selectInitialCatalog(ctx, r.shards[len(r.shards)-1].Region())
	if err != nil {
		return err
	}
	for index := len(r.cuts); index < len(r.shards); index++ {
		shard := r.shards[index]
		r.reportProgress(fmt.Sprintf("the archive has no entry of the added shard %s, so it starts empty", r.previous.Regions.FormatShard(shard)))
		if err := r.openDisk(index); err != nil {
			return err
		}
		if r.resumed[index], err = r.source.ResumeFromGenesis(ctx, shard, economy.NewGenesis(shard, r.previous.Regions, initialCatalog), r.disks[index].Store); err != nil {
			return err
		}
	}
	return nil
}

// selectInitialCatalog returns a catalog that every started shard has reached. Each passes the later revisions on to the region added, which it has logged.
func (r *restore) selectInitialCatalog(ctx context.Context, added topology.RegionID) (*catalog.Catalog, error) {
	survivors := slices.DeleteFunc(r.startedRegions.ListShards(), func(shard topology.ShardID) bool { return slices.Contains(r.shards, shard) })
	selected, err := r.editor.GetClient().ReadShardCatalog(ctx, r.editor.GetWorld(), survivors[0])
	if err != nil {
		return nil, err
	}
	for _, resumed := range r.resumed[:len(r.cuts)] {
		if len(resumed.State.GetLayout()) <= int(added) {
			return nil, fmt.Errorf("the archived log of shard %s ends before the addition of region %s; restore the whole world from the archive",
				r.previous.Regions.FormatShard(resumed.State.GetShard()), r.previous.Regions[added].Name)
		}
		if resumed.State.GetCatalog().GetRevision() < selected.GetRevision() {
			selected = resumed.State.GetCatalog()
		}
	}
	_, err = r.pollSurvivors(ctx, func(reports []admin.NodeReport) error {
		return (&admin.WorldStatus{World: r.previous, Nodes: reports}).CheckShardCatalogs(survivors, selected.GetRevision())
	})
	return selected, err
}
