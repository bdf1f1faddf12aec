package account_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// announceMoves is the last phase of a finalization. It returns the number of moves.
func announceMoves(w *economytest.World) (moveCount int) {
	for _, shard := range w.Shards {
		for player, successor := range maps.Collect(shard.Leader.State.GetView().Accounts.UnannouncedMoves) {
			w.CommitEntry(w.QueueCommand(command.NewMoveAnnouncement(player, successor, command.NewKeyID(successor, "announcement"), nil)))
			moveCount++
		}
	}
	return moveCount
}

func TestRetryUnderTheNewIDOfAMoveThatIsPendingAtTheFinalizationIsRefused(t *testing.T) {
	t.Parallel()
	for _, isNewRegionFirst := range []bool{false, true} {
		// The cut begins after each step of the move, up to the last.
		for cycleCount, isComplete := 0, false; !isComplete; cycleCount++ {
			isComplete = checkMoveAcrossFinalization(t, isNewRegionFirst, cycleCount)
		}
	}
}

func checkMoveAcrossFinalization(t *testing.T, isNewRegionFirst bool, cycleCount int) (wasCompleteBeforeCut bool) {
	const newID = "west:1"
	t.Logf("isNewRegionFirst=%t cycleCount=%d", isNewRegionFirst, cycleCount)
	w := economytest.NewCheckedWorldAt(t, format.Version4)
	ana, results := w.AddPlayer(0, 10), map[string]command.Result{}
	texts := map[string]string{
		"mint": mintGems, w.NewKey(): mintGems, "charge": "sink {reason: 'shop' amounts {asset: 'gold' quantity: 3}}", "lease": "acquire_lease {}",
		"transfer": fmt.Sprintf(economytest.TransferFormat, w.AddPlayer(0, 1), 2),
	}
	for key, text := range texts {
		results[key] = w.RequireProbedWrite("ok", ana, key, "%s", text)
	}
	for _, shard := range w.Shards {
		if isNewRegionFirst && shard.ID.Region() == 1 {
			shard.Builder.Version = format.Latest
			w.CommitEntry(shard)
		}
	}
	move := w.QueueWrite(ana, "move", moveFormat, newID)
	w.CommitEntry(w.Shards[0])
	for range cycleCount {
		wasCompleteBeforeCut = !w.RunCycle()
	}
	w.IsolateRegion(1, false)
	w.FinalizeVersion(format.Latest)
	w.RequireReload()
	announceMoves(w)

	for key, text := range texts {
		for _, retry := range []string{text, "abandon_key {}"} {
			if result := w.RunRedirectedWrite(economytest.KeyedWrite{Player: newID, Key: key, Text: retry}); result.Code != command.CodePlayerMoving {
				economytest.RequireEqual(t, "result of "+retry, result, results[key])
			}
		}
		if code := w.SendProbedQuery(statusFormat, newID, key, false).GetError().GetCode(); code != "" {
			economytest.RequireEqual(t, "code of the status", code, "player_moving")
		}
	}
	w.HealNetwork()
	w.RequireCode(move, "ok")
	for key, text := range texts {
		economytest.RequireEqual(t, "result of key "+key, w.RequireProbedWrite("ok", newID, key, "%s", text), results[key])
	}
	w.RequireAssets(newID, "gold=5 gems=200")
	economytest.RequireEqual(t, "moves that remain", announceMoves(w), 0)
	return wasCompleteBeforeCut
}

func TestRejectedMoveFromBeforeTheFinalizationIsNoLongerListed(t *testing.T) {
	w := economytest.NewCheckedWorldAt(t, format.Version4)
	ana, kai := w.AddPlayer(0, 10), w.AddPlayer(economytest.WestShard, 1)
	w.IsolateRegion(1, false)
	w.RequireProbedWrite("pending", ana, "move", moveFormat, kai)
	w.FinalizeVersion(format.Latest)
	economytest.RequireEqual(t, "moves during the cut", announceMoves(w), 1)
	w.RequireProbedWrite("ok", kai, "mint", mintGems)
	w.HealNetwork()
	w.RequireProbedWrite("player_exists", ana, "move", moveFormat, kai)
	economytest.RequireEqual(t, "moves after the heal", announceMoves(w), 0)
}
