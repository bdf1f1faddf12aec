package simulator

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// shiftRegionClocks moves every clock of region by step, for the rest of the run. It reports false for the
// last region, whose right clocks carry the timestamps of slow regions to the final audit's cut.
func (f *faultInjector) shiftRegionClocks(region topology.RegionID, step time.Duration) bool {
	if int(region) == len(f.world.Regions)-1 {
		return false
	}
	for _, member := range f.listMachines(func(member *machine) bool { return member.region == region }) {
		member.clockOffset += step
	}
	f.regionClockOffsets[region] += step
	f.cellClockLead = max(f.cellClockLead, f.regionClockOffsets[region])
	f.observer.RecordClockOffset(region, f.regionClockOffsets[region])
	return true
}

// stepRegionClocks is a step that every node follows at once.
func (f *faultInjector) stepRegionClocks(target *machine) func() {
	if !f.shiftRegionClocks(target.region, f.random.drawDuration(-450*time.Millisecond, 450*time.Millisecond)) {
		return nil
	}
	return func() {}
}

// restartWithWrongClocks stops a region, whose clocks are then off by seconds. Slow ones may hide the downtime.
func (f *faultInjector) restartWithWrongClocks(target *machine) func() {
	members := f.listMachines(func(member *machine) bool { return member.region == target.region })
	for _, member := range members {
		member.killProcess()
	}
	f.shiftRegionClocks(target.region, f.random.drawDuration(-4*time.Second, 4*time.Second))
	return func() {
		for _, member := range members {
			member.startProcess()
		}
	}
}
