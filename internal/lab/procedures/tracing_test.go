package procedures

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	tracev1 "go.opentelemetry.io/proto/otlp/trace/v1"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/tomlfile"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/tracing/tracingtest"
)

func TestStalledBuyLeavesALineAndATraceWithoutARestart(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), procedureTimeout)
	defer cancel()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	collector := tracingtest.StartCollector(t)
	running := clustertest.Start(t, cluster.Config{
		Regions: []cluster.Region{{Name: "europe", ShardCount: 1}, {Name: "oceania", ShardCount: 1}},
		ConfigureNode: func(_ topology.Node, config *node.Config) {
			config.SlowRequestThresholdMilliseconds, config.Tracing.OTLPEndpoint = 3_600_000, collector.URL
		},
	})
	buyerNodes, sellerNodes := running.GetWorld().Cells[0].Nodes, running.GetWorld().Cells[1].Nodes
	readLogs := func() (logs []byte) {
		for _, member := range buyerNodes {
			log, err := os.ReadFile(filepath.Join(running.GetDirectory().GetNodePath(member.Name), "node.log"))
			requireNoError(err)
			logs = append(logs, log...)
		}
		return logs
	}
	writeThrough := func(member topology.Node, request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
		connection, err := running.GetAdmin().GetConnection(member.GRPCAddress)
		requireNoError(err)
		response, _ := sunreachv1.NewEconomyServiceClient(connection).Write(ctx, request) // The callers retry without an outcome.
		return response
	}
	commitWrite := func(request *sunreachv1.WriteRequest) (response *sunreachv1.WriteResponse) {
		request.IdempotencyKey = client.NewKey()
		requireNoError(admin.PollUntil(ctx, func() error {
			if response = writeThrough(buyerNodes[0], request); response.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
				return fmt.Errorf("response = %v", response)
			}
			return nil
		}))
		return response
	}
	for _, player := range []string{"europe:1", "oceania:1"} {
		commitWrite(&sunreachv1.WriteRequest{Player: player, Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{
			Reason: "test", Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 1e6}, {Asset: "iron_ore", Quantity: 1000}},
		}}})
	}
	listingID := commitWrite(&sunreachv1.WriteRequest{Player: "oceania:1", Operation: &sunreachv1.WriteRequest_CreateListing{CreateListing: &sunreachv1.CreateListing{
		Item: &sunreachv1.Amount{Asset: "iron_ore", Quantity: 1000}, Currency: "gold", UnitPrice: 10, DurationMs: 3_600_000,
	}}}).GetId()

	for _, member := range buyerNodes {
		path := running.GetDirectory().GetConfigPath(member.Name)
		var config node.Config
		requireNoError(tomlfile.Load(path, &config))
		config.SlowRequestThresholdMilliseconds, config.LogLevel = 0, slog.LevelDebug
		requireNoError(tomlfile.Save(path, config, 0o600))
	}
	requireNoError(admin.PollUntil(ctx, func() error {
		if count := bytes.Count(readLogs(), []byte("log settings changed")); count != len(buyerNodes) {
			return fmt.Errorf("%d nodes have reread their configuration", count)
		}
		return nil
	}))

	// A buy is repeated until one that is forwarded is admitted, which it is not while oceania counts as unreachable.
	var attemptCount int
	var forwarding, leading tracingtest.Line
	requireNoError(admin.PollUntil(ctx, func() error {
		lines := tracingtest.ParseLog(readLogs())
		for _, leading = range lines {
			index := slices.IndexFunc(lines, func(line tracingtest.Line) bool { return line.ForwardID == leading.ReceivedForwardID })
			if leading.ReceivedForwardID != "" && leading.SlowestStage == "remote_shard" && leading.Stages["remote_shard"] > 1000 && index >= 0 {
				forwarding = lines[index]
				return nil
			}
		}
		requireNoError(running.WaitUntilHealthy(ctx))
		for _, member := range sellerNodes {
			requireNoError(running.Pause(member.ID))
		}
		attemptCount++
		response := writeThrough(buyerNodes[attemptCount%len(buyerNodes)], &sunreachv1.WriteRequest{
			Player: "europe:1", IdempotencyKey: client.NewKey(), WaitMs: new(uint32(1200 + 100*attemptCount)),
			Operation: &sunreachv1.WriteRequest_Buy{Buy: &sunreachv1.Buy{ListingId: listingID, Quantity: 1, Currency: "gold", MaxUnitPrice: 10}},
		})
		for _, member := range sellerNodes {
			requireNoError(running.Resume(member.ID))
		}
		return fmt.Errorf("no pair of lines in %+v; the last response is %v", lines, response)
	}))
	if forwarding.TraceID != leading.TraceID || forwarding.Caller == "" || forwarding.Stages["forward"] < 1000 ||
		leading.Operation != "buy" || leading.Player != "europe:1" || leading.Shard != "europe/0" || leading.TargetShard != "oceania/0" {
		t.Errorf("the forwarding node logged %+v, and the leader %+v", forwarding, leading)
	}
	logs := readLogs()
	if !bytes.Contains(logs, []byte(`"operation":"buy","caller"`)) {
		t.Errorf("no buy was logged at the debug level: %s", logs)
	}
	requireNoError(admin.PollUntil(ctx, func() error {
		spans := collector.ListSpans()
		index := slices.IndexFunc(spans, func(span *tracev1.Span) bool {
			return span.GetName() == "remote_shard" && hex.EncodeToString(span.GetTraceId()) == leading.TraceID &&
				time.Duration(span.GetEndTimeUnixNano()-span.GetStartTimeUnixNano()) > time.Second
		})
		for _, ancestorName := range []string{"buy", "forward", "buy"} {
			if index >= 0 {
				parentID := spans[index].GetParentSpanId()
				index = slices.IndexFunc(spans, func(span *tracev1.Span) bool {
					return span.GetName() == ancestorName && bytes.Equal(span.GetSpanId(), parentID)
				})
			}
		}
		if index < 0 {
			return errors.New("the collector lacks the spans buy, forward, buy and remote_shard of trace_id=" + leading.TraceID)
		}
		return nil
	}))
	for line := range bytes.Lines(logs) {
		if bytes.Contains(line, []byte(`"trace_id":"`+leading.TraceID)) {
			t.Logf("%s", line)
		}
	}
}
