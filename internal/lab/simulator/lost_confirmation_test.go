package simulator

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// The slow node has the median of three clocks of five, and then only its own.
func TestEstimatedTimeDoesNotGoBackWhenItsMajorityIsLost(t *testing.T) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification { return []topology.RegionSpecification{newRegion(0, 5, 5)} }
	reportFailures(t, runScript(Options{}, getRegions, func(world *simulation) {
		s := &script{faultInjector: newFaultInjector(world), requests: &workload{simulation: world}}
		cell := s.getCell()
		cell[0].killProcess()
		s.runFor(25 * time.Second)
		cell[3].killProcess()
		cell[4].killProcess()
		cell[0].clockOffset = -time.Minute
		cell[0].startProcess()
		s.runFor(2 * time.Second)
		confirmed, wasConfirmed := cell[0].getRequestTime()
		cell[1].killProcess()
		cell[2].killProcess()
		s.runFor(3 * time.Second)
		if estimate, isConfirmed := cell[0].getRequestTime(); !wasConfirmed || !isConfirmed || estimate.Sub(confirmed) < 2*time.Second {
			t.Errorf("the time advanced by %v in 3 s, from is_confirmed=%t to %t", estimate.Sub(confirmed), wasConfirmed, isConfirmed)
		}
		cell[0].clockOffset = 0
		for _, member := range cell[1:] {
			member.startProcess()
		}
		s.awaitRecovery()
	}).Failures)
}
