// Package localtest builds the local.Node of a test.
package localtest

import (
	"log/slog"
	"time"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/celltime"
	"github.com/sulvane/sunreach/internal/engine/local"
)

// StartTime is the cell's time at a node's start.
const StartTime = hlc.Timestamp(1_800_000_000_000_000)

// The shards of NewWorld.
var (
	EastShard = topology.NewShardID(0, 0)
	WestShard = topology.NewShardID(1, 0)
)

// NewWorld returns a world in which nodes 1 to 3 have EastShard, and nodes 4 to 6 WestShard.
func NewWorld() *topology.World {
	return &topology.World{
		ClusterVersion: format.Latest, LastNodeID: 6,
		Regions: topology.Layout{{Name: "east", ShardCount: 1}, {Name: "west", ShardCount: 1}},
		Cells: []topology.Cell{
			{Name: "east-1", Nodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}}, Shards: []topology.ShardID{EastShard}},
			{Name: "west-1", Region: 1, Nodes: []topology.Node{{ID: 4}, {ID: 5}, {ID: 6}}, Shards: []topology.ShardID{WestShard}},
		},
	}
}

// NewNode returns a node of world whose time is exact, and whose Executor is an *Executor.
func NewNode(world *topology.World, id topology.NodeID) *local.Node {
	_, cell := world.FindNode(id)
	node := &local.Node{
		ID: id, Region: cell.Region, World: world, Cell: cell, Time: celltime.NewSource(celltime.NewClock(), cell.Region),
		Executor: new(Executor), Logger: slog.New(slog.DiscardHandler),
	}
	AdvanceTime(node, 0)
	return node
}

// AdvanceTime begins a cycle of node after duration.
func AdvanceTime(node *local.Node, duration time.Duration) {
	node.Now += duration
	node.Time.Advance(node.Now, StartTime.Add(node.Now))
	node.Time.BeginCycle(0)
}

// Executor keeps its tasks until RunTasks.
type Executor struct{ tasks []func() }

// Run implements executor.Executor.
func (e *Executor) Run(_ executor.Queue, work, done func()) { e.tasks = append(e.tasks, work, done) }

// RunTasks runs the tasks that node has started.
func RunTasks(node *local.Node) {
	for queue := node.Executor.(*Executor); len(queue.tasks) > 0; queue.tasks = queue.tasks[1:] {
		queue.tasks[0]()
	}
}
