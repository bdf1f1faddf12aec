package inventory

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/holds"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// reserveFreeze tells every shard, because any may have the player's value in
// escrow. The setting follows the player's earlier requests in each channel, so a
// shard that has applied it has decided those too.
func (r *Rules) reserveFreeze(request *command.Command, owner *holdings.Player) command.Result {
	parameters, result := fmt.Sprintf("frozen=%t", request.IsEnabled), command.Succeeded
	if r.Superseded.IgnoresRestrictionsInEscrow {
		r.Holdings.LogOperatorAction(request, owner, 0, parameters)
	} else {
		result = r.Holds.Broadcast(request, owner, 0, parameters, message.EncodeFreeze(request.Player, request.IsEnabled))
		if request.RunID != 0 {
			r.Holds.SetDetails(binary.AppendUvarint(nil, uint64(request.RunID)))
		}
	}
	r.Holdings.RecordFreezeChange(request.Player, request.IsEnabled)
	owner.Value.IsFrozen = request.IsEnabled
	return result
}

// settleFreeze gives the result the RunID that the details of hold have, if any.
func (r *Rules) settleFreeze(hold *holds.Hold, settlement *message.Settlement) {
	runID, _ := binary.Uvarint(r.Holds.GetAnnotation(hold.Key).Details)
	settlement.Result.SetRunID(hold.Value.Operation, uint32(runID))
	r.Holds.SettleBroadcast(hold, settlement)
}

// BroadcastFreezes tells other shards of this shard's frozen players, which format.Version1 has not done.
func (r *Rules) BroadcastFreezes() {
	for _, account := range r.Holdings.ListFrozenAccounts() {
		for _, shard := range r.listFreezeDestinations(r.Holdings.FindPlayer(account)) {
			r.Messages.SendFreeze(shard, r.GetPlayerID(account))
		}
	}
}

// sendFreezes implements module.Handlers.SendSettings.
func (r *Rules) sendFreezes(destinations []topology.ShardID) {
	for _, account := range r.Holdings.ListFrozenAccounts() {
		r.Messages.SendSetting(destinations, message.EncodeFreeze(r.GetPlayerID(account), true))
	}
}

// listFreezeDestinations returns, from format.Version3, only the shards that the holds of owner name: a frozen
// player puts nothing else into escrow. The shard of a trade gets the freeze in answer to its message.KindTradeOffer.
func (r *Rules) listFreezeDestinations(owner *holdings.Player) (shards []topology.ShardID) {
	if r.Superseded.BroadcastsOldFreezes {
		return r.Layout.ListShards()
	}
	for _, index := range [...]holdings.Index{holdings.IndexPendingHolds, holdings.IndexLeadingHolds} {
		for id := range r.Holdings.IndexedIDs(owner, index, 0) {
			shards = append(shards, r.Holds.Find(id).Value.Decider)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func (r *Rules) applyFreeze(setting []byte) error {
	decoder := wire.NewDecoder(setting)
	if player, isFrozen := command.ReadPlayer(&decoder), decoder.ReadBool(); decoder.Err() == nil {
		r.Holdings.SetRemoteFreeze(player, isFrozen)
	}
	return decoder.Err()
}
