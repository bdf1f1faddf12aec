package tracing_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	tracev1 "go.opentelemetry.io/proto/otlp/trace/v1"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/worker/workertest"
	"github.com/sulvane/sunreach/internal/service/tracing"
	"github.com/sulvane/sunreach/internal/service/tracing/tracingtest"
)

const (
	callerTraceID = "0af7651916cd43dd8448eb211c80319c"
	callerSpanID  = "b7ad6b7169203331"
	keyID         = "00000000000000010000000000000002"
)

// fixture has a Tracer whose clock the test sets.
type fixture struct {
	*tracing.Tracer
	now    time.Duration
	log    tracingtest.Log
	layout topology.Layout
}

func startTracer(t *testing.T, endpoint string, output io.Writer) *fixture {
	f := &fixture{layout: localtest.NewWorld().Regions[:1]}
	var err error
	f.Tracer, err = tracing.Start(tracing.Config{
		GetLayout: func() topology.Layout { return f.layout }, Logger: slog.New(slog.NewJSONHandler(io.MultiWriter(output, &f.log), nil)),
		GetTime: func() time.Duration { return f.now }, Endpoint: endpoint,
	})
	if err != nil {
		t.Fatal(err)
	}
	f.layout = localtest.NewWorld().Regions // The other regions are added after the start.
	return f
}

func (f *fixture) closeAndParseLog(t *testing.T) []tracingtest.Line {
	f.Close(t.Context())
	return tracingtest.ParseLog(f.log.GetText())
}

func newSource(flags string) tracing.Source {
	return tracing.NewSource(tracing.WithParent(context.Background(), "00-"+callerTraceID+"-"+callerSpanID+"-"+flags), "game")
}

// newBuy returns a call that arrived at time zero, and then spent 1 ms before the event loop and 100 ms in each of stages.
func newBuy(stages ...rpc.Stage) *rpc.Call {
	call := &rpc.Call{
		Header: command.Header{Operation: command.OperationBuy, Key: command.KeyID{High: 1, Low: 2}, Player: topology.PlayerID{Account: 7}},
		Result: command.Result{Code: command.CodeSoldOut}, Attempt: rpc.Attempt{SubmittedAt: time.Millisecond},
	}
	now := call.SubmittedAt
	for _, stage := range stages {
		call.EnterStage(stage, now)
		now += 100 * time.Millisecond
	}
	call.EndStages(now)
	return call
}

func TestSlowRequestIsLoggedAndExportedWithItsStages(t *testing.T) {
	t.Parallel()
	collector := tracingtest.StartCollector(t)
	tracer := startTracer(t, collector.URL, io.Discard)
	tracer.now = 603 * time.Millisecond
	tracer.ObserveRequests(newSource("00"), newBuy(rpc.StageQueue, rpc.StageCommit, rpc.StageLeaderWait, rpc.StageQueue, rpc.StageCommit, rpc.StageCommit))
	expected := tracingtest.Line{
		Message: "slow request", TraceID: callerTraceID, KeyID: keyID, Caller: "game", Operation: "buy", Player: "east:7", Shard: "east/0", Outcome: "rejected",
		SlowestStage: "commit", Stages: map[string]float64{"event_loop": 1, "leader_wait": 100, "queue": 200, "commit": 300, "response": 2},
	}
	if difference := cmp.Diff([]tracingtest.Line{expected}, tracer.closeAndParseLog(t)); difference != "" {
		t.Error(difference)
	}
	spans, stages := collector.ListSpans(), map[string]float64{}
	root := spans[len(spans)-1]
	if root.GetName() != "buy" || hex.EncodeToString(root.GetTraceId()) != callerTraceID || hex.EncodeToString(root.GetParentSpanId()) != callerSpanID {
		t.Errorf("root = %v, expected a child of the caller's span", root)
	}
	position := root.GetStartTimeUnixNano()
	for _, span := range spans[:len(spans)-1] {
		if !bytes.Equal(span.GetParentSpanId(), root.GetSpanId()) || span.GetStartTimeUnixNano() != position {
			t.Errorf("span = %v, expected a child of the root that starts at %d", span, position)
		}
		stages[span.GetName()], position = float64(span.GetEndTimeUnixNano()-position)/1e6, span.GetEndTimeUnixNano()
	}
	if difference := cmp.Diff(expected.Stages, stages); difference != "" || position != root.GetEndTimeUnixNano() {
		t.Errorf("the stages end at %d and the root at %d: %s", position, root.GetEndTimeUnixNano(), difference)
	}
}

