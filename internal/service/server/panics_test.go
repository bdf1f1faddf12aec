package server_test

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/service/synchronous"
)

func getStatusCode(err error) string {
	for _, detail := range status.Convert(err).Details() {
		return detail.(*sunreachv1.Error).GetCode()
	}
	return status.Code(err).String()
}

// startPanickingWorld has a Backend that panics for every call but a read of a player.
func startPanickingWorld(t *testing.T, register func(*server.Server)) *servertest.World {
	return servertest.Start(t, servertest.Options{NodeCount: 1, Register: register, Script: func(node topology.NodeID, call *rpc.Call) bool {
		if call.Query.GetGetPlayer() == nil {
			panic("injected secret")
		}
		return servertest.AnswerOK(node, call)
	}})
}

func TestPanicOfAWriteEndsOnlyItsRPCAsUnknown(t *testing.T) {
	t.Parallel()
	world := startPanickingWorld(t, nil)
	service, write := sunreachv1.NewEconomyServiceClient(dial(t, world)), servertest.NewTransfer("europe:1", "k")
	_, unaryError := service.Write(withToken(t, world.Token), write)
	_, _, batchError := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{WriteIds: []uint64{1}, Writes: []*sunreachv1.WriteRequest{write}})
	for name, err := range map[string]error{"Write": unaryError, "Batch": batchError} {
		if getStatusCode(err) != "unknown" || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: error=%v, expected code=unknown without the panic's text", name, err)
		}
	}
	keyed := `{"idempotency_key": "k", ` + transferJSON[1:]
	for path, body := range map[string]string{"/v1/write": keyed, "/v1/batch": `{"write_ids": [1], "writes": [` + keyed + `]}`} {
		if result := sendHTTP(t, world, path, body); result.Error.Code != "unknown" {
			t.Errorf("POST %s: body=%s, expected code=unknown", path, result.body)
		}
	}
	if _, err := service.GetPlayer(withToken(t, world.Token), &sunreachv1.GetPlayerRequest{Player: "europe:1"}); err != nil {
		t.Errorf("GetPlayer after the panics: %v", err)
	}
}

func TestPanicOfAReadEndsTheLeastThatItCanHaveAffected(t *testing.T) {
	t.Parallel()
	getListing := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: topology.NewObjectID(0, 1)}}}
	getDrop := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: topology.NewObjectID(0, 1)}}}
	listDrops := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: &sunreachv1.ListDropsRequest{}}}
	for name, testCase := range map[string]struct {
		request *sunreachv1.ReadRequest
		// handler, if set, replaces that of getListing.
		handler    *server.ReadHandler
		endsStream bool
	}{
		"shared read":            {request: getDrop},
		"goroutines of a fanout": {request: listDrops},
		"validation":             {getListing, &server.ReadHandler{Accepts: func(*sunreachv1.ReadRequest) bool { panic("injected") }}, false},
		"handler": {getListing, &server.ReadHandler{
			Read: func(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) { panic("injected") },
		}, false},
		"handler of a whole message": {getListing, &server.ReadHandler{
			ReadBatch: func(context.Context, []*rpc.Call, synchronous.BatchReceiver) { panic("injected") },
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := startPanickingWorld(t, func(target *server.Server) {
				if testCase.handler != nil {
					target.RegisterReadHandler((*sunreachv1.ReadRequest_GetListing)(nil), *testCase.handler)
				}
			})
			_, reads, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{
				ReadIds: []uint64{1, 2}, Reads: []*sunreachv1.ReadRequest{testCase.request, servertest.NewGetPlayer("europe:1")},
			})
			if testCase.endsStream && getStatusCode(err) != "unknown" {
				t.Errorf("error=%v, expected code=unknown", err)
			} else if !testCase.endsStream && (err != nil || reads[1].GetError().GetCode() != "internal" || reads[2].GetPlayer() == nil) {
				t.Errorf("reads=%v error=%v, expected code=internal and a player", reads, err)
			}
		})
	}
}
