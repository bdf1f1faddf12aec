package server_test

import (
	"context"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestUnknownCategoryIsFinalOnlyIfTheCatalogIsCurrent(t *testing.T) {
	translateSearch := func(_ context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		_, failure := (&protocol.Translator{Catalog: catalog.GetDefault()}).TranslateSearch(request.GetSearchListings())
		return nil, failure
	}
	search := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{Category: "hat"}}}
	for _, test := range []struct {
		extraAssetCount uint32
		revision        uint64
		expected        string
	}{{0, 0, "invalid_argument"}, {1, 0, "unavailable"}, {0, 1, "unavailable"}} {
		world := servertest.Start(t, servertest.Options{
			NodeCount: 1,
			Script: func(node topology.NodeID, call *rpc.Call) bool {
				servertest.AnswerOK(node, call)
				call.Response.GetShardLedger().AssetCount += test.extraAssetCount
				call.Response.GetShardLedger().CatalogRevision = test.revision
				return true
			},
			Register: func(target *server.Server) {
				target.RegisterReadHandler((*sunreachv1.ReadRequest_SearchListings)(nil), server.ReadHandler{Read: translateSearch})
			},
		})
		_, reads, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{ReadIds: []uint64{1}, Reads: []*sunreachv1.ReadRequest{search}})
		if err != nil || reads[1].GetError().GetCode() != test.expected {
			t.Errorf("response = %v, error = %v; expected %s", reads[1], err, test.expected)
		}
	}
}
