package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/tomlfile"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/operator/provision"
)

// directoryFlag is embedded by every command that uses a world directory.
type directoryFlag struct {
	Directory provision.Directory `short:"d" env:"SUNREACH_DIRECTORY" default:"${world_directory}" placeholder:"DIR" help:"World directory (default: ${default})."`
}

// maxInitialCatalogSizeBytes bounds the encoded catalog that a world starts with.
const maxInitialCatalogSizeBytes = 32 << 20

// catalogFlag selects the catalog of a new world.
type catalogFlag struct {
	Catalog string `type:"existingfile" placeholder:"FILE" help:"Catalog of a new world (default: the built-in one)."`
}

func (f *catalogFlag) loadCatalog() (*catalog.Catalog, error) {
	if f.Catalog == "" {
		return catalog.GetDefault(), nil
	}
	assets, err := catalog.LoadFile(f.Catalog)
	if err != nil {
		return nil, err
	}
	if sizeBytes := len(assets.Append(nil)); sizeBytes > maxInitialCatalogSizeBytes {
		return nil, fmt.Errorf("catalog %s has %d bytes when encoded; the limit for a new world is %d, so add the other assets with catalog update",
			f.Catalog, sizeBytes, maxInitialCatalogSizeBytes)
	}
	return assets, nil
}

// machineFlags describe the machines of a new world.
type machineFlags struct {
	Machines     string   `type:"existingfile" xor:"machines" placeholder:"FILE" help:"TOML file that lists the regions and their machines."`
	Regions      []string `name:"region" sep:"none" xor:"machines" placeholder:"NAME=MACHINE,..." help:"A region and its machines, each HOST[:PORT][@FAILURE_DOMAIN]. Repeat for each region."`
	ReplicaCount int      `placeholder:"N" help:"Nodes per cell, 3 or 5, unless the file sets it (default: 3)."`
}

// listRegions returns nothing if no flag is set.
func (f *machineFlags) listRegions() ([]topology.RegionSpecification, error) {
	var file struct {
		Regions []topology.RegionSpecification `toml:"regions"`
	}
	if f.Machines != "" {
		if err := tomlfile.Load(f.Machines, &file); err != nil {
			return nil, err
		}
	}
	for _, text := range f.Regions {
		region, err := parseRegion(text)
		if err != nil {
			return nil, fmt.Errorf("--region=%q: %w", text, err)
		}
		file.Regions = append(file.Regions, region)
	}
	for index := range file.Regions {
		file.Regions[index].ReplicaCount = cmp.Or(file.Regions[index].ReplicaCount, f.ReplicaCount)
	}
	return file.Regions, nil
}

// layoutFlags describe the machines and shards of a new world.
type layoutFlags struct {
	machineFlags
	MaxCellCount int `placeholder:"N" help:"The number of cells that each region must be able to grow to, unless the file sets it. It cannot rise later (default: 6 times its cells)."`
	ShardCount   int `placeholder:"N" help:"Shards per region, unless the file sets it. It cannot change later (default: 6 per cell, and at least --max-cell-count)."`
}

func (f *layoutFlags) buildWorld() (*topology.World, error) {
	regions, err := f.listRegions()
	if err != nil {
		return nil, err
	}
	if len(regions) == 0 {
		return nil, errors.New("no regions: pass --region or --machines, or use `sunreach dev` for a local world")
	}
	for index := range regions {
		regions[index].ShardCount = cmp.Or(regions[index].ShardCount, f.ShardCount)
		regions[index].MaxCellCount = cmp.Or(regions[index].MaxCellCount, f.MaxCellCount)
	}
	return topology.BuildWorld(regions)
}

func parseRegion(text string) (topology.RegionSpecification, error) {
	name, machineList, hasMachines := strings.Cut(text, "=")
	region := topology.RegionSpecification{Name: name}
	if !hasMachines {
		return region, errors.New("expected NAME=MACHINE,MACHINE,MACHINE")
	}
	for machineText := range strings.SplitSeq(machineList, ",") {
		var machine topology.Machine
		if err := machine.UnmarshalText([]byte(machineText)); err != nil {
			return region, err
		}
		region.Machines = append(region.Machines, machine)
	}
	return region, nil
}

type initCommand struct {
	directoryFlag
	layoutFlags
	catalogFlag
}

func (c *initCommand) Run() error {
	world, err := c.buildWorld()
	if err != nil {
		return err
	}
	assets, err := c.loadCatalog()
	if err != nil {
		return err
	}
	if err := c.Directory.Initialize(world, provision.Options{BootstrapNode: provision.BootstrapEmpty(world, assets)}); err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "Created a world of %d regions, %d cells and %d shards.\n",
		len(world.Regions), len(world.Cells), len(world.Regions.ListShards()))
	var limits []string
	for _, region := range world.Regions {
		limits = append(limits, fmt.Sprintf("%s %d", region.Name, region.ShardCount))
	}
	fmt.Fprintf(standardOutput, "A region can never have more cells than shards: %s. For more, create the world with --max-cell-count.\n", strings.Join(limits, ", "))
	printNodeDirectories(c.Directory, world.ListNodes())
	fmt.Fprintf(standardOutput, "Check the world with: sunreach status --profile %s\n", c.Directory.GetProfilePath())
	return nil
}

func printNodeDirectories(directory provision.Directory, nodes []topology.Node) {
	fmt.Fprint(standardOutput, "Copy each directory to its machine, and run `sunreach node --config DIRECTORY/node.toml` there:\n\n")
	output := newTable("DIRECTORY", "PEER", "GRPC", "HTTP")
	for _, node := range nodes {
		output.addRow(directory.GetNodePath(node.Name), node.PeerAddress, node.GRPCAddress, node.HTTPAddress)
	}
	output.print()
}
