package admin

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

func TestOnlyTheDestinationOfAMoveNeedsDiskSpace(t *testing.T) {
	t.Parallel()
	address := serveStatus(t, scriptedStatusService{status: &sunreachv1.NodeStatus{DiskNearlyFull: true, MaxClusterVersion: uint32(format.Latest)}, respond: func(context.Context) error { return nil }})
	world := &topology.World{ClusterVersion: format.Latest, Regions: topology.Layout{{Name: "europe"}}, Cells: []topology.Cell{{Name: "full", Nodes: []topology.Node{{ID: 1, GRPCAddress: address}}}}}
	client := NewClient(&profile.Profile{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// Only a wait that lasts reports its progress.
	interrupt := func(message string) {
		if strings.Contains(message, "free disk space") {
			cancel()
		}
	}
	if err := client.WaitForRegion(ctx, world, 0, interrupt); err != nil {
		t.Errorf("the wait before a restart returned %v; expected nil", err)
	}
	if err := client.WaitForUsedCells(ctx, world, 0, "other", interrupt); err != nil {
		t.Errorf("the wait before a move to another cell returned %v; expected nil", err)
	}
	if err := client.WaitForUsedCells(ctx, world, 0, "full", interrupt); err == nil {
		t.Error("the wait before a move to the full cell has ended")
	}
}

func TestDepartingNodeThatRefusesTheTokenIsAProblem(t *testing.T) {
	t.Parallel()
	for code, expected := range map[codes.Code]string{codes.Unauthenticated: "token", codes.Unavailable: "is not ready, because it does not answer"} {
		address := serveStatus(t, scriptedStatusService{respond: func(context.Context) error { return status.Error(code, "refused") }})
		world := &topology.World{Regions: topology.Layout{{Name: "europe"}}, Cells: []topology.Cell{{DepartingNodes: []topology.Node{{ID: 1, GRPCAddress: address}}}}}
		client := NewClient(&profile.Profile{})
		t.Cleanup(client.Close)
		if problems := client.GetStatus(t.Context(), world).Problems; len(problems) != 1 || !strings.Contains(problems[0], expected) {
			t.Errorf("a departing node that answers code=%v gives problems %q; expected one with %q", code, problems, expected)
		}
	}
}
