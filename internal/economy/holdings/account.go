package holdings

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/flat"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// Standing is a player's position in its life cycle. The values are part of the stored format.
type Standing uint8

// The standings. Only an active player executes writes.
const (
	StandingActive Standing = iota
	// StandingLeaving awaits the reservation of its Successor, and StandingArriving the end of its predecessor's inventory.
	StandingLeaving
	StandingArriving
	// StandingMoved and StandingErased are permanent, so that nothing creates the ID again.
	StandingMoved
	StandingErased
)

// Account is what few players have besides their record: a class, or a part in a move or an erasure. It is keyed like them.
type Account struct {
	// Successor is zero, or the ID to which the player moves.
	Successor topology.PlayerID
	// KeyHorizon is not before the date of any UUIDv7 key that a predecessor has recorded.
	KeyHorizon hlc.Timestamp
	// DrainAt is zero, or when a closed player's remaining value is next taken out.
	DrainAt  hlc.Timestamp
	Standing Standing
	IsSystem bool
	// predecessors is in Holdings.attributes.
	predecessors, timer flat.Handle
}

// IsClosed reports whether the player is moved or erased.
func (a *Account) IsClosed() bool { return a.Standing >= StandingMoved }

// emptyAccount never changes.
var emptyAccount Account

// HasAccount reports whether GetAccount may return more than the zero value. owner may be nil.
func HasAccount(owner *Player) bool { return owner != nil && owner.Value.hasAccount }

// HasAccountRow is HasAccount without the lookup of the player.
func (h *Holdings) HasAccountRow(account uint64) bool {
	return h.accounts.Len() > 0 && h.accounts.Find(account) != nil
}

// GetAccount returns that of owner, who may be nil, for reading only.
func (h *Holdings) GetAccount(owner *Player) *Account {
	if !HasAccount(owner) {
		return &emptyAccount
	}
	return &h.accounts.Find(owner.Key).Value
}

// Accounts iterates over the players that have an Account.
func (h *Holdings) Accounts(yield func(*Player, *Account) bool) {
	h.accounts.All(func(source *records.Row[Account]) bool { return yield(h.FindPlayer(source.Key), &source.Value) })
}

// UpdateAccount calls update for the account of owner, and adjusts the leaderboards and the timer.
func (h *Holdings) UpdateAccount(owner *Player, update func(*Account)) {
	row, wasUnranked := h.accounts.Find(owner.Key), owner.Value.isUnranked
	if row == nil {
		row = h.accounts.Insert(owner.Key)
	}
	update(h.accounts.Edit(row))
	h.context.Timers.Remove(row.Value.timer)
	if h.indexAccount(owner, &row.Value); owner.Value.isUnranked == wasUnranked {
		return
	}
	h.visitScores(owner, func(score ScoreChange) {
		if owner.Value.isUnranked {
			score.Previous, score.Value = score.Value, 0
		}
		h.ScoreChanges = append(h.ScoreChanges, score)
	})
}

func (h *Holdings) indexAccount(owner *Player, account *Account) {
	owner.Value.hasAccount, owner.Value.isUnranked = true, account.IsSystem || account.IsClosed()
	if account.Standing == StandingArriving {
		h.arrivingAccounts[owner.Key] = struct{}{}
	} else {
		delete(h.arrivingAccounts, owner.Key)
	}
	if account.timer = 0; account.DrainAt != 0 {
		account.timer = h.context.Timers.Add(flat.Timer{Deadline: account.DrainAt, ID: owner.Key, Kind: apply.TimerAccountDrain})
	}
}

// ListPredecessors returns the IDs from which owner has moved, oldest first.
func (h *Holdings) ListPredecessors(owner *Player) []topology.PlayerID {
	if !HasAccount(owner) {
		return nil
	}
	decoder := wire.NewDecoder(h.attributes.AppendContents(nil, h.GetAccount(owner).predecessors))
	return command.ReadPlayers(&decoder)
}

// ListMoveSources returns the shards from which a player is arriving, in ascending order.
func (h *Holdings) ListMoveSources() (shards []topology.ShardID) {
	for account := range h.arrivingAccounts {
		predecessors := h.ListPredecessors(h.FindPlayer(account))
		shards = append(shards, h.context.Shards.GetPlayerShard(predecessors[len(predecessors)-1]))
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// FindInheritedTarget returns the entry or sale of request that an earlier ID of owner has. If none has it, the result has notFoundCode.
func (h *Holdings) FindInheritedTarget(request *command.Command, owner *Player, notFoundCode command.Code) (inheritance.Target, command.Result) {
	switch inherited := inheritance.Decode(request.Inheritance); {
	case inherited != nil && inherited.Target.IsFound():
		return inherited.Target, command.Passed
	case inherited == nil && len(h.ListPredecessors(owner)) > 0 && !h.context.Superseded.ProbesKeysInSequence:
		return inheritance.Target{}, command.NewProbeStepResult(command.ProbeStepInheritance)
	}
	return inheritance.Target{}, command.NewResult(notFoundCode)
}

// SetPredecessors replaces the result of ListPredecessors.
func (h *Holdings) SetPredecessors(owner *Player, predecessors []topology.PlayerID) {
	h.UpdateAccount(owner, func(account *Account) {
		h.attributes.Free(account.predecessors)
		account.predecessors = h.attributes.Store(command.AppendPlayers(nil, predecessors))
	})
}

func (h *Holdings) appendAccount(buffer []byte, source *records.Row[Account]) []byte {
	value := &source.Value
	buffer = records.AppendIntegers(command.AppendPlayer(buffer, value.Successor), uint64(value.KeyHorizon), uint64(value.DrainAt), uint64(value.Standing))
	return h.attributes.AppendWithLength(wire.AppendBool(buffer, value.IsSystem), value.predecessors)
}

func (h *Holdings) loadAccount(decoder *wire.Decoder, target *records.Row[Account]) {
	value := &target.Value
	value.Successor = command.ReadPlayer(decoder)
	records.ReadInteger(decoder, &value.KeyHorizon)
	records.ReadInteger(decoder, &value.DrainAt)
	records.ReadInteger(decoder, &value.Standing)
	value.IsSystem, value.predecessors = decoder.ReadBool(), h.attributes.Store(decoder.ReadBytes())
	h.indexAccount(h.FindLoadedPlayer(decoder, target.Key), value)
}
