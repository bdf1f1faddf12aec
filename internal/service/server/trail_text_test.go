package server_test

import (
	"net/http"
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestTrailShowsStoredTextThatIsNotUTF8(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
		page := &sunreachv1.OperatorActionPage{Actions: []*sunreachv1.OperatorAction{{Id: call.Shard.String(), Request: &sunreachv1.WriteRequest{
			IdempotencyKey: "ticket\xff",
			Operation:      &sunreachv1.WriteRequest_UpdateCatalog{UpdateCatalog: &sunreachv1.UpdateCatalog{CatalogToml: "\xff\xfe#\x00\xe9\x00"}},
		}}}}
		call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_OperatorActionPage{OperatorActionPage: page}}
		return true
	}})
	var result httpResult
	servertest.WaitUntil(t, "every shard answers in time", func() bool {
		result = sendHTTP(t, world, "/v1/operator-actions", "")
		return !strings.Contains(result.body, "missing_regions")
	})
	hasText := strings.Contains(result.body, `"ticket\\xff"`) && strings.Contains(result.body, "\"#\u00e9\"")
	if result.status != http.StatusOK || !hasText {
		t.Fatalf("status=%d response=%s", result.status, result.body)
	}
}
