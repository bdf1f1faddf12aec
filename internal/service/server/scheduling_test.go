package server

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const (
	// modelCapacity is in cost units per millisecond.
	modelCapacity       = 200
	hotPlayer           = "europe:0"
	modelProcessorCount = 4
	// maxOverloadLatency is the longest that an admitted request takes in a lasting overload.
	maxOverloadLatency = 100 * time.Millisecond
	// settlingTime is how long after an overload a queue may still be full.
	settlingTime = 20 * time.Millisecond
)

// nodeModel is a first-in, first-out Backend behind a Server's scheduler, in steps of 1 ms of virtual time.
type nodeModel struct {
	Backend
	server   *Server
	capacity int

	mutex      sync.Mutex
	queue      deque.Deque[*rpc.Call]
	queuedCost int
	spareCost  int
	isStalled  bool
	freeCalls  []*rpc.Call
}

// modelGroup is writes that one flow sends in every step, and their results.
type modelGroup struct {
	model  *nodeModel
	flow   *scheduler.Flow
	writes [][]byte
	// kind is KindRead if writes has reads.
	kind grpccodec.Kind
	// cost is that of each write, if it is not one. The scheduler learns it only from the results.
	cost int
	// estimate is what the scheduler knows of that cost at first, if it is not one.
	estimate uint32
	// remainingCount, if inFlightCount is positive, limits the writes, of which so many are outstanding.
	remainingCount, inFlightCount               int
	outstandingCount, servedCount, refusedCount int
	worstLatency                                time.Duration
}

func runModel(t *testing.T, capacity int, test func(*testing.T, *nodeModel)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		model := &nodeModel{capacity: capacity}
		model.server = &Server{config: Config{Backend: model}, scheduler: scheduler.New(modelProcessorCount), startedAt: time.Now()}
		test(t, model)
		if model.run(2 * time.Second); model.server.scheduler.GetRunningCost() != 0 {
			t.Errorf("running_cost=%d at the end, expected 0", model.server.scheduler.GetRunningCost())
		}
	})
}

// addGroup returns a group on the given connection. All have one token.
func (m *nodeModel) addGroup(client string, writes [][]byte) *modelGroup {
	return &modelGroup{model: m, flow: m.server.scheduler.OpenFlow("game", client), writes: writes, kind: grpccodec.KindWrite}
}

func (m *nodeModel) GetQueueDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Duration(m.queuedCost) * time.Millisecond / time.Duration(m.capacity)
}

// run resets the groups' results, and offers their writes in every step, the first group's first.
func (m *nodeModel) run(duration time.Duration, groups ...*modelGroup) {
	m.mutex.Lock()
	for _, group := range groups {
		group.servedCount, group.refusedCount, group.worstLatency = 0, 0, 0
	}
	m.mutex.Unlock()
	for range duration / time.Millisecond {
		for _, group := range groups {
			group.sendWrites()
		}
		m.serveCalls()
		// The dispatcher wakes at whole milliseconds, so this order does not depend on the goroutines'.
		time.Sleep(time.Millisecond + time.Nanosecond)
	}
}

func (m *nodeModel) serveCalls() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isStalled {
		return
	}
	for m.spareCost = min(m.spareCost, 0) + m.capacity; m.spareCost > 0 && m.queue.Len() > 0; {
		call := m.queue.PopFront()
		group := call.Receiver.(*modelGroup)
		cost := cmp.Or(group.cost, 1)
		m.spareCost, m.queuedCost, call.Charge.Used = m.spareCost-cost, m.queuedCost-cost, uint32(cost)
		m.server.scheduler.Finish(group.flow, []*rpc.Call{call})
		group.servedCount, group.outstandingCount = group.servedCount+1, group.outstandingCount-1
		group.worstLatency = max(group.worstLatency, time.Since(m.server.startedAt)-call.ReceivedAt)
		m.freeCalls = append(m.freeCalls, call)
	}
}

