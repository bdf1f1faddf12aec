package economy

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

var (
	dropActionNames = [...]string{
		command.DropActionPause: "pause", command.DropActionResume: "resume", command.DropActionReschedule: "reschedule",
		command.DropActionClose: "close", command.DropActionCancel: "cancel",
	}
	featureNames = [...]string{
		command.FeatureTrading: "trading", command.FeatureTransfers: "transfers", command.FeatureMintReason: "mint_reason",
	}
)

// logOperatorAction appends a ledger entry that moves nothing and names the
// action and its caller. It creates the request's player if owner is nil.
func (s *State) logOperatorAction(request *command.Command, owner *playerRow, reference uint64) *playerRow {
	reason := []byte(request.Operation.String())
	switch request.Operation {
	case command.OperationFreezePlayer:
		reason = fmt.Appendf(reason, " frozen=%t", request.IsEnabled)
	case command.OperationControlDrop:
		reason = fmt.Appendf(reason, " action=%s", dropActionNames[request.DropAction])
	case command.OperationSetSwitch:
		reason = fmt.Appendf(reason, " enabled=%t feature=%s", request.IsEnabled, featureNames[request.Feature])
		if request.Feature == command.FeatureMintReason {
			reason = fmt.Appendf(reason, " reason=%s", request.Reason)
		}
	}
	owner = s.beginPlayerChange(owner, request.Player.Account)
	s.recordMovement(owner, &cause{kind: ledger.KindOperator, reference: reference, reason: reason}, ledger.HoldingEscrow, &command.Amount{}, 0, 0)
	return owner
}

func (s *State) executeFreezePlayer(request *command.Command, owner *playerRow) command.Result {
	s.logOperatorAction(request, owner, 0).value.isFrozen = request.IsEnabled
	return succeeded
}

// executeOperatorRequest sends control_drop or remove_listing to the target's shard.
func (s *State) executeOperatorRequest(request *command.Command, operator *playerRow) command.Result {
	decider, isDropControl := topology.GetObjectShard(request.Target), request.Operation == command.OperationControlDrop
	switch {
	case !s.layout.HasShard(decider) && isDropControl:
		return newResult(command.CodeDropNotFound)
	case !s.layout.HasShard(decider):
		return newResult(command.CodeListingNotFound)
	case !isDropControl && IsDropAuctionID(request.Target) && s.drops.byListingID[request.Target] == nil:
		return s.rejectUnknownDrop(request.Target, command.CodeListingNotFound)
	case !s.isReachable(decider.Region()): // An operator is not shed with a hot target's bids.
		return command.Result{Code: command.CodeRegionUnreachable, Region: decider.Region()}
	}
	operator = s.logOperatorAction(request, operator, request.Target)
	if isDropControl {
		return s.sendRequest(request, operator, decider, uint64(request.DropAction), int64(request.Drop.OpensAt))
	}
	return s.sendRequest(request, operator, decider, 0, 0)
}

// executeBroadcast sends a setting to every shard, and keeps the command pending
// until those of the reachable regions have applied it.
func (s *State) executeBroadcast(request *command.Command, operator *playerRow, reference uint64, setting []byte) command.Result {
	operator = s.logOperatorAction(request, operator, reference)
	s.broadcastSetting(s.createHold(request, operator, reference, s.shard), setting)
	return newResult(command.CodePending)
}

func (s *State) broadcastSetting(target *row[hold], setting []byte) {
	for _, shard := range s.layout.ListShards() {
		outgoing := message{kind: messageSetting, player: s.getPlayerID(target.value.account), payload: setting}
		if s.isReachable(shard.Region()) {
			outgoing.holdID = target.key
			target.value.acknowledgementCount++
		}
		s.sendMessage(shard, outbox.LaneMarket, &outgoing)
	}
}

// advanceBroadcast handles a settlement of an operator's hold, and reports
// whether it is the last one.
func (s *State) advanceBroadcast(target *row[hold], settlement *message) bool {
	if len(settlement.payload) > 0 {
		s.broadcastSetting(target, settlement.payload)
	} else if target.value.acknowledgementCount > 0 {
		target.value.acknowledgementCount--
	}
	return target.value.acknowledgementCount == 0
}
