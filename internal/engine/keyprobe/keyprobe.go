// Package keyprobe does the part of a call that involves other IDs of a player who moves; see package inheritance.
// A key's ID is a hash of the player, so only the node that has the key's text can ask for it under another ID.
package keyprobe

import (
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// Router is the part of router.Router that a probe uses.
type Router interface {
	SubmitInternal(*rpc.Call)
	ResumeCall(*rpc.Call)
	CompleteCall(*rpc.Call)
}

// probe has a suspended call.
type probe struct {
	router  Router
	layout  topology.Layout
	version format.Version
	call    *rpc.Call
}

// SuspendCall takes a submitted call that has a Result. If the answer needs other IDs, it returns
// true, and passes the call to router again once it has asked them.
func SuspendCall(call *rpc.Call, layout topology.Layout, version format.Version, router Router, now time.Duration) bool {
	var start func(probe)
	switch step := call.Result.GetProbeStep(); {
	case step == command.ProbeStepInheritance:
		start = probe.inheritForWrite
	case step == command.ProbeStepAnnouncement:
		start = probe.announceMove
	case call.Response.GetError().GetCode() == command.CodeNeedsKeyProbe.String():
		start = probe.inheritForStatus
	case isAbandonmentStep(call):
		start = probe.followAbandonment
	case !call.HasCurrentPlayer && mayNameRedeemer(call):
		start = probe.followRedeemer
	default:
		return false
	}
	call.EnterStage(rpc.StageRemoteShard, now)
	start(probe{router, layout, version, call})
	return true
}

// callback is an rpc.Receiver of one call.
type callback struct{ done func(*rpc.Call) }

func (c *callback) Complete(calls []*rpc.Call) { c.done(calls[0]) }

// submitCall sends step to the shard of player.
func (p probe) submitCall(player topology.PlayerID, step *rpc.Call, done func(*rpc.Call)) {
	if step.Receiver = (&callback{done}); int(player.Region) >= len(p.layout) {
		step.SetFailure(command.CodeUnavailable) // The region was added while the call was suspended.
		done(step)
		return
	}
	step.Shard = p.layout.GetShardMap().GetPlayerShard(player)
	p.router.SubmitInternal(step)
}

func (p probe) submitRead(player topology.PlayerID, query *sunreachv1.ReadRequest, done func(*rpc.Call)) {
	p.submitCall(player, &rpc.Call{Query: query}, done)
}

// readSuccessor calls done with the ID to which player has moved, or with zero if step does not name one.
func (p probe) readSuccessor(player topology.PlayerID, done func(successor topology.PlayerID, step *rpc.Call)) {
	request := &sunreachv1.GetPlayerRequest{PageSize: 1}
	if int(player.Region) < len(p.layout) {
		request.Player = p.layout.FormatPlayer(player)
	}
	p.submitRead(player, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: request}}, func(step *rpc.Call) {
		successor, err := p.layout.ParsePlayer(step.Response.GetError().GetPlayer())
		if err != nil {
			successor = topology.PlayerID{}
		}
		done(successor, step)
	})
}

// refuseCall completes the call with the refusal that a step got, or else as unavailable.
func (p probe) refuseCall(failure command.Result) {
	if p.call.Result = failure; failure.GetOutcome() != command.OutcomeRefused {
		p.call.SetFailure(command.CodeUnavailable)
	}
	p.call.SetResponse(nil)
	p.router.CompleteCall(p.call)
}

// decodeWrite returns the call's command, or refuses the call and returns nil.
func (p probe) decodeWrite() *command.Command {
	write := new(command.Command)
	if write.Decode(p.call.Command) != nil || len(p.call.IdempotencyKey) == 0 {
		p.refuseCall(command.NewResult(command.CodeUnavailable))
		return nil
	}
	return write
}

func (p probe) resumeWrite(write *command.Command) {
	p.call.SetCommand(write.Append(nil))
	p.router.ResumeCall(p.call)
}

// announceMove lets the new ID's shard commit an announcement before the move can become pending.
// It omits MayUseDiskReserve: a nearly full cell would not take the inventory, and neither ID could be read until it has space.
func (p probe) announceMove() {
	move := p.decodeWrite()
	if move == nil {
		return
	}
	announcement := command.NewMoveAnnouncement(move.Player, move.Counterparty, move.Key, move.Caller)
	p.submitCall(announcement.Player, &rpc.Call{Command: announcement.Append(nil)}, func(step *rpc.Call) {
		if step.Result.Code != command.CodeOK {
			p.refuseCall(step.Result)
			return
		}
		move.KeyProbe |= command.MoveIsAnnounced
		p.resumeWrite(move)
	})
}
