// Package tracingtest has an OTLP collector on loopback, and a parser of the slow request log.
package tracingtest

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	collectorv1 "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracev1 "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// Collector keeps the spans that it receives.
type Collector struct {
	URL   string
	mutex sync.Mutex
	spans []*tracev1.Span
}

// StartCollector returns a Collector that runs until the test ends.
func StartCollector(t testing.TB) *Collector {
	collector, routes := &Collector{}, http.NewServeMux()
	routes.HandleFunc("POST /v1/traces", func(_ http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return // The node was killed.
		}
		var request collectorv1.ExportTraceServiceRequest
		if err := proto.Unmarshal(body, &request); err != nil {
			t.Errorf("the export request is invalid: %v", err)
		}
		collector.mutex.Lock()
		defer collector.mutex.Unlock()
		for _, resource := range request.GetResourceSpans() {
			for _, scope := range resource.GetScopeSpans() {
				collector.spans = append(collector.spans, scope.GetSpans()...)
			}
		}
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	collector.URL = server.URL
	return collector
}

// ListSpans returns the spans in the order of their arrival.
func (c *Collector) ListSpans() []*tracev1.Span {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.spans)
}

// Line is a "slow request" log record.
type Line struct {
	Message           string             `json:"msg"`
	TraceID           string             `json:"trace_id"`
	KeyID             string             `json:"key_id"`
	Caller            string             `json:"caller"`
	Operation         string             `json:"operation"`
	Player            string             `json:"player"`
	Shard             string             `json:"shard"`
	TargetShard       string             `json:"target_shard"`
	SourceShard       string             `json:"source_shard"`
	Outcome           string             `json:"outcome"`
	SlowestStage      string             `json:"slowest_stage"`
	ForwardID         string             `json:"forward_id"`
	ReceivedForwardID string             `json:"received_forward_id"`
	SuppressedCount   int                `json:"suppressed_count"`
	Stages            map[string]float64 `json:"stages_ms"`
}

// ParseLog returns the complete "slow request" records of a JSON log.
func ParseLog(log []byte) (lines []Line) {
	for text := range bytes.Lines(log) {
		var line Line
		if json.Unmarshal(text, &line) == nil && line.Message == "slow request" {
			lines = append(lines, line)
		}
	}
	return lines
}

// Log is the output of a logger. It is safe for concurrent use.
type Log struct {
	mutex sync.Mutex
	text  []byte
}

func (l *Log) Write(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.text = append(l.text, data...)
	return len(data), nil
}

// GetText returns what has been written.
func (l *Log) GetText() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.text)
}
