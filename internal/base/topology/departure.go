package topology

import (
	"fmt"
	"slices"
)

// ListPeers returns the nodes that may connect to others: the cell's own, and then the departing ones.
func (c *Cell) ListPeers() []Node {
	if len(c.DepartingNodes) == 0 {
		return c.Nodes
	}
	return slices.Concat(c.Nodes, c.DepartingNodes)
}

// ListPeers is ListNodes with the departing nodes.
func (w *World) ListPeers() (nodes []Node) {
	for index := range w.Cells {
		nodes = append(nodes, w.Cells[index].ListPeers()...)
	}
	return nodes
}

// ListRemovedPeers returns the peers that next lacks.
func (w *World) ListRemovedPeers(next *World) []Node {
	return slices.DeleteFunc(w.ListPeers(), func(node Node) bool {
		kept, _ := next.FindNode(node.ID)
		return kept != nil
	})
}

// IsDeparting reports whether the node is one of a cell's DepartingNodes.
func (w *World) IsDeparting(id NodeID) bool {
	_, cell := w.FindNode(id)
	return cell != nil && slices.ContainsFunc(cell.DepartingNodes, func(node Node) bool { return node.ID == id })
}

// ReplaceRunningNode is ReplaceNode that keeps the old node as a departing one.
func (w *World) ReplaceRunningNode(name string, machine Machine) (*World, error) {
	next, err := w.ReplaceNode(name, machine)
	if err != nil {
		return nil, err
	}
	previous, cell := w.FindNodeByName(name)
	nextCell := next.FindCellByName(cell.Name)
	nextCell.DepartingNodes = append(nextCell.DepartingNodes, *previous)
	if err := next.Validate(); err != nil {
		return nil, err
	}
	return next, nil
}

// RemoveDepartingNode removes a node that ReplaceRunningNode has kept.
func (w *World) RemoveDepartingNode(id NodeID) (*World, error) {
	return w.deriveVersion(func(next *World) error {
		if !next.IsDeparting(id) {
			return fmt.Errorf("node id=%d is not departing", id)
		}
		_, cell := next.FindNode(id)
		if cell.DepartingNodes = slices.DeleteFunc(cell.DepartingNodes, func(node Node) bool { return node.ID == id }); len(cell.DepartingNodes) == 0 {
			cell.DepartingNodes = nil // As after decoding, so that equal topologies compare equal.
		}
		return nil
	})
}
