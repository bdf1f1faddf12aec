package server_test

import (
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestWaitingWatchesDoNotBlockTheirStream(t *testing.T) {
	const batchCount, batchLength = 70, 1000
	// The handler never answers.
	handler := server.ReadHandler{Start: func(*sunreachv1.ReadRequest, scheduler.Admitter, func() bool, func(*sunreachv1.ReadResponse)) {}}
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Register: func(s *server.Server) {
		s.RegisterReadHandler((*sunreachv1.ReadRequest_WatchListing)(nil), handler)
	}})
	stream, watches := openBatch(t, world), &sunreachv1.BatchRequest{}
	for id := range uint64(batchLength) {
		watches.ReadIds = append(watches.ReadIds, id)
		watches.Reads = append(watches.Reads, &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchListing{WatchListing: &sunreachv1.WatchRequest{Id: 1}}})
	}
	go func() {
		for range batchCount {
			_ = stream.Send(watches) // Recv reports the cause of a failed send.
		}
		_ = stream.Send(newWriteBatch(1))
	}()
	// A node sends a heartbeat every 100 ms.
	for range 300 {
		response, err := stream.Recv()
		if err != nil || len(response.GetReads()) > 0 {
			t.Fatalf("response=%.200v, err=%v; expected the watches to wait", response.String(), err)
		}
		if len(response.GetWrites()) > 0 {
			return
		}
	}
	t.Errorf("the write behind %d waiting watches got no response", batchCount*batchLength)
}
