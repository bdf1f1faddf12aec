package settings_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

func TestSwitchThatExecutesAgainUndoesNothing(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	offVersion, onVersion := w.Now, w.Now+1
	w.SetVersionedTrading(economytest.Operator, false, offVersion)
	repeated := w.SetVersionedTrading("west:0", false, offVersion)
	economytest.RequireEqual(t, "unconfirmed regions of a repeated control", repeated.GetUnconfirmedRegions(), 0)

	w.SetVersionedTrading(economytest.Operator, true, onVersion)
	w.AdvanceTime(time.Second)
	superseded := w.SetVersionedTrading("south:0", false, offVersion)
	w.RequireTradingEverywhere(true)
	economytest.RequireEqual(t, "unconfirmed regions of a superseded control", superseded.GetUnconfirmedRegions(), topology.RegionSet(0).With(0).With(1).With(2))
	economytest.RequireEqual(t, "superseded_by", superseded.GetSupersededBy(), onVersion)
}

func TestControlIsUnconfirmedOnlyWhereAnotherValuePrevails(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.IsolateRegion(1, false)
	offVersion := w.Now.Add(time.Minute)
	w.QueueWrite("west:0", w.NewKey(), "control_version: %d set_switch {feature: FEATURE_TRADING}", offVersion)
	key := w.QueueWrite(economytest.Operator, w.NewKey(), "set_switch {feature: FEATURE_TRADING enabled: true}")
	w.RunUntilIdle()
	w.HealNetwork()
	result := w.Results[key]
	economytest.RequireEqual(t, "unconfirmed regions", result.GetUnconfirmedRegions(), topology.RegionSet(0).With(1))
	economytest.RequireEqual(t, "superseded_by", result.GetSupersededBy(), offVersion)
	w.RequireTradingEverywhere(false)

	lowerOff := w.SetVersionedTrading(economytest.Operator, false, offVersion-1)
	economytest.RequireEqual(t, "unconfirmed regions of a lower version with the prevailing value", lowerOff.GetUnconfirmedRegions(), 0)
}

func TestOffPrevailsAmongEqualControlVersions(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersionedTrading("west:0", true, w.Now)
	w.SetVersionedTrading(economytest.Operator, false, w.Now)
	w.SetVersionedTrading("south:0", true, w.Now)
	w.RequireTradingEverywhere(false)
}

func TestControlVersionIsLimitedByTimeAndPrevailingVersion(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	const offFormat = "control_version: %d set_switch {feature: FEATURE_TRADING}"
	limit := w.Now.Add(5 * time.Minute)
	w.RequireWrite("invalid_argument", economytest.Operator, offFormat, limit+1)
	w.RequireTradingEverywhere(true)
	w.RequireWrite("ok", economytest.Operator, offFormat, limit)
	w.RequireWrite("invalid_argument", economytest.Operator, offFormat, limit.Add(5*time.Minute)+1)
	w.SetVersionedTrading(economytest.Operator, true, limit.Add(5*time.Minute))
	w.RequireWrite("ok", economytest.Operator, "set_switch {feature: FEATURE_TRADING}")
	w.RequireTradingEverywhere(false)
}

func TestControlVersionIsPartOfThePayload(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	const offFormat = "control_version: %d set_switch {feature: FEATURE_TRADING}"
	key := w.NewKey()
	w.RequireKeyedWrite("ok", economytest.Operator, key, offFormat, w.Now)
	w.RequireKeyedWrite("ok", economytest.Operator, key, offFormat, w.Now)
	w.RequireKeyedWrite("key_conflict", economytest.Operator, key, offFormat, w.Now+1)

	_, failure := w.TranslateWrite("east:1", key, "control_version: 1 create_player {}")
	economytest.RequireEqual(t, "message", failure.Error(), "invalid_argument: control_version=1 is set, but create_player does not use it")
}

func TestControlVersionNeedsVersion4(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version3)
	w.RequireWrite("invalid_argument", economytest.Operator, "control_version: %d set_switch {feature: FEATURE_TRADING}", w.Now)
	w.RequireTradingEverywhere(true)
}

