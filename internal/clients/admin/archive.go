package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// maxArchiveLagMilliseconds is the lag above which a node gets a notice.
const maxArchiveLagMilliseconds = 10_000

// addArchiveStatus adds notices instead of problems, because no request or restart depends on the archive.
func (s *WorldStatus) addArchiveStatus() {
	var namesWithoutArchive, previousLocations []string
	for _, node := range s.Nodes {
		if message := node.Status.GetArchiveSettingsError(); message != "" {
			s.Notices = append(s.Notices, fmt.Sprintf("node %s ignores its archive settings: %s", node.Name, message))
		}
		status := node.Status.GetArchive()
		if status == nil {
			if node.Status != nil {
				namesWithoutArchive = append(namesWithoutArchive, node.Name)
			}
			continue
		}
		if s.ArchiveLagMilliseconds == nil || status.LagMs > *s.ArchiveLagMilliseconds {
			s.ArchiveLagMilliseconds = &status.LagMs
		}
		if status.LagMs > maxArchiveLagMilliseconds {
			s.Notices = append(s.Notices, fmt.Sprintf("the archive is %.0f s behind node %s: %s", status.LagMs/1e3, node.Name, cmp.Or(status.LastError, "an upload is in progress")))
		}
		if status.UnrestorableShardCount > 0 {
			s.Notices = append(s.Notices, fmt.Sprintf("the archive cannot restore the latest state of %d shards that node %s leads, until their checkpoints are uploaded: %s",
				status.UnrestorableShardCount, node.Name, cmp.Or(status.LastError, "an upload is in progress")))
		}
		previousLocations = append(previousLocations, status.PreviousLocations...)
		if status.PruningError != "" {
			s.Notices = append(s.Notices, fmt.Sprintf("node %s could not prune the archive, and tries again after the checkpoint interval: %s", node.Name, status.PruningError))
		}
		if status.LastLoss != "" {
			s.Notices = append(s.Notices, fmt.Sprintf("node %s has found %d losses in the archive, and `sunreach archive show` lists the gaps; the last %s", node.Name, status.LossCount, status.LastLoss))
		}
	}
	if slices.Sort(previousLocations); len(previousLocations) > 0 {
		s.Notices = append(s.Notices, fmt.Sprintf("restores still need the archive's previous locations %q, and any other that `sunreach archive show` lists; "+
			"if a cell has been lost since the change, repeat `sunreach archive enable`, which ends this one retention later", slices.Compact(previousLocations)))
	}
	if groups := s.groupNodesByArchive(); len(groups) > 1 {
		s.Notices = append(s.Notices, fmt.Sprintf("these groups of nodes upload to different archives, none of which is complete: %v; copy the current archive.toml to all", groups))
	}
	if s.ArchiveLagMilliseconds != nil && len(namesWithoutArchive) > 0 {
		s.Notices = append(s.Notices, fmt.Sprintf("the nodes %v do not archive the shards that they lead; copy the current archive.toml to them", namesWithoutArchive))
	}
}

// groupNodesByArchive returns the names of the nodes that report each location.
func (s *WorldStatus) groupNodesByArchive() [][]string {
	namesByLocation := map[string][]string{}
	for _, node := range s.Nodes {
		if id := node.Status.GetArchive().GetLocationId(); id != "" {
			namesByLocation[id] = append(namesByLocation[id], node.Name)
		}
	}
	return slices.SortedFunc(maps.Values(namesByLocation), slices.Compare)
}

func (s *WorldStatus) usesStandbys() bool {
	return slices.ContainsFunc(s.Nodes, func(node NodeReport) bool { return node.Status.GetStandby().GetEnabled() })
}

// CanRestoreCell reports whether the world uses standbys, and has a shard outside cell.
func (s *WorldStatus) CanRestoreCell(cell *topology.Cell) bool {
	return s.usesStandbys() && len(cell.Shards) < len(s.World.Regions.ListShards())
}

// describeCellRestore returns a sentence that begins with condition and advises the restore of cell, or "" unless CanRestoreCell.
func (s *WorldStatus) describeCellRestore(cell *topology.Cell, condition string) string {
	if !s.CanRestoreCell(cell) {
		return ""
	}
	return fmt.Sprintf(". %s, stop the cell's nodes and run `sunreach restore --cell %s`, which keeps the archived writes and rolls no other cell back", condition, cell.Name)
}

func (s *WorldStatus) addProtection() {
	if !s.usesStandbys() {
		return
	}
	noticeCount := len(s.Notices)
	for _, node := range s.Nodes {
		if node.Status != nil && !node.Status.GetStandby().GetEnabled() {
			s.Notices = append(s.Notices, fmt.Sprintf("node %s uses no standbys; copy the current archive.toml to it", node.Name))
		}
		if node.Status.GetArchive().GetLacksCheckpoint() {
			s.Notices = append(s.Notices, fmt.Sprintf("node %s cannot confirm that the archive has a checkpoint of each shard that it leads: %s",
				node.Name, cmp.Or(node.Status.GetArchive().GetLastError(), "an upload is in progress")))
		}
		for _, gate := range node.Status.GetStandby().GetGates() {
			if !gate.Protected {
				s.Notices = append(s.Notices, fmt.Sprintf("messages from node %s to region %s have bypassed their standby, node_id=%d", node.Name, gate.Region, gate.StandbyNodeId))
			}
		}
	}
	s.IsProtected = new(len(s.Notices) == noticeCount && len(s.groupNodesByArchive()) <= 1)
}
