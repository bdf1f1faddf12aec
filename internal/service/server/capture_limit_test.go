package server_test

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// waitingBackend keeps the first heldCount captures waiting until the test ends.
type waitingBackend struct {
	server.Backend
	ended        <-chan struct{}
	heldCount    int64
	captureCount *atomic.Int64
}

func (b waitingBackend) CaptureShard(ctx context.Context, id topology.ShardID, cut hlc.Timestamp, needsHistory bool) (kv.Snapshot, uint64, error) {
	if b.captureCount.Add(1) <= b.heldCount {
		select {
		case <-b.ended:
		case <-ctx.Done():
		}
	}
	return b.Backend.CaptureShard(ctx, id, cut, needsHistory)
}

func TestReadOnlyTokensLeaveCapturesForABackup(t *testing.T) {
	const maxCaptureCount = 8
	var captureCount atomic.Int64
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Configure: func(config *server.Config) {
		config.Backend = waitingBackend{config.Backend, t.Context().Done(), maxCaptureCount, &captureCount}
	}})
	admin, token := sunreachv1.NewAdminServiceClient(dial(t, world)), world.IssueToken(t, auth.RoleReadOnly, "reader")
	// A capture keeps its slot in the replica after its RPC is cancelled.
	ctx, cancel := context.WithCancel(withToken(t, token))
	for range maxCaptureCount {
		if _, err := admin.ExportShard(ctx, &sunreachv1.ExportShardRequest{}); err != nil {
			t.Fatal(err)
		}
	}
	servertest.WaitUntil(t, "the captures wait", func() bool { return captureCount.Load() == maxCaptureCount })
	cancel()
	for token, expected := range map[string]codes.Code{token: codes.ResourceExhausted, world.Token: codes.OK} {
		stream, err := admin.ExportShard(withToken(t, token), &sunreachv1.ExportShardRequest{})
		if err == nil {
			_, err = stream.Recv()
		}
		if status.Code(err) != expected {
			t.Errorf("error = %v, expected %v", err, expected)
		}
	}
}
