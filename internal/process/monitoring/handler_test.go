package monitoring

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// fixedSource is a node whose event loop is stalled if status is nil.
type fixedSource struct{ status *sunreachv1.NodeStatus }

func (s fixedSource) GetStatus(ctx context.Context, request *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	if s.status != nil && (request.GetOmitTotals() || !request.GetOmitBalancedItems()) {
		return nil, fmt.Errorf("request={%v}, expected the totals without those of balanced items", request)
	}
	return s.GetReadiness(ctx)
}

func (s fixedSource) GetReadiness(context.Context) (*sunreachv1.NodeStatus, error) {
	if s.status == nil {
		return nil, context.DeadlineExceeded
	}
	return s.status, nil
}

func (fixedSource) GetWorld() *topology.World {
	return &topology.World{
		Regions: topology.Layout{{Name: "europe", ShardCount: 2}},
		Cells:   []topology.Cell{{Nodes: []topology.Node{{ID: 1}}}},
	}
}

func createStatus() *sunreachv1.NodeStatus {
	latencyCounts := make([]uint64, 100)
	latencyCounts[40], latencyCounts[41], latencyCounts[99] = 5, 2, 1
	return &sunreachv1.NodeStatus{
		NodeId: 1, Slow: true, WriteLatencyBuckets: latencyCounts,
		WriteCounts: []*sunreachv1.CodeCount{{Code: "ok", Count: 8}},
		Links:       []*sunreachv1.LinkStatus{{Region: "oceania"}},
		Replicas: []*sunreachv1.ReplicaStatus{{
			Shard: 1, State: "leader", Ready: true, Outbox: []*sunreachv1.OutboxStatus{{Region: "oceania", BacklogCount: 7}},
			Totals:       []*sunreachv1.AssetTotals{{Asset: "gold", Minted: "5", Sunk: "0", Sent: "0", Received: "0", Held: "6"}},
			SupplyCounts: []*sunreachv1.SupplyCount{{Reason: "quest", Currency: "gold", Minted: 5}},
		}},
	}
}

// readinessSource fails if it is asked for the full status.
type readinessSource struct{ fixedSource }

func (readinessSource) GetStatus(context.Context, *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	return nil, errors.ErrUnsupported
}

func TestHealthChecksDoNotReadTheFullStatus(t *testing.T) {
	for _, path := range []string{"/healthz", "/readyz"} {
		response := httptest.NewRecorder()
		newHandler(readinessSource{fixedSource{createStatus()}}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		if response.Code != http.StatusOK {
			t.Errorf("%s has status %d, expected 200", path, response.Code)
		}
	}
}

// overloadedSource times out if it is asked for totals.
type overloadedSource struct{ fixedSource }

func (s overloadedSource) GetStatus(_ context.Context, request *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	if !request.GetOmitTotals() {
		return nil, context.DeadlineExceeded
	}
	return s.status, nil
}

func TestOverloadedNodeReportsItsMetricsWithoutTheTotals(t *testing.T) {
	response := httptest.NewRecorder()
	newHandler(overloadedSource{fixedSource{createStatus()}}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if metrics := response.Body.String(); !strings.Contains(metrics, "sunreach_node_slow 1") || strings.Contains(metrics, "unbalanced_assets") {
		t.Errorf("the metrics have status %d, expected all but unbalanced_assets", response.Code)
	}
}

func sendRequest(status *sunreachv1.NodeStatus, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	newHandler(fixedSource{status}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestMetricsReflectStatus(t *testing.T) {
	metrics := sendRequest(createStatus(), "/metrics").Body.String()
	for _, line := range []string{
		`sunreach_writes_total{code="ok"} 8`,
		`sunreach_node_slow 1`,
		`sunreach_link_reachable{destination="oceania"} 0`,
		`sunreach_outbox_messages{destination="oceania",lane="backlog",shard="europe/1"} 7`,
		`sunreach_unbalanced_assets{shard="europe/1"} 1`,
		`sunreach_write_duration_seconds_bucket{le="0.001024"} 5`,
		`sunreach_write_duration_seconds_bucket{le="4.194304"} 7`,
		`sunreach_write_duration_seconds_count 8`,
	} {
		if !strings.Contains(metrics, line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
}

func TestHealthAndReadiness(t *testing.T) {
	quarantined, draining, removed := createStatus(), createStatus(), createStatus()
	quarantined.Replicas[0].Ready, draining.Draining, removed.NodeId = false, true, 2
	besideStoppedCell := createStatus()
	besideStoppedCell.UnconfirmedShards = []uint32{1}
	besideStoppedCell.Replicas = append(besideStoppedCell.Replicas, &sunreachv1.ReplicaStatus{Shard: 2, State: "joining", HasVoterInOtherCell: true})
	unconfirmed, confirmed := &sunreachv1.NodeStatus{NodeId: 1}, &sunreachv1.NodeStatus{NodeId: 1, TopologyVersion: 1}
	for name, test := range map[string]struct {
		status            *sunreachv1.NodeStatus
		health, readiness int
	}{
		"isolated region": {createStatus(), 200, 200}, "quarantined": {quarantined, 200, 503},
		"draining": {draining, 200, 503}, "removed": {removed, 200, 503}, "stalled": {nil, 503, 503},
		"no replica and no peer": {unconfirmed, 200, 503}, "no replica in a confirmed topology": {confirmed, 200, 200},
		"stopped cell in its region": {besideStoppedCell, 200, 200},
	} {
		health, readiness := sendRequest(test.status, "/healthz").Code, sendRequest(test.status, "/readyz").Code
		if health != test.health || readiness != test.readiness {
			t.Errorf("%s: health = %d, readiness = %d, expected %d and %d", name, health, readiness, test.health, test.readiness)
		}
	}
}

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile("../../../" + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestAlertsUseExistingMetricsAndHaveRunbooks(t *testing.T) {
	rules, manual := readRepositoryFile(t, "deploy/alerts.yml"), readRepositoryFile(t, "docs/monitoring.md")
	metrics := sendRequest(createStatus(), "/metrics").Body.String()
	for _, name := range regexp.MustCompile(`sunreach_\w+`).FindAllString(rules+manual, -1) {
		if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `\b`).MatchString(metrics) {
			t.Errorf("metric %s does not exist", name)
		}
	}
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1)
	for _, alert := range alerts {
		if !strings.Contains(manual, "### "+alert[1]+"\n") {
			t.Errorf("alert %s has no runbook", alert[1])
		}
	}
	if len(alerts) == 0 {
		t.Error("no alert was found")
	}
}

// scanCountingSource counts the requests that scan the totals.
type scanCountingSource struct {
	fixedSource
	scanCount *atomic.Int64
}

func (s scanCountingSource) GetStatus(_ context.Context, request *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	if !request.GetOmitTotals() {
		s.scanCount.Add(1)
	}
	return s.status, nil
}

func TestScrapesShareOnlyAScanWithoutAViolation(t *testing.T) {
	for held, expectedScanCount := range map[string]int64{"5": 1, "6": 2} {
		source := scanCountingSource{fixedSource{createStatus()}, new(atomic.Int64)}
		source.status.Replicas[0].Totals[0].Held = held
		handler := newHandler(source)
		for range 2 {
			response := httptest.NewRecorder()
			if handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil)); !strings.Contains(response.Body.String(), "unbalanced_assets") {
				t.Errorf("held=%s: the metrics lack unbalanced_assets", held)
			}
		}
		if scanCount := source.scanCount.Load(); scanCount != expectedScanCount {
			t.Errorf("held=%s: scan_count=%d, expected %d", held, scanCount, expectedScanCount)
		}
	}
}