func (g *modelGroup) sendWrites() {
	m, writes := g.model, g.writes
	m.mutex.Lock()
	if g.inFlightCount > 0 {
		writes = writes[:min(len(writes), g.remainingCount, g.inFlightCount-g.outstandingCount)]
	}
	m.mutex.Unlock()
	var batch grpccodec.Batch
	var refused refusedIDs
	batch.IDs[g.kind], batch.Elements[g.kind] = make([]uint64, len(writes)), append([][]byte{}, writes...)
	hotFlags := m.server.shedLoad(g.flow, false, &batch, &refused, nil)
	calls := make([]*rpc.Call, batch.Len())
	m.mutex.Lock()
	for index, write := range batch.Elements[g.kind] {
		if len(m.freeCalls) == 0 {
			m.freeCalls = append(m.freeCalls, new(rpc.Call))
		}
		calls[index], m.freeCalls = m.freeCalls[len(m.freeCalls)-1], m.freeCalls[:len(m.freeCalls)-1]
		request, call := peekRequest(g.kind, write), calls[index]
		call.Receiver, call.ReceivedAt = g, time.Since(m.server.startedAt)
		if call.Charge = (rpc.Charge{Class: uint8(request.class), Estimate: cmp.Or(g.estimate, 1), IsBulk: request.isBulk}); len(hotFlags) > 0 && hotFlags[index] {
			markHot(call)
		}
	}
	g.refusedCount, g.outstandingCount, g.remainingCount = g.refusedCount+refused.Len(), g.outstandingCount+len(calls), g.remainingCount-len(calls)
	m.mutex.Unlock()
	g.startCalls(m.server.admitCalls(g.flow, calls))
}

func (g *modelGroup) startCalls(calls []*rpc.Call) {
	g.model.mutex.Lock()
	defer g.model.mutex.Unlock()
	for _, call := range calls {
		g.model.queue.PushBack(call)
	}
	g.model.queuedCost += len(calls) * cmp.Or(g.cost, 1)
}

// Complete gets the calls that are refused after their wait.
func (g *modelGroup) Complete(calls []*rpc.Call) {
	g.model.mutex.Lock()
	defer g.model.mutex.Unlock()
	g.refusedCount, g.outstandingCount, g.remainingCount = g.refusedCount+len(calls), g.outstandingCount-len(calls), g.remainingCount+len(calls)
}

// encodeTransfers returns count transfers. An empty sender or recipient differs for each.
func encodeTransfers(count int, sender, recipient string) (writes [][]byte) {
	for index := range count {
		writes = append(writes, grpccodec.AppendMessage(nil, &sunreachv1.WriteRequest{
			Player:    cmp.Or(sender, fmt.Sprint("europe:", index+1)),
			Operation: &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{Recipient: cmp.Or(recipient, fmt.Sprint("oceania:", index+1))}},
		}))
	}
	return writes
}

func TestSheddingKeepsGoodputAndEnds(t *testing.T) {
	t.Parallel()
	// A node of the full scale serves fewer requests than modelCapacity, because they are costlier.
	for _, test := range []struct{ capacity, factor int }{{modelCapacity, 2}, {modelCapacity, 6}, {modelCapacity * 3 / 4, 3}} {
		runModel(t, test.capacity, func(t *testing.T, model *nodeModel) {
			overload := model.addGroup("a", encodeTransfers(test.factor*test.capacity, "", ""))
			model.run(2*time.Second, overload)
			if model.run(time.Second, overload); overload.servedCount < 950*test.capacity || overload.worstLatency > maxOverloadLatency {
				t.Errorf("%+v: served %d in 1 s with a latency of %v", test, overload.servedCount, overload.worstLatency)
			}
			normal := model.addGroup("a", encodeTransfers(test.capacity*9/10, "", ""))
			model.run(settlingTime, normal)
			if model.run(2*time.Second, normal); normal.refusedCount > 0 || normal.outstandingCount > 0 {
				t.Errorf("%+v: 2 s later, refused %d and %d are outstanding", test, normal.refusedCount, normal.outstandingCount)
			}
		})
	}
}

func TestSlowNodeKeepsTheTargetLatencyAndRecoversUnderLoad(t *testing.T) {
	t.Parallel()
	const capacity, normalCount = 60, 54
	runModel(t, capacity, func(t *testing.T, model *nodeModel) {
		overload := model.addGroup("a", encodeTransfers(3*normalCount, "", ""))
		model.run(5*time.Second, overload)
		if model.run(time.Second, overload); overload.servedCount < 950*capacity || model.GetQueueDelay() > maxOverloadLatency {
			t.Errorf("at three times the load: served %d in 1 s with a delay of %v", overload.servedCount, model.GetQueueDelay())
		}
		normal := model.addGroup("a", encodeTransfers(normalCount, "", ""))
		model.run(settlingTime, normal)
		if model.run(2*time.Second, normal); normal.refusedCount > 0 || normal.outstandingCount > 0 {
			t.Errorf("2 s later: refused %d and %d are outstanding", normal.refusedCount, normal.outstandingCount)
		}
	})
}

