package drop_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// requireNewDrawVersion checks that change alters the draw field of drop id, and increases its version.
func requireNewDrawVersion(w *economytest.World, id uint64, change func()) {
	w.T.Helper()
	previous := w.GetDrop(id)
	change()
	w.RequireReload()
	economytest.RequireEqual(w.T, "the draw is unchanged", proto.Equal(w.GetDrop(id).GetDraw(), previous.GetDraw()), false)
	economytest.RequireEqual(w.T, "the version has increased", w.GetDrop(id).GetVersion() > previous.GetVersion(), true)
}

func TestEndOfTradingOutageIncreasesVersionOfDraw(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 1 " + economytest.DrawTerms)
	w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, false)
	requireNewDrawVersion(w, id, func() {
		w.AdvanceWithEntries(3 * time.Second)
		w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, true)
	})
}

func TestMissedTradingOutageIncreasesVersionOfDraw(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.RequireWrite("ok", "south:0", economytest.CreateDropFormat, "stock_count: 1 "+economytest.DrawTerms).Reference
	requireNewDrawVersion(w, id, func() {
		restart := w.StopRegion(2)
		for _, isEnabled := range []bool{false, true} {
			w.RequireWrite("ok", economytest.Operator, economytest.SwitchFormat, isEnabled)
			w.AdvanceWithEntries(2 * time.Second)
		}
		restart()
		w.RestoreLinks()
		// The switch arrives in an earlier entry than the response that adds the outage.
		for previous := w.GetDrop(id); w.RunCycle(); previous = w.GetDrop(id) {
			if current := w.GetDrop(id); current.GetVersion() == previous.GetVersion() {
				economytest.RequireEqual(t, "closes_at of the same version", current.GetDraw().GetClosesAt(), previous.GetDraw().GetClosesAt())
			}
		}
	})
}

func TestReportOfEntriesIncreasesVersionOfDraw(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id := w.CreateDrop("stock_count: 1 " + economytest.DrawTerms)
	w.EnterDraw(id, economytest.WestShard, 2)
	w.IsolateRegion(1, true)
	w.IsolateRegion(2, true)
	w.AdvanceWithEntries(11 * time.Second)
	requireNewDrawVersion(w, id, func() {
		w.RestoreLinks()
		w.IsolateRegion(2, true)
		w.RunUntilIdle()
	})
	w.HealNetwork()
}
