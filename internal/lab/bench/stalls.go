package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/sulvane/sunreach/internal/lab/scenario"
)

// runStalls injects the scenario's stalls. They start no exemption, and none waits for the recovery from an earlier one.
func (f *faultRunner) runStalls(ctx context.Context) error {
	region, _ := f.target.world.Regions.FindRegion(cmp.Or(f.scenario.Stalls.Region, f.scenario.World.FindLargestRegion()))
	var nodeNames []string
	for _, node := range f.target.world.ListRegionNodes(region) {
		nodeNames = append(nodeNames, node.Name)
	}
	for _, stall := range f.scenario.DrawStalls(rand.New(rand.NewPCG(f.Seed, 1<<61)), nodeNames) {
		if !f.clock.SleepUntil(ctx, stall.At.Duration) {
			return nil
		}
		if err := f.injectStall(ctx, stall); err != nil {
			return fmt.Errorf("stall of %s: %w", stall.Node, err)
		}
	}
	return nil
}

func (f *faultRunner) injectStall(ctx context.Context, stall scenario.Fault) error {
	fault := &activeFault{Fault: stall, targetName: stall.Node}
	if err := f.selectNodes(fault); err != nil {
		return err
	}
	start := f.clock.Now()
	f.printf("%6.1fs  fault: stall %s for %d ms", start.Seconds(), stall.Node, stall.Duration.Milliseconds())
	if err := f.pauseNode(ctx, fault, start+stall.Duration.Duration); err != nil {
		return err
	}
	f.addReport(fault, start, f.clock.Now())
	return nil
}
