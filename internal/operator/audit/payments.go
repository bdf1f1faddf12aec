package audit

import (
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// addPayments counts the shard's debts, and checks them and the ownership of its receipts.
func (s *replicaAudit) addPayments(part *economy.State) {
	view := part.GetView()
	view.Holdings.VisitDebts(func(account uint64, debt command.Amount) {
		s.getAssetSums(debt.Asset).Debts.Add(debt.Quantity)
		s.replay.fingerprints.add(account, FingerprintHolding(uint32(debt.Asset), 0, false, debt.Quantity))
		if balance := view.Holdings.GetBalance(view.Holdings.FindPlayer(account), debt.Asset); balance > 0 {
			s.addViolation("account=%d owes asset=%s, but has balance=%d", account, s.catalog.GetAssetName(debt.Asset), balance)
		}
	})
	// A receipt that only its owner can have is in the world at most once.
	for key := range view.Receipts.Keys {
		if owner := view.Shards.GetReceiptShard(key); owner != s.Shard {
			s.addViolation("the receipt with key=%x belongs to shard=%s", key, owner)
		}
	}
}
