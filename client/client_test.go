package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime/metrics"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// connect returns a client whose timeouts do not fire, unless options sets them.
func connect(t *testing.T, world *servertest.World, options client.Options) *client.Client {
	t.Helper()
	options.Addresses, options.Timeout = []string{world.Nodes[0].GRPCAddress}, servertest.Timeout
	options.Token = world.Token
	for _, timeout := range []*time.Duration{&options.AttemptTimeout, &options.SilenceTimeout} {
		if *timeout == 0 {
			*timeout = servertest.Timeout
		}
	}
	connected, err := client.Connect(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	return connected
}

// startCall submits call and returns a channel that is closed on completion.
func startCall(connected *client.Client, call *client.Call) <-chan struct{} {
	done := make(chan struct{})
	call.Done = func(*client.Call) { close(done) }
	connected.Submit(call)
	return done
}

// holdCalls returns a Script that sends the calls of the given node, or of all
// nodes for zero, to a channel instead of completing them.
func holdCalls(heldNode topology.NodeID) (servertest.Script, <-chan *rpc.Call) {
	held := make(chan *rpc.Call, 1000)
	return func(node topology.NodeID, call *rpc.Call) bool {
		servertest.AnswerOK(node, call)
		if heldNode != 0 && node != heldNode {
			return true
		}
		held <- call
		return false
	}, held
}

func TestOutcomeAcrossAttempts(t *testing.T) {
	const (
		ok, rejected, refused   = command.CodeOK, command.CodeSoldOut, command.CodeOverloaded
		pending, unknown, fault = command.CodePending, command.CodeUnknown, command.CodeKeyExpired
	)
	world := servertest.Start(t, servertest.Options{NodeCount: 3})
	connected := connect(t, world, client.Options{})
	for _, testCase := range []struct {
		codes        []command.Code
		attemptCount int
		expected     command.Outcome
	}{
		{[]command.Code{refused, unknown, pending, ok, ok}, 4, command.OutcomeOK},
		{[]command.Code{unknown, rejected, ok}, 2, command.OutcomeRejected},
		{[]command.Code{refused, refused}, 2, command.OutcomeRefused},
		{[]command.Code{unknown, refused}, 2, command.OutcomeUnknown},
		{[]command.Code{unknown, fault, ok}, 2, command.OutcomeUnknown},
		{[]command.Code{unknown, pending, unknown, refused}, 4, command.OutcomePending},
		{[]command.Code{fault, ok}, 1, command.OutcomeError},
	} {
		keys := make(chan command.KeyID, len(testCase.codes))
		world.SetScript(func(_ topology.NodeID, call *rpc.Call) bool {
			call.Result.Code = testCase.codes[len(keys)]
			keys <- command.Peek(call.Command).Key
			return true
		})
		call := &client.Call{Write: servertest.NewTransfer("europe:1", ""), MaxAttemptCount: len(testCase.codes)}
		<-startCall(connected, call)
		if outcome := command.Outcome(call.WriteResponse.GetOutcome()); outcome != testCase.expected || call.AttemptCount != testCase.attemptCount {
			t.Errorf("codes %v: outcome=%d after %d attempts, expected %d after %d",
				testCase.codes, outcome, call.AttemptCount, testCase.expected, testCase.attemptCount)
		}
		expectedKey := command.NewKeyID(topology.PlayerID{Account: 1}, call.Key)
		for range call.AttemptCount {
			if key := <-keys; key != expectedKey || !key.IsTimed() {
				t.Errorf("codes %v: an attempt had key %v, expected the UUIDv7 %v", testCase.codes, key, expectedKey)
			}
		}
		if call.Write.GetIdempotencyKey() != "" {
			t.Errorf("the client stored key %q in the request", call.Write.GetIdempotencyKey())
		}
	}
}

func TestEncodedResultDecodesToTheSameResponse(t *testing.T) {
	connected := connect(t, servertest.Start(t, servertest.Options{NodeCount: 1}), client.Options{})
	for _, player := range []string{"europe:1", "nowhere:1"} {
		read := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: player}}}
		decoded, encoded := &client.Call{Read: read}, &client.Call{Read: read, KeepsResultEncoded: true}
		<-startCall(connected, decoded)
		<-startCall(connected, encoded)
		var response sunreachv1.ReadResponse
		if err := response.UnmarshalVT(encoded.EncodedReadResponse); err != nil || !proto.Equal(&response, decoded.ReadResponse) {
			t.Errorf("player=%s: encoded response is {%v} with error %v, expected {%v}", player, &response, err, decoded.ReadResponse)
		}
		if encoded.ReadResponse.Result != nil || !proto.Equal(encoded.ReadResponse.Error, decoded.ReadResponse.Error) {
			t.Errorf("player=%s: ReadResponse is {%v}, expected only the error of {%v}", player, encoded.ReadResponse, decoded.ReadResponse)
		}
	}
}

