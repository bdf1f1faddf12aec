package bench

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/lab/aging"
	"github.com/sulvane/sunreach/internal/lab/scenario"
	"github.com/sulvane/sunreach/internal/process/node"
)

func isAged(world scenario.World) bool {
	return slices.ContainsFunc(world.Regions, func(region scenario.Region) bool { return region.HistoryMebibytes > 0 })
}

// newAgedBootstrap returns a cluster.Config.BootstrapNode that gives each node its region's history.
func newAgedBootstrap(described scenario.World, worldCatalog *catalog.Catalog) func(node.Config) error {
	end := time.Now()
	return func(config node.Config) error {
		world, err := config.LoadWorld()
		if err != nil {
			return err
		}
		_, cell := world.FindNode(config.NodeID)
		sizeBytes := int64(described.Regions[cell.Region].HistoryMebibytes) << 20 / int64(len(cell.Shards))
		return node.BootstrapFrom(config, world, aging.Source{Layout: world.Regions, Catalog: worldCatalog, End: end, SizeBytes: sizeBytes}.WriteShard)
	}
}
