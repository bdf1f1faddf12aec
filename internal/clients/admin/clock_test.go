package admin

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

func (s scriptedStatusService) AcceptClock(ctx context.Context, _ *sunreachv1.AcceptClockRequest) (*sunreachv1.AcceptClockResponse, error) {
	return &sunreachv1.AcceptClockResponse{}, s.respond(ctx)
}

func TestAcceptClocksIncludesADepartingNodeUnlessItIsUnreachable(t *testing.T) {
	t.Parallel()
	for code, isErrorExpected := range map[codes.Code]bool{codes.OK: false, codes.FailedPrecondition: true, codes.Unavailable: false} {
		var isCalled atomic.Bool
		address := serveStatus(t, scriptedStatusService{respond: func(context.Context) error {
			isCalled.Store(true)
			return status.Error(code, "refused")
		}})
		world := &topology.World{Cells: []topology.Cell{{DepartingNodes: []topology.Node{{ID: 1, GRPCAddress: address}}}}}
		client := NewClient(&profile.Profile{})
		t.Cleanup(client.Close)
		if err := client.AcceptClocks(t.Context(), world); !isCalled.Load() || (err != nil) != isErrorExpected {
			t.Errorf("code=%v: is_called=%v and error %v; expected a call and is_error=%v", code, isCalled.Load(), err, isErrorExpected)
		}
	}
}