func TestDiscardedResultKeepsTheErrorAndTheSessionToken(t *testing.T) {
	const consistencyToken = "abc"
	connected := connect(t, servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		if call.Query.GetGetPlayer() == nil {
			return servertest.AnswerOK(node, call)
		}
		call.Response = &sunreachv1.ReadResponse{ConsistencyToken: consistencyToken, Result: &sunreachv1.ReadResponse_Player{Player: &sunreachv1.Player{Version: 1}}}
		return true
	}}), client.Options{})
	call := &client.Call{DiscardsResult: true, Session: connected.NewSession()}
	for _, step := range []struct{ player, expectedCode string }{{"nowhere:1", "invalid_argument"}, {"europe:1", ""}} {
		call.Read = &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: step.player}}}
		if <-startCall(connected, call); call.ReadResponse.Result != nil || call.ReadResponse.GetError().GetCode() != step.expectedCode {
			t.Errorf("player=%s: ReadResponse is {%v}, expected no result and the error code %q", step.player, call.ReadResponse, step.expectedCode)
		}
	}
	if actual := call.Session.GetToken(); actual != consistencyToken {
		t.Errorf("the session has token %q, expected %q", actual, consistencyToken)
	}
}

func TestWriteWithZeroWaitReturnsPending(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: servertest.AnswerCode(command.CodePending)})
	request := servertest.NewTransfer("europe:1", "key")
	request.WaitMs = new(uint32)
	_, err := connect(t, world, client.Options{}).Write(t.Context(), request)
	if failure, _ := errors.AsType[*client.Error](err); failure == nil || failure.Outcome != sunreachv1.Outcome_OUTCOME_PENDING || failure.Key != "key" {
		t.Fatalf("error = %v, expected a pending outcome with the key", err)
	}
}

func TestResponsesMatchConcurrentRequests(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 3, Script: func(node topology.NodeID, call *rpc.Call) bool {
		servertest.AnswerOK(node, call)
		call.Result.Version = command.Peek(call.Command).Player.Account
		return true
	}})
	connected := connect(t, world, client.Options{})
	var outstanding sync.WaitGroup
	for account := range uint64(30_000) {
		player := fmt.Sprintf("%s:%d", []string{"europe", "oceania"}[account%2], account)
		call := &client.Call{Write: servertest.NewTransfer(player, "")}
		if account%3 == 0 {
			call = &client.Call{Read: servertest.NewGetPlayer(player)}
		}
		call.Done = func(call *client.Call) {
			defer outstanding.Done()
			if call.ReadResponse.GetPlayer().GetPlayer() != player && call.WriteResponse.GetVersion() != account {
				t.Errorf("player %s received %v %v", player, call.ReadResponse, &call.WriteResponse)
			}
		}
		outstanding.Add(1)
		connected.Submit(call)
	}
	outstanding.Wait()
}

