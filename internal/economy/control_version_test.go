package economy_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// setVersionedTrading executes the trading switch under a new key on the shard of player.
func (w *world) setVersionedTrading(player string, isEnabled bool, version hlc.Timestamp) command.Result {
	w.t.Helper()
	return w.requireWrite("ok", player, "control_version: %d set_switch {feature: FEATURE_TRADING enabled: %t}", version, isEnabled)
}

func (w *world) requireTradingEverywhere(isEnabled bool) {
	w.t.Helper()
	for _, shard := range w.shards {
		requireEqual(w.t, "trading on shard "+shard.id.String(), !shard.leader.state.GetView().Settings.IsRequestBlocked(command.OperationBuy), isEnabled)
	}
}

func TestSwitchThatExecutesAgainUndoesNothing(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	offVersion, onVersion := w.now, w.now+1
	w.setVersionedTrading(operator, false, offVersion)
	repeated := w.setVersionedTrading("west:0", false, offVersion)
	requireEqual(t, "unconfirmed regions of a repeated control", repeated.GetUnconfirmedRegions(), 0)

	w.setVersionedTrading(operator, true, onVersion)
	w.advanceTime(time.Second)
	superseded := w.setVersionedTrading("south:0", false, offVersion)
	w.requireTradingEverywhere(true)
	requireEqual(t, "unconfirmed regions of a superseded control", superseded.GetUnconfirmedRegions(), topology.RegionSet(0).With(0).With(1).With(2))
	requireEqual(t, "superseded_by", superseded.GetSupersededBy(), onVersion)
}

func TestControlIsUnconfirmedOnlyWhereAnotherValuePrevails(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.isolateRegion(1, false)
	offVersion := w.now.Add(time.Minute)
	w.queueWrite("west:0", w.newKey(), "control_version: %d set_switch {feature: FEATURE_TRADING}", offVersion)
	key := w.queueWrite(operator, w.newKey(), "set_switch {feature: FEATURE_TRADING enabled: true}")
	w.runUntilIdle()
	w.healNetwork()
	result := w.results[key]
	requireEqual(t, "unconfirmed regions", result.GetUnconfirmedRegions(), topology.RegionSet(0).With(1))
	requireEqual(t, "superseded_by", result.GetSupersededBy(), offVersion)
	w.requireTradingEverywhere(false)

	lowerOff := w.setVersionedTrading(operator, false, offVersion-1)
	requireEqual(t, "unconfirmed regions of a lower version with the prevailing value", lowerOff.GetUnconfirmedRegions(), 0)
}

func TestOffPrevailsAmongEqualControlVersions(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersionedTrading("west:0", true, w.now)
	w.setVersionedTrading(operator, false, w.now)
	w.setVersionedTrading("south:0", true, w.now)
	w.requireTradingEverywhere(false)
}

func TestControlVersionIsLimitedByTimeAndPrevailingVersion(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	const offFormat = "control_version: %d set_switch {feature: FEATURE_TRADING}"
	limit := w.now.Add(5 * time.Minute)
	w.requireWrite("invalid_argument", operator, offFormat, limit+1)
	w.requireTradingEverywhere(true)
	w.requireWrite("ok", operator, offFormat, limit)
	w.requireWrite("invalid_argument", operator, offFormat, limit.Add(5*time.Minute)+1)
	w.setVersionedTrading(operator, true, limit.Add(5*time.Minute))
	w.requireWrite("ok", operator, "set_switch {feature: FEATURE_TRADING}")
	w.requireTradingEverywhere(false)
}

func TestControlVersionIsPartOfThePayload(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	const offFormat = "control_version: %d set_switch {feature: FEATURE_TRADING}"
	key := w.newKey()
	w.requireKeyedWrite("ok", operator, key, offFormat, w.now)
	w.requireKeyedWrite("ok", operator, key, offFormat, w.now)
	w.requireKeyedWrite("key_conflict", operator, key, offFormat, w.now+1)

	_, failure := w.translateWrite("east:1", key, "control_version: 1 create_player {}")
	requireEqual(t, "message", failure.Error(), "invalid_argument: control_version=1 is set, but create_player does not use it")
}

func TestControlVersionNeedsVersion4(t *testing.T) {
	t.Parallel()
	w := newCheckedWorld(t)
	w.setVersion(format.Version3)
	w.requireWrite("invalid_argument", operator, "control_version: %d set_switch {feature: FEATURE_TRADING}", w.now)
	w.requireTradingEverywhere(true)
}