func TestSheddingSparesBystandersOfHotKeys(t *testing.T) {
	t.Parallel()
	runModel(t, modelCapacity, func(t *testing.T, model *nodeModel) {
		operatorWrite := grpccodec.AppendMessage(nil, &sunreachv1.WriteRequest{
			Player: hotPlayer, Operation: &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{}},
		})
		from, to := model.addGroup("a", encodeTransfers(modelCapacity, hotPlayer, "")), model.addGroup("a", encodeTransfers(modelCapacity, "", hotPlayer))
		bystanders, operator := model.addGroup("a", encodeTransfers(modelCapacity/4, "", "")), model.addGroup("a", [][]byte{operatorWrite})
		model.run(2*time.Second, from, to, bystanders, operator)
		if from.refusedCount == 0 || to.refusedCount == 0 || bystanders.refusedCount+operator.refusedCount > 0 || bystanders.worstLatency > 50*time.Millisecond {
			t.Errorf("refused counts = %d, %d, %d, %d, and bystanders took %v; expected refusals only from and to the hot player",
				from.refusedCount, to.refusedCount, bystanders.refusedCount, operator.refusedCount, bystanders.worstLatency)
		}
	})
}

func TestBurstOfADropDoesNotDelayBystanders(t *testing.T) {
	t.Parallel()
	const maxBystanderLatency = 50 * time.Millisecond
	runModel(t, modelCapacity, func(t *testing.T, model *nodeModel) {
		bystanders, buys := model.addGroup("a", encodeTransfers(modelCapacity*3/4, "", "")), model.addGroup("a", nil)
		for index := range 2 * modelCapacity {
			buys.writes = append(buys.writes, grpccodec.AppendMessage(nil, &sunreachv1.WriteRequest{
				Player: fmt.Sprint("europe:", 1000+index), Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: 1}},
			}))
		}
		model.run(time.Second, bystanders)
		if model.run(time.Second, buys, bystanders); bystanders.worstLatency > maxBystanderLatency || bystanders.refusedCount > 0 || buys.servedCount < 200*modelCapacity {
			t.Errorf("in the drop's first second, bystanders took up to %v, %d were refused, and %d buys were served", bystanders.worstLatency, bystanders.refusedCount, buys.servedCount)
		}
	})
}

func TestShortStallCausesNoShedding(t *testing.T) {
	t.Parallel()
	runModel(t, modelCapacity, func(t *testing.T, model *nodeModel) {
		writes := model.addGroup("a", encodeTransfers(modelCapacity/2, "", ""))
		model.run(time.Second, writes)
		model.isStalled = true
		model.run(100*time.Millisecond, writes)
		model.isStalled = false
		if model.run(time.Second, writes); model.server.GetShedCount() > 0 || writes.worstLatency > 110*time.Millisecond {
			t.Errorf("refused %d requests, and one took %v; expected none, and the stall's duration", model.server.GetShedCount(), writes.worstLatency)
		}
	})
}

func TestJobFinishesWithoutDelayingAnotherClientOfItsToken(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		count, inFlightCount, cost int
		isBulk                     bool
		maxLatency                 time.Duration
	}{
		"at once":                  {count: 200_000, inFlightCount: 65_536, maxLatency: 60 * time.Millisecond},
		"in a closed loop":         {count: 200_000, inFlightCount: 8192, maxLatency: 60 * time.Millisecond},
		"costlier than it appears": {count: 20_000, inFlightCount: 8192, cost: 5, maxLatency: 110 * time.Millisecond},
		"declared as bulk":         {count: 200_000, inFlightCount: 4096, isBulk: true, maxLatency: 10 * time.Millisecond},
	} {
		runModel(t, modelCapacity, func(t *testing.T, model *nodeModel) {
			bystanders, job := model.addGroup("a", encodeTransfers(modelCapacity/2, "", "")), model.addGroup("b", encodeTransfers(2048, "", ""))
			job.remainingCount, job.inFlightCount, job.cost = test.count, test.inFlightCount, test.cost
			for index := range job.writes {
				job.writes[index] = grpccodec.AppendMessage(job.writes[index], &sunreachv1.WriteRequest{Bulk: test.isBulk})
			}
			model.run(time.Second, bystanders)
			model.run(5*time.Second, bystanders, job)
			if job.servedCount != test.count || bystanders.refusedCount > 0 || bystanders.worstLatency > test.maxLatency {
				t.Errorf("job %s: served %d of %d; %d bystanders were refused, and one took %v, expected at most %v",
					name, job.servedCount, test.count, bystanders.refusedCount, bystanders.worstLatency, test.maxLatency)
			}
		})
	}
}

// A request that waited without a bound would outlast its client's timeout, which only a refusal extends.
func TestLargeBacklogOfOperatorActionsHasABoundedWait(t *testing.T) {
	t.Parallel()
	runModel(t, modelCapacity/10, func(t *testing.T, model *nodeModel) {
		freeze := grpccodec.AppendMessage(nil, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_FreezePlayer{FreezePlayer: &sunreachv1.FreezePlayer{}}})
		job := model.addGroup("a", slices.Repeat([][]byte{freeze}, 8192))
		job.remainingCount, job.inFlightCount = 60_000, 60_000
		if model.run(6*time.Second, job); job.servedCount != 60_000 || job.worstLatency > 2*time.Second {
			t.Errorf("served %d with a latency of %v, expected all within 2s of their last attempt", job.servedCount, job.worstLatency)
		}
	})
}