func TestWritesDoNotWaitBehindReadResponses(t *testing.T) {
	connected := connect(t, servertest.Start(t, servertest.Options{NodeCount: 1}), client.Options{})
	isReceiving, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	// The callback stalls the connection that carries reads.
	connected.Submit(&client.Call{Read: servertest.NewGetPlayer("europe:1"), Done: func(*client.Call) {
		close(isReceiving)
		<-resume
	}})
	<-isReceiving
	if _, err := connected.Write(t.Context(), servertest.NewTransfer("europe:1", "")); err != nil {
		t.Fatal(err)
	}
}

func TestRoutingFollowsLeaderHints(t *testing.T) {
	var leader atomic.Uint32
	world := servertest.Start(t, servertest.Options{NodeCount: 3, Script: func(node topology.NodeID, call *rpc.Call) bool {
		call.Leader = topology.NodeID(leader.Load())
		return servertest.AnswerOK(node, call)
	}})
	connected := connect(t, world, client.Options{})
	for _, expected := range []uint32{1, 3, 2} {
		leader.Store(expected)
		servertest.WaitUntil(t, "a write goes to the leader", func() bool {
			call := &client.Call{Write: servertest.NewTransfer("europe:1", "")}
			<-startCall(connected, call)
			return call.FirstNode == expected
		})
	}
}

func TestNodeThatReachesNoLeaderIsAvoided(t *testing.T) {
	var isolatedNode atomic.Uint32
	world := servertest.Start(t, servertest.Options{NodeCount: 3, Script: func(node topology.NodeID, call *rpc.Call) bool {
		if isolated := topology.NodeID(isolatedNode.Load()); isolated == 0 {
			call.Leader = 2
		} else if node == isolated {
			return servertest.AnswerCode(command.CodeUnavailable)(node, call)
		}
		return servertest.AnswerOK(node, call)
	}})
	connected := connect(t, world, client.Options{})
	countFirstAttempts := func() (count int) {
		for account := range 40 {
			call := &client.Call{Write: servertest.NewTransfer(fmt.Sprint([]string{"europe:", "oceania:"}[account%2], account), "")}
			if <-startCall(connected, call); call.FirstNode == 2 {
				count++
			}
		}
		return count
	}
	servertest.WaitUntil(t, "node 2 is the known leader", func() bool { return countFirstAttempts() >= 20 })
	isolatedNode.Store(2)
	servertest.WaitUntil(t, "no request goes to node 2", func() bool { return countFirstAttempts() == 0 })
}

func TestFailover(t *testing.T) {
	for name, injectFault := range map[string]func(*testing.T, *servertest.Node){
		"reset": func(_ *testing.T, node *servertest.Node) { node.Kill() },
		"silence": func(t *testing.T, node *servertest.Node) {
			node.Pause.Lock()
			t.Cleanup(node.Pause.Unlock)
		},
	} {
		t.Run(name, func(t *testing.T) {
			script, held := holdCalls(2)
			world := servertest.Start(t, servertest.Options{NodeCount: 3, Script: script})
			attempts := make(chan client.Attempt, 100)
			connected := connect(t, world, client.Options{
				SilenceTimeout: 300 * time.Millisecond,
				OnAttempt:      func(_ *client.Call, attempt client.Attempt) { attempts <- attempt },
			})
			call := &client.Call{Write: servertest.NewTransfer("europe:1", ""), Node: 2}
			done := startCall(connected, call)
			<-held
			injectFault(t, world.Nodes[1])
			<-done
			if first := <-attempts; first.Node != 2 || first.Outcome != sunreachv1.Outcome_OUTCOME_UNKNOWN {
				t.Errorf("first attempt = %+v, expected an unknown outcome on node 2", first)
			}
			if call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
				t.Errorf("response = %v, expected OK from another node", &call.WriteResponse)
			}
		})
	}
}

