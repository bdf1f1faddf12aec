package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/engine/divergence"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/sequencer"
	"github.com/sulvane/sunreach/internal/engine/worker"
)

// replica is one loaded shard.
type replica struct {
	sequencer.Replica
	shard      topology.ShardID
	divergence *divergence.Check
	// sequencer is nil unless this node leads the shard.
	sequencer       *sequencer.Sequencer
	reportedCatalog *catalog.Catalog
	isRemoved       bool
}

// HasReplica reports whether the node has loaded a shard, and so gets catalog updates from a log.
func (e *Engine) HasReplica() bool { return len(e.replicas) > 0 }

// IsUpdatingCatalog reports whether worker.Progress.IsUpdatingCatalog holds for a local replica.
func (e *Engine) IsUpdatingCatalog() bool {
	return slices.ContainsFunc(e.replicas, func(loaded *replica) bool { return loaded.Worker.GetProgress().IsUpdatingCatalog() })
}

func (e *Engine) searchReplica(shard topology.ShardID) (index int, exists bool) {
	return slices.BinarySearchFunc(e.replicas, shard, func(candidate *replica, shard topology.ShardID) int { return cmp.Compare(candidate.shard, shard) })
}

// GetState returns the local replica's state, or nil, as worker.Worker.AcquireState does.
func (e *Engine) GetState(shard topology.ShardID) *economy.State {
	if index, exists := e.searchReplica(shard); exists {
		return e.replicas[index].Worker.AcquireState()
	}
	return nil
}

// GetServedTerm returns worker.Progress.GetServedTerm of the local replica, or zero. An observer's OnApply may call it if the executor is the event loop.
func (e *Engine) GetServedTerm(shard topology.ShardID) uint64 {
	if index, exists := e.searchReplica(shard); exists {
		return e.replicas[index].Worker.GetProgress().GetServedTerm()
	}
	return 0
}

// InspectShard calls inspect once, between two turns, with the local replica's state and the index of its
// last entry. The state is for reading during the call, and is nil if there is no replica.
func (e *Engine) InspectShard(shard topology.ShardID, inspect func(state *economy.State, appliedIndex uint64)) {
	index, exists := e.searchReplica(shard)
	if !exists {
		inspect(nil, 0)
		return
	}
	inspected := e.replicas[index]
	inspected.Worker.RunWhenIdle(func() {
		if inspected.isRemoved {
			inspect(nil, 0)
		} else {
			inspect(inspected.Worker.GetState(), inspected.Worker.GetAppliedIndex())
		}
	})
}

func (e *Engine) visitSequencers(visit func(*sequencer.Sequencer)) {
	for _, replica := range e.replicas {
		if replica.sequencer != nil {
			visit(replica.sequencer)
		}
	}
}

// installReplica replaces the shard's replica by machine, which is nil for a removal.
func (e *Engine) installReplica(shard topology.ShardID, machine replication.Machine) {
	index, exists := e.searchReplica(shard)
	if exists {
		previous := e.replicas[index]
		if previous.isRemoved = true; previous.Worker.HasPanicked() {
			e.resignLeadership(previous) // Otherwise the end of the turn would answer calls from the state.
		}
		previous.Worker.ExpireWaiters(math.MaxInt64)
		previous.Worker.FinishTurn()
		e.resignLeadership(previous)
		e.replicas = slices.Delete(e.replicas, index, index+1)
		e.workers.Remove(previous.Worker)
		e.divergence.RemoveReplica(previous.divergence)
		previous.Worker.Close()
	}
	if e.router.SetReplica(shard, machine != nil); machine == nil {
		return
	}
	loaded := machine.(*worker.Worker)
	added := &replica{Replica: sequencer.Replica{Worker: loaded}, shard: shard}
	loaded.Install(worker.Config{Node: e.node, Router: e.router, Store: e.host, Scratch: e.config.Scratch, IsolatesPanics: e.config.Replication.IsolatesPanics, OnTurnEnd: func() {
		if e.hasTurnEnded = true; added.sequencer != nil {
			added.sequencer.FinishTurn()
		}
	}})
	e.workers.Add(loaded)
	added.divergence = e.divergence.AddReplica(loaded)
	added.Check = added.divergence
	e.replicas = slices.Insert(e.replicas, index, added)
}

// observeReplica handles what applying did to replica, and its leadership changes.
// A term begins and ends only between turns. The next one needs an applied entry, so no sequencer outlives its start.
func (e *Engine) observeReplica(replica *replica) {
	isIdle := replica.Worker.IsIdle()
	if isIdle {
		replica.Worker.FinishWrites()
	} else if replica.sequencer != nil {
		return
	}
	if current := replica.Worker.GetProgress().GetCatalog(); current != replica.reportedCatalog && e.config.OnCatalog != nil {
		replica.reportedCatalog = current
		e.config.OnCatalog(current)
	}
	status := e.host.GetGroupStatus(replica.shard)
	if isIdle && status.MayCommitAlone {
		replica.Worker.ExpireWaiters(math.MaxInt64) // The next turn could give them a result that only this disk has.
		replica.Worker.FinishWrites()
	}
	replica.divergence.ObserveStatus(status)
	replica.ObserveReceivedEntry(e.node, status)
	if replica.sequencer != nil && (status.Leader != e.node.ID || status.Term != replica.sequencer.GetTerm()) {
		e.resignLeadership(replica)
	}
	// A node whose topology lacks a region of the log has no route for the outbox. Gossip brings that topology.
	if replica.sequencer == nil && status.IsServing && isIdle && len(replica.Worker.GetState().GetLayout()) <= len(e.node.World.Regions) {
		e.standbys.Gate.AddShard(replica.shard)
		replica.sequencer = sequencer.New(&e.sequencers, &replica.Replica, status.Term)
		e.router.AddSequencer(replica.shard, status.Term, replica.sequencer)
		replica.divergence.BeginTerm(replica.sequencer.ReleaseWithheldMessages)
	}
	e.router.ObserveLeader(replica.shard, status.Leader, status.Term)
	if replica.sequencer != nil {
		replica.sequencer.ObserveStatus(status)
		replica.Worker.FinishWrites()
	}
}

func (e *Engine) resignLeadership(replica *replica) {
	if replica.sequencer != nil {
		replica.sequencer.Close()
		e.router.RemoveSequencer(replica.shard)
		e.standbys.Gate.RemoveShard(replica.shard)
		replica.divergence.EndTerm()
		replica.sequencer = nil
	}
}
