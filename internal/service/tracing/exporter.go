package tracing

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/go-logr/logr"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	serviceName = "sunreach"
	tracesPath  = "/v1/traces"
	// exportInterval and maxQueuedSpanCount allow for the rate limits, with a collector that takes seconds to answer.
	exportInterval     = time.Second
	maxQueuedSpanCount = 8192
)

// failedOutcomes give a span the error status. A rejection is an ordinary answer.
var failedOutcomes = []command.Outcome{command.OutcomeRefused, command.OutcomeUnknown, command.OutcomeError}

// ValidateEndpoint checks a Config.Endpoint. Its error omits a value that may contain a secret.
func ValidateEndpoint(field, endpoint string) error {
	if strings.ContainsAny(endpoint, "@?#") {
		return fmt.Errorf("%s must have no user, password, query or fragment; put credentials in OTEL_EXPORTER_OTLP_HEADERS", field)
	}
	if parsed, err := url.Parse(endpoint); endpoint != "" && (err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https") {
		return fmt.Errorf("%s=%.200q must be an http or https URL, such as \"http://127.0.0.1:4318\"", field, endpoint)
	}
	return nil
}

// exporter turns records into spans.
type exporter struct {
	provider *sdktrace.TracerProvider
	tracer   trace.Tracer
	logger   *slog.Logger
}

func newExporter(config Config) (*exporter, error) {
	// The library would print a malformed OTEL_EXPORTER_OTLP_HEADERS, which has credentials.
	otel.SetLogger(logr.Discard())
	endpoint := strings.TrimSuffix(strings.TrimRight(config.Endpoint, "/"), tracesPath) + tracesPath
	client, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(endpoint))
	if err != nil {
		return nil, fmt.Errorf("create the OTLP exporter: %w", err)
	}
	logging := &loggingExporter{SpanExporter: client, logger: config.Logger, warnings: rate.Sometimes{Interval: time.Minute}}
	provider := sdktrace.NewTracerProvider(
		sdktrace.WithBatcher(logging, sdktrace.WithBatchTimeout(exportInterval), sdktrace.WithMaxQueueSize(maxQueuedSpanCount)),
		// The Tracer has decided, and exports a slow request whose caller did not sample it.
		sdktrace.WithSampler(sdktrace.AlwaysSample()),
		sdktrace.WithIDGenerator(idGenerator{}),
		sdktrace.WithResource(resource.NewSchemaless(attribute.String("service.name", serviceName),
			attribute.String("service.version", config.Version), attribute.String("service.instance.id", fmt.Sprint(config.Node)))),
	)
	return &exporter{provider: provider, tracer: provider.Tracer(serviceName), logger: config.Logger}, nil
}

func (e *exporter) close(ctx context.Context) {
	if err := e.provider.Shutdown(ctx); err != nil {
		e.logger.Warn("stopping without exporting every span", "error", err)
	}
}

// exportRecord queues a span for the request, with a child for each stage.
func (e *exporter) exportRecord(request *record) {
	ctx := trace.ContextWithRemoteSpanContext(context.WithValue(context.Background(), traceIDKey{}, request.derivedTraceID), request.parent)
	ctx, root := e.tracer.Start(ctx, request.operation, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(request.startedAt))
	for _, field := range request.attributes {
		root.SetAttributes(attribute.KeyValue{Key: serviceName + "." + field.Key, Value: field.Value})
	}
	if request.code != 0 && slices.Contains(failedOutcomes, request.code.Outcome()) {
		root.SetStatus(codes.Error, request.code.String())
	}
	position := request.startedAt
	for _, stage := range request.stages {
		stageContext, options := ctx, []trace.SpanStartOption{trace.WithTimestamp(position)}
		if stage.name == rpc.StageForward.String() {
			stageContext = context.WithValue(ctx, spanIDKey{}, request.forwardSpanID)
			if request.getTraceID() != request.derivedTraceID {
				// The other node does not know the caller's trace.
				options = append(options, trace.WithLinks(trace.Link{SpanContext: newRemoteSpan(request.derivedTraceID, request.forwardSpanID)}))
			}
		}
		_, span := e.tracer.Start(stageContext, stage.name, options...)
		position = position.Add(stage.duration)
		span.End(trace.WithTimestamp(position))
	}
	root.End(trace.WithTimestamp(request.startedAt.Add(request.duration)))
}

type (
	traceIDKey struct{}
	spanIDKey  struct{}
)

// idGenerator takes a new trace's ID from the context, and a span's if the context has one.
type idGenerator struct{}

func (g idGenerator) NewIDs(ctx context.Context) (trace.TraceID, trace.SpanID) {
	traceID := ctx.Value(traceIDKey{}).(trace.TraceID)
	return traceID, g.NewSpanID(ctx, traceID)
}

func (idGenerator) NewSpanID(ctx context.Context, _ trace.TraceID) trace.SpanID {
	if id, exists := ctx.Value(spanIDKey{}).(trace.SpanID); exists {
		return id
	}
	return newSpanID(rand.Uint64() | 1)
}

// loggingExporter reports failures in the node's log. The SDK would print each one as plain text.
type loggingExporter struct {
	sdktrace.SpanExporter
	logger   *slog.Logger
	warnings rate.Sometimes
}

func (l *loggingExporter) ExportSpans(ctx context.Context, spans []sdktrace.ReadOnlySpan) error {
	if err := l.SpanExporter.ExportSpans(ctx, spans); err != nil && !errors.Is(err, context.Canceled) {
		l.warnings.Do(func() { l.logger.Warn("could not export spans", "span_count", len(spans), "error", err) })
	}
	return nil
}
