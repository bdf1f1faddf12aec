package admin

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

func (s scriptedStatusService) UpdateWorld(ctx context.Context, document *sunreachv1.WorldDocument) (*sunreachv1.WorldDocument, error) {
	return document, s.respond(ctx)
}

func (s scriptedStatusService) GetWorld(ctx context.Context, _ *sunreachv1.GetWorldRequest) (*sunreachv1.WorldDocument, error) {
	return &sunreachv1.WorldDocument{}, s.respond(ctx)
}

func TestPublicationIsReportedWhileANodeHangs(t *testing.T) {
	t.Parallel()
	world, _ := createHealthyReports(t)
	accepted, wasHanging := make(chan struct{}), make(chan bool, 1)
	nodes := []topology.Node{
		{GRPCAddress: serveStatus(t, scriptedStatusService{respond: func(context.Context) error { return nil }})},
		{GRPCAddress: serveStatus(t, scriptedStatusService{respond: func(ctx context.Context) error {
			select {
			case <-accepted:
			case <-ctx.Done():
			}
			wasHanging <- ctx.Err() == nil
			return nil
		}})},
	}
	client := NewClient(&profile.Profile{})
	defer client.Close()
	if err := client.PublishWorldWithCallback(t.Context(), world, nodes, func() { close(accepted) }); err != nil || !<-wasHanging {
		t.Errorf("the callback ran only after the timeout of the hung node; error=%v", err)
	}
}

func TestTopologyQueryReportsATimeoutOfAnyNode(t *testing.T) {
	var addresses []string
	for _, code := range []codes.Code{codes.Unavailable, codes.DeadlineExceeded} {
		addresses = append(addresses, serveStatus(t, scriptedStatusService{respond: func(context.Context) error { return status.Error(code, "no answer") }}))
	}
	client := NewClient(&profile.Profile{Addresses: addresses})
	defer client.Close()
	if _, err := client.GetPublishedWorld(t.Context()); status.Code(err) != codes.DeadlineExceeded {
		t.Errorf("got error=%v, expected the timeout", err)
	}
}

func TestRestartNoticesANodeThatFailsWhileADepartingOneHangs(t *testing.T) {
	t.Parallel()
	world, reports := createHealthyReports(t)
	var hasFailed atomic.Bool
	cell := &world.Cells[0]
	for index := range cell.Nodes {
		cell.Nodes[index].GRPCAddress = serveStatus(t, scriptedStatusService{status: reports[index].Status, respond: func(context.Context) error {
			if index == 2 && hasFailed.Swap(true) {
				return errors.New("the node has failed")
			}
			return nil
		}})
	}
	cell.DepartingNodes = []topology.Node{{ID: 99, GRPCAddress: serveStatus(t, scriptedStatusService{respond: func(ctx context.Context) error {
		<-ctx.Done()
		return status.Error(codes.DeadlineExceeded, "no answer")
	}})}}
	client := NewClient(&profile.Profile{})
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	restart := RollingRestart{
		ReportProgress: func(string) { cancel() },
		RestartNode:    func(context.Context, topology.Node) error { return errors.New("a second node was stopped") },
	}
	if err := restart.Run(ctx, client, world); !errors.Is(err, context.Canceled) {
		t.Errorf("got error=%v, expected a wait until the cancellation", err)
	}
}

func TestStatusDoesNotCallANodeSilentThatDeniesTheToken(t *testing.T) {
	t.Parallel()
	world := &topology.World{Regions: topology.Layout{{Name: "europe"}}, Cells: []topology.Cell{{Nodes: []topology.Node{{ID: 1, Name: "a"}}}}}
	world.Cells[0].Nodes[0].GRPCAddress = serveStatus(t, scriptedStatusService{respond: func(context.Context) error {
		return status.Error(codes.Unauthenticated, "unknown key")
	}})
	client := NewClient(&profile.Profile{})
	defer client.Close()
	summary := client.GetBriefStatus(t.Context(), world)
	if err := summary.checkNodes(nil); err == nil || !strings.HasPrefix(err.Error(), "node a denies this token") {
		t.Errorf("an upgrade's check has error=%v, expected one about the token", err)
	}
	if problems := summary.Problems; len(problems) != 1 || !strings.HasPrefix(problems[0], "node a runs, but denies this token") {
		t.Errorf("problems = %q, expected one about the token", problems)
	}
}
