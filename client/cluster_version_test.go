package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
)

// releasedNode omits the cluster version from its routes, and fails ListDrops with listDropsCode.
type releasedNode struct {
	mockNode
	listDropsCode atomic.Uint32
}

func (n *releasedNode) ListDrops(context.Context, *sunreachv1.ListDropsRequest) (*sunreachv1.DropPage, error) {
	return nil, status.Error(codes.Code(n.listDropsCode.Load()), "list_drops")
}

func TestWriteIsNotSentToANodeThatMayIgnoreItsFields(t *testing.T) {
	var writeCount atomic.Int64
	node := &releasedNode{mockNode: mockNode{answerWrite: func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
		writeCount.Add(1)
		return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
	}}}
	node.listDropsCode.Store(uint32(codes.Unimplemented))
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
	sendClaim := func(amounts ...*sunreachv1.Amount) error {
		_, err := economy.Write(t.Context(), &sunreachv1.WriteRequest{
			Player: "europe:1", Operation: &sunreachv1.WriteRequest_ClaimDeliveries{ClaimDeliveries: &sunreachv1.ClaimDeliveries{Amounts: amounts}},
		})
		return err
	}
	amount := &sunreachv1.Amount{Asset: "gold", Quantity: 1}
	// These are the answers of 0328a7b, and of 7db0073 before and after the finalization.
	for _, code := range []codes.Code{codes.Unimplemented, codes.FailedPrecondition} {
		node.listDropsCode.Store(uint32(code))
		if failure, _ := errors.AsType[*client.Error](sendClaim(amount)); failure == nil || failure.Code != "upgrade_not_finalized" || writeCount.Load() != 0 {
			t.Fatalf("list_drops_code=%v: error=%v write_count=%d, expected upgrade_not_finalized and no write", code, failure, writeCount.Load())
		}
	}
	if err := sendClaim(); err != nil {
		t.Fatalf("a claim of version 1: %v", err)
	}
	node.listDropsCode.Store(uint32(codes.InvalidArgument))
	if err := sendClaim(amount); err != nil {
		t.Fatalf("the first claim after the finalization: %v", err)
	}
}
