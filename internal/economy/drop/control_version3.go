package drop

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
)

func (v *version3Rules) reserveControl(request *command.Command, operator *holdings.Player) command.Result {
	decider, result := v.checkControl(request)
	if result.Code != 0 {
		return result
	}
	arguments, parameters := controlArguments{action: request.DropAction, opensAt: request.Drop.OpensAt}, "action="+request.DropAction.String()
	target := v.Find(request.Target)
	if v.Version < format.Version2 || target == nil || arguments.action == command.DropActionReschedule {
		return v.Holds.SendOperatorRequest(request, operator, decider, parameters, arguments.encode())
	}
	// Any shard can change the phase, so a drop can be stopped while its creator is unreachable.
	definition, result := v.buildControlled(target, arguments)
	if result.Code != 0 {
		return result
	}
	if setting := v.listings.Switch.EncodeTradingSwitch(); v.Version >= format.Version3 && target.Terms.AuctionCount > 0 && setting != nil {
		v.sendSetting(setting) // The outages so far decide which auctions were due before the action.
	}
	holdID := v.Holds.StartBroadcast(request, operator, request.Target, parameters, definition.appendSetting(nil))
	if deadline := v.getConfirmationDeadline(target, &definition); deadline != 0 {
		v.Holds.LimitBroadcast(holdID, deadline)
	}
	return command.NewResult(command.CodePending)
}

// getConfirmationDeadline returns the time at which a region that lacks controlled wrongly announces
// target, or opens it despite a postponement. It is zero if there is no such time.
func (v *version3Rules) getConfirmationDeadline(target *Drop, controlled *Definition) hlc.Timestamp {
	switch isPostponed := controlled.Terms.OpensAt > target.Terms.OpensAt; {
	case v.Version < format.Version3:
	case (isPostponed || controlled.Phase >= PhaseClosed) && target.Phase < PhaseClosed && !v.mayBeAnnounced(target):
		return target.Options.AnnouncesAt
	case isPostponed:
		return target.Terms.OpensAt
	}
	return 0
}

// decideControl changes the definition and returns it to the operator's shard,
// which broadcasts it.
func (v *version3Rules) decideControl(request *message.Request) command.Result {
	target := v.Find(request.Target)
	if target == nil {
		return command.NewResult(command.CodeDropNotFound)
	}
	definition, result := v.buildControlled(target, decodeControlArguments(request.Arguments))
	if result.Code != 0 {
		return result
	}
	definition.Version++
	settlement := message.Settlement{Player: request.Player, HoldID: request.HoldID, Result: command.Succeeded, Setting: definition.appendSetting(nil)}
	settlement.Result.Value = int64(v.getConfirmationDeadline(target, &definition)) // See settleControl.
	v.learnDrop(&definition)
	v.Messages.SendSettlement(&settlement)
	return command.Passed
}

// settleControl does not count a region as confirmed that hears of the action after
// getConfirmationDeadline. The creator's settlement has that time as its Value.
func (v *version3Rules) settleControl(hold *holds.Hold, settlement *message.Settlement) {
	deadline, holdID := hlc.Timestamp(settlement.Result.Value), hold.Key
	if v.Holds.SettleBroadcast(hold, settlement); len(settlement.Setting) > 0 && deadline != 0 {
		v.Holds.LimitBroadcast(holdID, deadline)
	}
}

// buildControlled returns the definition of target after an operator's action, or the rejection.
func (v *version3Rules) buildControlled(target *Drop, arguments controlArguments) (Definition, command.Result) {
	definition := target.Definition
	switch {
	case definition.Phase == PhaseCancelled, definition.Phase == PhaseClosed && arguments.action != command.DropActionCancel:
		return definition, command.NewResult(command.CodeDropClosed)
	case arguments.action != command.DropActionReschedule:
		if definition.Phase = phasesByAction[arguments.action]; v.Version >= format.Version2 {
			definition.phaseChangedAt = max(v.Clock.Timestamp, definition.phaseChangedAt+1)
		}
		if v.Version >= format.Version3 {
			v.recordAction(&definition, target)
			definition.wasAnnounced = definition.Phase >= PhaseClosed && definition.Options.AnnouncesAt != 0 && v.mayBeAnnounced(target)
		}
	case !v.mayReschedule(target, arguments.opensAt):
		return definition, command.NewResult(command.CodeDropAlreadyOpen)
	default:
		if definition.isSealed() {
			definition.round++
		}
		if definition.Terms.OpensAt = max(arguments.opensAt, v.Clock.Now); !v.mayBeAnnounced(target) {
			definition.Options.AnnouncesAt = v.moveAnnouncement(target, arguments.opensAt)
		}
	}
	return definition, command.Passed
}

// mayReschedule runs on the creator's shard.
func (v *version3Rules) mayReschedule(target *Drop, opensAt hlc.Timestamp) bool {
	switch now := v.Clock.Now; {
	case now >= target.Terms.OpensAt:
		return false
	case v.Version < format.Version3:
		return true
	case target.Draw != nil && !target.Draw.IsOpen(): // An operator has set the clock back.
		return false
	default:
		return opensAt <= target.Terms.OpensAt || now.Add(minPostponementLead) <= target.Terms.OpensAt
	}
}
