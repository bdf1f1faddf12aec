package shard

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// RaiseClusterVersion lets the world use version, which every node must have
// promised. It spreads by gossip, and each shard logs it with its next entry.
func (e *Engine) RaiseClusterVersion(version format.Version) {
	e.adoptWorld(e.node.World.WithClusterVersion(version))
}

// comparesClocks reports whether every node of world answers a peer.RecordClockRequest.
func comparesClocks(world *topology.World) bool { return world.GetClusterVersion() >= format.Version5 }

// checkCommandVersion keeps a command out of the log unless every replica can
// apply it. If it returns false, it has set the call's Result.
func (e *Engine) checkCommandVersion(call *rpc.Call) bool {
	if call.Header.Operation == 0 {
		if _, isUnknown := command.FindUnknownOperation(call.Command); isUnknown {
			call.SetFailure(command.CodeInvalidArgument)
			return false
		}
	}
	version := e.node.World.GetClusterVersion()
	if version == format.Latest || e.decodedCommand.Decode(call.Command) != nil || e.decodedCommand.GetMinVersion() <= version {
		return true
	}
	if call.Origin != 0 {
		// The node that forwarded the call has learned of the finalization first.
		e.RaiseClusterVersion(e.decodedCommand.GetMinVersion())
		return true
	}
	call.Result = command.Result{Code: command.CodeUpgradeNotFinalized, Value: int64(e.decodedCommand.GetMinVersion()), Region: call.Shard.Region()}
	return false
}
