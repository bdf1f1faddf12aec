package client_test

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// newNodeWithClock returns a node whose time is lead ahead of the client's, and that checks the date of each key.
func newNodeWithClock(lead *atomic.Int64) *mockNode {
	getCellTime := func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
	return &mockNode{getCellTime: getCellTime, answerWrite: func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
		key := write.GetIdempotencyKey()
		milliseconds, _ := strconv.ParseInt(key[:8]+key[9:13], 16, 64)
		switch keyLead := time.UnixMilli(milliseconds).Sub(getCellTime()); {
		case keyLead > 5*time.Minute:
			return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_ERROR, Error: &sunreachv1.Error{Code: "key_in_future"}}
		case keyLead < -24*time.Hour:
			return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_ERROR, Error: &sunreachv1.Error{Code: "key_expired"}}
		}
		return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
	}}
}

func TestGeneratedKeyFollowsTheClockOfTheNodes(t *testing.T) {
	t.Parallel()
	for _, initialLead := range []time.Duration{-time.Hour, 48 * time.Hour} {
		virtualtime.RunTest(t, func(t *testing.T) {
			var lead atomic.Int64
			lead.Store(int64(initialLead))
			connected := connectToMock(t, newNodeWithClock(&lead))
			if _, err := connected.Write(t.Context(), servertest.NewTransfer("europe:1", "")); err != nil {
				t.Fatalf("first write with lead=%v: %v", initialLead, err)
			}
			lead.Store(int64(-72 * time.Hour))
			if response, _ := connected.Write(t.Context(), servertest.NewTransfer("europe:1", "")); response.GetError().GetCode() != "key_in_future" {
				t.Fatalf("the write after a step of the node's time has response {%v}, expected key_in_future", response)
			}
			time.Sleep(time.Minute)
			if _, err := connected.Write(t.Context(), servertest.NewTransfer("europe:1", "")); err != nil {
				t.Errorf("write after the step: %v", err)
			}
		})
	}
}
