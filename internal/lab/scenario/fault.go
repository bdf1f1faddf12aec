package scenario

import "slices"

// FaultKind is what a fault does for its duration.
type FaultKind string

// Faults of one node.
const (
	// FaultKill sends SIGKILL, and restarts the node at the end.
	FaultKill FaultKind = "kill"
	// FaultTerminate sends SIGTERM, and restarts the node at the end.
	FaultTerminate FaultKind = "terminate"
	// FaultPause sends SIGSTOP, and SIGCONT at the end.
	FaultPause FaultKind = "pause"
	// FaultWipe is FaultKill with a restart on an empty disk.
	FaultWipe FaultKind = "wipe"
	// FaultRollback restarts the node after copying its disk, and at the end
	// restarts it again on that copy.
	FaultRollback FaultKind = "rollback"
	// FaultCorrupt is FaultKill with a restart after a bit of the log is flipped.
	FaultCorrupt FaultKind = "corrupt"
	// FaultTruncate is FaultKill with a restart after the log's tail is torn.
	FaultTruncate FaultKind = "truncate"
	// FaultIsolateNode drops all traffic between the node and the other nodes.
	FaultIsolateNode FaultKind = "isolate_node"
	// FaultCutPeer drops the traffic between the node and one other node of its cell.
	FaultCutPeer FaultKind = "cut_peer"
	// FaultMuteNode drops what the node sends to other nodes, but not what it receives.
	FaultMuteNode FaultKind = "mute_node"
)

// Partial faults of one node, which keeps answering.
const (
	// FaultSlowNode adds the fault's Conditions to all traffic between the node and other nodes.
	FaultSlowNode FaultKind = "slow_node"
	// FaultStallNode pauses the node for Pause at the start of every Period.
	FaultStallNode FaultKind = "stall_node"
	// FaultDisconnectNode drops the traffic between the node and all other regions.
	FaultDisconnectNode FaultKind = "disconnect_node"
)

// Faults of several nodes.
const (
	// FaultKillCell is FaultKill for every node of the target node's cell.
	FaultKillCell FaultKind = "kill_cell"
	// FaultKillWorld is FaultKill for every node.
	FaultKillWorld FaultKind = "kill_world"
)

// Faults of links between regions.
const (
	// FaultCut drops a link's traffic in both directions.
	FaultCut FaultKind = "cut"
	// FaultCutOneWay drops the traffic from the link's first region to its second.
	FaultCutOneWay FaultKind = "cut_one_way"
	// FaultFlap alternates between FaultCut and a healthy link every Period.
	FaultFlap FaultKind = "flap"
	// FaultDegrade applies the fault's Conditions to a link.
	FaultDegrade FaultKind = "degrade"
	// FaultIsolateRegion is FaultCut for every link of a region.
	FaultIsolateRegion FaultKind = "isolate_region"
)

var (
	nodeFaultKinds = []FaultKind{
		FaultKill, FaultTerminate, FaultPause, FaultWipe, FaultRollback, FaultCorrupt, FaultTruncate,
		FaultIsolateNode, FaultCutPeer, FaultMuteNode, FaultKillCell, FaultKillWorld,
		FaultSlowNode, FaultStallNode, FaultDisconnectNode,
	}
	linkFaultKinds = []FaultKind{FaultCut, FaultCutOneWay, FaultFlap, FaultDegrade, FaultIsolateRegion}
)

// IsNodeFault reports whether the kind targets nodes rather than links.
func (k FaultKind) IsNodeFault() bool { return slices.Contains(nodeFaultKinds, k) }

// IsPartial reports whether the kind impairs a node that keeps answering.
func (k FaultKind) IsPartial() bool {
	return k == FaultSlowNode || k == FaultStallNode || k == FaultDisconnectNode
}

// IsCut reports whether the kind disconnects regions for its whole duration.
func (k FaultKind) IsCut() bool {
	return k == FaultCut || k == FaultCutOneWay || k == FaultIsolateRegion
}

// The values of Fault.Node that select a node when the fault starts.
const (
	// NodeBusiest is the node that used the most CPU in the last second.
	NodeBusiest = "busiest"
	// NodeRandom is any node.
	NodeRandom = "random"
)

// Fault is one entry of the timeline.
type Fault struct {
	Kind FaultKind `toml:"kind"`
	At   Duration  `toml:"at"`
	// Duration is the time until the fault is undone. Zero lasts until the load ends.
	Duration Duration `toml:"duration"`
	// Node is a node's name, NodeBusiest or NodeRandom. The last two choose
	// among the cells without a fault, within Region if that is set.
	Node string `toml:"node"`
	// LeaderOf selects the node that leads the shard of a key: a player ID,
	// "drops.INDEX" or "hot_keys.INDEX".
	LeaderOf string   `toml:"leader_of"`
	Region   string   `toml:"region"`
	Link     []string `toml:"link,omitempty"`
	Period   Duration `toml:"period"`
	Pause    Duration `toml:"pause"`
	Conditions
	// IsExternal declares a fault that another program injects and undoes.
	IsExternal bool `toml:"external"`
}

// Chaos draws faults from the seed, from At until the load ends.
type Chaos struct {
	// Kinds are drawn in shuffled rounds, so that each occurs. Empty disables chaos.
	Kinds []FaultKind `toml:"kinds,omitempty"`
	At    Duration    `toml:"at"`
	// MeanInterval is the mean time between the starts of two faults. Faults
	// overlap, but a cell or link has only one until it has recovered.
	MeanInterval Duration `toml:"mean_interval"`
	MinDuration  Duration `toml:"min_duration"`
	MaxDuration  Duration `toml:"max_duration"`
}

// ListFaultKinds returns the kinds of the chaos, the stalls and the timeline.
func (s *Scenario) ListFaultKinds() []FaultKind {
	kinds := slices.Clone(s.Chaos.Kinds)
	if s.Stalls.IsEnabled() {
		kinds = append(kinds, FaultPause)
	}
	for _, fault := range s.Faults {
		kinds = append(kinds, fault.Kind)
	}
	return kinds
}
