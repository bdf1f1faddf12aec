package provision

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// checkRegionAdditionVersion requires the version from which a node that has missed an added region finds that out from any answer.
func checkRegionAdditionVersion(world *topology.World) error {
	if version := world.GetClusterVersion(); version < format.Version5 {
		return fmt.Errorf("adding a region needs cluster version %d, but the world has %d; run `sunreach upgrade finalize`", format.Version5, version)
	}
	return nil
}
