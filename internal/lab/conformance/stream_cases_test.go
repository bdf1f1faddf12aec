package conformance

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// eventReader checks the stream of a player who gets mints of 1 gold.
type eventReader struct {
	call
	balance int64
	cursor  string
}

func (h *harness) openEvents(player, cursor string) call {
	return h.startCall(command{method: "StreamEvents", request: &sunreachv1.StreamEventsRequest{Players: []string{player}, Cursor: cursor}})
}

// subscribeToEvents returns after the first batch, which fixes the stream's start.
func (h *harness) subscribeToEvents(player string) *eventReader {
	reader := &eventReader{call: h.openEvents(player, "")}
	reader.readBatch()
	return reader
}

func (h *harness) parseBatch(result reply) *sunreachv1.LedgerBatch {
	var batch sunreachv1.LedgerBatch
	requireNoError(h, protojson.Unmarshal([]byte(h.expectOutcome(result, sunreachv1.Outcome_OUTCOME_UNSPECIFIED, "").payload), &batch))
	return &batch
}

// readBatch fails on a gap or a duplicate.
func (r *eventReader) readBatch() {
	batch := r.harness.parseBatch(r.waitForReply())
	for _, entry := range batch.Entries {
		r.balance++
		expectEqual(r.harness, "balance of the next entry", entry.Balance, r.balance)
	}
	r.cursor = batch.Cursor
}

func (r *eventReader) readUntilBalance(expected int64) {
	r.harness.Helper()
	r.harness.waitUntil("the stream has every entry", func() bool {
		r.readBatch()
		for r.balance < expected && len(r.replies) > 0 {
			r.readBatch()
		}
		return r.balance == expected
	})
}

func testStreamResumes(h *harness) {
	player := h.allocatePlayer("europe")
	events := h.subscribeToEvents(player)
	for index, interruptStream := range []func(){
		h.network.resetConnections,
		h.network.resetConnections,
		func() { h.network.dropResponses(false) },
		func() {
			events.cancelCall()
			h.waitUntil("the cancelled stream has ended", func() bool { return events.waitForReply().outcome != sunreachv1.Outcome_OUTCOME_UNSPECIFIED })
			events.call = h.openEvents(player, events.cursor)
		},
	} {
		// The entry is sent while the client cannot receive it.
		h.network.dropResponses(true)
		_, err := h.observer.Write(h.Context(), newMint(player, "gold", 1))
		requireNoError(h, err)
		h.network.dropResponses(false)
		interruptStream()
		events.readUntilBalance(int64(index + 1))
	}
}

func testStreamStartsAfterAVersion(h *harness) {
	mint := newMint(h.allocatePlayer("europe"), "gold", 1)
	request := &sunreachv1.StreamEventsRequest{Players: []string{mint.Player}, AfterVersions: map[string]uint64{mint.Player: h.expectCommit(mint).Version}}
	h.expectCommit(mint)
	events := &eventReader{call: h.startCall(command{method: "StreamEvents", request: request}), balance: 1}
	events.readUntilBalance(2)
	// A reconnection that named the version again would repeat that entry.
	h.network.resetConnections()
	h.expectCommit(mint)
	events.readUntilBalance(3)
}

func testStreamEnds(server *harness) {
	server.expectOutcome(server.openEvents("no_such_region:1", "").waitForReply(), outcomeError, "invalid_argument")

	h := newHarness(server.T, server.world, server.implementation, server.issueToken(server.T, warehouse))
	player, entryCount := h.createPlayer("oceania", 1), 0
	export := h.startCall(command{method: "ExportLedger", request: &sunreachv1.ExportLedgerRequest{Regions: []string{"oceania"}}})
	for result := export.waitForReply(); result.outcome != outcomeOK; result = export.waitForReply() {
		for _, entry := range h.parseBatch(result).Entries {
			if entry.Player == player {
				entryCount++
			}
		}
	}
	expectEqual(h, "exported entries of "+player, entryCount, 1)
}

var warehouse = auth.Claims{Role: auth.RoleReadOnly, Subject: "warehouse"}