func TestSilentNodeIsUsedAgainAfterRecovery(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 2})
	connected := connect(t, world, client.Options{SilenceTimeout: 100 * time.Millisecond})
	writeToNode := func() *client.Call {
		call := &client.Call{Write: servertest.NewTransfer("europe:1", ""), Node: 2}
		<-startCall(connected, call)
		return call
	}
	writeToNode()
	world.Nodes[1].Pause.Lock()
	servertest.WaitUntil(t, "the client avoids the silent node", func() bool { return writeToNode().FirstNode == 1 })
	world.Nodes[1].Pause.Unlock()
	servertest.WaitUntil(t, "the client uses the node again", func() bool { return writeToNode().FirstNode == 2 })
}

func TestCallsWaitForAStreamWithoutTimersOfTheirOwn(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	connected := connect(t, world, client.Options{SilenceTimeout: 100 * time.Millisecond})
	world.Nodes[0].Pause.Lock()
	resume := sync.OnceFunc(world.Nodes[0].Pause.Unlock)
	t.Cleanup(resume)
	isRefusedUnsent := func() bool {
		call := &client.Call{Write: servertest.NewTransfer("europe:1", ""), Timeout: 300 * time.Millisecond}
		<-startCall(connected, call)
		return call.AttemptCount == 0 && call.WriteResponse.GetError().GetCode() == "unavailable"
	}
	servertest.WaitUntil(t, "the client has no stream", isRefusedUnsent)

	const callCount = 1000
	done := make(chan *client.Call, callCount)
	for range callCount {
		connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(call *client.Call) { done <- call }})
	}
	// Each timer that fires creates a goroutine.
	goroutines := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(goroutines)
	previousCount := goroutines[0].Value.Uint64()
	if !isRefusedUnsent() {
		t.Error("a call with a short timeout was not refused among the waiting calls")
	}
	if metrics.Read(goroutines); goroutines[0].Value.Uint64()-previousCount >= callCount {
		t.Errorf("%d waiting calls created %d goroutines, expected fewer", callCount, goroutines[0].Value.Uint64()-previousCount)
	}
	resume()
	for range callCount {
		if call := <-done; call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
			t.Fatalf("response = %v, expected OK once the node answers", &call.WriteResponse)
		}
	}
}

func TestRecoveredNodeIsNotAssumedToLead(t *testing.T) {
	var leader atomic.Uint32
	leader.Store(2)
	world := servertest.Start(t, servertest.Options{NodeCount: 2, Script: func(node topology.NodeID, call *rpc.Call) bool {
		if uint32(node) != leader.Load() {
			call.Leader = topology.NodeID(leader.Load())
		}
		return servertest.AnswerOK(node, call)
	}})
	connected := connect(t, world, client.Options{SilenceTimeout: time.Second})
	getFirstNode := func(requestedNode uint32) uint32 {
		call := &client.Call{Write: servertest.NewTransfer("europe:1", ""), Node: requestedNode}
		<-startCall(connected, call)
		return call.FirstNode
	}
	servertest.WaitUntil(t, "node 1 names the leader", func() bool { return getFirstNode(1) == 1 && getFirstNode(0) == 2 })
	// From here on neither node sends a hint.
	leader.Store(0)
	world.Nodes[1].Pause.Lock()
	servertest.WaitUntil(t, "the client avoids the silent node", func() bool { return getFirstNode(0) == 1 })
	world.Nodes[1].Pause.Unlock()
	servertest.WaitUntil(t, "the node is usable again", func() bool { return getFirstNode(2) == 2 })
	if node := getFirstNode(0); node != 1 {
		t.Errorf("first node = %d, expected the new leader, 1", node)
	}
}

func TestLateResponseDoesNotAnswerAnotherCall(t *testing.T) {
	script, held := holdCalls(0)
	connected := connect(t, servertest.Start(t, servertest.Options{NodeCount: 1, Script: script}), client.Options{})
	first := &client.Call{Write: servertest.NewTransfer("europe:1", ""), AttemptTimeout: time.Millisecond, MaxAttemptCount: 1}
	<-startCall(connected, first)
	if first.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_UNKNOWN {
		t.Fatalf("response after the attempt timeout = %v, expected unknown", &first.WriteResponse)
	}
	second := &client.Call{Write: servertest.NewTransfer("europe:1", "")}
	done := startCall(connected, second)
	late, current := <-held, <-held
	current.Result.Code = command.CodeSoldOut
	servertest.Complete(late)
	servertest.Complete(current)
	if <-done; second.WriteResponse.GetError().GetCode() != "sold_out" {
		t.Fatalf("second response = %v, expected sold_out", &second.WriteResponse)
	}
}

