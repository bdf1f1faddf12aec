package drop

import (
	"cmp"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// minPostponementLead is how long before the opening an announced drop can last be postponed, so that every reachable region hears of it in time.
const minPostponementLead = time.Second

var phasesByAction = map[command.DropAction]Phase{
	command.DropActionPause: PhasePaused, command.DropActionResume: PhaseActive,
	command.DropActionClose: PhaseClosed, command.DropActionCancel: PhaseCancelled,
}

// controlArguments are those of the request of control_drop.
type controlArguments struct {
	action  command.DropAction
	opensAt hlc.Timestamp
	// version is zero if the deciding shard chooses it.
	version hlc.Timestamp
}

const controlTagVersion = 1

func (a controlArguments) encode() message.Arguments {
	return message.Arguments{Unsigned: uint64(a.action), Signed: int64(a.opensAt), Details: wire.AppendOptional(nil, controlTagVersion, uint64(a.version))}
}

func decodeControlArguments(encoded message.Arguments) controlArguments {
	details := wire.NewDecoder(encoded.Details)
	return controlArguments{command.DropAction(encoded.Unsigned), hlc.Timestamp(encoded.Signed), hlc.Timestamp(details.ReadOptional(controlTagVersion))}
}

// GetPhaseTimestamp returns the version of the prevailing change of the phase, on which all shards agree once they have every control.
func (d *Definition) GetPhaseTimestamp() hlc.Timestamp { return d.phaseChangedAt }

// GetControlVersion returns the highest version of a control that the shard knows.
func (d *Definition) GetControlVersion() hlc.Timestamp {
	return max(d.phaseChangedAt, d.rescheduleVersion)
}

// hasOpening reports whether the reschedule of arguments is in force. Its first execution has replaced an opening in the past by its own time.
func (d *Definition) hasOpening(arguments controlArguments, now hlc.Timestamp) bool {
	opensAt := d.Terms.OpensAt
	return arguments.opensAt == opensAt || arguments.version == d.rescheduleVersion && arguments.opensAt < opensAt && opensAt <= now
}

// getReplacedVersion returns the version of the opening or phase that arguments would change, or zero if they have its value.
func (d *Definition) getReplacedVersion(arguments controlArguments, keyDate, now hlc.Timestamp) hlc.Timestamp {
	arguments.version = keyDate
	switch isReschedule := arguments.action == command.DropActionReschedule; {
	case isReschedule && !d.hasOpening(arguments, now):
		return d.rescheduleVersion
	case !isReschedule && phasesByAction[arguments.action] != d.Phase:
		return d.phaseChangedAt
	}
	return 0
}

// hasEndedFor reports whether a close or cancellation prevails over action, whatever its version.
func (d *Definition) hasEndedFor(action command.DropAction) bool {
	return d.Phase >= PhaseClosed && phasesByAction[action] < d.Phase
}

// buildEndedResult rejects a control of d, for which it has ended.
func (d *Drop) buildEndedResult() command.Result {
	result := command.NewResult(command.CodeDropClosed)
	if !d.isHidden {
		result.MarkDropAnnounced()
	}
	return result
}

// checkControl applies the checks that the operator's shard makes under all rules, and returns the creator of the drop.
func (a *admission) checkControl(request *command.Command) (creator topology.ShardID, result command.Result) {
	creator, exists := a.Shards.FindObjectShard(request.Target)
	if !exists {
		return 0, command.NewResult(command.CodeDropNotFound)
	}
	if result := a.checkTimes(request.Drop.OpensAt, 0); result.Code != 0 {
		return 0, result
	}
	if request.NotAfter != 0 && request.DropAction != command.DropActionReschedule && a.findByTarget(request.Target) == nil {
		// A request to the creator could change the phase after request.NotAfter.
		return 0, a.RejectUnknown(request.Target, command.CodeDropNotFound)
	}
	return creator, command.Passed
}

// controlRules executes control_drop. The creator decides a reschedule. Each region can decide the phase, so
// that a drop can be stopped while its creator is unreachable. The operator's shard then broadcasts the definition.
type controlRules struct{ *admission }

func (c *controlRules) reserveControl(request *command.Command, operator *holdings.Player) command.Result {
	decider, result := c.checkControl(request)
	if result.Code != 0 {
		return result
	}
	arguments := controlArguments{action: request.DropAction, opensAt: request.Drop.OpensAt}
	var prevailing, replaced hlc.Timestamp
	target := c.Find(request.Target)
	changesKnownPhase := target != nil && arguments.action != command.DropActionReschedule
	if target != nil {
		if target.hasEndedFor(arguments.action) {
			return target.buildEndedResult()
		}
		if prevailing, replaced = target.GetControlVersion(), target.getReplacedVersion(arguments, request.DefaultKey.GetTimestamp(), c.Clock.Now); changesKnownPhase {
			decider = c.choosePhaseDecider()
		}
	}
	// With a version from this entry, a request that waits for its decider undoes no later control.
	// Otherwise the creator chooses, because this shard may lack the prevailing version.
	if !apply.MayChooseControlVersion(request) || request.NotAfter != 0 || changesKnownPhase {
		if arguments.version, result = c.ChooseControlVersion(request, prevailing, replaced); result.Code != 0 {
			return result
		}
	}
	return c.Holds.SendOperatorRequest(request, operator, decider, "action="+arguments.action.String(), arguments.encode())
}

// choosePhaseDecider returns the region's control shard, which every read asks, or this shard while that one is stalled.
func (c *controlRules) choosePhaseDecider() topology.ShardID {
	if decider := topology.GetControlShard(c.Shard.Region()); !c.IsStalled(decider) || c.Superseded.DecidesPhaseOnControlShard {
		return decider
	}
	return c.Shard
}

func (c *controlRules) decideControl(request *message.Request) command.Result {
	target, arguments := c.Find(request.Target), decodeControlArguments(request.Arguments)
	switch {
	case target == nil:
		return command.NewResult(command.CodeDropNotFound)
	case target.hasEndedFor(arguments.action):
		return target.buildEndedResult()
	}
	arguments.version = cmp.Or(arguments.version, max(c.Clock.Timestamp, target.GetControlVersion()+1))
	decide := c.decidePhase
	if arguments.action == command.DropActionReschedule {
		decide = c.decideSchedule
	}
	if result := decide(target, arguments); result.Code != 0 {
		return result
	}
	c.Messages.SendSettlement(&message.Settlement{
		Player: request.Player, HoldID: request.HoldID, Result: command.Succeeded,
		Setting: target.append([]byte{byte(message.SettingDropControl), byte(arguments.action)}),
	})
	return command.Passed
}

// decidePhase passes if the phase of arguments is in force afterwards.
func (c *controlRules) decidePhase(target *Drop, arguments controlArguments) command.Result {
	controlled := target.Definition
	controlled.Phase, controlled.phaseChangedAt = phasesByAction[arguments.action], arguments.version
	if target.Phase >= PhaseClosed && target.Phase == controlled.Phase {
		return command.Passed // Only the confirmations are new.
	}
	if c.deadlines.learnDrop(&controlled); target.Phase != controlled.Phase {
		return c.buildSupersededResult(target.phaseChangedAt)
	}
	return command.Passed
}

// decideSchedule passes if the opening of arguments is in force afterwards.
func (c *controlRules) decideSchedule(target *Drop, arguments controlArguments) command.Result {
	now, opensAt := c.Clock.Now, target.Terms.OpensAt
	if arguments.version <= target.rescheduleVersion {
		if target.hasOpening(arguments, now) {
			return command.Passed
		}
		return c.buildSupersededResult(target.rescheduleVersion)
	}
	isTooLate := now >= opensAt || arguments.opensAt > opensAt && now.Add(minPostponementLead) > opensAt
	// A draw has closed before its opening only if an operator has set the clock back.
	if !target.isHidden && isTooLate || target.Draw != nil && !target.Draw.IsOpen() {
		return command.NewResult(command.CodeDropAlreadyOpen)
	}
	if result := c.checkEarlierOpening(target, max(arguments.opensAt, now)); result.Code != 0 {
		return result
	}
	controlled := target.Definition
	controlled.Version++
	controlled.Terms.OpensAt, controlled.rescheduleVersion = max(arguments.opensAt, now), arguments.version
	if target.isHidden {
		controlled.Options.AnnouncesAt = max(target.Options.AnnouncesAt+controlled.Terms.OpensAt-opensAt, now)
	}
	if target.Draw != nil {
		controlled.round++
	}
	c.deadlines.learnDrop(&controlled)
	return command.Passed
}

// checkEarlierOpening passes unless the auctions of target, which keep their closes_at, would be open from opensAt for longer than a listing may.
func (c *controlRules) checkEarlierOpening(target *Drop, opensAt hlc.Timestamp) command.Result {
	if opensAt >= target.Terms.OpensAt || !target.mayKeepShownClose() || c.Superseded.AdvancesShownClose {
		return command.Passed
	}
	added := max(target.Terms.OpensAt, target.latestOpensAt).Sub(opensAt)
	return c.CheckListingDuration(target.AuctionDurationMilliseconds+uint64(added.Milliseconds()), &target.Auction)
}

// buildSupersededResult ends a control that is not broadcast, because another value with version prevails.
func (c *controlRules) buildSupersededResult(version hlc.Timestamp) command.Result {
	var regions topology.RegionSet
	for region := range topology.RegionID(len(c.Layout)) {
		regions = regions.With(region)
	}
	result := command.Succeeded
	result.SetSupersededBy(version)
	result.SetUnconfirmedRegions(regions)
	return result
}

// settleControl reports an announcement that preceded the control on the creator's shard, because that shard sent it before its acknowledgement.
func (c *controlRules) settleControl(hold *holds.Hold, settlement *message.Settlement) {
	if target := c.Find(hold.Value.Target); target != nil && !target.isHidden && settlement.Result.Code == command.CodeOK {
		settlement.Result.MarkDropAnnounced()
	}
	c.Holds.SettleBroadcast(hold, settlement)
}

// applyControl handles a message.SettingDropControl, which is an action and the definition after it.
func (r *registry) applyControl(setting []byte) error {
	if len(setting) == 0 {
		return wire.ErrMalformed
	}
	return r.applyDefinition(setting[1:])
}

// findSupersedingVersion follows applyControl, for the shard's acknowledgement.
func (r *registry) findSupersedingVersion(setting []byte) hlc.Timestamp {
	decoder := wire.NewDecoder(setting)
	isReschedule := command.DropAction(decoder.ReadUint8()) == command.DropActionReschedule
	controlled := readDefinition(&decoder, r.Layout)
	switch target := r.Find(controlled.ID); {
	case !isReschedule && target.Phase != controlled.Phase:
		return target.phaseChangedAt
	case isReschedule && target.Terms.OpensAt != controlled.Terms.OpensAt:
		return target.rescheduleVersion
	case isReschedule && target.lateRescheduleVersion != 0 && target.lateRescheduleVersion >= controlled.rescheduleVersion:
		return message.ArrivedLate
	}
	return 0
}
