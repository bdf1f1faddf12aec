package receipt_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
)

// evictReceipts stores and evicts the leaders' receipts. The followers keep those that they have not stored.
func evictReceipts(w *economytest.World) {
	w.AdvanceTime(time.Minute)
	w.AdvanceWithEntries(time.Second)
	for _, shard := range w.Shards {
		shard.Leader.State.BeginCheckpoint()
		economytest.FinishCheckpoint(shard.Leader.State, shard.Leader.Store)
		shard.Leader.CheckpointIndex = len(shard.Log)
		w.CommitEntry(shard)
	}
}

func countResidentReceipts(w *economytest.World) (count int) {
	for _, shard := range w.Shards {
		count += len(slices.Collect(shard.Leader.State.GetView().Receipts.Keys))
	}
	return count
}

// queueCollidingWrite queues a redemption or reversal whose receipt has a chosen first row key, and is owned by the same shard as all such receipts.
func queueCollidingWrite(w *economytest.World, player, text string, identity byte, firstRowKey uint64) command.KeyID {
	request, _ := w.TranslateWrite(player, w.NewKey(), text)
	owner := w.Layout.GetShardMap().GetReceiptShard(request.Receipt)
	binary.BigEndian.PutUint64(request.Receipt[8:], firstRowKey)
	request.Receipt[7] = identity
	for w.Layout.GetShardMap().GetReceiptShard(request.Receipt) != owner {
		binary.BigEndian.PutUint32(request.Receipt[:], binary.BigEndian.Uint32(request.Receipt[:])+0x9e3779b9)
	}
	w.QueueCommand(request)
	return request.Key
}

func TestOldReceiptLeavesMemoryAndKeepsItsDecisions(t *testing.T) {
	economytest.RunPlacements(t, func(t *testing.T, w *economytest.World, ana, kai string) {
		id := findReceiptID(w, 0)
		requireEvicted := func(expectedState string) {
			t.Helper()
			evictReceipts(w)
			economytest.RequireEqual(t, "receipts in memory", countResidentReceipts(w), 0)
			w.RequireReload()
			economytest.RequireEqual(t, "receipts in memory after a load", countResidentReceipts(w), 0)
			view := w.SendQuery("get_receipt {receipt_id: %q}", id).GetReceipt()
			economytest.RequireEqual(t, "receipt", fmt.Sprint(view.GetState(), view.GetPlayer(), len(view.GetAmounts())), fmt.Sprint(expectedState, ana, 3))
		}
		w.RequireWrite("ok", ana, redeemFormat, id, "amounts {asset: 'sword' quantity: 2}")
		requireEvicted("redeemed")
		w.RequireWrite("receipt_redeemed", kai, redeemFormat, id, "")
		requireEvicted("redeemed")
		w.RequireWrite("ok", ana, reverseFormat, id, "DEBT")
		requireEvicted("reversed")
		w.RequireWrite("receipt_reversed", ana, reverseFormat, id, "DEBT")
		w.RequireAssets(ana, "gold=1000")
		w.RequireAssets(kai, "gold=1000")
		w.CheckInvariants()
	})
}

func TestReceiptsOfVersion4LeaveMemoryOnlyAfterFinalization(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	w.SetVersion(format.Version4)
	player := w.AddPlayer(0, 1)
	w.RequireWrite("ok", player, redeemFormat, "store:1", "")
	evictReceipts(w)
	w.RequireReload()
	economytest.RequireEqual(t, "receipts in memory", countResidentReceipts(w), 1)
	w.FinalizeVersion(format.Latest)
	evictReceipts(w)
	economytest.RequireEqual(t, "receipts in memory", countResidentReceipts(w), 0)
	w.RequireWrite("receipt_redeemed", player, redeemFormat, "store:1", "")
}

func TestRestoreKeepsEvictedReceiptsAndWaitingRequests(t *testing.T) {
	t.Parallel()
	w := economytest.NewCheckedWorld(t)
	player := w.AddPlayer(0, 1)
	w.RequireWrite("ok", player, redeemFormat, "store:1", "")
	evictReceipts(w)
	w.OmitsReceiptLookups = true
	key := w.QueueWrite(player, w.NewKey(), redeemFormat, "store:1", "")
	w.RunUntilIdle()
	w.RequireCode(key, "pending")
	w.BackUp()()
	w.OmitsReceiptLookups = false
	w.RunUntilIdle()
	w.RequireCode(key, "receipt_redeemed")
	w.RequireAssets(player, "gold=1 gems=1000")
}

