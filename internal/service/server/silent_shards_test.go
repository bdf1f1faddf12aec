package server_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestRequestsForASilentShardDoNotFillTheirStream(t *testing.T) {
	const batchLength, maxOutstandingCount, otherID = 1000, 1 << 16, 1 << 20
	var heldCalls sync.Map
	var heldCount, refusedCount atomic.Int64
	var hasSilentShardRefusal, hasOtherResult atomic.Bool
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		isHeld := call.Shard.Region() == 0
		if servertest.AnswerOK(node, call); isHeld {
			heldCalls.Store(call, nil)
			heldCount.Add(1)
		}
		return !isHeld
	}})
	defer heldCalls.Range(func(call, _ any) bool {
		servertest.Complete(call.(*rpc.Call))
		return true
	})
	stream := openBatch(t, world)
	go func() {
		for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
			for index, write := range response.GetWrites() {
				if response.GetWriteIds()[index] == otherID {
					hasOtherResult.Store(write.GetOutcome() == sunreachv1.Outcome_OUTCOME_OK)
				} else if strings.Contains(write.GetError().GetMessage(), "the shard has not answered") {
					hasSilentShardRefusal.Store(true)
				}
				refusedCount.Add(1)
			}
		}
	}()
	for sentCount := int64(batchLength); !hasSilentShardRefusal.Load(); sentCount += batchLength {
		if err := stream.Send(newWriteBatch(batchLength)); err != nil || heldCount.Load() >= maxOutstandingCount {
			t.Fatalf("err=%v, held_count=%d; expected refusals below %d", err, heldCount.Load(), maxOutstandingCount)
		}
		servertest.WaitUntil(t, "the batch is held or refused", func() bool { return heldCount.Load()+refusedCount.Load() == sentCount })
	}
	if err := stream.Send(&sunreachv1.BatchRequest{WriteIds: []uint64{otherID}, Writes: []*sunreachv1.WriteRequest{servertest.NewTransfer("oceania:1", "k")}}); err != nil {
		t.Fatal(err)
	}
	servertest.WaitUntil(t, "the write for another shard succeeds", hasOtherResult.Load)
}