func TestSwitchWithoutControlVersionThatIsRepeatedInAnotherRegionUndoesNothing(t *testing.T) {
	t.Parallel()
	for _, players := range [][2]string{{"east:0", "west:0"}, {"west:0", "east:0"}, {"west:0", "south:0"}} {
		for _, isEnabled := range []bool{false, true} {
			w := economytest.NewCheckedWorld(t)
			key := w.NewKey()
			w.RequireWriteWithDefaultKey("ok", players[0], key, economytest.SwitchFormat, isEnabled)
			if !isEnabled {
				w.AdvanceTime(time.Millisecond) // Within one millisecond, "off" prevails.
			}
			w.RequireWriteWithDefaultKey("ok", economytest.Operator, w.NewKey(), economytest.SwitchFormat, !isEnabled)
			w.AdvanceTime(time.Second)
			repeated := w.RequireWriteWithDefaultKey("invalid_argument", players[1], key, economytest.SwitchFormat, isEnabled)
			economytest.RequireEqual(t, "message names the key", strings.Contains(repeated.DescribeArgument(), "date of idempotency_key"), true)
			w.RequireTradingEverywhere(!isEnabled)
		}
	}
}

func TestSwitchThatIsRepeatedBehindACutUndoesNothing(t *testing.T) {
	t.Parallel()
	// The later control is on the side of the first execution, or on that of the repetition.
	for laterPlayer, expectedCode := range map[string]string{"east:0": "ok", "west:0": "invalid_argument"} {
		w := economytest.NewCheckedWorld(t)
		w.IsolateRegion(1, true)
		onKey := w.NewKey()
		w.RequireWriteWithDefaultKey("ok", "east:0", onKey, economytest.SwitchFormat, true)
		w.AdvanceTime(time.Second)
		w.RequireWriteWithDefaultKey("ok", laterPlayer, w.NewKey(), economytest.SwitchFormat, false)
		w.AdvanceTime(time.Second)
		w.RequireWriteWithDefaultKey(expectedCode, "west:0", onKey, economytest.SwitchFormat, true)
		w.HealNetwork()
		w.RequireTradingEverywhere(false)
	}
}

func TestOffPrevailsAmongKeysOfOneMillisecond(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	onKey, offKey, laterOnKey := w.NewKey(), w.NewKey(), w.NewKey()
	w.RequireWriteWithDefaultKey("ok", "west:0", onKey, economytest.SwitchFormat, true)
	w.RequireWriteWithDefaultKey("ok", "east:0", offKey, economytest.SwitchFormat, false)
	for _, key := range []string{onKey, laterOnKey} {
		w.RequireWriteWithDefaultKey("invalid_argument", "south:0", key, economytest.SwitchFormat, true)
		w.RequireTradingEverywhere(false)
	}
}

func TestRepeatedSwitchUndoesNoControlOfTheNextVersion(t *testing.T) {
	t.Parallel()
	for _, isEnabled := range []bool{false, true} {
		w := economytest.NewCheckedWorld(t)
		key := w.NewKey()
		w.RequireWriteWithDefaultKey("ok", "east:0", key, economytest.SwitchFormat, isEnabled)
		// The command line chooses this version if the key is ahead of its clock.
		w.SetVersionedTrading("east:0", !isEnabled, w.Shards[0].Leader.State.GetView().Settings.ListSwitches()[0].ChangedAt+1)
		w.RequireWriteWithDefaultKey("invalid_argument", "west:0", key, economytest.SwitchFormat, isEnabled)
		w.RequireTradingEverywhere(!isEnabled)
	}
}

func TestOnlyTheDefaultPlayerExecutesAControlWithoutAnyDate(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersionedTrading("west:0", true, w.Now.Add(time.Minute))
	w.RequireWriteWithDefaultKey("invalid_argument", "west:0", "ticket-1", economytest.SwitchFormat, false)
	w.RequireTradingEverywhere(true)
	w.RequireWriteWithDefaultKey("ok", economytest.Operator, "ticket-1", economytest.SwitchFormat, false)
	w.RequireTradingEverywhere(false)
	w.RequireWriteWithDefaultKey("ok", "west:0", "ticket-2", "control_version: %d "+economytest.SwitchFormat, w.Now.Add(2*time.Minute), true)
	w.RequireTradingEverywhere(true)
}
