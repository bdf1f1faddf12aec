package worker_test

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/worker/workertest"
)

func TestWriteIsChargedForItsEffects(t *testing.T) {
	replica, _ := newLeader(t)
	cheap, costly := replica.NewWrite(t, 1, workertest.MintGold), replica.NewWrite(t, 2, `mint {reason: "test" amounts {asset: "sunblade" quantity: 1000}}`)
	if commitCalls(replica, cheap, costly); cheap.Charge.Used != 0 || costly.Charge.Used < 500 {
		t.Errorf("used=%d and %d, expected 0 and at least 500", cheap.Charge.Used, costly.Charge.Used)
	}
}

func TestPostponedReadIsChargedForEachAttempt(t *testing.T) {
	const dropCount, attemptCount = 20, 3
	replica, set := newLeader(t)
	for index := range dropCount {
		// The first is the last of a page.
		opensAt := replica.Node.Time.Now().Add(time.Minute + time.Duration(index)*time.Hour)
		commitCalls(replica, replica.NewWrite(t, index, fmt.Sprintf(`create_drop {item: "sunblade" currency: "gold" price: 1 stock_count: 1 opens_at: %d}`, opensAt)))
	}
	replica.Router.Completed = nil
	localtest.AdvanceTime(replica.Node, time.Minute-(dropCount+20)*time.Millisecond)
	read := &rpc.Call{Query: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: &sunreachv1.ListDropsRequest{}}}}
	replica.AddRead(read)
	for range attemptCount {
		localtest.AdvanceTime(replica.Node, 20*time.Millisecond)
		replica.ServeReads(set)
	}
	if replica.Router.RequireCodes(t); read.Charge.Used < attemptCount*dropCount/2 {
		t.Errorf("used=%d after %d attempts that each built %d drops", read.Charge.Used, attemptCount, dropCount-1)
	}
}

// isTurnOffloaded runs work in a turn whose submitter estimates no cost.
func isTurnOffloaded(replica *workertest.Replica, work func()) (isOffloaded bool) {
	replica.Queue.Submit(executor.Task{Work: work})
	executor.StartTurns([]*executor.SerialQueue{&replica.Queue}, time.Millisecond, func(work, done func()) {
		isOffloaded = true
		work()
		done()
	})
	return isOffloaded
}

func TestTurnsAfterACostlyCommandLeaveTheEventLoop(t *testing.T) {
	replica, _ := newLeader(t)
	keyNumber := 0
	applyWrite := func(operation string) bool {
		keyNumber++
		return isTurnOffloaded(replica, func() { replica.ApplyCalls(term, replica.NewWrite(t, keyNumber, operation)) })
	}
	if applyWrite(workertest.MintGold) || applyWrite(`mint {reason: "test" amounts {asset: "sunblade" quantity: 1000}}`) {
		t.Fatal("a turn was offloaded without an earlier costly command")
	}
	offloadedCount := 0
	for offloadedCount < 100 && applyWrite(workertest.MintGold) {
		offloadedCount++
	}
	if offloadedCount < 3 || offloadedCount == 100 {
		t.Errorf("offloadedCount=%d after the costly command, expected 3 to 99", offloadedCount)
	}
}
