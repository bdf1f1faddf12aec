package server_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// startOutdatedNode starts a node that learns of the region "asia" with its first call, as from a shard's answer.
func startOutdatedNode(t *testing.T, options servertest.Options) (world *servertest.World, addRegion func()) {
	addRegion = sync.OnceFunc(func() {
		next := *world.Nodes[0].GetWorld()
		next.Regions = append(slices.Clip(next.Regions), topology.Region{Name: "asia", ShardCount: 1, IsAdded: true})
		if err := world.Nodes[0].UpdateWorld(&next); err != nil {
			t.Error(err)
		}
	})
	options.NodeCount = 1
	world = servertest.Start(t, options)
	world.SetScript(func(node topology.NodeID, call *rpc.Call) bool {
		addRegion()
		return options.Script(node, call)
	})
	return world, addRegion
}

func TestOutdatedNodeAsksTheAddedRegionInEveryReadOfAllRegions(t *testing.T) {
	for _, text := range []string{"get_switches {}", "list_operator_actions {}", "list_drops {}", "list_drop_winners {drop_id: 1}"} {
		t.Run(text, func(t *testing.T) {
			var askedRegions sync.Map
			world, _ := startOutdatedNode(t, servertest.Options{Script: func(node topology.NodeID, call *rpc.Call) bool {
				askedRegions.Store(call.Shard.Region(), nil)
				return servertest.AnswerCode(command.CodeUnavailable)(node, call)
			}})
			request := &sunreachv1.ReadRequest{}
			if err := prototext.Unmarshal([]byte(text), request); err != nil {
				t.Fatal(err)
			}
			_, reads, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{ReadIds: []uint64{1}, Reads: []*sunreachv1.ReadRequest{request}})
			if _, isAsked := askedRegions.Load(topology.RegionID(2)); err != nil || !isAsked {
				t.Errorf("response={%v} and err=%v, expected a read of the added region", reads[1], err)
			}
		})
	}
}

func TestOutdatedNodeRepeatsARegisteredHandler(t *testing.T) {
	var world *servertest.World
	var addRegion func()
	countRegions := func(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		history := &sunreachv1.ItemHistory{MissingRegions: make([]string, len(world.Nodes[0].GetWorld().Regions))}
		addRegion()
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_ItemHistory{ItemHistory: history}}, nil
	}
	world, addRegion = startOutdatedNode(t, servertest.Options{Script: servertest.AnswerOK, Register: func(target *server.Server) {
		target.RegisterReadHandler((*sunreachv1.ReadRequest_GetItemHistory)(nil), server.ReadHandler{Read: countRegions})
	}})
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetItemHistory{GetItemHistory: &sunreachv1.GetItemHistoryRequest{Serial: 1}}}
	_, reads, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{ReadIds: []uint64{1}, Reads: []*sunreachv1.ReadRequest{request}})
	if err != nil || len(reads[1].GetItemHistory().GetMissingRegions()) != 3 {
		t.Errorf("response={%v} and err=%v, expected the answer for 3 regions", reads[1], err)
	}
}

func TestOutdatedNodeNamesTheAddedRegionInAWriteResponse(t *testing.T) {
	world, _ := startOutdatedNode(t, servertest.Options{Script: func(_ topology.NodeID, call *rpc.Call) bool {
		call.Result = command.Result{Code: command.CodeRegionUnreachable, Region: 2}
		return true
	}})
	response, err := sunreachv1.NewEconomyServiceClient(dial(t, world)).Write(withToken(t, world.Token), servertest.NewTransfer("europe:1", "k"))
	if err != nil || response.GetError().GetRegion() != "asia" {
		t.Errorf("response={%v} and err=%v, expected region=asia", response, err)
	}
}
