package load

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// buildMove creates a player, and moves it to a counterparty's region. A gift then goes to the old ID, and some of these players are erased.
func buildMove(w *worker, r *request) {
	const erasureShare = 0.3
	// No other traffic has accounts with the top bit.
	account, giver := w.random.Uint64()|1<<63, r.player
	successor := topology.PlayerID{Region: w.drawCounterparty(giver).Region, Account: account ^ 1}
	r.operation, r.player = "loot", topology.PlayerID{Region: giver.Region, Account: account}
	r.write = newMint("loot", append(newAmounts(currency, w.drawGoldAmount()), newAmounts(w.drawOwnedItem(giver), 1)...))
	r.continueIfOK(func(*sunreachv1.WriteResponse) {
		move := w.newFollowUp("move_player", r.player, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_MovePlayer{
			MovePlayer: &sunreachv1.MovePlayer{NewPlayer: w.layout.FormatPlayer(successor)},
		}})
		move.class = classLoad // It waits for another region, which its route does not show.
		move.continueIfOK(func(*sunreachv1.WriteResponse) {
			w.sendWrite(w.newFollowUp("transfer", giver, newTransfer(move.write.Player, currency, 1)))
			if w.drawChance(erasureShare) {
				erasure := w.newFollowUp("erase_player", successor, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_ErasePlayer{ErasePlayer: &sunreachv1.ErasePlayer{}}})
				erasure.class = classLoad
				w.sendWrite(erasure)
			}
		})
		w.sendWrite(move)
	})
}
