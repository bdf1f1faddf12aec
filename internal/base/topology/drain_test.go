package topology

import (
	"fmt"
	"testing"
)

func TestDrainRefillsADrainedCellOnlyIfThereIsNoOther(t *testing.T) {
	var machines []Machine
	for index := range 9 {
		machines = append(machines, Machine{Host: fmt.Sprint("host", index)})
	}
	world, err := BuildWorld([]RegionSpecification{{Name: "europe", Machines: machines}})
	for _, step := range []struct{ cell, expectedCounts string }{{"europe-2", "9 0 9"}, {"europe-3", "18 0 0"}, {"europe-1", "0 18 0"}} {
		for move := new(Move); err == nil && move != nil; {
			if move, err = world.PlanDrain(step.cell); move != nil {
				world, err = world.MoveShard(*move)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		if counts := fmt.Sprint(len(world.Cells[0].Shards), len(world.Cells[1].Shards), len(world.Cells[2].Shards)); counts != step.expectedCounts {
			t.Fatalf("after draining %s the cells have %s shards, expected %s", step.cell, counts, step.expectedCounts)
		}
	}
}