func TestOutdatedEvidenceDoesNotReverseAReceiptAgain(t *testing.T) {
	t.Parallel()
	for _, isReversalEvicted := range []bool{false, true} {
		w := economytest.NewCheckedWorld(t)
		player, id, owner := w.AddPlayer(0, 1), findReceiptID(w, economytest.SouthShard), w.ByID[economytest.SouthShard]
		w.RequireWrite("ok", player, redeemFormat, id, "")
		evictReceipts(w)
		w.OmitsReceiptLookups = true
		firstKey := w.QueueWrite(player, w.NewKey(), reverseFormat, id, "DEBT")
		w.RunUntilIdle()
		evidence, err := owner.Leader.State.PrepareReceiptLookup()(owner.Leader.Store)
		economytest.RequireNoError(t, err)
		secondKey := w.QueueWrite(player, w.NewKey(), reverseFormat, id, "DEBT")
		w.RunUntilIdle()
		w.RequireReload()
		w.RequireCode(firstKey, "pending")
		for range 2 {
			owner.Builder.AddReceiptEvidence(evidence)
			if w.RunUntilIdle(); isReversalEvicted {
				evictReceipts(w)
			}
		}
		w.OmitsReceiptLookups = false
		w.RunUntilIdle()
		w.RequireCode(firstKey, "ok")
		w.RequireCode(secondKey, "receipt_reversed")
		w.RequireAssets(player, "gold=1")
	}
}

func TestCollidingReceiptsAreEachPaidAndReversedOnce(t *testing.T) {
	t.Parallel()
	const receiptCount = 8
	for seed := range uint64(12) {
		w, random := economytest.NewCheckedWorld(t), rand.New(rand.NewPCG(seed, 0))
		player, owner := w.AddPlayer(0, 1), w.ByID[economytest.SouthShard]
		id := findReceiptID(w, owner.ID)
		var redemptions, reversals [receiptCount][]command.KeyID
		var delayedEvidence [][]byte
		w.OmitsReceiptLookups = true
		for range 80 {
			// The row keys wrap around.
			index := random.IntN(receiptCount)
			firstRowKey := uint64(index/2) - 2
			switch roll := random.IntN(12); {
			case roll < 4 || roll == 4 && len(redemptions[index]) == 0:
				redemptions[index] = append(redemptions[index], queueCollidingWrite(w, player, fmt.Sprintf(redeemFormat, id, ""), byte(index), firstRowKey))
			case roll == 4:
				reversals[index] = append(reversals[index], queueCollidingWrite(w, player, fmt.Sprintf(reverseFormat, id, "DEBT"), byte(index), firstRowKey))
			case roll == 5:
				evictReceipts(w)
			case roll == 6:
				w.AdvanceTime(11 * time.Second)
			case roll == 7:
				w.RequireReload()
			default:
				if readEvidence := owner.Leader.State.PrepareReceiptLookup(); readEvidence != nil {
					evidence, err := readEvidence(owner.Leader.Store)
					economytest.RequireNoError(t, err)
					delayedEvidence = append(delayedEvidence, evidence)
					owner.Builder.AddReceiptEvidence(delayedEvidence[max(0, len(delayedEvidence)-1-random.IntN(3))])
				}
			}
			w.RunUntilIdle()
		}
		w.OmitsReceiptLookups = false
		w.RunUntilIdle()
		for index := range receiptCount {
			for _, keys := range [...][]command.KeyID{redemptions[index], reversals[index]} {
				successCount := len(slices.DeleteFunc(slices.Clone(keys), func(key command.KeyID) bool { return w.Results[key].Code != command.CodeOK }))
				economytest.RequireEqual(t, fmt.Sprintf("seed=%d: successes of receipt %d among %s", seed, index, w.CountCodes(keys)), successCount, min(len(keys), 1))
			}
		}
		w.CheckInvariants()
	}
}
