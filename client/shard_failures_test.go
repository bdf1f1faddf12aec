package client_test

import (
	"math"
	"strconv"
	"sync/atomic"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestClientConnectsToTheCellOfAShardThatOtherNodesCannotReach(t *testing.T) {
	t.Parallel()
	var isCut atomic.Bool
	world := servertest.Start(t, servertest.Options{NodeCount: largeRegionNodeCount, Script: func(node topology.NodeID, call *rpc.Call) bool {
		if leadFromUnconnectedNodes(node, call); isCut.Load() && node != call.Leader {
			call.Result, call.Leader = command.NewNoRouteResult(), 0
		}
		return true
	}})
	connected := connect(t, world, client.Options{DirectRequestsPerSecond: math.MaxInt32})
	listFirstNodes(t, connected) // The client learns the leaders.
	isCut.Store(true)
	for account := range 60 {
		call := &client.Call{Write: servertest.NewTransfer("europe:"+strconv.Itoa(account+1), "")}
		if <-startCall(connected, call); call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
			t.Fatalf("the write of account %d got {%v}", account+1, &call.WriteResponse)
		}
	}
}

func TestExportSurvivesTheLossOfEveryAggregator(t *testing.T) {
	t.Parallel()
	world := servertest.Start(t, servertest.Options{NodeCount: 24, Register: func(registrar *server.Server) {
		sunreachv1.RegisterHistoryServiceServer(registrar, mockHistory{nextBatches: map[string]*sunreachv1.LedgerBatch{"": {IsLast: new(true)}}})
	}})
	connected := connect(t, world, client.Options{})
	for index := 0; index < len(world.Nodes); index += 2 {
		world.Nodes[index].Kill()
	}
	if err := connected.ExportLedger(t.Context(), &sunreachv1.ExportLedgerRequest{}, func(*sunreachv1.LedgerBatch) error { return nil }); err != nil {
		t.Error(err)
	}
}
