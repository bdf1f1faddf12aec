package holdings

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// A freeze or a binding can begin while value is in escrow. So the checks of this
// file precede each Move that takes value out of escrow, unless it returns to its
// owner.

// CheckRelease passes if value of owner, a player of any shard, may leave escrow for the supply.
func (h *Holdings) CheckRelease(owner topology.PlayerID) command.Result {
	if !h.context.Superseded.IgnoresRestrictionsInEscrow && h.isFrozen(owner) {
		return command.NewResult(command.CodePartyFrozen)
	}
	return command.Passed
}

// CheckHandover passes if amounts of owner may leave escrow for another player.
func (h *Holdings) CheckHandover(owner topology.PlayerID, amounts ...command.Amount) command.Result {
	if result := h.CheckTradable(amounts...); result.Code != 0 || len(amounts) == 0 {
		return result
	}
	return h.CheckRelease(owner)
}

// CheckTradable passes unless one of amounts is soulbound.
func (h *Holdings) CheckTradable(amounts ...command.Amount) command.Result {
	for index := range amounts {
		if asset := amounts[index].Asset; !h.context.Superseded.IgnoresRestrictionsInEscrow && h.getAsset(asset).IsSoulbound {
			return newNotTradableResult(asset)
		}
	}
	return command.Passed
}

func newNotTradableResult(asset catalog.AssetID) command.Result {
	return command.Result{Code: command.CodeNotTradable, Asset: asset}
}

func (h *Holdings) isFrozen(player topology.PlayerID) bool {
	if h.context.Shards.GetPlayerShard(player) != h.context.Shard {
		_, isFrozen := h.remoteFreezes[player]
		return isFrozen
	}
	owner := h.FindPlayer(player.Account)
	return owner != nil && owner.Value.IsFrozen
}

// ListFrozenAccounts returns this shard's frozen players in ascending order. It visits every player.
func (h *Holdings) ListFrozenAccounts() []uint64 {
	var accounts []uint64
	for owner := range h.players.All {
		if owner.Value.IsFrozen {
			accounts = append(accounts, owner.Key)
		}
	}
	slices.Sort(accounts)
	return accounts
}

// SetRemoteFreeze records whether player is frozen, unless player is of this shard.
func (h *Holdings) SetRemoteFreeze(player topology.PlayerID, isFrozen bool) {
	if h.context.Shards.GetPlayerShard(player) == h.context.Shard {
		return
	}
	h.RecordFreezeChange(player, isFrozen)
	if isFrozen {
		h.remoteFreezes[player] = struct{}{}
		h.context.Records.Next.Set(formatFreezeKey(player), freezeValue)
	} else {
		delete(h.remoteFreezes, player)
		h.context.Records.Next.Delete(formatFreezeKey(player))
	}
}

// freezeSet is the records.Set of the frozen players of other shards.
type freezeSet map[topology.PlayerID]struct{}

var freezeValue = wire.AppendBool(nil, true)

func formatFreezeKey(player topology.PlayerID) []byte {
	return binary.BigEndian.AppendUint64([]byte{kv.SpaceState, recordFreeze, byte(player.Region)}, player.Account)
}

// BuildFreezeRecord returns the record that other shards have for a frozen player of
// region. It returns nils unless key and value are the record of a frozen player.
func BuildFreezeRecord(region topology.RegionID, key, value []byte) (recordKey, recordValue []byte) {
	account, isPlayer := bytes.CutPrefix(key, []byte{kv.SpaceState, RecordPlayer})
	if !isPlayer || len(account) != 8 {
		return nil, nil
	}
	var owner Player
	decoder := wire.NewDecoder(value)
	if readPlayerHeader(&decoder, &owner); !owner.Value.IsFrozen {
		return nil, nil
	}
	return formatFreezeKey(topology.PlayerID{Region: region, Account: binary.BigEndian.Uint64(account)}), freezeValue
}

func (f freezeSet) LoadRecord(key []byte, decoder *wire.Decoder) {
	if len(key) != 9 || !decoder.ReadBool() {
		decoder.Fail()
		return
	}
	f[topology.PlayerID{Region: topology.RegionID(key[0]), Account: binary.BigEndian.Uint64(key[1:])}] = struct{}{}
}

// BeginCheckpoint has nothing to add, because SetRemoteFreeze writes each change.
func (f freezeSet) BeginCheckpoint(*kv.Batch) {}

func (f freezeSet) VisitRecords(visit func(key, value []byte)) {
	for player := range f {
		visit(formatFreezeKey(player), freezeValue)
	}
}
