package client_test

import (
	"encoding/base64"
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

// formatVersion1Cursor takes a shard and its next sequence number in turn.
func formatVersion1Cursor(positions ...byte) string {
	return base64.RawURLEncoding.EncodeToString(append([]byte{1, 7, 0, 0, 0, 0, 0, 0, 0}, positions...))
}

func TestExportByVersion1NodeNeverLacksOpeningTotals(t *testing.T) {
	virtualtime.RunTest(t, checkVersion1Exports)
}

func checkVersion1Exports(t *testing.T) {
	const refusal = "cannot report their opening totals"
	for name, testCase := range map[string]struct {
		cursor   string
		entries  []*sunreachv1.LedgerEntry
		expected string
	}{
		"not pruned":    {formatVersion1Cursor(), []*sunreachv1.LedgerEntry{{Id: 1}, {Id: 2}}, "<nil>"},
		"resumed":       {formatVersion1Cursor(0, 2), []*sunreachv1.LedgerEntry{{Id: 2}}, "<nil>"},
		"pruned":        {formatVersion1Cursor(), []*sunreachv1.LedgerEntry{{Id: 2}}, refusal},
		"wholly pruned": {formatVersion1Cursor(), nil, refusal},
	} {
		connected := connectToMock(t, &mockNode{history: scriptedHistory{batches: []*sunreachv1.LedgerBatch{
			{Cursor: testCase.cursor}, {Cursor: formatVersion1Cursor(0, 3, 1, 1), Entries: testCase.entries},
		}}})
		lastCursor := ""
		err := connected.ExportLedger(t.Context(), &sunreachv1.ExportLedgerRequest{Cursor: testCase.cursor}, func(batch *sunreachv1.LedgerBatch) error {
			lastCursor = batch.GetCursor()
			return nil
		})
		if !strings.Contains(fmt.Sprint(err), testCase.expected) || err != nil && lastCursor != testCase.cursor {
			t.Errorf("%s: error = %v at cursor=%q, expected %q", name, err, lastCursor, testCase.expected)
		}
	}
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