func TestForwardedRequestJoinsTheSpanOfItsSender(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		source tracing.Source
		isRead bool
	}{"write": {}, "read": {isRead: true}, "write in the caller's trace": {source: newSource("01")}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			collector := tracingtest.StartCollector(t)
			tracer, sent, received := startTracer(t, collector.URL, io.Discard), newBuy(rpc.StageForward), newBuy(rpc.StageCommit)
			sent.ForwardedTo, sent.ForwardID, received.Origin, received.Tag = 2, 99, 1, 99
			if test.isRead {
				query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{}}
				sent.Header, sent.Query, received.Header, received.Query = command.Header{}, query, command.Header{}, query
			}
			tracer.now = time.Second
			tracer.ObserveRequests(test.source, sent)
			tracer.ObserveForwardedCall(received, tracer.now)
			if lines := tracer.closeAndParseLog(t); len(lines) != 2 || lines[0].ForwardID == "" || lines[0].ForwardID != lines[1].ReceivedForwardID {
				t.Errorf("lines = %+v, expected two with one forward ID", lines)
			}
			spans := map[string]*tracev1.Span{} // The later root replaces the earlier one.
			for _, span := range collector.ListSpans() {
				spans[span.GetName()] = span
			}
			forward, remote := spans["forward"], spans[map[bool]string{false: "buy", true: "get_player"}[test.isRead]]
			traceID := forward.GetTraceId()
			if test.source.Parent.IsValid() {
				traceID = forward.GetLinks()[0].GetTraceId()
			}
			if remote == nil || !bytes.Equal(remote.GetTraceId(), traceID) || !bytes.Equal(remote.GetParentSpanId(), forward.GetSpanId()) {
				t.Errorf("the second node's span is %v, expected a child of %v", remote, forward)
			}
		})
	}
}

func TestDecidingShardReportsASlowCommitInTheTraceOfTheBuy(t *testing.T) {
	t.Parallel()
	node := localtest.NewNode(localtest.NewWorld(), 1)
	buyer := workertest.Load(t, node, workertest.NewGenesis(node))
	buy := buyer.NewWrite(t, 2, fmt.Sprintf(`buy {listing_id: %d quantity: 1 currency: "gold" max_unit_price: 5}`, topology.NewObjectID(localtest.WestShard, 1)))
	buyer.ApplyCalls(1, buyer.NewWrite(t, 1, workertest.MintGold), buy)
	var builder economy.EntryBuilder
	builder.AddCommand(buy.Command, nil)
	builder.AddMessages(buyer.GetState().Outbox().Read(localtest.WestShard, outbox.LaneMarket, 1, 1<<20))
	entry := builder.Finish(node.Time.Now(), 0)

	collector := tracingtest.StartCollector(t)
	tracer := startTracer(t, collector.URL, io.Discard)
	tracer.ObserveCommit(localtest.WestShard, entry, 0, tracing.DefaultThreshold)
	tracer.ObserveCommit(localtest.WestShard, entry, time.Second, 3*time.Second)
	traceID := fmt.Sprintf("%016x%016x", buy.Header.Key.High, buy.Header.Key.Low)
	expected := tracingtest.Line{
		Message: "slow request", TraceID: traceID, KeyID: traceID, Operation: "buy", Player: "east:1", Shard: "west/0", TargetShard: "west/0", SourceShard: "east/0",
		SlowestStage: "commit", Stages: map[string]float64{"commit": 2000},
	}
	if difference := cmp.Diff([]tracingtest.Line{expected}, tracer.closeAndParseLog(t)); difference != "" {
		t.Error(difference)
	}
	if spans := collector.ListSpans(); len(spans) != 2 || spans[0].GetName() != "commit" || hex.EncodeToString(spans[0].GetTraceId()) != traceID {
		t.Errorf("spans = %v, expected commit and buy with trace_id=%s", spans, traceID)
	}
}