func TestAttemptTimeoutGrowsPastLatency(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	world.SetScript(func(node topology.NodeID, call *rpc.Call) bool {
		servertest.AnswerOK(node, call)
		time.AfterFunc(200*time.Millisecond, func() { servertest.Complete(call) })
		return false
	})
	call := &client.Call{Write: servertest.NewTransfer("europe:1", ""), AttemptTimeout: time.Millisecond, MaxAttemptCount: 8}
	<-startCall(connect(t, world, client.Options{}), call)
	if outcome := call.WriteResponse.GetOutcome(); outcome != sunreachv1.Outcome_OUTCOME_OK {
		t.Errorf("outcome=%v after %d attempts, expected OK", outcome, call.AttemptCount)
	}
}

func TestLateResponseCompletesRetriedCall(t *testing.T) {
	script, held := holdCalls(0)
	connected := connect(t, servertest.Start(t, servertest.Options{NodeCount: 2, Script: script}), client.Options{})
	for _, call := range []*client.Call{{Write: servertest.NewTransfer("europe:1", "")}, {Read: servertest.NewGetPlayer("europe:1")}} {
		call.AttemptTimeout = time.Millisecond
		done := startCall(connected, call)
		attempts := [3]*rpc.Call{}
		for index := range attempts {
			// A retry of the previous call may still arrive.
			for attempts[index] == nil || (attempts[index].Query == nil) != (call.Read == nil) {
				attempts[index] = <-held
			}
		}
		attempts[0].Result.Code, attempts[0].Response = command.CodeOverloaded, nil
		servertest.Complete(attempts[0])
		servertest.Complete(attempts[1])
		if <-done; call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK && call.ReadResponse.GetPlayer() == nil {
			t.Errorf("responses = %v, %v; expected the result of the second attempt", &call.WriteResponse, call.ReadResponse)
		}
	}
}

func TestRetriesAcrossACutBackOff(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 3})
	connected := connect(t, world, client.Options{})
	world.SetScript(func(_ topology.NodeID, call *rpc.Call) bool {
		call.Result.Code = command.CodeRegionUnreachable
		return true
	})
	call := &client.Call{Write: servertest.NewTransfer("europe:1", ""), Timeout: 3 * time.Second}
	<-startCall(connected, call)
	// At retry_after_ms alone there would be about 27.
	if call.AttemptCount < 2 || call.AttemptCount > 15 {
		t.Errorf("%d attempts in 3 s, expected 2 to 15", call.AttemptCount)
	}
}

func TestRetriesStayWithinBudget(t *testing.T) {
	const callCount = 20_000
	for name, script := range map[string]servertest.Script{
		"timeout": func(topology.NodeID, *rpc.Call) bool { return false },
		"refusal": servertest.AnswerCode(command.CodeOverloaded),
	} {
		t.Run(name, func(t *testing.T) {
			startedAt := time.Now()
			connected := connect(t, servertest.Start(t, servertest.Options{NodeCount: 2, Script: script}), client.Options{})
			var outstanding sync.WaitGroup
			var retryCount atomic.Int64
			outstanding.Add(callCount)
			for range callCount {
				connected.Submit(&client.Call{
					Write: servertest.NewTransfer("europe:1", ""), AttemptTimeout: 50 * time.Millisecond, Timeout: time.Second,
					Done: func(call *client.Call) {
						retryCount.Add(int64(call.AttemptCount - 1))
						outstanding.Done()
					},
				})
			}
			outstanding.Wait()
			// The budget starts with 1,000 tokens and gains 100 a second.
			if limit := int64(1000 + 100*time.Since(startedAt).Seconds()); retryCount.Load() > limit {
				t.Errorf("retry count = %d, expected at most %d", retryCount.Load(), limit)
			}
		})
	}
}

