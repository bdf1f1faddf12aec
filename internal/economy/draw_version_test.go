package economy_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

// requireNewDrawVersion checks that change alters the draw field of drop id, and increases its version.
func (w *world) requireNewDrawVersion(id uint64, change func()) {
	w.t.Helper()
	previous := w.getDrop(id)
	change()
	w.requireReload()
	requireEqual(w.t, "the draw is unchanged", proto.Equal(w.getDrop(id).GetDraw(), previous.GetDraw()), false)
	requireEqual(w.t, "the version has increased", w.getDrop(id).GetVersion() > previous.GetVersion(), true)
}

func TestEndOfTradingOutageIncreasesVersionOfDraw(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 1 " + drawTerms)
	w.requireWrite("ok", operator, switchFormat, false)
	w.requireNewDrawVersion(id, func() {
		w.advanceWithEntries(3 * time.Second)
		w.requireWrite("ok", operator, switchFormat, true)
	})
}

func TestMissedTradingOutageIncreasesVersionOfDraw(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.requireWrite("ok", "south:0", createDropFormat, "stock_count: 1 "+drawTerms).Reference
	w.requireNewDrawVersion(id, func() {
		restart := w.stopRegion(2)
		for _, isEnabled := range []bool{false, true} {
			w.requireWrite("ok", operator, switchFormat, isEnabled)
			w.advanceWithEntries(2 * time.Second)
		}
		restart()
		w.restoreLinks()
		// The switch arrives in an earlier entry than the response that adds the outage.
		for previous := w.getDrop(id); w.runCycle(); previous = w.getDrop(id) {
			if current := w.getDrop(id); current.GetVersion() == previous.GetVersion() {
				requireEqual(t, "closes_at of the same version", current.GetDraw().GetClosesAt(), previous.GetDraw().GetClosesAt())
			}
		}
	})
}

func TestReportOfEntriesIncreasesVersionOfDraw(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	id := w.createDrop("stock_count: 1 " + drawTerms)
	w.enterDraw(id, westShard, 2)
	w.isolateRegion(1, true)
	w.isolateRegion(2, true)
	w.advanceWithEntries(11 * time.Second)
	w.requireNewDrawVersion(id, func() {
		w.restoreLinks()
		w.isolateRegion(2, true)
		w.runUntilIdle()
	})
	w.healNetwork()
}
