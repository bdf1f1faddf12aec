// Package recovery restores lost cells from the archive, while the rest of the world keeps running.
//
// The restored state must include all that the other cells have applied or acknowledged. Standbys
// make that so, and the restore verifies it, before and after it fences the lost nodes.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/service/archive"
)

// settlingTime lets the leaders commit the messages that they had received before the fence.
const settlingTime = time.Second

var errNoShardRemains = errors.New("no shard would remain; restore the whole world from the archive's settings file instead")

// Result describes a restore.
type Result struct {
	// Nodes are the cells' new nodes, whose directories are written.
	Nodes []topology.Node
	// Cuts has an element for each lost shard that had started.
	Cuts []ShardCut
}

type restore struct {
	editor         *provision.Editor
	source         *archive.Archive
	reportProgress func(string)
	// previous is the topology with the lost nodes, and next that with their replacements.
	previous, next *topology.World
	// startedRegions omits a region whose addition the loss has interrupted. That has no state, and so depends on nothing.
	startedRegions topology.Layout
	cellNames      []string
	shards         []topology.ShardID

	// resumed and disks have an element for each of shards. cuts and chains lack the unstarted ones, which are last.
	cuts    []ShardCut
	chains  []*archive.Chain
	resumed []*archive.ResumedShard
	disks   []*storage.Disk
	// reports are the survivors' last.
	reports []admin.NodeReport
}

// RestoreCells replaces all nodes of the named cells by machines, or without any by new nodes at
// the same addresses, and writes their directories. It may be interrupted and repeated.
func RestoreCells(ctx context.Context, editor *provision.Editor, cellNames []string, machines []topology.Machine, reportProgress func(string)) (result Result, err error) {
	r := &restore{editor: editor, reportProgress: reportProgress, previous: editor.GetWorld(), cellNames: cellNames}
	next, err := r.planTopology(ctx, machines)
	if err != nil {
		return result, err
	}
	r.next = next
	for _, name := range cellNames {
		r.shards, result.Nodes = append(r.shards, next.FindCellByName(name).Shards...), append(result.Nodes, next.FindCellByName(name).Nodes...)
	}
	if len(r.shards) == len(r.startedRegions.ListShards()) {
		return result, errNoShardRemains
	}
	defer func() { err = errors.Join(err, r.discardReplays()) }()
	// A refusal at this point leaves the lost nodes in the topology, so that they can still return.
	if err := r.prepareShards(ctx); err != nil {
		return result, err
	}
	reportProgress("removing the lost nodes from the topology")
	if err := editor.CommitLostCells(ctx, next); err != nil {
		return result, err
	}
	// An old node that returns learns of its replacement there.
	if err := r.source.PutWorld(ctx, next); err != nil {
		return result, err
	}
	time.Sleep(settlingTime)
	if err := r.prepareShards(ctx); err != nil {
		return result, err
	}
	if err := forEachShard(ctx, len(r.shards), r.storeShard); err != nil {
		return result, err
	}
	// The replay may have taken minutes.
	if err := editor.CollectRevocations(ctx, r.reports); err != nil {
		return result, err
	}
	reportProgress("writing the new nodes' directories")
	result.Cuts = r.cuts
	return result, editor.BootstrapNodes(result.Nodes, func(shard topology.ShardID, write func(*kv.Batch) error) (uint64, error) {
		return r.resumed[slices.Index(r.shards, shard)].WriteReplica(func(batch *kv.Batch) error { return errors.Join(ctx.Err(), write(batch)) })
	})
}

// planTopology opens the archive, and returns the next topology, whose named cells have the lost shards.
func (r *restore) planTopology(ctx context.Context, machines []topology.Machine) (*topology.World, error) {
	_, err := r.previous.ReplaceCells(r.cellNames, machines)
	if err != nil {
		return nil, err
	} else if len(r.cellNames) == len(r.previous.Cells) {
		return nil, errNoShardRemains
	}
	if r.startedRegions, err = r.editor.ListStartedRegions(); err != nil {
		return nil, err
	}
	for _, name := range r.cellNames {
		if !r.hasStarted(r.previous.FindCellByName(name)) {
			return nil, fmt.Errorf("cell %s has never run; restore the other cells without it, and then repeat `sunreach topology add-region`", name)
		}
	}
	if r.source, err = archive.OpenForRestore(ctx, r.editor.GetDirectory().GetArchiveSettingsPath(), r.reportProgress); err == nil {
		err = r.checkLatest(ctx, archive.Latest)
	}
	if err != nil {
		return nil, fmt.Errorf("a restore of cells needs the world's archive: %w", err)
	} else if !r.source.GetSettings().IsEnabled {
		r.reportProgress("the archive is disabled, so the lost shards lose all writes since then")
	}
	if err := errors.Join(checkSupported(r.previous), r.editor.GetClient().CheckCellsLost(ctx, r.previous, r.cellNames)); err != nil {
		return nil, err
	}
	moves, err := r.findInterruptedMoves(ctx)
	if err != nil {
		return nil, err
	}
	for _, move := range moves {
		r.reportProgress(fmt.Sprintf("the move of shard %s was interrupted; it returns to cell %s", r.previous.Regions.FormatShard(move.Shard), move.Cell))
	}
	return r.previous.ReplaceCells(r.cellNames, machines, moves...)
}

// checkLatest is Archive.CheckLatest, but accepts a disabled archive: no other has later writes, and a restore of cells takes no time.
func (r *restore) checkLatest(ctx context.Context, end hlc.Timestamp) error {
	err := r.source.CheckLatest(ctx, end)
	if errors.Is(err, archive.ErrDisabled) {
		return nil
	}
	return err
}

func (r *restore) hasStarted(cell *topology.Cell) bool {
	return int(cell.Region) < len(r.startedRegions)
}

// prepareShards replays the lost shards, unless an earlier replay has all that the other cells now depend on.
func (r *restore) prepareShards(ctx context.Context) error {
	collected, err := r.collectDependencies(ctx)
	if err != nil || r.resumed != nil && r.verifyShards(collected) == nil {
		return err
	}
	if err := r.replayShards(ctx); err != nil {
		return err
	}
	return r.verifyShards(collected)
}

// storeShard puts the first checkpoint of a shard's next life into the archive.
func (r *restore) storeShard(ctx context.Context, index int) error {
	if err := r.resumed[index].Mark(ListLastDropIDs(r.editor.GetWorld(), r.reports, r.listStates())); err != nil {
		return err
	}
	return r.source.PutResumed(ctx, r.resumed[index])
}

func (r *restore) listStates() (states []*economy.State) {
	for _, resumed := range r.resumed {
		states = append(states, resumed.State)
	}
	return states
}

func (r *restore) verifyShards(collected dependencies) error {
	if err := economy.CheckDependencies(r.listStates(), collected); err != nil {
		return fmt.Errorf("%w, so the cells were not protected by standbys when they were lost; start their nodes if the disks still exist, or restore the whole world from the archive", err)
	}
	return nil
}
