package simulator

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/operator/recovery"
)

// movePhase is how far a shard's move has come when a cell is lost.
type movePhase string

const (
	phaseCopying movePhase = "copying"
	phaseJoint   movePhase = "joint"
	// phaseArrived has the voters in the destination, and learners in the source.
	phaseArrived movePhase = "arrived"
	phaseRandom  movePhase = "random"
)

var movePhases = []movePhase{phaseCopying, phaseJoint, phaseArrived, phaseRandom}

// startMove publishes the move, and runs until phase. The caller calls release after the loss.
func (l *cellLoss) startMove(phase movePhase) (release func()) {
	const phaseTimeout = 2 * time.Second
	shard := l.move.Shard
	release = func() {}
	l.publishMove(*l.move)
	switch phase {
	case phaseCopying:
		// A learner that cannot store its snapshot prolongs the move, as a long history does.
		release = l.stallDisk(drawElement(l.random, l.listShardMachines(shard)))
		l.runFor(l.random.drawDuration(300*time.Millisecond, time.Second))
	case phaseJoint:
		l.runUntil(l.now+phaseTimeout, func() bool { return l.isJoint(shard) })
	case phaseArrived:
		l.runUntil(l.now+phaseTimeout, func() bool { return l.isJoint(shard) })
		l.runUntil(l.now+phaseTimeout, func() bool { return !l.isJoint(shard) })
	case phaseRandom:
		l.runFor(l.random.drawDuration(0, time.Second))
	}
	return release
}

// isJoint reports whether a replica of shard has applied a joint membership as its last.
func (l *cellLoss) isJoint(shard topology.ShardID) bool {
	return slices.ContainsFunc(l.machines, func(member *machine) bool {
		if member.process == nil {
			return false
		}
		_, outgoing := member.process.engine.Host().ListVoterNodes(shard)
		return len(outgoing) > 0
	})
}

// listSurvivorReports returns the status of each node of the other cells.
func (l *cellLoss) listSurvivorReports() (reports []admin.NodeReport) {
	for _, node := range l.world.ListPeers() {
		if _, cell := l.world.FindNode(node.ID); !slices.Contains(l.cellNames, cell.Name) {
			reports = append(reports, admin.NodeReport{Node: node, Status: l.machines[node.ID-1].process.engine.GetStatus()})
		}
	}
	return reports
}

// findInterruptedMoves repeats the command's plan until it has one under which exactly the other shards have leaders.
func (l *cellLoss) findInterruptedMoves() (moves []topology.Move) {
	l.requireWithin(recoveryTimeout, "the loss", func() string {
		var err error
		reports := l.listSurvivorReports()
		moves, err = recovery.PlanMoves(l.world, l.cellNames, reports, func(shard topology.ShardID) ([]topology.NodeID, error) { return l.archive.shards[shard].voters, nil })
		if err == nil {
			var next *topology.World
			next, err = l.world.ReplaceCells(l.cellNames, nil, moves...)
			l.requireNoError(err)
			err = recovery.CheckLeaders(next, next.Regions, l.cellNames, reports)
		}
		if err != nil {
			return err.Error()
		}
		return ""
	})
	l.result.EventCounts["move_interrupted"] += len(moves)
	return moves
}
