package deadlinechecker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/drop"
)

var phasesByAction = map[sunreachv1.DropAction]drop.Phase{
	sunreachv1.DropAction_DROP_ACTION_PAUSE: drop.PhasePaused, sunreachv1.DropAction_DROP_ACTION_RESUME: drop.PhaseActive,
	sunreachv1.DropAction_DROP_ACTION_CLOSE: drop.PhaseClosed, sunreachv1.DropAction_DROP_ACTION_CANCEL: drop.PhaseCancelled,
}

// register is a value that controls set on every shard: the trading switch, a player's freeze, or a drop's phase.
type register struct {
	// read returns a shard's value. version is zero if the register has none.
	read     func(*entry) (value drop.Phase, version hlc.Timestamp)
	controls []control
}

// control is a successful write of a register. Switches and freezes use drop.PhasePaused for a restriction.
type control struct {
	*write
	value drop.Phase
}

func convertRestriction(isRestricted bool) drop.Phase {
	if isRestricted {
		return drop.PhasePaused
	}
	return drop.PhaseActive
}

// listRegisters returns the registers that some successful write has set, by name.
func (o *Observer) listRegisters() map[string]*register {
	registers := map[string]*register{}
	addControl := func(name string, added control, read func(*entry) (drop.Phase, hlc.Timestamp)) {
		if registers[name] == nil {
			registers[name] = &register{read: read}
		}
		registers[name].controls = append(registers[name].controls, added)
	}
	for _, source := range o.writes {
		request, player := source.request, o.getPlayer(source)
		switch phase, isPhaseChange := phasesByAction[request.GetControlDrop().GetAction()]; {
		case !source.isOK():
		case request.GetSetSwitch().GetFeature() == sunreachv1.Feature_FEATURE_TRADING:
			addControl("trading", control{source, convertRestriction(!request.GetSetSwitch().Enabled)}, func(e *entry) (drop.Phase, hlc.Timestamp) {
				return convertRestriction(e.isTradingOff), e.tradingVersion
			})
		case request.GetFreezePlayer() != nil:
			addControl("the freeze of player="+request.Player, control{source, convertRestriction(request.GetFreezePlayer().Frozen)}, func(e *entry) (drop.Phase, hlc.Timestamp) {
				return convertRestriction(slices.Contains(e.frozen, player)), 0
			})
		case isPhaseChange:
			id := request.GetControlDrop().DropId
			addControl(fmt.Sprint("the phase of drop=", id), control{source, phase}, func(e *entry) (drop.Phase, hlc.Timestamp) {
				return e.drops[id].phase, e.drops[id].phaseVersion
			})
		}
	}
	return registers
}

func (o *Observer) checkControls() {
	registers := o.listRegisters()
	for _, name := range slices.Sorted(maps.Keys(registers)) {
		for _, candidate := range registers[name].controls {
			o.checkConfirmation(name, registers[name], candidate)
		}
		o.checkPrevailingControl(name, registers[name])
	}
	o.checkConvergence()
}

// checkConfirmation requires that the value of source was in force on every shard of each region that its result confirms.
func (o *Observer) checkConfirmation(name string, target *register, source control) {
	if o.hasUpgradeAfter(source.invokedAt) {
		return
	}
	if len(source.response.UnconfirmedRegions) > 0 {
		o.countCase("control_unconfirmed")
	}
	// A concurrent control can replace the value within the entry that sets it.
	isConcurrent := slices.ContainsFunc(target.controls, func(other control) bool {
		return other.value != source.value && other.invokedAt <= source.completedAt && other.completedAt >= source.invokedAt
	})
	for _, shard := range o.layout.ListShards() {
		if slices.Contains(source.response.UnconfirmedRegions, o.layout[shard.Region()].Name) || source.invokedAt < o.timelines[shard].joinedAt {
			continue
		}
		entries := o.timelines[shard].listEntriesDuring(source.write)
		_, firstVersion := target.read(&entries[0])
		lastValue, lastVersion := target.read(&entries[len(entries)-1])
		mayBeReplaced := lastVersion != firstVersion || lastVersion == 0 && isConcurrent
		if o.countCase("control_confirmed"); !mayBeReplaced && !slices.ContainsFunc(entries, func(candidate entry) bool {
			value, _ := target.read(&candidate)
			return value == source.value
		}) {
			o.addViolation("false-confirmation", o.timelines[shard], "{%v} is confirmed at %s, but %s stayed %d", source.request, formatTime(source.completedAt), name, lastValue)
		}
	}
}

