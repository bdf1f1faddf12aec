package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// repeatVerdict announces and ends a verdict on the node with the given ID, at the other of two, until done is closed.
// One verdict would do, but the client's streams may still be opening.
func repeatVerdict(t *testing.T, world *servertest.World, stalled topology.NodeID, done <-chan struct{}) {
	t.Helper()
	for timeout := time.After(servertest.Timeout / 2); ; {
		for _, nodes := range [][]topology.NodeID{{stalled}, nil} {
			world.Nodes[2-stalled].Server.AnnounceStalledNodes(nodes)
			select {
			case <-done:
				return
			case <-timeout:
				t.Fatalf("the client has not left node=%d", stalled)
			case <-time.After(300 * time.Millisecond):
			}
		}
	}
}

func TestVerdictMovesOutstandingCalls(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]*client.Call{
		"write":  {Write: servertest.NewTransfer("europe:1", "")},
		"read":   {Read: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: "europe:1"}}}},
		"search": {Read: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{}}}},
		"watch":  {Read: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchDrop{WatchDrop: &sunreachv1.WatchRequest{Id: 1}}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := servertest.Start(t, servertest.Options{NodeCount: 2})
			connected := connect(t, world, client.Options{})
			servertest.WaitUntil(t, "node 2 answers", func() bool {
				call.Node, call.MaxAttemptCount = 2, 1
				<-startCall(connected, call)
				return call.FirstNode == 2
			})
			world.Nodes[1].Pause.Lock()
			defer world.Nodes[1].Pause.Unlock()
			call.MaxAttemptCount = 2
			if repeatVerdict(t, world, 2, startCall(connected, call)); call.FirstNode != 2 || call.AttemptCount != 2 {
				t.Errorf("first_node=%d and attempt_count=%d; expected 2 and 2", call.FirstNode, call.AttemptCount)
			}
		})
	}
}

// heartbeatHistory names its node in each batch, and never ends a stream.
type heartbeatHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
	node topology.NodeID
}

func (h heartbeatHistory) StreamEvents(_ *sunreachv1.StreamEventsRequest, rpc grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
	for rpc.Send(&sunreachv1.LedgerBatch{Entries: []*sunreachv1.LedgerEntry{{Id: uint64(h.node)}}}) == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

func TestVerdictMovesEventStream(t *testing.T) {
	t.Parallel()
	var lastNode topology.NodeID
	world := servertest.Start(t, servertest.Options{NodeCount: 2, Register: func(registrar *server.Server) {
		lastNode++
		sunreachv1.RegisterHistoryServiceServer(registrar, heartbeatHistory{node: lastNode})
	}})
	connected, errMoved := connect(t, world, client.Options{}), errors.New("another node has sent a batch")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	firstNodes := make(chan topology.NodeID, 1)
	go func() {
		defer cancel()
		var firstID uint64
		err := connected.StreamEvents(ctx, &sunreachv1.StreamEventsRequest{}, func(batch *sunreachv1.LedgerBatch) error {
			if id := batch.GetEntries()[0].GetId(); firstID == 0 {
				firstID = id
				firstNodes <- topology.NodeID(id)
			} else if id != firstID {
				return errMoved
			}
			return nil
		})
		if !errors.Is(err, errMoved) && ctx.Err() == nil {
			t.Errorf("error = %v; expected %v", err, errMoved)
		}
	}()
	select {
	case first := <-firstNodes:
		repeatVerdict(t, world, first, ctx.Done())
	case <-ctx.Done():
	}
}
