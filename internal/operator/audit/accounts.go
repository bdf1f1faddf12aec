package audit

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/holdings"
)

// moveEnd is what one shard says about a move: that of the old ID, or that of the new one.
type moveEnd struct {
	From, To topology.PlayerID
	IsAtNew  bool
	// IsUndecided says that the old ID's shard still awaits the reservation of the new one.
	IsUndecided bool
}

// addAccounts records the shard's moves, and checks that its closed players have nothing once they are drained.
func (s *replicaAudit) addAccounts(part *economy.State) {
	view := part.GetView()
	for owner, account := range view.Holdings.Accounts {
		player := view.GetPlayerID(owner.Key)
		if account.Successor != (topology.PlayerID{}) {
			s.Moves = append(s.Moves, moveEnd{From: player, To: account.Successor, IsUndecided: account.Standing == holdings.StandingLeaving})
		}
		if predecessors := view.Holdings.ListPredecessors(owner); len(predecessors) > 0 {
			s.Moves = append(s.Moves, moveEnd{From: predecessors[len(predecessors)-1], To: player, IsAtNew: true})
		}
		if account.IsClosed() && account.DrainAt == 0 && !view.Holdings.IsEmpty(owner) {
			s.addViolation("account=%d is moved or erased, but still has value", owner.Key)
		}
	}
}

// checkMoves verifies that both IDs of each decided move name each other. So no player is active under two IDs, or lost between them.
func (r *Report) checkMoves(summaries []*ShardSummary) {
	ends := map[moveEnd]bool{}
	for _, summary := range summaries {
		for _, end := range summary.Moves {
			ends[moveEnd{From: end.From, To: end.To, IsAtNew: end.IsAtNew}] = true
		}
	}
	for _, summary := range summaries {
		for _, end := range summary.Moves {
			if !end.IsUndecided && !ends[moveEnd{From: end.From, To: end.To, IsAtNew: !end.IsAtNew}] {
				r.addViolation("only shard=%s knows of the move of player=%v to %v", summary.Shard, end.From, end.To)
			}
		}
	}
}
