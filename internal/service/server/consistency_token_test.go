package server_test

import (
	"strings"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestUnaryReadReturnsTheShardsToken(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		switch servertest.AnswerOK(node, call); call.Query.GetQuery().(type) {
		case *sunreachv1.ReadRequest_ListPlayerBids:
			call.Response.Result = &sunreachv1.ReadResponse_BidPage{BidPage: &sunreachv1.BidPage{}}
		case *sunreachv1.ReadRequest_GetDrop:
			call.Response.Result = &sunreachv1.ReadResponse_Drop{Drop: &sunreachv1.Drop{DropId: 1}}
		case *sunreachv1.ReadRequest_ListDropWinners:
			call.Response.Result = &sunreachv1.ReadResponse_DropWinnerPage{DropWinnerPage: &sunreachv1.DropWinnerPage{Demand: []*sunreachv1.RegionDemand{{}}}}
		case *sunreachv1.ReadRequest_ListDrops:
			call.Response.Result = &sunreachv1.ReadResponse_DropPage{DropPage: &sunreachv1.DropPage{Drops: []*sunreachv1.Drop{{DropId: 1}}}}
			return true
		}
		call.Response.ConsistencyToken = ".z"
		return true
	}})
	for _, path := range []string{"/v1/players/europe:1", "/v1/players/europe:1/bids", "/v1/drops/1", "/v1/drops", "/v1/drops/1/winners"} {
		if result := sendHTTP(t, world, path, ""); !strings.Contains(result.body, `".z"`) {
			t.Errorf("%s: response = %s, expected the token", path, result.body)
		}
	}
}
