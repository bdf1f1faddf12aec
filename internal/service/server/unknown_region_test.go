package server_test

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func answerRegionCount(regionCount uint32) servertest.Script {
	return func(node topology.NodeID, call *rpc.Call) bool {
		if servertest.AnswerOK(node, call); call.Response.GetShardLedger() != nil {
			call.Response.GetShardLedger().RegionCount = regionCount
		}
		return true
	}
}

func TestUnknownRegionIsFinalOnlyWithAConfirmedLayout(t *testing.T) {
	for name, testCase := range map[string]struct {
		script         servertest.Script
		expectedCode   string
		expectedStatus codes.Code
	}{
		"current layout":    {answerRegionCount(2), "invalid_argument", codes.InvalidArgument},
		"outdated layout":   {answerRegionCount(3), "unavailable", codes.Unavailable},
		"unreachable shard": {servertest.AnswerCode(command.CodeUnavailable), "unavailable", codes.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: testCase.script})
			service, ctx := sunreachv1.NewEconomyServiceClient(dial(t, world)), withToken(t, world.Token)
			write := servertest.NewTransfer("asia:1", "k")
			writes, _, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{WriteIds: []uint64{1}, Writes: []*sunreachv1.WriteRequest{write}})
			if failure := writes[1].GetError(); err != nil || failure.GetCode() != testCase.expectedCode {
				t.Errorf("batch: error={%v} and err=%v, expected code=%s", failure, err, testCase.expectedCode)
			}
			if response, err := service.Write(ctx, write); err != nil || response.GetError().GetCode() != testCase.expectedCode {
				t.Errorf("unary: response={%v} and err=%v, expected code=%s", response, err, testCase.expectedCode)
			}
			errorsByMethod := map[string]error{}
			_, errorsByMethod["GetPlayer"] = service.GetPlayer(ctx, &sunreachv1.GetPlayerRequest{Player: "asia:1"})
			_, errorsByMethod["GetListing"] = service.GetListing(ctx, &sunreachv1.GetListingRequest{ListingId: topology.NewObjectID(topology.NewShardID(2, 0), 1)})
			_, errorsByMethod["IssuePlayerToken"] = service.IssuePlayerToken(ctx, &sunreachv1.IssuePlayerTokenRequest{Player: "asia:1"})
			watch := &sunreachv1.WatchRequest{Id: topology.NewObjectID(topology.NewShardID(2, 0), 1)}
			_, reads, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{ReadIds: []uint64{1, 2}, Reads: []*sunreachv1.ReadRequest{
				{Query: &sunreachv1.ReadRequest_WatchListing{WatchListing: watch}}, {Query: &sunreachv1.ReadRequest_WatchDrop{WatchDrop: watch}},
			}})
			if err != nil || reads[1].GetError().GetCode() != testCase.expectedCode || reads[2].GetError().GetCode() != testCase.expectedCode {
				t.Errorf("watches: responses=%v and err=%v, expected code=%s", reads, err, testCase.expectedCode)
			}
			for method, err := range errorsByMethod {
				if status.Code(err) != testCase.expectedStatus {
					t.Errorf("%s: err=%v, expected status=%s", method, err, testCase.expectedStatus)
				}
			}
		})
	}
}

func TestHandlersUnknownRegionIsFinalOnlyWithAConfirmedLayout(t *testing.T) {
	failSearch := func(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		return protocol.BuildReadError(command.CodeInvalidArgument, "region is not valid"), nil
	}
	search := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{Region: "asia"}}}
	for regionCount, expectedCode := range map[uint32]string{2: "invalid_argument", 3: "unavailable"} {
		world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: answerRegionCount(regionCount), Register: func(target *server.Server) {
			target.RegisterReadHandler((*sunreachv1.ReadRequest_SearchListings)(nil), server.ReadHandler{Read: failSearch})
		}})
		_, reads, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{ReadIds: []uint64{1}, Reads: []*sunreachv1.ReadRequest{search}})
		if err != nil || reads[1].GetError().GetCode() != expectedCode {
			t.Errorf("region_count=%d: response={%v} and err=%v, expected code=%s", regionCount, reads[1], err, expectedCode)
		}
	}
}
