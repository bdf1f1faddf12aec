package keyprobe

import (
	"bytes"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// A receipt's shard knows the ID that has redeemed it, and nothing of later moves. A reversal must name the current ID.

func mayNameRedeemer(call *rpc.Call) bool {
	if call.Command != nil {
		return call.Result.Code == command.CodeReceiptRedeemed
	}
	switch code := command.CodeReceiptRedeemed.String(); call.Query.GetQuery().(type) {
	case *sunreachv1.ReadRequest_GetReceipt:
		return call.HasResponse()
	case *sunreachv1.ReadRequest_GetRequestStatus:
		return call.Response.GetRequestStatus().GetError().GetCode() == code || bytes.Contains(call.EncodedResponse, []byte(code))
	}
	return false
}

// followRedeemer replaces the player that the answer names with that player's current ID, and completes the call.
func (p probe) followRedeemer() {
	call := p.call
	if call.HasCurrentPlayer = true; call.Command != nil {
		redeemer, isOwn := call.Result.GetNamedPlayer()
		if isOwn {
			redeemer = call.Header.Player
		}
		p.followMoves(redeemer, func(current topology.PlayerID) { call.Result.SetNamedPlayer(current, isOwn) })
		return
	}
	if response := new(sunreachv1.ReadResponse); call.Response == nil && response.UnmarshalVT(call.EncodedResponse) == nil {
		call.SetResponse(response)
	}
	receipt, rejection := call.Response.GetReceipt(), call.Response.GetRequestStatus().GetError()
	redeemer, err := p.layout.ParsePlayer(receipt.GetPlayer() + rejection.GetPlayer())
	if err != nil { // Nobody has redeemed the receipt.
		p.router.CompleteCall(call)
		return
	}
	p.followMoves(redeemer, func(current topology.PlayerID) {
		if name := p.layout.FormatPlayer(current); receipt != nil {
			receipt.Player = name
		} else {
			rejection.Message, rejection.Player = strings.Replace(rejection.Message, rejection.Player, name, 1), name
		}
	})
}

// followMoves calls setPlayer with the last ID of player that it can learn of, and completes the call. An
// ID whose shard does not answer leads on by player_moved later, so a partition does not fail the call.
func (p probe) followMoves(player topology.PlayerID, setPlayer func(topology.PlayerID)) {
	p.readSuccessor(player, func(successor topology.PlayerID, _ *rpc.Call) {
		if successor.Account != 0 {
			p.followMoves(successor, setPlayer)
			return
		}
		setPlayer(player)
		p.router.CompleteCall(p.call)
	})
}
