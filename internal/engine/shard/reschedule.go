package shard

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// checkReschedule keeps a reschedule out of the log if it would stop the released binary
// of format.Version2, which may still have a replica. If it returns false, it has taken call.
func (l *leader) checkReschedule(call *Call) bool {
	engine, request := l.engine, &l.engine.decodedCommand
	if engine.world.GetClusterVersion() != format.Version2 || command.Peek(call.Command).Operation != command.OperationControlDrop ||
		request.Decode(call.Command) != nil || request.DropAction != command.DropActionReschedule {
		return true
	}
	drops := l.replica.GetView().Drops
	target, lookup := drops.Find(request.Target), l.replica.reader.PrepareDropLookup(request.Target)
	switch {
	case target != nil && drops.IsAnnouncementUnderflow(target, request.Drop.OpensAt):
		if !l.answerDuplicate(call) {
			l.completeWrite(call, command.Result{Code: command.CodeUpgradeNotFinalized, Value: int64(format.Version3), Region: call.Shard.Region()})
		}
	case lookup != nil && !call.IsTargetAbsent: // The shard cannot check a drop that has not reached it.
		if !l.answerDuplicate(call) {
			engine.startDropLookup(call, lookup)
		}
	default:
		return true
	}
	return false
}
