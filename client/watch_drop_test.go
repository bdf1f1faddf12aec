package client_test

import (
	"slices"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

func TestWatchOfAClosedDropEndsWithItsLastSale(t *testing.T) {
	states := []*sunreachv1.Drop{
		{Version: 1, State: "open"},
		{Version: 2, State: "closed", OpenAuctionCount: 1},
		{Version: 3, State: "closed", Buckets: []*sunreachv1.DropBucket{{WaitingCount: 1}}},
		{Version: 4, State: "closed", Buckets: []*sunreachv1.DropBucket{{Stale: true}}},
		{Version: 4, State: "closed", Buckets: []*sunreachv1.DropBucket{{}}},
		{Version: 5, State: "cancelled"},
	}
	readCount, yieldCount := 0, 0
	connected := connectToMock(t, &mockNode{answerRead: func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
		readCount++
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: states[min(readCount, len(states))-1]}}
	}})
	for drop, err := range connected.NewSession().WatchDrop(t.Context(), 1) {
		if yieldCount++; err != nil || drop.GetState() == "cancelled" {
			t.Fatalf("drop = %v, error = %v; expected the watch to have ended", drop, err)
		}
	}
	if yieldCount != len(states)-1 {
		t.Errorf("the watch yielded %d states, expected %d", yieldCount, len(states)-1)
	}
}

func TestWatchYieldsChangesUnderOneVersion(t *testing.T) {
	states := []*sunreachv1.Drop{
		{Version: 2, State: "open", ConsistencyToken: "0:1"},
		{Version: 2, State: "open", ConsistencyToken: "0:2"},
		{Version: 2, State: "open", Stale: true},
		{Version: 2, State: "open", Stale: true},
		{Version: 2, State: "open"},
		{Version: 3, State: "sold_out"},
	}
	readCount := 0
	connected := connectToMock(t, &mockNode{answerRead: func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
		readCount++
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: states[min(readCount, len(states))-1]}}
	}})
	var actual []bool
	for drop, err := range connected.NewSession().WatchDrop(t.Context(), 1) {
		if err != nil {
			t.Fatal(err)
		}
		actual = append(actual, drop.GetStale())
	}
	if expected := []bool{false, true, false, false}; !slices.Equal(actual, expected) {
		t.Errorf("the watch yielded stale=%v, expected %v", actual, expected)
	}
}