func TestFullRetryQueueReturnsRefusal(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: servertest.AnswerCode(command.CodeOverloaded)})
	connected, completed := connect(t, world, client.Options{MaxRetryQueueLength: 1}), make(chan *client.Call, 2)
	for range cap(completed) {
		connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(call *client.Call) { completed <- call }})
	}
	if outcome := (<-completed).WriteResponse.GetOutcome(); outcome != sunreachv1.Outcome_OUTCOME_REFUSED {
		t.Errorf("first outcome = %v, expected refused", outcome)
	}
	world.SetScript(servertest.AnswerOK)
	if outcome := (<-completed).WriteResponse.GetOutcome(); outcome != sunreachv1.Outcome_OUTCOME_OK {
		t.Errorf("outcome of the queued call = %v, expected OK", outcome)
	}
}

func TestGracefulStopFailsNoAttempt(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 3, Script: func(node topology.NodeID, call *rpc.Call) bool {
		servertest.AnswerOK(node, call)
		// Without hints, every shard would stay with the node that connected first.
		call.Leader = topology.NodeID(1 + call.Shard.Index()%3)
		time.AfterFunc(3*time.Millisecond, func() { servertest.Complete(call) })
		return false
	}})
	var attemptCounts [4]atomic.Int64
	connected := connect(t, world, client.Options{OnAttempt: func(_ *client.Call, attempt client.Attempt) {
		attemptCounts[attempt.Node].Add(1)
		if attempt.Outcome != sunreachv1.Outcome_OUTCOME_OK {
			t.Errorf("attempt = %+v, expected OK", attempt)
		}
	}})
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for account := range 50 {
		writers.Go(func() {
			for !isStopped.Load() {
				if _, err := connected.Write(t.Context(), servertest.NewTransfer(fmt.Sprint("europe:", account), "")); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for _, node := range world.Nodes[:2] {
		servertest.WaitUntil(t, "the node has traffic", func() bool { return attemptCounts[node.ID].Load() > 100 })
		ctx, cancel := context.WithTimeout(t.Context(), servertest.Timeout)
		node.Server.Shutdown(ctx)
		cancel()
	}
	isStopped.Store(true)
	writers.Wait()
}

func TestClientFollowsTopologyChanges(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 2})
	full := world.Nodes[0].GetWorld()
	installNode := func(version uint64, index int) {
		next := full.Clone()
		next.Version, next.Cells[0].Nodes = version, full.Cells[0].Nodes[index:index+1]
		if err := world.Nodes[0].UpdateWorld(next); err != nil {
			t.Fatal(err)
		}
	}
	installNode(2, 0)
	connected := connect(t, world, client.Options{})
	installNode(3, 1)
	servertest.WaitUntil(t, "a write goes to the new node", func() bool {
		call := &client.Call{Write: servertest.NewTransfer("europe:1", "")}
		if <-startCall(connected, call); call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
			t.Errorf("response = %v, expected OK", &call.WriteResponse)
		}
		return call.FirstNode == 2
	})
}

func TestIdleClientFollowsTopologyChanges(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 2})
	initial, next := world.Nodes[0].GetWorld().Clone(), world.Nodes[0].GetWorld().Clone()
	initial.Cells[0].Nodes, next.Cells[0].Nodes, next.Version = initial.Cells[0].Nodes[:1], next.Cells[0].Nodes[1:], 2
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err = errors.Join(err, world.Nodes[0].UpdateWorld(initial)); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	defer time.AfterFunc(servertest.Timeout, func() { listener.Close() }).Stop()
	connect(t, world, client.Options{})
	next.Cells[0].Nodes[0].GRPCAddress = listener.Addr().String()
	if err := world.Nodes[0].UpdateWorld(next); err != nil {
		t.Fatal(err)
	}
	connection, err := listener.Accept()
	if err != nil {
		t.Fatalf("the client has not connected to the new node: %v", err)
	}
	connection.Close()
}

