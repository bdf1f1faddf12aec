package topology

import (
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/format"
)

// World is one version of the topology. A published World is immutable: a
// change produces a copy with a higher Version.
type World struct {
	// Epoch is a random value chosen at init and at each restore. Nodes of
	// different epochs do not exchange messages.
	Epoch   int64  `toml:"epoch" json:"epoch"`
	Version uint64 `toml:"version" json:"version"`
	// ClusterVersion is raised once every node has promised not to roll back.
	// It is zero for format.Version1, which has no such field; see GetClusterVersion.
	ClusterVersion format.Version `toml:"cluster_version,omitempty" json:"cluster_version,omitempty"`
	// IsRestored says that a restore created the world, so a region that it adds may have existed in a lost one. It needs format.Version4.
	IsRestored bool `toml:"restored,omitempty" json:"restored,omitempty"`
	// LastNodeID is the highest ID ever allocated. IDs are not reused, because
	// certificates and replica IDs contain them.
	LastNodeID NodeID `toml:"last_node_id" json:"last_node_id"`
	Regions    Layout `toml:"regions" json:"regions"`
	Cells      []Cell `toml:"cells" json:"cells"`
}

// Cell is a set of nodes that each replicate all of the cell's shards.
type Cell struct {
	Name   string   `toml:"name" json:"name"`
	Region RegionID `toml:"region" json:"region"`
	// Shards is the desired placement. Each shard's leader moves the Raft
	// membership towards it.
	Shards []ShardID `toml:"shards" json:"shards"`
	Nodes  []Node    `toml:"nodes" json:"nodes"`
	// DepartingNodes were replaced while they ran. No shard is placed on them, but they stay
	// peers, so that they vote until their successors do.
	DepartingNodes []Node `toml:"departing_nodes,omitempty" json:"departing_nodes,omitempty"`
	// IsDrained is set from the first move of a drain until a shard moves to the cell.
	IsDrained bool `toml:"drained,omitempty" json:"drained,omitempty"`
}

// Node is one server process.
type Node struct {
	ID            NodeID `toml:"id" json:"id"`
	Name          string `toml:"name" json:"name"`
	FailureDomain string `toml:"failure_domain" json:"failure_domain"`
	PeerAddress   string `toml:"peer_address" json:"peer_address"`
	GRPCAddress   string `toml:"grpc_address" json:"grpc_address"`
	HTTPAddress   string `toml:"http_address" json:"http_address"`
	// PredecessorName is that of the node that this one has replaced. It needs format.Version5.
	PredecessorName string `toml:"predecessor,omitempty" json:"predecessor,omitempty"`
}

// GetClusterVersion returns the latest version whose formats a node may write
// and send. A peer may have learned of a later one, so a node reads them all.
func (w *World) GetClusterVersion() format.Version { return max(w.ClusterVersion, format.Version1) }

// WithClusterVersion returns the same version of the topology with a cluster
// version of at least version. The two advance independently.
func (w *World) WithClusterVersion(version format.Version) *World {
	if version <= w.GetClusterVersion() {
		return w
	}
	raised := *w
	raised.ClusterVersion = version
	return &raised
}

// FindNode returns the node with the given ID, which may be departing, and its cell, or
// two nils. It scans the world; callers on a request path cache the result.
func (w *World) FindNode(id NodeID) (*Node, *Cell) {
	for cellIndex := range w.Cells {
		cell := &w.Cells[cellIndex]
		for _, nodes := range [...][]Node{cell.Nodes, cell.DepartingNodes} {
			for nodeIndex := range nodes {
				if nodes[nodeIndex].ID == id {
					return &nodes[nodeIndex], cell
				}
			}
		}
	}
	return nil, nil
}

// FindShardCell returns the cell that shard is assigned to, or nil. It scans
// the world; callers on a request path cache the result.
func (w *World) FindShardCell(shard ShardID) *Cell {
	for index := range w.Cells {
		if slices.Contains(w.Cells[index].Shards, shard) {
			return &w.Cells[index]
		}
	}
	return nil
}

// FindCellByName returns the cell with the given name, or nil.
func (w *World) FindCellByName(name string) *Cell {
	for index := range w.Cells {
		if w.Cells[index].Name == name {
			return &w.Cells[index]
		}
	}
	return nil
}

// FindNodeByName returns the node with the given name and its cell, or two nils.
func (w *World) FindNodeByName(name string) (*Node, *Cell) {
	for _, node := range w.ListPeers() {
		if node.Name == name {
			return w.FindNode(node.ID)
		}
	}
	return nil, nil
}

// ListNodes returns every node but the departing ones, in the order of the cells.
func (w *World) ListNodes() []Node {
	var nodes []Node
	for index := range w.Cells {
		nodes = append(nodes, w.Cells[index].Nodes...)
	}
	return nodes
}

// ListRegionNodes returns the nodes of one region, in the order of the cells.
func (w *World) ListRegionNodes(region RegionID) []Node {
	var nodes []Node
	for index := range w.Cells {
		if w.Cells[index].Region == region {
			nodes = append(nodes, w.Cells[index].Nodes...)
		}
	}
	return nodes
}

// Clone returns a deep copy that the caller may change.
func (w *World) Clone() *World {
	clone := *w
	clone.Regions, clone.Cells = slices.Clone(w.Regions), slices.Clone(w.Cells)
	for index := range clone.Cells {
		cell := &clone.Cells[index]
		cell.Shards, cell.Nodes, cell.DepartingNodes = slices.Clone(cell.Shards), slices.Clone(cell.Nodes), slices.Clone(cell.DepartingNodes)
	}
	return &clone
}

// ResolveNode is FindNodeByName for user input: its error lists valid names.
func (w *World) ResolveNode(name string) (*Node, *Cell, error) {
	if node, cell := w.FindNodeByName(name); node != nil {
		return node, cell, nil
	}
	return nil, nil, fmt.Errorf("node %q does not exist; names look like %q, and `sunreach status` lists them",
		name, w.Cells[0].Nodes[0].Name)
}
