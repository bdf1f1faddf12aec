package server

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func (a *adminService) AnnounceMove(ctx context.Context, request *sunreachv1.AnnounceMoveRequest) (*sunreachv1.AnnounceMoveResponse, error) {
	layout, move := a.backend.GetWorld().Regions, request.GetMove()
	player, err := layout.ParsePlayer(move.GetPlayer())
	if err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "move.player: %v", err)
	}
	successor, err := layout.ParsePlayer(move.GetNewPlayer())
	if err != nil {
		return nil, protocol.NewErrorf(command.CodeInvalidArgument, "move.new_player: %v", err)
	}
	announcement := command.NewMoveAnnouncement(player, successor, command.NewKeyID(successor, move.GetPlayer()), []byte(auth.FromContext(ctx).Subject))
	call := &rpc.Call{Shard: layout.GetShardMap().GetPlayerShard(successor), Command: announcement.Append(nil)}
	if err := synchronous.ExecuteCall(ctx, a.backend, call); err != nil {
		return nil, err
	}
	if call.Result.Code != command.CodeOK {
		return nil, protocol.NewErrorf(call.Result.Code, "the shard of move.new_player=%s has not confirmed the announcement", move.GetNewPlayer())
	}
	return &sunreachv1.AnnounceMoveResponse{}, nil
}
