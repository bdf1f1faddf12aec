package client_test

import (
	"sync/atomic"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// Reading a typed nil panics, so the client's retry shows a later use of the request without the race detector too.
func TestRequestIsNotReadAfterSubmit(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		var attemptCount atomic.Int64
		isModified, isDone := make(chan struct{}), make(chan struct{})
		connected := connectToMock(t, &mockNode{answerRead: func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
			if <-isModified; attemptCount.Add(1) == 1 {
				return &sunreachv1.ReadResponse{Error: &sunreachv1.Error{Code: "unavailable", RetryAfterMs: 10}}
			}
			return &sunreachv1.ReadResponse{Relayed: true}
		}})
		request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{Assets: []string{"sword"}}}}
		call := &client.Call{Read: request, Done: func(*client.Call) { close(isDone) }}
		connected.Submit(call)
		request.Query = (*sunreachv1.ReadRequest_SearchListings)(nil)
		close(isModified)
		if <-isDone; call.ReadResponse.GetError() != nil || call.AttemptCount != 2 {
			t.Errorf("error=%v, attempt_count=%d; expected a result of the second attempt", call.ReadResponse.GetError(), call.AttemptCount)
		}
	})
}
