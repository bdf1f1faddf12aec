package drop_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestCreationThatIsRetriedUnderAnotherPlayerCreatesOneDrop(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	for _, key := range []string{w.NewKey(), "launch"} {
		terms := fmt.Sprintf("stock_count: 1 opens_at: %d", w.Now)
		firstID := w.RequireWriteWithDefaultKey("ok", "east:0", key, economytest.CreateDropFormat, terms).Reference
		w.RequireWrite("ok", economytest.Operator, economytest.ControlDropFormat, firstID, "CANCEL")
		w.AdvanceWithEntries(61 * time.Second) // A new drop could not have this opens_at.
		w.RequireReload()
		w.IsolateRegion(0, true)
		repeated := w.RequireWriteWithDefaultKey("ok", "west:0", key, economytest.CreateDropFormat, terms)
		economytest.RequireEqual(t, "drop_id of the repetition", repeated.Reference, firstID)
		economytest.RequireEqual(t, "is the creator's region unconfirmed", repeated.GetUnconfirmedRegions().Contains(0), true)
		w.HealNetwork()
		economytest.RequireEqual(t, "state", w.GetDrop(firstID).GetState(), "cancelled")
		otherID := w.RequireWriteWithDefaultKey("ok", "south:0", key, economytest.CreateDropFormat, "stock_count: 2").Reference
		economytest.RequireEqual(t, "has another payload created a drop", otherID != firstID, true)
	}
}

func TestCreationThatIsRetriedBehindACutCreatesOneDrop(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	key := w.NewKey()
	w.IsolateRegion(0, true)
	firstID := w.RequireWriteWithDefaultKey("ok", "east:0", key, economytest.CreateDropFormat, "stock_count: 1").Reference
	var failure error
	if secondID := w.RequireWriteWithDefaultKey("ok", "west:0", key, economytest.CreateDropFormat, "stock_count: 1").Reference; secondID != firstID {
		failure = fmt.Errorf("one key has created drop_id=%d and drop_id=%d", firstID, secondID)
	}
	expectedfailure.Require(t, "U9", failure)
}

func TestDropControlThatIsRepeatedInAnotherRegionUndoesNothing(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, key := createScheduledSale(w), w.NewKey()
	opensAt := w.Now.Add(time.Hour)
	w.RequireWriteWithDefaultKey("ok", "west:0", key, economytest.RescheduleFormat, id, opensAt)
	w.AdvanceTime(time.Second)
	w.RequireWriteWithDefaultKey("ok", "west:0", w.NewKey(), economytest.RescheduleFormat, id, opensAt+1)
	w.RequireWriteWithDefaultKey("invalid_argument", "east:0", key, economytest.RescheduleFormat, id, opensAt)
	economytest.RequireEqual(t, "opens_at", w.GetDrop(id).GetTerms().GetOpensAt(), int64(opensAt+1))

	key = w.NewKey()
	w.IsolateRegion(1, true)
	w.RequireWriteWithDefaultKey("ok", "east:0", key, economytest.ControlDropFormat, id, "RESUME")
	w.AdvanceTime(time.Second)
	w.RequireWriteWithDefaultKey("ok", "east:0", w.NewKey(), economytest.ControlDropFormat, id, "PAUSE")
	w.AdvanceTime(time.Second)
	w.RequireWriteWithDefaultKey("ok", "west:0", key, economytest.ControlDropFormat, id, "RESUME")
	w.HealNetwork()
	economytest.RequireEqual(t, "state", w.GetDrop(id).GetState(), "paused")
	w.RequireWriteWithDefaultKey("ok", "south:0", "any key", economytest.ControlDropFormat, id, "CANCEL")
}

func TestRepeatedResumptionUndoesNoPauseOfItsMillisecond(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, key := createScheduledSale(w), w.NewKey()
	w.RequireWriteWithDefaultKey("ok", "east:0", key, economytest.ControlDropFormat, id, "RESUME")
	w.RequireWriteWithDefaultKey("ok", "east:0", w.NewKey(), economytest.ControlDropFormat, id, "PAUSE")
	w.RequireWriteWithDefaultKey("invalid_argument", "west:0", key, economytest.ControlDropFormat, id, "RESUME")
	economytest.RequireEqual(t, "state", w.GetDrop(id).GetState(), "paused")
}

func TestRepeatedRescheduleToNowSucceeds(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	id, key, opensAt := createScheduledSale(w), w.NewKey(), w.Now
	for _, player := range []string{"east:0", "west:0"} {
		w.AdvanceTime(time.Second)
		w.RequireWriteWithDefaultKey("ok", player, key, economytest.RescheduleFormat, id, opensAt)
	}
}
