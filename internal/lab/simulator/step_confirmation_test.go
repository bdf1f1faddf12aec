package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestMinorityOfRegionsHoldsItsStepDuringACut(t *testing.T) {
	t.Parallel()
	const steppedMachineCount = 6
	for name, regions := range map[string][]topology.RegionSpecification{
		"one region of two cells": {newRegion(0, 6, 2), newRegion(1, 3, 1)},
		"two regions of four":     {newRegion(0, 3, 1), newRegion(1, 3, 1), newRegion(2, 3, 1), newRegion(3, 3, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reportFailures(t, runScript(Options{}, func(source) []topology.RegionSpecification { return regions }, func(world *simulation) {
				s := newFirstAndLastShardScript(world)
				stepped, others := s.machines[:steppedMachineCount], s.machines[steppedMachineCount:]
				setClockOffsets(stepped, fastClockOffset)
				s.runFor(hlc.StepDelay - 5*time.Second)
				heal := s.network.cutLinks(stepped, others, false)
				s.runFor(15 * time.Second)
				heal()
				s.awaitRecovery()
				s.requireTrueTime(s.sender)
				s.requireTrueTime(s.receiver)
				setClockOffsets(stepped, 0)
			}).Failures)
		})
	}
}

func TestRollingRestartKeepsAShortStepHeld(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][3]time.Duration{
		{fastClockOffset, fastClockOffset, fastClockOffset},
		{-fastClockOffset, -fastClockOffset, -fastClockOffset},
		{3 * time.Second, 3 * time.Second, 3 * time.Second},
		{120 * time.Second, 121 * time.Second, 122 * time.Second},
		{-120 * time.Second, -60 * time.Second, 0},
		{30 * time.Second, 120 * time.Second, -60 * time.Second},
	} {
		t.Run(fmt.Sprint("offsets=", offsets), func(t *testing.T) {
			t.Parallel()
			runDateCasesWithRegions(t, 2, latestVersion, func(_ *testing.T, s *script) {
				cell := s.machines[:3]
				for index, offset := range offsets {
					setClockOffsets(cell[index:index+1], offset)
				}
				s.runFor(5 * time.Second)
				for index := range cell {
					s.restartAfterDowntime(cell[index:index+1], 0, func() {})
					s.awaitRecovery()
					s.runFor(3 * time.Second)
					s.requireTrueTime(s.sender)
				}
				s.requireLastingTrueTime()
				setClockOffsets(cell, 0)
			})
		})
	}
}
