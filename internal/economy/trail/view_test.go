package trail

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/records"
)

func newTestTrail() *Trail { return New(&apply.Context{Records: records.NewStore()}) }

func TestViewCopiesNoActions(t *testing.T) {
	source := newTestTrail()
	for index := range 1000 {
		request := &command.Command{Key: command.KeyID{Low: uint64(index)}}
		source.AddAction(request, command.NewResult([]command.Code{command.CodeOK, command.CodePending}[index%2]))
	}
	if allocationCount := testing.AllocsPerRun(100, func() { source.GetView() }); allocationCount != 0 {
		t.Errorf("GetView has allocation_count=%v, expected 0", allocationCount)
	}
}

func TestViewHasEachActionOnceAndInOrderAcrossCheckpoints(t *testing.T) {
	t.Parallel()
	source, store, running, random := newTestTrail(), kv.NewMemory(), &kv.Batch{}, rand.New(rand.NewPCG(1, 2))
	var pendingKeys []command.KeyID
	for actionCount := 1; actionCount <= 300; actionCount++ {
		// A timestamp that decreases gives the order of a load.
		source.context.Clock.Timestamp += []hlc.Timestamp{0, 1, 5, -2}[random.IntN(4)] + 1
		request, code := &command.Command{Key: command.KeyID{Low: uint64(actionCount)}}, command.CodeOK
		if random.IntN(2) == 0 {
			code, pendingKeys = command.CodePending, append(pendingKeys, request.Key)
		}
		source.AddAction(request, command.NewResult(code))
		if random.IntN(3) == 0 && len(pendingKeys) > 0 {
			index := random.IntN(len(pendingKeys))
			source.CompleteAction(pendingKeys[index], command.Succeeded)
			pendingKeys = slices.Delete(pendingKeys, index, index+1)
		}
		if actionCount%20 == 0 {
			store.Apply(running)
			running = source.context.Records.BeginCheckpoint()
		}
		pendingCount := 0
		listPositions := func(first Position) (positions []Position) {
			err := source.GetView().Scan(store, first, func(action *Action) bool {
				if positions = append(positions, action.Position); action.Result.Code == command.CodePending {
					pendingCount++
				}
				return true
			})
			if err != nil {
				t.Fatal(err)
			}
			return positions
		}
		positions := listPositions(Position{})
		isSorted := slices.IsSortedFunc(positions, func(a, b Position) int { return bytes.Compare(a[:], b[:]) })
		if len(positions) != actionCount || pendingCount != len(pendingKeys) || !isSorted {
			t.Fatalf("action_count=%d pending_count=%d is_sorted=%t, expected %d, %d and true", len(positions), pendingCount, isSorted, actionCount, len(pendingKeys))
		}
		if index := random.IntN(actionCount); !slices.Equal(listPositions(positions[index]), positions[index:]) {
			t.Fatalf("a scan from index=%d of action_count=%d differs from the whole scan", index, actionCount)
		}
	}
}
