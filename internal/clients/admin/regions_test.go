package admin

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestEveryVersionRecordsAKeyAsARejection(t *testing.T) {
	layout := topology.Layout{{Name: "europe", ShardCount: 1}}
	for version := format.OldestServing; version <= format.Latest; version++ {
		translator := protocol.Translator{Layout: layout, Catalog: catalog.GetDefault(), Version: version}
		translated, failure := translator.TranslateWrite(newKeyRecordRequest(version, "europe:0", "start"))
		if failure != nil || translated.GetMinVersion() > version {
			t.Fatalf("version=%d does not have the write: failure = %v", version, failure)
		}
		store := kv.NewMemory()
		store.Apply(economy.NewGenesis(0, layout, catalog.GetDefault()))
		state, err := economy.Load(0, store)
		if err != nil {
			t.Fatal(err)
		}
		encoded, builder, output := translated.Append(nil), economy.EntryBuilder{Version: version}, economy.Output{}
		state.Apply(1, builder.Finish(1_800_000_000_000_000, 0), &output)
		evidence, err := state.PrepareLookup(command.Peek(encoded))(store)
		if err != nil {
			t.Fatal(err)
		}
		builder.AddCommand(encoded, evidence)
		state.Apply(2, builder.Finish(1_800_000_000_000_001, 0), &output)
		if result, isRecorded := state.FindResult(encoded, nil); !isRecorded || result.GetOutcome() != command.OutcomeRejected {
			t.Errorf("version=%d: is_recorded=%t code=%s, expected a recorded rejection", version, isRecorded, result.Code)
		}
	}
}

// recordedKeyService has every key.
type recordedKeyService struct {
	sunreachv1.UnimplementedEconomyServiceServer
}

func (recordedKeyService) GetRequestStatus(context.Context, *sunreachv1.GetRequestStatusRequest) (*sunreachv1.WriteResponse, error) {
	return &sunreachv1.WriteResponse{}, nil
}

func TestRegionDecidesWhileItsFirstCellOfFiveIsStopped(t *testing.T) { testRegionDecides(t, false) }

func TestRegionDecidesDuringAMoveToAStoppedCellOfFive(t *testing.T) { testRegionDecides(t, true) }

func testRegionDecides(t *testing.T, isDestinationStopped bool) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	defer server.Stop()
	sunreachv1.RegisterEconomyServiceServer(server, recordedKeyService{})
	go func() { _ = server.Serve(listener) }()
	withoutService := topology.Node{GRPCAddress: serveStatus(t, scriptedStatusService{})}
	world := &topology.World{Regions: topology.Layout{{Name: "europe", ShardCount: 1}}, Cells: []topology.Cell{
		{Nodes: slices.Repeat([]topology.Node{withoutService}, 5)},
		{Nodes: []topology.Node{{GRPCAddress: listener.Addr().String()}}, Shards: []topology.ShardID{0}},
	}}
	if isDestinationStopped {
		world.Cells[0].Nodes, world.Cells[1].Nodes = world.Cells[1].Nodes, world.Cells[0].Nodes
	}
	client := NewClient(&profile.Profile{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := PollUntil(ctx, func() error {
		if len(client.ListDeciders(ctx, world, nil, "key")) == 0 {
			return errors.New("the region is no decider")
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
}
