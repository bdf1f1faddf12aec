package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// mockHistory answers an export with the batch that follows its cursor, if any, and then ends the stream cleanly.
type mockHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
	nextBatches map[string]*sunreachv1.LedgerBatch
	// checkExport is nil, or returns the error with which an export ends before its batch.
	checkExport func() error
	// answerEvents is nil, or returns the only batch of an event stream.
	answerEvents func(*sunreachv1.StreamEventsRequest) *sunreachv1.LedgerBatch
}

func (h mockHistory) ExportLedger(request *sunreachv1.ExportLedgerRequest, rpc grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
	if h.checkExport != nil {
		if err := h.checkExport(); err != nil {
			return err
		}
	}
	return rpc.Send(h.nextBatches[request.GetCursor()])
}

// StreamEvents sends batches until the stream ends.
func (h mockHistory) StreamEvents(request *sunreachv1.StreamEventsRequest, rpc grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) (err error) {
	if h.answerEvents != nil {
		return rpc.Send(h.answerEvents(request))
	}
	for err == nil {
		err = rpc.Send(&sunreachv1.LedgerBatch{Cursor: "1"})
	}
	return err
}

func TestAfterVersionsAreSentUntilANodeHasAppliedThem(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	connected := connectToMock(t, &mockNode{history: mockHistory{answerEvents: func(request *sunreachv1.StreamEventsRequest) *sunreachv1.LedgerBatch {
		if requestCount.Add(1) == 1 {
			return &sunreachv1.LedgerBatch{Cursor: "of an earlier release"}
		}
		count := len(request.GetAfterVersions())
		return &sunreachv1.LedgerBatch{Cursor: fmt.Sprint(request.GetCursor(), count), AfterVersionCount: uint32(count)}
	}}})
	errComplete := errors.New("complete")
	var cursors []string
	err := connected.StreamEvents(t.Context(), &sunreachv1.StreamEventsRequest{AfterVersions: map[string]uint64{"europe:1": 7}}, func(batch *sunreachv1.LedgerBatch) error {
		if cursors = append(cursors, batch.GetCursor()); len(cursors) == 2 {
			return errComplete
		}
		return nil
	})
	if expected := []string{"1", "10"}; !errors.Is(err, errComplete) || !slices.Equal(cursors, expected) {
		t.Errorf("cursors = %q, error = %v; expected %q", cursors, err, expected)
	}
}

func TestCancelledStreamDiscardsItsBufferedBatches(t *testing.T) {
	connected := connectToMock(t, &mockNode{history: mockHistory{}})
	// gRPC selects at random between a buffered message and the cancellation.
	for range 20 {
		ctx, cancel := context.WithCancel(t.Context())
		callCount := 0
		err := connected.StreamEvents(ctx, &sunreachv1.StreamEventsRequest{}, func(*sunreachv1.LedgerBatch) error {
			if callCount++; callCount == 1 {
				time.Sleep(10 * time.Millisecond) // Later batches fill the buffer.
				cancel()
			}
			return nil
		})
		if cancel(); !errors.Is(err, context.Canceled) || callCount != 1 {
			t.Fatalf("call_count=%d, error = %v; expected one call and context.Canceled", callCount, err)
		}
	}
}

func TestExportResumesUntilItsLastBatch(t *testing.T) {
	for name, testCase := range map[string]struct {
		firstIsLast     *bool
		follow          bool
		expectedCursors []string
	}{
		"truncated":           {new(false), false, []string{"1", "2"}},
		"unmarked":            {nil, false, []string{"1", "2"}},
		"unmarked, following": {nil, true, []string{"1", "2"}},
	} {
		connected := connectToMock(t, &mockNode{history: mockHistory{nextBatches: map[string]*sunreachv1.LedgerBatch{
			"": {Cursor: "1", IsLast: testCase.firstIsLast}, "1": {Cursor: "2", IsLast: new(true)},
		}}})
		var cursors []string
		err := connected.ExportLedger(t.Context(), &sunreachv1.ExportLedgerRequest{Follow: testCase.follow}, func(batch *sunreachv1.LedgerBatch) error {
			cursors = append(cursors, batch.GetCursor())
			return nil
		})
		if err != nil || !slices.Equal(cursors, testCase.expectedCursors) {
			t.Errorf("%s: cursors = %q, error = %v; expected %q", name, cursors, err, testCase.expectedCursors)
		}
	}
}
