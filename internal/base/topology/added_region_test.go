package topology

import (
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
)

func newRegionSpecification(name string) RegionSpecification {
	return RegionSpecification{Name: name, Machines: []Machine{{Host: name + "1"}, {Host: name + "2"}, {Host: name + "3"}}}
}

func TestAddedRegionsChangeNoOwner(t *testing.T) {
	t.Parallel()
	initial, err := BuildWorld([]RegionSpecification{newRegionSpecification("east"), newRegionSpecification("west")})
	if err != nil {
		t.Fatal(err)
	}
	world := initial
	for len(world.Regions) < MaxRegionCount {
		next, err := world.AddRegion(newRegionSpecification(fmt.Sprintf("added%d-", len(world.Regions))))
		if err != nil {
			t.Fatal(err)
		}
		if err := world.ValidateSuccessor(next); err != nil {
			t.Fatal(err)
		}
		world = next
	}
	for index := range 100 {
		if asset := fmt.Sprint("ore", index); world.GetShardMap().GetBookID(asset, "gold") != initial.GetShardMap().GetBookID(asset, "gold") {
			t.Errorf("the book of asset=%s has moved", asset)
		}
	}
	if _, err := world.AddRegion(newRegionSpecification("excess")); err == nil {
		t.Errorf("region %d was accepted", MaxRegionCount+1)
	}
	shrunk := world.RemoveLastRegion()
	if shrunk.Version++; world.ValidateSuccessor(shrunk) == nil {
		t.Error("a successor without a region was accepted")
	}
	initial.ClusterVersion = format.Version3
	if _, err := initial.AddRegion(newRegionSpecification("early")); err == nil {
		t.Error("a region was added before the finalization")
	}
}