func TestCancellationAndCloseReportUnknown(t *testing.T) {
	script, held := holdCalls(0)
	connected := connect(t, servertest.Start(t, servertest.Options{NodeCount: 1, Script: script}), client.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-held
		cancel()
	}()
	response, err := connected.Write(ctx, servertest.NewTransfer("europe:1", ""))
	failure, _ := errors.AsType[*client.Error](err)
	if response.GetOutcome() != sunreachv1.Outcome_OUTCOME_UNKNOWN || !errors.Is(err, context.Canceled) || failure.Key == "" {
		t.Errorf("cancelled write = %v, %v; expected unknown with the generated key", response, err)
	}
	call := &client.Call{Write: servertest.NewTransfer("europe:1", "")}
	done := startCall(connected, call)
	connected.Close()
	if <-done; call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_UNKNOWN {
		t.Errorf("response after Close = %v, expected unknown", &call.WriteResponse)
	}
	if response, _ = connected.Write(t.Context(), call.Write); response.GetOutcome() != sunreachv1.Outcome_OUTCOME_REFUSED {
		t.Errorf("write on a closed client = %v, expected refused", response)
	}
}

func TestInvalidRequestFailsAlone(t *testing.T) {
	connected := connect(t, servertest.Start(t, servertest.Options{NodeCount: 1}), client.Options{})
	for expected, request := range map[string]*sunreachv1.WriteRequest{
		`unknown region "mars"`: servertest.NewTransfer("mars:1", ""),
		"exceeds the limit":     servertest.NewTransfer("europe:1", strings.Repeat("k", 5<<20)),
	} {
		response, err := connected.Write(t.Context(), request)
		if response.GetOutcome() != sunreachv1.Outcome_OUTCOME_ERROR || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
	if _, err := connected.Read(t.Context(), servertest.NewGetPlayer("europe:1")); err != nil {
		t.Fatal(err)
	}
}

func TestConnectNamesUnknownRegion(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	_, err := client.Connect(t.Context(), client.Options{Addresses: []string{world.Nodes[0].GRPCAddress}, Token: world.Token, Region: "mars"})
	if err == nil || !strings.Contains(err.Error(), `region="mars"`) {
		t.Fatalf("error = %v, expected one that names the region", err)
	}
}

func TestInvalidatedTokenIsReplacedOrReported(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 3})
	var currentToken atomic.Value
	currentToken.Store(world.Token)
	renewing := connect(t, world, client.Options{GetToken: func(context.Context) (string, error) { return currentToken.Load().(string), nil }})
	static := connect(t, world, client.Options{})
	currentToken.Store(world.RevokeTokens(t))
	if _, err := renewing.Write(t.Context(), servertest.NewTransfer("europe:1", "")); err != nil {
		t.Errorf("write with GetToken: %v", err)
	}
	response, err := static.Write(t.Context(), servertest.NewTransfer("europe:1", ""))
	if response.GetOutcome() != sunreachv1.Outcome_OUTCOME_ERROR || response.GetError().GetCode() != "unauthenticated" {
		t.Errorf("write with the revoked token: %v, expected unauthenticated", err)
	}
}

func TestDialDoesNotSendTokenInPlaintext(t *testing.T) {
	if _, err := client.Dial("node.invalid:7000", client.Options{Token: "secret"}); err == nil || !strings.Contains(err.Error(), "requires TLS") {
		t.Fatalf("error = %v, expected one that requires TLS", err)
	}
}

func TestDeriveKeyIsStable(t *testing.T) {
	// sdk/typescript tests the same vector.
	const expected = "01a3185c-5000-784f-9826-c19e15eb2ef0"
	if key := client.DeriveKey(time.UnixMilli(1_800_000_000_000), "boss-kill-17"); key != expected {
		t.Fatalf("DeriveKey = %s, expected %s", key, expected)
	}
}