// A quiet end would pass for a complete export.
func testCancelledExportFails(server *harness) {
	h := newHarness(server.T, server.world, server.implementation, server.issueToken(server.T, warehouse))
	h.network.dropResponses(true)
	export := h.startCall(command{method: "ExportLedger", request: &sunreachv1.ExportLedgerRequest{}})
	export.cancelCall()
	if result := export.waitForReply(); result.outcome == outcomeOK {
		h.Errorf("the cancelled export returned %+v, expected a failure", result)
	}
}

func testStreamRenewsItsToken(h *harness) {
	player := h.allocatePlayer("europe")
	h.expectOutcome(h.runCall(command{method: "QueueToken", argument: "invalid"}), outcomeOK, "")
	events := h.subscribeToEvents(player)
	_, err := h.observer.Write(h.Context(), newMint(player, "gold", 1))
	requireNoError(h, err)
	events.readUntilBalance(1)
}

// The client cannot tell a cut between regions from the isolation of its node, which still sends heartbeats.
func testStreamLeavesANodeThatMissesARegion(h *harness) {
	player := h.allocatePlayer("oceania")
	events := h.subscribeToEvents(player)
	_, err := h.observer.Write(h.Context(), newMint(player, "gold", 1))
	requireNoError(h, err)
	events.readUntilBalance(1)
	h.cutOceania()
	previousCount := h.network.countRequests(player)
	h.waitUntil("the stream has moved to another node", func() bool {
		return h.network.countRequests(player) > previousCount && len(h.network.listReceivers(player)) > 1
	})
	h.injectFault(cluster.FaultHeal, "")
	_, err = h.observer.Write(h.Context(), newMint(player, "gold", 1))
	requireNoError(h, err)
	events.readUntilBalance(2)
}

func testKilledNodes(h *harness) { h.checkFailover(cluster.FaultKill, cluster.FaultRestart) }

func testVerdictMovesAWrite(h *harness) {
	// The attempt timeout exceeds the write's wait, and so the call's timeout.
	const wait = 30 * time.Second
	mint := newMint(h.allocatePlayer("europe"), "gold", 1)
	mint.IdempotencyKey, mint.WaitMs = client.NewKey(), new(uint32(wait.Milliseconds()))
	h.expectCommit(mint)
	receivers := h.network.listReceivers(mint.IdempotencyKey)
	h.injectFault(cluster.FaultPause, receivers[len(receivers)-1])
	defer h.injectFault(cluster.FaultResume, receivers[len(receivers)-1])
	mint.IdempotencyKey = client.NewKey()
	h.expectOutcome(h.runCall(newWrite(mint, wait)), outcomeOK, "")
	h.expectGold(mint.Player, 2)
}

func testPausedNodes(h *harness) { h.checkFailover(cluster.FaultPause, cluster.FaultResume) }

// checkFailover checks that writes and events happen exactly once while each node in turn fails.
func (h *harness) checkFailover(fault, repair cluster.FaultKind) {
	const writerCount, writesPerFault = 8, 50
	player := h.allocatePlayer("europe")
	events := h.subscribeToEvents(player)
	var writeCount atomic.Int64
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	stopWriters := func() {
		isStopped.Store(true)
		writers.Wait()
	}
	defer stopWriters()
	for range writerCount {
		writers.Go(func() {
			for ; !isStopped.Load(); writeCount.Add(1) {
				if result := h.runCall(newWrite(newMint(player, "gold", 1), testTimeout)); result.outcome != outcomeOK {
					h.Errorf("mint = %+v, expected OK", result)
					return
				}
			}
		})
	}
	for _, node := range h.network.nodes {
		func() {
			h.injectFault(fault, node.Name)
			defer h.injectFault(repair, node.Name)
			expectedCount := writeCount.Load() + writesPerFault
			h.waitUntil("writes succeed without "+node.Name, func() bool { return writeCount.Load() > expectedCount })
		}()
		requireNoError(h, h.cluster.WaitUntilHealthy(h.Context()))
	}
	stopWriters()
	h.expectGold(player, writeCount.Load())
	events.readUntilBalance(writeCount.Load())
}
