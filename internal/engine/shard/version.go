package shard

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// checkCommandVersion keeps a command out of the log unless every replica can
// apply it. If it returns false, it has set the call's Result.
func (e *Engine) checkCommandVersion(call *Call) bool {
	if _, isUnknown := command.FindUnknownOperation(call.Command); isUnknown {
		call.Result = command.Result{Code: command.CodeInvalidArgument, Region: call.Shard.Region()}
		return false
	}
	version := e.world.GetClusterVersion()
	if version == format.Latest || e.decodedCommand.Decode(call.Command) != nil || e.decodedCommand.GetMinVersion() <= version {
		return true
	}
	call.Result = command.Result{Code: command.CodeUpgradeNotFinalized, Value: int64(e.decodedCommand.GetMinVersion()), Region: call.Shard.Region()}
	return false
}
