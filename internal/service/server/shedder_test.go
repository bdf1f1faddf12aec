package server

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	// modelCapacity is in requests per millisecond.
	modelCapacity = 200
	hotPlayer     = "europe:0"
)

// nodeModel is a first-in, first-out server behind a loadShedder, in steps of 1 ms.
type nodeModel struct {
	shedder     loadShedder
	now         time.Duration
	queuedCount int
	isStalled   bool
	// capacity replaces modelCapacity.
	capacity int
}

type modelResult struct {
	servedCount int
	// refusedCounts has one element for each group of requests.
	refusedCounts []int
}

// run offers each group's writes in every step, the first group's first.
func (m *nodeModel) run(duration time.Duration, groups ...[][]byte) modelResult {
	result := modelResult{refusedCounts: make([]int, len(groups))}
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for index, writes := range groups {
			var batch grpccodec.Batch
			var refused refusedIDs
			batch.IDs[grpccodec.KindWrite], batch.Elements[grpccodec.KindWrite] = make([]uint64, len(writes)), append([][]byte{}, writes...)
			if !m.shedder.admitUnlessBusy(batch.Len(), m.now, m.getQueueDelay()) {
				m.shedder.filterBatch(&batch, &refused)
			}
			m.queuedCount += batch.Len()
			result.refusedCounts[index] += refused.Len()
		}
		if !m.isStalled {
			servedCount := min(m.queuedCount, cmp.Or(m.capacity, modelCapacity))
			m.queuedCount -= servedCount
			m.shedder.finishRequests(servedCount, 0)
			result.servedCount += servedCount
		}
	}
	return result
}

func (m *nodeModel) getQueueDelay() time.Duration {
	return time.Duration(m.queuedCount) * time.Millisecond / time.Duration(cmp.Or(m.capacity, modelCapacity))
}

// encodeTransfers returns count transfers. An empty sender or recipient differs for each.
func encodeTransfers(count int, sender, recipient string) (writes [][]byte) {
	for index := range count {
		getPlayer := func(player, region string) string {
			if player == "" {
				return fmt.Sprintf("%s:%d", region, index+1)
			}
			return player
		}
		writes = append(writes, grpccodec.AppendMessage(nil, &sunreachv1.WriteRequest{
			Player:    getPlayer(sender, "europe"),
			Operation: &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{Recipient: getPlayer(recipient, "oceania")}},
		}))
	}
	return writes
}

func TestSheddingKeepsGoodputAndEnds(t *testing.T) {
	for _, factor := range []int{2, 6} {
		model, overload := new(nodeModel), encodeTransfers(factor*modelCapacity, "", "")
		model.run(5*time.Second, overload)
		if result := model.run(time.Second, overload); result.servedCount < 950*modelCapacity || model.getQueueDelay() > targetLatency {
			t.Errorf("at %d times the capacity: served %d in 1 s with a delay of %v", factor, result.servedCount, model.getQueueDelay())
		}
		if result := model.run(2*time.Second, encodeTransfers(modelCapacity*8/10, "", "")); result.refusedCounts[0] > 0 || model.shedder.limit != 0 {
			t.Errorf("after %d times the capacity: refused %d, limit=%v", factor, result.refusedCounts[0], model.shedder.limit)
		}
	}
}

// A node of the full scale serves fewer requests than modelCapacity, because they are costlier.
func TestSlowNodeKeepsTheTargetLatencyAndRecoversUnderLoad(t *testing.T) {
	const capacity = 60
	model, normal := &nodeModel{capacity: capacity}, capacity*9/10
	model.run(29*time.Second, encodeTransfers(3*normal, "", ""))
	if result := model.run(time.Second, encodeTransfers(3*normal, "", "")); result.servedCount < 950*capacity || model.getQueueDelay() > targetLatency {
		t.Errorf("at three times the load: served %d in 1 s with a delay of %v", result.servedCount, model.getQueueDelay())
	}
	if result := model.run(2*time.Second, encodeTransfers(normal, "", "")); result.refusedCounts[0] > 0 || model.queuedCount > 0 || model.shedder.limit != 0 {
		t.Errorf("2 s later: refused %d, %d are queued, limit=%v", result.refusedCounts[0], model.queuedCount, model.shedder.limit)
	}
}

func TestSheddingSparesBystandersOfHotKeys(t *testing.T) {
	model := new(nodeModel)
	operatorWrite := grpccodec.AppendMessage(nil, &sunreachv1.WriteRequest{
		Player: hotPlayer, Operation: &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{}},
	})
	result := model.run(5*time.Second,
		encodeTransfers(modelCapacity, hotPlayer, ""), encodeTransfers(modelCapacity, "", hotPlayer),
		encodeTransfers(modelCapacity/4, "", ""), [][]byte{operatorWrite})
	if counts := result.refusedCounts; counts[0] == 0 || counts[1] == 0 || counts[2] > 0 || counts[3] > 0 {
		t.Errorf("refused counts = %v, expected refusals only from and to the hot player", counts)
	}
}

func TestBurstOfADropDoesNotDelayBystanders(t *testing.T) {
	const maxBystanderDelay = 150 * time.Millisecond
	model, bystanders := new(nodeModel), encodeTransfers(modelCapacity*3/4, "", "")
	var buys [][]byte
	for index := range 2 * modelCapacity {
		buys = append(buys, grpccodec.AppendMessage(nil, &sunreachv1.WriteRequest{
			Player: fmt.Sprint("europe:", 1000+index), Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: 1}},
		}))
	}
	if model.run(time.Second, bystanders); model.queuedCount > 0 {
		t.Fatalf("queued_count=%d before the drop, expected 0", model.queuedCount)
	}
	var worstDelay time.Duration
	for range 100 {
		model.run(10*time.Millisecond, buys, bystanders)
		worstDelay = max(worstDelay, model.getQueueDelay())
	}
	var failure error
	if worstDelay > maxBystanderDelay {
		failure = fmt.Errorf("bystanders wait up to %v in the drop's first second", worstDelay)
	}
	expectedfailure.Require(t, "K48", failure)
}

func TestShortStallCausesNoShedding(t *testing.T) {
	model, writes := new(nodeModel), encodeTransfers(modelCapacity/2, "", "")
	model.run(time.Second, writes)
	model.isStalled = true
	model.run(100*time.Millisecond, writes)
	model.isStalled = false
	model.run(time.Second, writes)
	if count := model.shedder.refusedCount.Load(); count > 0 {
		t.Errorf("refused %d requests, expected none", count)
	}
}

func TestPeekRequestAcceptsTruncatedInput(t *testing.T) {
	write := encodeTransfers(1, hotPlayer, hotPlayer)[0]
	for length := range write {
		if summary := peekRequest(grpccodec.KindWrite, write[:length]); summary.keys[1] != nil || summary.isOperator {
			t.Errorf("summary of the first %d bytes = %+v, expected no recipient", length, summary)
		}
	}
}

// The command line abandons a key under account 0 before a switch, so that a retry of the switch has a witness.
func TestAbandonmentUnderAccountZeroIsNotShed(t *testing.T) {
	for player, expected := range map[string]bool{"europe:0": true, "europe:10": false} {
		write := &sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_AbandonKey{AbandonKey: &sunreachv1.AbandonKey{}}}
		if actual := peekRequest(grpccodec.KindWrite, grpccodec.AppendMessage(nil, write)).isOperator; actual != expected {
			t.Errorf("player=%s: isOperator = %t, expected %t", player, actual, expected)
		}
	}
}
