package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/process/node"
)

// All replicas of a new shard must start with the same members and catalog. So the world directory keeps
// both, the region's genesis, from before the topology names the region until its last node's directory is complete.

func (d Directory) getGenesisPath(name string) string {
	return filepath.Join(string(d), "added-region", name)
}

// loadGenesisWorld returns the topology that added the last region of recorded, or nil if no directory of that region is incomplete.
func (d Directory) loadGenesisWorld(recorded *topology.World) (*topology.World, error) {
	genesis, err := topology.LoadWorld(d.getGenesisPath("world.toml"))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !slices.Equal(genesis.Regions, recorded.Regions) {
		return nil, nil // A command that was killed before it recorded the region has left a file that says nothing.
	}
	return genesis, err
}

// listGenesisNodes returns the first nodes of the region that genesis has added. genesis may be nil.
func listGenesisNodes(genesis *topology.World) []topology.Node {
	if genesis == nil {
		return nil
	}
	return genesis.ListRegionNodes(topology.RegionID(len(genesis.Regions) - 1))
}

// ListStartedRegions returns the regions whose nodes may have run. Those of an added one cannot before it has its initial catalog, which needs every earlier shard.
func (e *Editor) ListStartedRegions() (topology.Layout, error) {
	genesis, err := e.directory.loadGenesisWorld(e.world)
	if err != nil || genesis == nil {
		return e.world.Regions, err
	}
	if _, err = os.Stat(e.directory.getGenesisPath("catalog")); errors.Is(err, fs.ErrNotExist) {
		return e.world.Regions[:len(e.world.Regions)-1], nil
	}
	return e.world.Regions, err
}

// AddRegion adds a region, writes the directories of its nodes, and returns those. The caller starts them.
func (e *Editor) AddRegion(ctx context.Context, specification topology.RegionSpecification) ([]topology.Node, error) {
	region, exists := e.world.Regions.FindRegion(specification.Name)
	if exists {
		if err := e.checkRepeatedRegion(region, specification); err != nil {
			return nil, err
		}
	} else {
		region = topology.RegionID(len(e.world.Regions))
		if err := e.commitRegion(ctx, specification); err != nil {
			return nil, err
		}
	}
	genesis, err := e.directory.loadGenesisWorld(e.world)
	if err == nil && genesis != nil && int(region) == len(genesis.Regions)-1 {
		err = e.bootstrapRegion(ctx, genesis)
	}
	return e.world.ListRegionNodes(region), err
}

// checkRepeatedRegion returns an error unless an earlier command may have added region with specification.
func (e *Editor) checkRepeatedRegion(region topology.RegionID, specification topology.RegionSpecification) error {
	existing := e.world.Regions[region]
	hasMachine := slices.ContainsFunc(specification.Machines, func(machine topology.Machine) bool {
		_, cell := e.findMachine(machine)
		return cell != nil && cell.Region == region
	})
	if !existing.IsAdded || !hasMachine || specification.MaxCellCount > existing.ShardCount || specification.ShardCount != 0 && specification.ShardCount != existing.ShardCount {
		return fmt.Errorf("region %q exists already, with shard_count=%d and the machines that `sunreach topology show` lists; "+
			"`sunreach topology add-cell` adds machines to it, and `sunreach restore --region %[1]s=MACHINES` replaces machines that have never started", existing.Name, existing.ShardCount)
	}
	return nil
}

func (e *Editor) commitRegion(ctx context.Context, specification topology.RegionSpecification) error {
	if err := checkRegionAdditionVersion(e.world); err != nil {
		return err
	}
	next, err := e.world.AddRegion(specification)
	if err != nil {
		return err
	}
	if err := e.directory.recordObsoleteArchiveLocations(ctx); err != nil {
		e.reportProgress(fmt.Sprintf("warning: a previous location of the archive may be named again for one retention: %v", err))
	}
	// A region cannot be removed, and would stay unusable for as long as one shard is down. So nothing slow follows this check.
	status := e.client.GetBriefStatus(ctx, e.world)
	if err := cmp.Or(status.CheckRegionsJoined(), status.CheckMajorities()); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return fmt.Errorf("every shard must run, and the previous region must have joined, but %w; see `sunreach status`", err)
	}
	if err := errors.Join(os.RemoveAll(e.directory.getGenesisPath("")), durable.CreateDirectory(e.directory.getGenesisPath(""))); err != nil {
		return err
	}
	if err := topology.SaveWorld(e.directory.getGenesisPath("world.toml"), next); err != nil {
		return err
	}
	return e.commitWorld(ctx, next)
}

// bootstrapRegion completes the directories of the nodes of genesis. It skips one that has a topology file or has been moved: that node may have run.
func (e *Editor) bootstrapRegion(ctx context.Context, genesis *topology.World) error {
	initialCatalog, err := e.loadGenesisCatalog(ctx, topology.RegionID(len(genesis.Regions)-1))
	if err != nil {
		return err
	}
	for _, member := range listGenesisNodes(genesis) {
		if !e.directory.LacksTopology(member) {
			continue
		}
		config, err := node.LoadConfig(e.directory.GetConfigPath(member.Name))
		if err == nil {
			err = e.directory.copyRevocations(member)
		}
		if err == nil {
			err = node.Bootstrap(config, genesis, initialCatalog)
		}
		if err == nil || errors.Is(err, replication.ErrAlreadyBootstrapped) {
			err = topology.SaveWorld(config.WorldFile, e.world)
		}
		if err != nil {
			return fmt.Errorf("node %s: %w", member.Name, err)
		}
	}
	return os.RemoveAll(e.directory.getGenesisPath(""))
}

// loadGenesisCatalog returns the catalog that an earlier run has recorded, or else fetches and records one.
func (e *Editor) loadGenesisCatalog(ctx context.Context, region topology.RegionID) (*catalog.Catalog, error) {
	path := e.directory.getGenesisPath("catalog")
	if encoded, err := os.ReadFile(path); err == nil {
		return catalog.Decode(encoded)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	fetched, err := e.client.WaitForInitialCatalog(ctx, e.world, region, e.reportProgress)
	if err != nil {
		return nil, err
	}
	return fetched, durable.WriteFile(path, fetched.Append(nil), 0o600)
}