func TestOnlySlowOrSampledRequestsAreReported(t *testing.T) {
	t.Parallel()
	watch := &rpc.Call{Query: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchDrop{WatchDrop: &sunreachv1.WatchRequest{WaitMs: 9000}}}}
	const limit = 200 * time.Millisecond
	for name, test := range map[string]struct {
		call                 *rpc.Call
		flags                string
		duration             time.Duration
		isLogged, isExported bool
	}{
		"at the threshold":      {newBuy(), "00", limit, false, false},
		"above the threshold":   {newBuy(), "00", limit + 1, true, true},
		"sampled":               {newBuy(), "01", limit, false, true},
		"invalid traceparent":   {newBuy(), "zz", limit, false, false},
		"watch within its wait": {watch, "00", 9*time.Second + limit, false, false},
		"watch beyond its wait": {watch, "00", 9*time.Second + limit + 1, true, true},
		"undecodable request":   {&rpc.Call{Result: command.Result{Code: command.CodeInvalidArgument}}, "00", time.Second, true, true},
	} {
		collector := tracingtest.StartCollector(t)
		tracer := startTracer(t, collector.URL, io.Discard)
		tracer.SetThreshold(limit)
		tracer.now = test.duration
		tracer.ObserveRequests(newSource(test.flags), test.call)
		if isLogged, isExported := len(tracer.closeAndParseLog(t)) > 0, len(collector.ListSpans()) > 0; isLogged != test.isLogged || isExported != test.isExported {
			t.Errorf("%s: logged=%t exported=%t, expected %t and %t", name, isLogged, isExported, test.isLogged, test.isExported)
		}
	}
}

// AllocsPerRun forbids t.Parallel.
func TestFastRequestAllocatesNothing(t *testing.T) {
	tracer, call, source := startTracer(t, tracingtest.StartCollector(t).URL, io.Discard), newBuy(), newSource("00")
	defer tracer.Close(t.Context())
	if count := testing.AllocsPerRun(10000, func() {
		tracer.ObserveRequests(source, call)
		tracer.ObserveForwardedCall(call, 0)
	}); count != 0 {
		t.Errorf("allocation count = %v, expected 0", count)
	}
}

func TestLogIsRateLimitedAndCountsWhatItOmits(t *testing.T) {
	t.Parallel()
	tracer := startTracer(t, "", io.Discard)
	tracer.now = time.Second
	for range 1000 {
		tracer.ObserveRequests(tracing.Source{}, newBuy())
	}
	tracer.now += time.Second
	tracer.ObserveRequests(tracing.Source{}, newBuy())
	lines, suppressedCount := tracer.closeAndParseLog(t), 0
	for _, line := range lines {
		suppressedCount += line.SuppressedCount
	}
	if len(lines) != 51 || suppressedCount != 950 {
		t.Errorf("line_count=%d suppressed_count=%d, expected 51 and 950", len(lines), suppressedCount)
	}
}

type blockedWriter chan struct{}

func (w blockedWriter) Write(data []byte) (int, error) {
	<-w
	return len(data), nil
}

// The test does not end if a request waits for an output.
func TestBlockedOutputDelaysNoRequest(t *testing.T) {
	t.Parallel()
	for _, isLogBlocked := range []bool{false, true} {
		blocked, output := make(blockedWriter), io.Discard
		if isLogBlocked {
			output = blocked
		}
		collector := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-blocked }))
		tracer := startTracer(t, collector.URL, output)
		for range 20000 {
			tracer.now += time.Second
			tracer.ObserveRequests(tracing.Source{}, newBuy())
		}
		close(blocked)
		if len(tracer.closeAndParseLog(t)) == 0 {
			t.Error("no request was logged")
		}
		collector.Close()
	}
}

func TestFailingCollectorIsLogged(t *testing.T) {
	t.Parallel()
	collector := httptest.NewServer(http.NotFoundHandler())
	defer collector.Close()
	tracer := startTracer(t, collector.URL, io.Discard)
	tracer.ObserveRequests(newSource("01"), newBuy())
	if tracer.Close(t.Context()); !bytes.Contains(tracer.log.GetText(), []byte("could not export spans")) {
		t.Errorf("log = %s, expected the failure", tracer.log.GetText())
	}
}

func TestEndpointIsValidatedWithoutRevealingSecrets(t *testing.T) {
	t.Parallel()
	for endpoint, isValid := range map[string]bool{
		"": true, "http://127.0.0.1:4318": true, "https://localhost/otlp/v1/traces": true,
		"127.0.0.1:4318": false, "grpc://localhost": false, "http://": false, "http://user:secret@localhost": false, "http://localhost?key=secret": false,
	} {
		if err := tracing.ValidateEndpoint("field", endpoint); (err == nil) != isValid || err != nil && strings.Contains(err.Error(), "secret") {
			t.Errorf("endpoint=%q: error = %v, expected valid=%t", endpoint, err, isValid)
		}
	}
}
