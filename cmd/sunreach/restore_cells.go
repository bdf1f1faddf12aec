package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/operator/recovery"
)

// restoreCells restores cells of the running world of the directory.
func (c *restoreCommand) restoreCells(ctx context.Context) error {
	if len(c.Cells)+len(c.Regions) == 0 {
		return errors.New("name a backup or an archive.toml to restore a whole world, or pass --cell or --region")
	} else if c.Time != nil || c.VerifyOnly || c.Machines != "" || c.ReplicaCount != 0 {
		return errors.New("--time, --verify-only, --machines and --replica-count need a backup or an archive.toml")
	}
	return c.editTopology(ctx, func(editor *provision.Editor) error {
		world := editor.GetWorld()
		names, machines, err := c.listLostCells(world)
		if err != nil {
			return err
		}
		result, err := recovery.RestoreCells(ctx, editor, names, machines, printProgress)
		if err != nil {
			return err
		}
		printCuts(world.Regions, result.Cuts)
		printNodeDirectories(c.Directory, result.Nodes)
		return nil
	})
}

// printCuts prints a line for each timestamp of cuts, in ascending order, with how much of the archive it omits.
func printCuts(layout topology.Layout, cuts []recovery.ShardCut) {
	names, discarded := map[hlc.Timestamp][]string{}, map[hlc.Timestamp]time.Duration{}
	for _, cut := range cuts {
		names[cut.Timestamp] = append(names[cut.Timestamp], layout.FormatShard(cut.Shard))
		discarded[cut.Timestamp] = max(discarded[cut.Timestamp], cut.ArchivedEnd.Sub(cut.Timestamp))
	}
	for _, timestamp := range slices.Sorted(maps.Keys(names)) {
		fmt.Fprintf(standardOutput, "Restored %s as of %s. Later writes are lost, including up to %v of archived log: repeat them with the same keys.\n",
			strings.Join(names[timestamp], ", "), formatArchiveTime(timestamp), discarded[timestamp])
	}
}

// listLostCells returns the cells that the flags name, and their new machines.
func (c *restoreCommand) listLostCells(world *topology.World) (names []string, machines []topology.Machine, err error) {
	namedMachineCount := 0
	for index, text := range slices.Concat(c.Cells, c.Regions) {
		parsed := topology.RegionSpecification{Name: text}
		if strings.Contains(text, "=") {
			if parsed, err = parseRegion(text); err != nil {
				return nil, nil, fmt.Errorf("%q: %w", text, err)
			}
			namedMachineCount++
		}
		cells, err := resolveCells(world, parsed.Name, index < len(c.Cells))
		if err != nil {
			return nil, nil, err
		}
		nodeCount := 0
		for _, cell := range cells {
			names, nodeCount = append(names, cell.Name), nodeCount+len(cell.Nodes)
		}
		if machines = append(machines, parsed.Machines...); len(parsed.Machines) != 0 && len(parsed.Machines) != nodeCount {
			return nil, nil, fmt.Errorf("%s has %d nodes, but %q names %d machines", parsed.Name, nodeCount, text, len(parsed.Machines))
		}
	}
	if namedMachineCount != 0 && namedMachineCount != len(c.Cells)+len(c.Regions) {
		return nil, nil, errors.New("name the machines of every --cell and --region, or of none")
	}
	return names, machines, nil
}

// resolveCells returns the cell of the given name, or the cells of that region.
func resolveCells(world *topology.World, name string, isCell bool) ([]topology.Cell, error) {
	if isCell {
		cell, err := world.ResolveCell(name)
		if err != nil {
			return nil, err
		}
		return []topology.Cell{*cell}, nil
	}
	region, err := world.Regions.ResolveRegion(name)
	return slices.DeleteFunc(slices.Clone(world.Cells), func(cell topology.Cell) bool { return cell.Region != region }), err
}
