package account

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// A node hides an erased ID from player tokens, and must not wait for another region to learn of the erasure.
// So each other region keeps a copy of that fact, on the shard that has the same account number there.

const recordRemoteErasure = 'R'

// remoteErasureTable has, for an account number, the other regions in which it is erased.
type remoteErasureTable struct {
	records.Table[topology.RegionSet]
}

func (t *remoteErasureTable) register(store *records.Store) {
	t.Register(store, recordRemoteErasure, records.Codec[topology.RegionSet]{
		Append: func(buffer []byte, source *records.Row[topology.RegionSet]) []byte {
			return records.AppendIntegers(buffer, uint64(source.Value))
		},
		Load: func(decoder *wire.Decoder, target *records.Row[topology.RegionSet]) {
			records.ReadInteger(decoder, &target.Value)
		},
	})
}

// IsErasedElsewhere reports whether the erasure of player, of another region, has reached this shard.
func (m *Module) IsErasedElsewhere(player topology.PlayerID) bool {
	row := m.remoteErasures.Find(player.Account)
	return row != nil && row.Value.Contains(player.Region)
}

// reportErasure sends the erasure of account to the other regions from firstRegion on.
func (m *Module) reportErasure(account uint64, firstRegion topology.RegionID) {
	erased := m.GetPlayerID(account)
	for region := firstRegion; int(region) < len(m.Layout); region++ {
		if region != erased.Region {
			m.Messages.SendTransfer(&message.Credit{
				Kind: message.CreditErasure, Recipient: topology.PlayerID{Region: region, Account: account}, Counterparty: erased, Details: []byte{1},
			})
		}
	}
}

// ReportErasures sends the erasures from before format.Version5 to the other regions.
func (m *Module) ReportErasures() { m.reportErasures(0) }

// sendErasures gives the region that was added last, whose shards are destinations, the earlier erasures.
func (m *Module) sendErasures(destinations []topology.ShardID) {
	if !m.Superseded.KeepsErasuresInTheirRegion {
		m.reportErasures(destinations[0].Region())
	}
}

func (m *Module) reportErasures(firstRegion topology.RegionID) {
	var erased []uint64
	for owner, account := range m.Holdings.Accounts {
		if account.Standing == holdings.StandingErased {
			erased = append(erased, owner.Key)
		}
	}
	slices.Sort(erased)
	for _, account := range erased {
		m.reportErasure(account, firstRegion)
	}
}

// applyErasure applies a message.CreditErasure.
func (m *Module) applyErasure(credit *message.Credit) error {
	row := m.remoteErasures.Find(credit.Counterparty.Account)
	if row == nil {
		row = m.remoteErasures.Insert(credit.Counterparty.Account)
	}
	*m.remoteErasures.Edit(row) = row.Value.With(credit.Counterparty.Region)
	return nil
}