func TestExportIsPacedOnlyBesideOtherRequests(t *testing.T) {
	t.Parallel()
	const messageCount = 200
	message := &sunreachv1.LedgerBatch{Cursor: strings.Repeat("x", 256<<10)}
	runModel(t, modelCapacity, func(t *testing.T, model *nodeModel) {
		model.server.accounts = limits.NewAccounts(limits.Config{})
		measureExport := func(groups ...*modelGroup) (duration time.Duration) {
			var export sync.WaitGroup
			model.run(time.Second, groups...)
			export.Go(func() {
				startedAt := time.Now()
				for range messageCount {
					model.server.paceExport(t.Context(), sunreachv1.HistoryService_ExportLedger_FullMethodName, message)
				}
				duration = time.Since(startedAt)
			})
			model.run(3*time.Second, groups...)
			export.Wait()
			return duration
		}
		if alone, beside := measureExport(), measureExport(model.addGroup("a", encodeTransfers(1, "", ""))); alone > 0 || beside < 500*time.Millisecond || beside > 3*time.Second {
			t.Errorf("the export took %v alone and %v beside writes, expected 0s and 500ms to 3s", alone, beside)
		}
	})
}

func TestExcessUnaryReadsAreRefusedWithoutEffect(t *testing.T) {
	t.Parallel()
	const readCount = 500
	principal := newTestPrincipal(t, auth.Claims{Role: auth.RoleGameServer, Subject: "tester"})
	runWithRemoteBackend(t, func(t *testing.T, server *Server, backend *remoteBackend, _ func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse) {
		var callers sync.WaitGroup
		var refusedCount atomic.Uint64
		for range readCount {
			callers.Go(func() {
				_, err := server.Read(auth.NewContext(t.Context(), principal), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListLedgerEntries{
					ListLedgerEntries: &sunreachv1.ListLedgerEntriesRequest{Player: "europe:1", PageSize: 1000},
				}})
				if err != nil && describeError(err).GetCode() == "overloaded" {
					refusedCount.Add(1)
				}
			})
		}
		if callers.Wait(); refusedCount.Load() == 0 || refusedCount.Load()+backend.readCount.Load() != readCount {
			t.Errorf("refused_count=%d and %d reached the backend, expected refusals and a sum of %d", refusedCount.Load(), backend.readCount.Load(), readCount)
		}
	})
}

func TestPeekRequestAcceptsTruncatedInput(t *testing.T) {
	t.Parallel()
	write := encodeTransfers(1, hotPlayer, hotPlayer)[0]
	for length := range write {
		if summary := peekRequest(grpccodec.KindWrite, write[:length]); summary.keys[1] != nil || summary.class != scheduler.ClassWrite {
			t.Errorf("summary of the first %d bytes = %+v, expected no recipient", length, summary)
		}
	}
}

// The command line abandons a key under account 0 before a switch, so that a retry of the switch has a witness.
func TestAbandonmentUnderAccountZeroIsNotShed(t *testing.T) {
	t.Parallel()
	for player, expected := range map[string]scheduler.Class{"europe:0": scheduler.ClassOperator, "europe:10": scheduler.ClassWrite} {
		write := &sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_AbandonKey{AbandonKey: &sunreachv1.AbandonKey{}}}
		if actual := peekRequest(grpccodec.KindWrite, grpccodec.AppendMessage(nil, write)).class; actual != expected {
			t.Errorf("player=%s: class = %d, expected %d", player, actual, expected)
		}
	}
}

func TestSearchesLeaveRoomForWritesAndReads(t *testing.T) {
	t.Parallel()
	admitting := scheduler.New(modelProcessorCount)
	countStarted := func(client string, class scheduler.Class, count int) int {
		calls := make([]*rpc.Call, count)
		for index := range calls {
			calls[index] = &rpc.Call{Charge: rpc.Charge{Class: uint8(class), Estimate: 1}}
		}
		started, _ := admitting.Admit(admitting.OpenFlow("game", client), calls, scheduler.Load{})
		return len(started)
	}
	for index := range 10 {
		countStarted(fmt.Sprint(index), scheduler.ClassSearch, 10_000)
	}
	for _, class := range []scheduler.Class{scheduler.ClassWrite, scheduler.ClassRead} {
		if startedCount := countStarted("0", class, 500); startedCount != 500 {
			t.Errorf("%d of 500 requests of class %d have started behind waiting searches, expected all", startedCount, class)
		}
	}
}
