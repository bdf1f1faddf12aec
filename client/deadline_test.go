package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestRequestThatEndsInTheSendWindowIsNotSent(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var keys []string
		connected := connectToMock(t, &mockNode{
			configure: func(options *client.Options) { options.SendWindow = time.Second },
			answerWrite: func(request *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
				keys = append(keys, request.GetIdempotencyKey())
				return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
			},
		})
		var writes sync.WaitGroup
		startWrite := func(ctx context.Context, key string) {
			writes.Go(func() { _, _ = connected.Write(ctx, servertest.NewTransfer("europe:1", key)) })
		}
		// A batch of several requests makes each later one wait for the window.
		for range 2 {
			for range 3 {
				startWrite(t.Context(), "first")
			}
			writes.Wait()
		}
		expiring, stop := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer stop()
		startWrite(expiring, "expired")
		startWrite(t.Context(), "live")
		startWrite(t.Context(), "live")
		writes.Wait()
		cancelled, cancel := context.WithCancel(t.Context())
		startWrite(cancelled, "cancelled")
		startWrite(t.Context(), "live")
		synctest.Wait()
		cancel()
		writes.Wait()
		if actual := slices.Compact(keys); !slices.Equal(actual, []string{"first", "live"}) {
			t.Errorf("the node received the keys %q", actual)
		}
	})
}
