package client_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// scriptedHistory answers every export with the same batches and error.
type scriptedHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
	batches []*sunreachv1.LedgerBatch
	err     error
}

func (h scriptedHistory) ExportLedger(_ *sunreachv1.ExportLedgerRequest, rpc grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
	for _, batch := range h.batches {
		if err := rpc.Send(batch); err != nil {
			return err
		}
	}
	return h.err
}

func TestExportThatAlwaysFailsAfterItsFirstBatchEnds(t *testing.T) {
	virtualtime.RunTest(t, checkFailingExport)
}

func checkFailingExport(t *testing.T) {
	connected := connectToMock(t, &mockNode{history: scriptedHistory{
		batches: []*sunreachv1.LedgerBatch{{Cursor: "1", IsLast: new(false)}}, err: status.Error(codes.Unavailable, "lasting failure"),
	}})
	var attemptCount atomic.Int64
	err := connected.ExportLedger(t.Context(), &sunreachv1.ExportLedgerRequest{}, func(*sunreachv1.LedgerBatch) error {
		// Each attempt is followed by a backoff, so a bounded timeout allows a bounded number.
		if attemptCount.Add(1) > 1000 {
			return errors.New("the export was still retrying")
		}
		return nil
	})
	if !strings.Contains(fmt.Sprint(err), "lasting failure") {
		t.Errorf("error = %v, expected the node's", err)
	}
}
