package client_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// mixedHistory gives successive streams the successive answers, in a cycle: "ok", "down" or "invalid_argument".
type mixedHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
	answers     []string
	streamCount atomic.Int32
}

func (h *mixedHistory) StreamEvents(_ *sunreachv1.StreamEventsRequest, rpc grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
	switch answer := h.answers[int(h.streamCount.Add(1)-1)%len(h.answers)]; answer {
	case "ok":
		return rpc.Send(&sunreachv1.LedgerBatch{IsLast: new(true)})
	case "down":
		return status.Error(codes.Unavailable, answer)
	default:
		failure, _ := status.New(codes.InvalidArgument, answer).WithDetails(&sunreachv1.Error{Code: answer})
		return failure.Err()
	}
}

func TestCursorIsInvalidBeforeFinalizationOnlyIfEveryNodeRejectsIt(t *testing.T) {
	t.Parallel()
	const invalid = "invalid_argument"
	for _, test := range []struct {
		cursor                 string
		answers, expectedCodes []string
	}{
		{"1", []string{invalid, invalid, "ok"}, []string{""}},
		{"1", []string{invalid, invalid, "down", invalid, invalid, "ok"}, []string{""}},
		{"1", []string{invalid, invalid, "down"}, []string{"unavailable", "unknown"}},
		{"1", []string{invalid, invalid, invalid, "ok"}, []string{invalid}},
		{"", []string{invalid, "ok"}, []string{invalid}},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			connected := connectToMock(t, &mockNode{
				history: &mixedHistory{answers: test.answers},
				aliases: []*sunreachv1.NodeRoute{{NodeId: 2, GrpcAddress: "localhost:2"}, {NodeId: 3, GrpcAddress: "localhost:3"}},
			})
			err := connected.StreamEvents(t.Context(), &sunreachv1.StreamEventsRequest{Cursor: test.cursor}, func(*sunreachv1.LedgerBatch) error { return nil })
			code := ""
			if failure, isFailure := errors.AsType[*client.Error](err); isFailure {
				code = failure.Code
			} else if err != nil {
				t.Fatal(err)
			}
			if !slices.Contains(test.expectedCodes, code) {
				t.Errorf("cursor=%q answers=%q: code=%q, expected one of %q", test.cursor, test.answers, code, test.expectedCodes)
			}
		})
	}
}
