package peer

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// getFrameSuffix returns the last bytes of each frame of records that a node with world sends.
func getFrameSuffix(world *topology.World) []byte {
	if regionCount := len(world.Regions); world.Regions[regionCount-1].IsAdded && world.GetClusterVersion() >= format.Version5 {
		return []byte{byte(regionCount), FrameRecordsWithRegionCount}
	}
	return []byte{FrameRecords}
}
