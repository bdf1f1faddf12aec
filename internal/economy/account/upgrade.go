package account

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A move that has begun before format.Version5 has no announcement, and one that this shard sent would wait behind the
// same cut as the reservation. So the shard lists these moves, and the operator's finalization, which reaches every node, announces them.

const recordUnannouncedMove = 'U'

// unannouncedMoveTable has the new ID of each account whose move has been pending since the upgrade.
type unannouncedMoveTable struct {
	records.Table[topology.PlayerID]
}

func (t *unannouncedMoveTable) register(store *records.Store) {
	t.Register(store, recordUnannouncedMove, records.Codec[topology.PlayerID]{
		Append: func(buffer []byte, source *records.Row[topology.PlayerID]) []byte {
			return command.AppendPlayer(buffer, source.Value)
		},
		Load: func(decoder *wire.Decoder, target *records.Row[topology.PlayerID]) {
			target.Value = command.ReadPlayer(decoder)
		},
	})
}

func (t *unannouncedMoveTable) removeAccount(account uint64) {
	if row := t.Find(account); row != nil {
		t.Remove(row)
	}
}

// RecordUnannouncedMoves runs in the shard's first entry of format.Version5.
func (m *Module) RecordUnannouncedMoves() {
	for owner, account := range m.Holdings.Accounts {
		if account.Standing == holdings.StandingLeaving {
			m.unannouncedMoves.Insert(owner.Key).Value = account.Successor
		}
	}
}

// UnannouncedMoves iterates over the old and the new ID of each pending move from before format.Version5, in no order.
func (m *Module) UnannouncedMoves(yield func(player, successor topology.PlayerID) bool) {
	m.unannouncedMoves.All(func(row *records.Row[topology.PlayerID]) bool { return yield(m.GetPlayerID(row.Key), row.Value) })
}