// checkPrevailingControl requires that the final value is that of a control which no other one certainly follows.
func (o *Observer) checkPrevailingControl(name string, target *register) {
	var least, greatest time.Duration
	for _, bounds := range o.clockRanges {
		least, greatest = min(least, bounds.least), max(greatest, bounds.greatest)
	}
	isFollowedBy := func(earlier, later control) bool {
		switch {
		case earlier.value >= drop.PhaseClosed || later.value >= drop.PhaseClosed:
			return later.value > earlier.value
		case earlier.request.ControlVersion != 0 && later.request.ControlVersion != 0:
			return later.request.ControlVersion > earlier.request.ControlVersion
		}
		// Clocks order the controls that have not heard of each other.
		interval := o.getControlDate(later).Sub(earlier.completedAt)
		return later.request.ControlVersion == 0 && (interval > 0 && len(earlier.response.UnconfirmedRegions) == 0 || interval > greatest-least+2*maxTimeLead)
	}
	log := o.timelines[0]
	final, _ := target.read(log.getLast())
	if !slices.ContainsFunc(target.controls, func(candidate control) bool {
		return candidate.value == final && !slices.ContainsFunc(target.controls, func(later control) bool { return isFollowedBy(candidate, later) })
	}) {
		o.addViolation("older-control-wins", log, "%s ends as %d, which none of its latest controls has set", name, final)
	}
}

// getControlDate returns the invocation of source or, if that is its version, the last moment of an earlier date in its key.
func (o *Observer) getControlDate(source control) hlc.Timestamp {
	player, key := o.getPlayer(source.write), command.NewKeyID(topology.PlayerID{}, source.request.IdempotencyKey)
	log := o.timelines[o.layout.GetShardMap().GetPlayerShard(player)]
	if !key.IsTimed() || source.request.GetFreezePlayer() != nil || !log.entries[log.findIndex(source.completedAt)].keepsShownClose {
		return source.invokedAt
	}
	return min(source.invokedAt, key.GetTimestamp().Add(time.Millisecond))
}

// checkConvergence requires that all shards end with the same controls, and that each drop's creator knows it.
func (o *Observer) checkConvergence() {
	expected := o.timelines[0].getLast()
	for _, shard := range o.layout.ListShards() {
		log := o.timelines[shard]
		actual := log.getLast()
		if actual.isTradingOff != expected.isTradingOff || !slices.Equal(actual.frozen, expected.frozen) || len(actual.drops) != len(expected.drops) {
			o.addViolation("no-convergence", log, "is_trading_off=%t, frozen=%v and drop_count=%d, but shard 0.0 has %t, %v and %d",
				actual.isTradingOff, actual.frozen, len(actual.drops), expected.isTradingOff, expected.frozen, len(expected.drops))
		}
		for _, id := range slices.Sorted(maps.Keys(actual.drops)) {
			own, created := actual.drops[id], o.getCreator(id).getLast().drops[id]
			// Before an upgrade, each shard announced by its own time.
			isAnnouncedAlike := own.isAnnounced == created.isAnnounced || own.isAnnounced && log.hasDropBeforeUpgrade(id)
			if own.phase != created.phase || own.opensAt != created.opensAt || own.mayBePostponed != created.mayBePostponed || !isAnnouncedAlike || !created.isConfirmed {
				o.addViolation("no-convergence", log, "drop=%d ends as %+v, and on its creator as %+v", id, own, created)
			}
		}
	}
}
