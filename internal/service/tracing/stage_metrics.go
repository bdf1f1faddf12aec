package tracing

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	// StageSampleInterval is the mean number of requests for each one that the stage histograms count.
	StageSampleInterval = 32
	// stageTotal is the sum of a request's stages.
	stageTotal = "total"
)

// stageMetrics has the histograms of the stages of randomly sampled requests.
type stageMetrics struct{ histograms *prometheus.HistogramVec }

func newStageMetrics() stageMetrics {
	return stageMetrics{prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "sunreach_request_stage_seconds",
		Help:    "The time that a random sample of one request in 32 spent in each stage that it passed, and in total. Watches are left out.",
		Buckets: prometheus.ExponentialBuckets(0.0005, math.Sqrt2, 24),
	}, []string{"kind", "stage"})}
}

func (m stageMetrics) observeSample(calls []*rpc.Call, now time.Duration) {
	for index := rand.IntN(StageSampleInterval); index < len(calls); index += StageSampleInterval {
		call := calls[index]
		if getRequestedWait(call.Query) > 0 {
			continue
		}
		kind := getKind(call)
		m.histograms.WithLabelValues(kind, stageTotal).Observe((now - call.ReceivedAt).Seconds())
		for _, stage := range listStages(call, now) {
			m.histograms.WithLabelValues(kind, stage.name).Observe(stage.duration.Seconds())
		}
	}
}

// getKind separates the requests whose latencies are not comparable.
func getKind(call *rpc.Call) string {
	switch {
	case call.Query == nil && call.GetStageDuration(rpc.StageRemoteShard) > 0:
		return "two_shard_write"
	case call.Query == nil:
		return "write"
	case call.Query.GetGetDrop() != nil || call.Query.GetListDrops() != nil:
		return "drop_read"
	case call.HasStages:
		return "shard_read"
	}
	return "index_read"
}

// GetCollector returns the histograms of the requests' stages.
func (t *Tracer) GetCollector() prometheus.Collector { return t.stages.histograms }
