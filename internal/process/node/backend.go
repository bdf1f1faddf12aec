package node

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// Submit starts calls. It does not retain the slice.
func (n *Node) Submit(calls []*rpc.Call) {
	const maxSampleCount = 16
	n.loop.submit(calls, slices.ContainsFunc(calls[:min(len(calls), maxSampleCount)], n.isLedByRegionPeer))
}

// isLedByRegionPeer reports whether call would miss its leader's next commit round if it waited for this node's.
func (n *Node) isLedByRegionPeer(call *rpc.Call) bool {
	return call.Shard.Region() == n.region && n.GetLeader(call.Shard) != n.config.NodeID
}

// GetQueueDelay returns how long inputs have recently waited for the event loop or for a leader's worker.
func (n *Node) GetQueueDelay() time.Duration { return time.Duration(n.loop.queueDelay.Load()) }

// GetWorld returns the current topology.
func (n *Node) GetWorld() *topology.World { return n.world.Load() }

// GetCatalog returns the latest catalog that the node knows, or nil.
func (n *Node) GetCatalog() *catalog.Catalog { return n.catalog.Load() }

// GetLeader returns the presumed leader of a shard, or zero.
func (n *Node) GetLeader(id topology.ShardID) topology.NodeID {
	return topology.NodeID(n.leaders[id].Load())
}

// InspectShard calls inspect on the event loop with the local replica's state,
// which it must not change or retain, and the index of its last entry.
func (n *Node) InspectShard(ctx context.Context, id topology.ShardID, inspect func(state *economy.State, appliedIndex uint64)) error {
	var state *economy.State
	var appliedIndex uint64
	var failure error
	err := n.loop.executeScheduled(ctx, func(run func()) {
		n.loop.engine.InspectShard(id, func(current *economy.State, index uint64) {
			state, appliedIndex = current, index
			run()
		})
	}, func() {
		if state != nil {
			failure = panics.Catch(func() { inspect(state, appliedIndex) }) // It changes nothing, so the event loop can continue.
		}
	})
	if err == nil && state == nil {
		return fmt.Errorf("shard=%v: %w", id, replication.ErrNoReplica)
	}
	return errors.Join(err, failure)
}

// CaptureShard returns the local replica's records and applied index at snapshotTimestamp. They may lack history unless needsHistory is set.
func (n *Node) CaptureShard(ctx context.Context, id topology.ShardID, snapshotTimestamp hlc.Timestamp, needsHistory bool) (kv.Snapshot, uint64, error) {
	type capture struct {
		snapshot kv.Snapshot
		index    uint64
		err      error
	}
	captured := make(chan capture)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.loop.post(func() {
		n.loop.engine.CaptureShard(id, snapshotTimestamp, needsHistory, func(snapshot kv.Snapshot, index uint64, err error) {
			select {
			case captured <- capture{snapshot, index, err}:
			case <-ctx.Done():
				if err == nil {
					snapshot.Close()
				}
			}
		})
	})
	select {
	case result := <-captured:
		return result.snapshot, result.index, result.err
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	case <-n.loop.stopped:
		return nil, 0, ErrStopped
	}
}

// OverrideQuarantine makes the local replica trust its disk without its peers.
func (n *Node) OverrideQuarantine(ctx context.Context, id topology.ShardID, lostCellNames []string) error {
	return n.executeWithError(ctx, func() error { return n.loop.engine.Host().OverrideQuarantine(id, lostCellNames...) })
}

// UpdateWorld publishes the successor of the current topology, and waits for installWorld to save it.
func (n *Node) UpdateWorld(world *topology.World) error {
	saved := make(chan struct{})
	err := n.executeWithError(context.Background(), func() error {
		// Gossip may have been faster than the caller.
		if world = world.WithClusterVersion(n.GetWorld().GetClusterVersion()); !reflect.DeepEqual(world, n.GetWorld()) {
			if err := n.GetWorld().ValidateSuccessor(world); err != nil {
				return err
			}
			n.loop.engine.PublishWorld(world)
		}
		n.workers.Run(executor.QueueStore, func() { close(saved) }, func() {})
		return nil
	})
	if err != nil {
		return err
	}
	select {
	case <-saved:
		if err := n.worldSaver.getError(); err != nil {
			return fmt.Errorf("the node uses topology version %d, but cannot save it: %w", world.Version, err)
		}
		return nil
	case <-n.loop.stopped:
		return ErrStopped
	}
}

func (n *Node) executeWithError(ctx context.Context, task func() error) error {
	var taskError error
	if err := n.loop.execute(ctx, func() { taskError = task() }); err != nil {
		return err
	}
	return taskError
}

// installWorld runs on the event loop when the Engine adopts a topology.
func (n *Node) installWorld(world *topology.World) {
	n.stopIfReplacedIn(world)
	n.world.Store(world)
	n.transport.SetWorld(world)
	n.apiServer.AnnounceTopology()
	n.workers.Run(executor.QueueStore, n.saveWorld, func() {})
}
