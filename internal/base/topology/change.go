package topology

import (
	"fmt"
	"slices"
	"strings"
)

// Each change returns the next version of the world and leaves the receiver unchanged.

func (w *World) deriveVersion(change func(next *World) error) (*World, error) {
	next := w.Clone()
	next.Version++
	if err := change(next); err != nil {
		return nil, err
	}
	if err := next.Validate(); err != nil {
		return nil, err
	}
	return next, nil
}

// ResolveCell is FindCellByName for user input.
func (w *World) ResolveCell(name string) (*Cell, error) {
	if cell := w.FindCellByName(name); cell != nil {
		return cell, nil
	}
	return nil, fmt.Errorf("cell %q does not exist; names look like %q", name, w.Cells[0].Name)
}

// ResolveRegion is FindRegion for user input.
func (l Layout) ResolveRegion(name string) (RegionID, error) {
	if region, found := l.FindRegion(name); found {
		return region, nil
	}
	var names []string
	for _, region := range l {
		names = append(names, region.Name)
	}
	return 0, fmt.Errorf("region %q does not exist; the regions are %s", name, strings.Join(names, ", "))
}

// AddCell appends a cell without shards.
func (w *World) AddCell(region RegionID, machines []Machine) (*World, error) {
	return w.deriveVersion(func(next *World) error {
		next.appendCell(region, machines)
		return nil
	})
}

// AddRegion appends a region with its cells and shards.
func (w *World) AddRegion(region RegionSpecification) (*World, error) {
	return w.deriveVersion(func(next *World) error { return next.appendRegion(region, true) })
}

// RemoveLastRegion returns the same version without its last region, for a restore to a time before that was added.
func (w *World) RemoveLastRegion() *World {
	earlier := w.Clone()
	earlier.Regions = earlier.Regions[:len(w.Regions)-1]
	earlier.Cells = slices.DeleteFunc(earlier.Cells, func(cell Cell) bool { return int(cell.Region) == len(earlier.Regions) })
	return earlier
}

// RemoveCell removes a cell that has no shards.
func (w *World) RemoveCell(name string) (*World, error) {
	return w.deriveVersion(func(next *World) error {
		cell, err := next.ResolveCell(name)
		if err != nil {
			return err
		}
		if len(cell.Shards) > 0 {
			return fmt.Errorf("cell %q still has %d shards", name, len(cell.Shards))
		}
		next.Cells = slices.DeleteFunc(next.Cells, func(candidate Cell) bool { return candidate.Name == name })
		return nil
	})
}

// ReplaceNode gives a node's position in its cell to a new node, with a new ID
// and name. The machine's failure domain defaults to that of the old node.
func (w *World) ReplaceNode(name string, machine Machine) (*World, error) {
	return w.deriveVersion(func(next *World) error {
		node, cell, err := next.ResolveNode(name)
		if err != nil {
			return err
		}
		if next.IsDeparting(node.ID) {
			return fmt.Errorf("node %q is already replaced", name)
		}
		if machine.FailureDomain == "" {
			machine.FailureDomain = node.FailureDomain
		}
		*node = next.allocateNode(cell.formatReplacementName(next.LastNodeID+1), machine)
		next.recordPredecessor(node, name)
		return nil
	})
}

func (c *Cell) formatReplacementName(id NodeID) string { return fmt.Sprintf("%s-n%d", c.Name, id) }

// MayBeSuccessor reports whether ReplaceNode gave the position of replacedName to the cell's node. Without a record of that,
// as after the successor's own replacement, it accepts any replacement in the cell that is not known to succeed an original node.
func (c *Cell) MayBeSuccessor(node *Node, replacedName string) bool {
	if node.PredecessorName == replacedName {
		return true
	}
	if slices.ContainsFunc(c.Nodes, func(other Node) bool { return other.PredecessorName == replacedName }) ||
		node.PredecessorName != "" && !strings.HasPrefix(node.PredecessorName, c.Name+"-n") {
		return false
	}
	suffix, hasPrefix := strings.CutPrefix(replacedName, c.Name+"-")
	return hasPrefix && !strings.Contains(suffix, "-") && node.Name == c.formatReplacementName(node.ID)
}

// FindLatestSuccessor returns the node with LastNodeID if ReplaceNode added it, and otherwise nil.
// That node may have read w from its own directory, so its copy does not prove that w was published.
func (w *World) FindLatestSuccessor() *Node {
	if node, cell := w.FindNode(w.LastNodeID); node != nil && node.Name == cell.formatReplacementName(node.ID) {
		return node
	}
	return nil
}

// Move assigns one shard to another cell of its region.
type Move struct {
	Shard ShardID
	// Cell is the name of the destination.
	Cell string
	// IsDrain means that the source is being emptied.
	IsDrain bool
}

// MoveShard applies move.
func (w *World) MoveShard(move Move) (*World, error) {
	return w.deriveVersion(func(next *World) error { return next.applyMove(move) })
}

func (w *World) applyMove(move Move) error {
	destination, err := w.ResolveCell(move.Cell)
	if err != nil {
		return err
	}
	source := w.FindShardCell(move.Shard)
	if source == nil {
		return fmt.Errorf("shard %s does not exist", move.Shard)
	}
	source.Shards = slices.DeleteFunc(source.Shards, func(shard ShardID) bool { return shard == move.Shard })
	destination.Shards = append(destination.Shards, move.Shard)
	slices.Sort(destination.Shards)
	source.IsDrained = source.IsDrained || move.IsDrain
	destination.IsDrained = false
	return nil
}

// listRegionCells returns the region's cells in ascending order of shard count.
func (w *World) listRegionCells(region RegionID) []Cell {
	cells := slices.DeleteFunc(slices.Clone(w.Cells), func(cell Cell) bool { return cell.Region != region })
	slices.SortStableFunc(cells, func(a, b Cell) int { return len(a.Shards) - len(b.Shards) })
	return cells
}

// PlanRebalance returns the next move that evens out the shard counts of a
// region's cells, or nil if they differ by at most one.
func (w *World) PlanRebalance(region RegionID) *Move {
	cells := w.listRegionCells(region)
	smallest, largest := cells[0], cells[len(cells)-1]
	if len(largest.Shards)-len(smallest.Shards) <= 1 {
		return nil
	}
	return &Move{Shard: largest.Shards[len(largest.Shards)-1], Cell: smallest.Name}
}

// PlanDrain returns the next move that empties a cell, or nil if it is empty. It refills a drained cell only if there is no other.
func (w *World) PlanDrain(name string) (*Move, error) {
	cell, err := w.ResolveCell(name)
	if err != nil || len(cell.Shards) == 0 {
		return nil, err
	}
	destinations := slices.DeleteFunc(w.listRegionCells(cell.Region), func(other Cell) bool { return other.Name == name })
	if len(destinations) > 0 {
		index := max(0, slices.IndexFunc(destinations, func(other Cell) bool { return !other.IsDrained }))
		return &Move{Shard: cell.Shards[0], Cell: destinations[index].Name, IsDrain: true}, nil
	}
	return nil, fmt.Errorf("cell %q is the only cell of region %q", name, w.Regions[cell.Region].Name)
}
