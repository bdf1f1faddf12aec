// Package tracing reports the stages of slow requests in the log, and those of slow and
// caller-sampled requests to an OpenTelemetry collector. Histograms have those of a random sample.
//
// The Engine only adds up stage times in each rpc.Call. A report is built from those after the
// call has completed, so any other request costs one comparison here. Logging and exporting
// run on goroutines of their own, behind queues that drop instead of blocking.
package tracing

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	// DefaultThreshold is twice the longest ordinary round trip between regions.
	DefaultThreshold = 500 * time.Millisecond
	// ParentHeader is the W3C header, and gRPC metadata key, with the caller's span.
	ParentHeader = "traceparent"

	// Sampled requests have a limit of their own, so that a caller cannot displace the slow ones.
	slowReportsPerSecond, slowReportBurst       = 10, 50
	sampledReportsPerSecond, sampledReportBurst = 100, 100
	maxQueuedRecordCount                        = 256
)

// Config is the configuration of a Tracer.
type Config struct {
	Node      topology.NodeID
	GetLayout func() topology.Layout
	Logger    *slog.Logger
	// GetTime returns the Engine's monotonic time, on any goroutine.
	GetTime func() time.Duration
	// Endpoint is the URL of an OTLP/HTTP collector, or empty to export nothing.
	Endpoint string
	// Version is that of the binary.
	Version string
}

// Source is who has sent a request.
type Source struct {
	// Caller is the subject of the request's token.
	Caller string
	Parent trace.SpanContext
	// shard is set instead of the others for a request that has arrived in a message.
	shard string
}

// WithParent adds the span of a ParentHeader value to ctx. It ignores an invalid one, as W3C Trace Context requires.
func WithParent(ctx context.Context, header string) context.Context {
	if header == "" {
		return ctx
	}
	return propagation.TraceContext{}.Extract(ctx, propagation.MapCarrier{ParentHeader: header})
}

// NewSource takes the parent span from a context of WithParent.
func NewSource(ctx context.Context, caller string) Source {
	return Source{Caller: caller, Parent: trace.SpanContextFromContext(ctx)}
}

// Tracer reports one node's requests. It is safe for concurrent use. GetTime and ObserveRequests accept a nil Tracer.
type Tracer struct {
	config Config
	// threshold is a time.Duration.
	threshold                   atomic.Int64
	slowLimiter, sampledLimiter *rate.Limiter
	// suppressedCount is the number of slow requests that were dropped since the last log record.
	suppressedCount atomic.Int64
	records         chan *record
	stages          stageMetrics
	// exporter is nil without an Endpoint.
	exporter *exporter
	reporter sync.WaitGroup
}

// Start returns a Tracer with DefaultThreshold. It does not contact the collector.
func Start(config Config) (*Tracer, error) {
	t := &Tracer{
		config: config, records: make(chan *record, maxQueuedRecordCount), stages: newStageMetrics(),
		slowLimiter: rate.NewLimiter(slowReportsPerSecond, slowReportBurst), sampledLimiter: rate.NewLimiter(sampledReportsPerSecond, sampledReportBurst),
	}
	t.SetThreshold(DefaultThreshold)
	if config.Endpoint != "" {
		var err error
		if t.exporter, err = newExporter(config); err != nil {
			return nil, err
		}
	}
	t.reporter.Go(func() { panics.RunWithRestarts(context.Background(), func(context.Context) { t.reportRecords() }) })
	return t, nil
}

// Close reports the requests that were observed before it, and waits for the collector until ctx ends.
func (t *Tracer) Close(ctx context.Context) {
	t.records <- nil // The channel stays open for requests that complete later.
	t.reporter.Wait()
	if t.exporter != nil {
		t.exporter.close(ctx)
	}
}

// SetThreshold sets the duration above which a request is slow.
func (t *Tracer) SetThreshold(threshold time.Duration) { t.threshold.Store(int64(threshold)) }

// GetTime returns the value for rpc.Call.ReceivedAt.
func (t *Tracer) GetTime() time.Duration {
	if t == nil {
		return 0
	}
	return t.config.GetTime()
}

// ObserveRequests takes the completed calls of one source. It neither blocks nor retains them.
func (t *Tracer) ObserveRequests(source Source, calls ...*rpc.Call) {
	if t == nil {
		return
	}
	now, threshold := t.GetTime(), time.Duration(t.threshold.Load())
	isSampled := t.exporter != nil && source.Parent.IsSampled()
	t.stages.observeSample(calls, now)
	for _, call := range calls {
		duration := now - call.ReceivedAt
		if isSlow := duration > threshold && duration-getRequestedWait(call.Query) > threshold; isSlow || isSampled {
			t.enqueueRecord(source, call, now, isSlow, isSampled)
		}
	}
}

// ObserveForwardedCall is ObserveRequests for a call that another node has forwarded to this one.
func (t *Tracer) ObserveForwardedCall(call *rpc.Call, now time.Duration) {
	if now-call.ReceivedAt > time.Duration(t.threshold.Load()) {
		t.enqueueRecord(Source{}, call, now, true, false)
	}
}

// ObserveCommit reports the requests of other shards that a slow entry has decided. They have no call on this node.
func (t *Tracer) ObserveCommit(shard topology.ShardID, entry []byte, proposedAt, now time.Duration) {
	if now-proposedAt <= time.Duration(t.threshold.Load()) {
		return
	}
	call := rpc.Call{Shard: shard, ReceivedAt: proposedAt, Attempt: rpc.Attempt{SubmittedAt: proposedAt}}
	call.EnterStage(rpc.StageCommit, proposedAt)
	call.EndStages(now)
	for request := range economy.IterateRequests(entry) {
		if request.Key != (command.KeyID{}) {
			call.Header = command.Header{Key: request.Key, Player: request.Player, Operation: request.Operation, Target: request.Target}
			t.enqueueRecord(Source{shard: t.config.GetLayout().FormatShard(request.Source)}, &call, now, true, false)
		}
	}
}

func (t *Tracer) enqueueRecord(source Source, call *rpc.Call, now time.Duration, isSlow, isSampled bool) {
	limiterTime := time.Time{}.Add(now)
	isLogged := isSlow && t.slowLimiter.AllowN(limiterTime, 1)
	if isLogged || isSampled && t.sampledLimiter.AllowN(limiterTime, 1) {
		select {
		case t.records <- newRecord(t.config.GetLayout(), source, call, now, isLogged):
		default:
			isLogged = false
		}
	}
	if isSlow && !isLogged {
		t.suppressedCount.Add(1)
	}
}

func (t *Tracer) reportRecords() {
	for next := <-t.records; next != nil; next = <-t.records {
		if next.isLogged {
			t.logRecord(next)
		}
		if t.exporter != nil {
			t.exporter.exportRecord(next)
		}
	}
}

func (t *Tracer) logRecord(slow *record) {
	attributes := []slog.Attr{slog.String("trace_id", slow.getTraceID().String()), slog.Float64("duration_ms", convertToMilliseconds(slow.duration))}
	for _, field := range slow.attributes {
		attributes = append(attributes, slog.Any(string(field.Key), field.Value.AsInterface()))
	}
	var stages []slog.Attr
	for _, stage := range slow.stages {
		stages = append(stages, slog.Float64(stage.name, convertToMilliseconds(stage.duration)))
	}
	attributes = append(attributes, slog.GroupAttrs("stages_ms", stages...))
	if count := t.suppressedCount.Swap(0); count > 0 {
		attributes = append(attributes, slog.Int64("suppressed_count", count))
	}
	t.config.Logger.LogAttrs(context.Background(), slog.LevelWarn, "slow request", attributes...)
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
