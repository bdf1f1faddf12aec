package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// upgradingNode reports clusterVersion in its routes.
type upgradingNode struct {
	mockNode
	clusterVersion atomic.Uint32
}

func (n *upgradingNode) GetRoutes(ctx context.Context, request *sunreachv1.GetRoutesRequest) (*sunreachv1.Routes, error) {
	routes, err := n.mockNode.GetRoutes(ctx, request)
	routes.ClusterVersion = n.clusterVersion.Load()
	return routes, err
}

func TestWriteIsNotSentToANodeThatMayIgnoreItsFields(t *testing.T) {
	var writeCount atomic.Int64
	node := &upgradingNode{mockNode: mockNode{answerWrite: func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
		writeCount.Add(1)
		return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
	}}}
	node.clusterVersion.Store(uint32(format.Version3))
	listener, server := bufconn.Listen(1<<20), grpc.NewServer()
	sunreachv1.RegisterEconomyServiceServer(server, node)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	economy, err := client.Connect(t.Context(), client.Options{
		Addresses: []string{mockAddress}, Timeout: 5 * time.Minute, AttemptTimeout: time.Minute, SilenceTimeout: time.Minute,
		DialOptions: []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer economy.Close()
	sendSwitch := func(controlVersion int64) error {
		_, err := economy.Write(t.Context(), &sunreachv1.WriteRequest{
			ControlVersion: controlVersion, Operation: &sunreachv1.WriteRequest_SetSwitch{SetSwitch: &sunreachv1.SetSwitch{}},
		})
		return err
	}
	if failure, _ := errors.AsType[*client.Error](sendSwitch(1)); failure == nil || failure.Code != "upgrade_not_finalized" || writeCount.Load() != 0 {
		t.Fatalf("error=%v write_count=%d, expected upgrade_not_finalized and no write", failure, writeCount.Load())
	}
	if err := sendSwitch(0); err != nil {
		t.Fatalf("a switch of version 3: %v", err)
	}
	node.clusterVersion.Store(uint32(format.Version4))
	if err := sendSwitch(1); err != nil {
		t.Fatalf("the first switch after the finalization: %v", err)
	}
}

// The upgrade may have been finalized since the last routes.
func TestFailedRefreshDoesNotConfirmTheClusterVersion(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		var isDown atomic.Bool
		connected := connectToMock(t, &mockNode{checkRoutes: func() error {
			if isDown.Load() {
				return errors.New("the node is down")
			}
			return nil
		}})
		isDown.Store(true)
		_, err := connected.Write(t.Context(), &sunreachv1.WriteRequest{
			ControlVersion: 1, Operation: &sunreachv1.WriteRequest_SetSwitch{SetSwitch: &sunreachv1.SetSwitch{}},
		})
		if failure, _ := errors.AsType[*client.Error](err); failure == nil || failure.Code != "unavailable" {
			t.Errorf("error=%v, expected unavailable", err)
		}
	})
}
