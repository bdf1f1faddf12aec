package topology

import (
	"fmt"
	"slices"
)

// ReplaceCells returns the next version, in which every node of the named cells is new. machines has one
// element for each of those, in the cells' order. Without any, the new nodes have the old ones' addresses.
// moves are part of the same version.
func (w *World) ReplaceCells(names []string, machines []Machine, moves ...Move) (*World, error) {
	return w.deriveVersion(func(next *World) error {
		nodeCount := 0
		for index, name := range names {
			cell, err := next.ResolveCell(name)
			if err != nil {
				return err
			} else if slices.Index(names, name) != index {
				return fmt.Errorf("cell %q is named twice", name)
			}
			cell.DepartingNodes = nil
			for nodeIndex := range cell.Nodes {
				node, name := &cell.Nodes[nodeIndex], cell.formatReplacementName(next.LastNodeID+1)
				if nodeCount++; nodeCount <= len(machines) {
					*node = next.allocateNode(name, machines[nodeCount-1])
				} else {
					next.LastNodeID++
					node.ID, node.Name = next.LastNodeID, name
				}
			}
		}
		if len(machines) != 0 && len(machines) != nodeCount {
			return fmt.Errorf("the cells %v have %d nodes, but there are %d machines", names, nodeCount, len(machines))
		}
		for _, move := range moves {
			if err := next.applyMove(move); err != nil {
				return err
			}
		}
		return nil
	})
}
