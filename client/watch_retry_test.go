package client_test

import (
	"cmp"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestRetriedWatchSendsItsRemainingWait(t *testing.T) {
	for _, test := range []struct {
		name                         string
		isDrop                       bool
		refusalDelay                 time.Duration
		waitMs, minWaitMs, maxWaitMs uint32
	}{
		{"listing", false, 12 * time.Second, 30_000, 5900, 6000},
		{"drop", true, 12 * time.Second, 30_000, 5900, 6000},
		{"default wait", false, 200 * time.Millisecond, 0, 500, 600},
		{"elapsed wait", false, 200 * time.Millisecond, 300, 1, 1},
		{"invalid wait", false, 200 * time.Millisecond, 30_005, 30_005, 30_005},
	} {
		t.Run(test.name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				var received []*sunreachv1.WatchRequest
				connected := connectToMock(t, &mockNode{answerRead: func(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
					watch := request.GetWatchListing()
					if test.isDrop {
						watch = request.GetWatchDrop()
					}
					if received = append(received, watch); len(received) < 3 {
						time.Sleep(test.refusalDelay)
						return &sunreachv1.ReadResponse{Error: &sunreachv1.Error{Code: "unavailable", RetryAfterMs: 1}}
					}
					time.Sleep(cmp.Or(time.Duration(watch.GetWaitMs())*time.Millisecond, time.Second))
					return &sunreachv1.ReadResponse{}
				}})
				watch := &sunreachv1.WatchRequest{Id: 7, AfterVersion: 3, WaitMs: test.waitMs}
				request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_WatchListing{WatchListing: watch}}
				if test.isDrop {
					request.Query = &sunreachv1.ReadRequest_WatchDrop{WatchDrop: watch}
				}
				if _, err := connected.Read(t.Context(), request); err != nil {
					t.Fatal(err)
				}
				if received[0].GetWaitMs() != test.waitMs || watch.GetWaitMs() != test.waitMs {
					t.Errorf("the first attempt is {%v} and the caller's request {%v}, expected wait_ms=%d", received[0], watch, test.waitMs)
				}
				if last := received[2]; last.GetId() != 7 || last.GetAfterVersion() != 3 || last.GetWaitMs() < test.minWaitMs || last.GetWaitMs() > test.maxWaitMs {
					t.Errorf("the last attempt is {%v}, expected {%v} with wait_ms from %d to %d", last, watch, test.minWaitMs, test.maxWaitMs)
				}
			})
		})
	}
}
