package tracing_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/prometheus/client_golang/prometheus"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/tracing"
)

func TestStageHistogramsCountOneRequestPerSampleInterval(t *testing.T) {
	t.Parallel()
	tracer := startTracer(t, "", io.Discard)
	defer tracer.Close(t.Context())
	tracer.now = 203 * time.Millisecond
	watch := &rpc.Call{Query: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchDrop{WatchDrop: &sunreachv1.WatchRequest{WaitMs: 1000}}}}
	for _, call := range []*rpc.Call{newBuy(rpc.StageCommit, rpc.StageRemoteShard), watch} {
		tracer.ObserveRequests(tracing.Source{}, slices.Repeat([]*rpc.Call{call}, 2*tracing.StageSampleInterval)...)
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(tracer.GetCollector())
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	sums := map[string]float64{}
	for _, metric := range families[0].GetMetric() {
		sums[metric.GetLabel()[0].GetValue()+" "+metric.GetLabel()[1].GetValue()] = metric.GetHistogram().GetSampleSum()
	}
	expected := map[string]float64{
		"two_shard_write total": 0.406, "two_shard_write event_loop": 0.002, "two_shard_write commit": 0.2,
		"two_shard_write remote_shard": 0.2, "two_shard_write response": 0.004,
	}
	if difference := cmp.Diff(expected, sums, cmpopts.EquateApprox(0, 1e-9)); difference != "" {
		t.Error(difference)
	}
}
