package provision

import (
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestSeedAddressesAreThoseOfTwoCellsOfEachRegion(t *testing.T) {
	var world topology.World
	for index, region := range []topology.RegionID{0, 0, 1, 0, 1, 1, 2} {
		world.Cells = append(world.Cells, topology.Cell{Region: region, Nodes: []topology.Node{{GRPCAddress: string(rune('a' + index))}}})
	}
	if addresses, expected := listSeedAddresses(&world), []string{"a", "b", "c", "e", "g"}; !slices.Equal(addresses, expected) {
		t.Errorf("addresses = %q, expected %q", addresses, expected)
	}
}
