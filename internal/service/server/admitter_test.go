package server

import (
	"context"
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/limits"
)

func TestSharedReadsOfDifferentObjectsAreScheduledInTheirCallersFlow(t *testing.T) {
	t.Parallel()
	runWithRemoteBackend(t, func(t *testing.T, server *Server, backend *remoteBackend, _ func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse) {
		// The last viewer is the object's 64th waiter, which starts its read. A further one could arrive after that start, and wait alone.
		const objectCount, maxStartedCount, viewerCount = 2000, 300, 63
		reader := server.newSharedReader(marketRefreshInterval, func(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
			return server.readShard(ctx, 0, request)
		})
		var answers sync.WaitGroup
		startRead := func(subject string, id uint64, maxLatency time.Duration) {
			ctx, startedAt := limits.NewContext(t.Context(), server.accounts.Open(auth.RoleReadOnly, subject)), time.Now()
			answers.Add(1)
			server.newReadStarter(ctx, true, func(call *rpc.Call) {
				defer answers.Done()
				if latency := time.Since(startedAt); call.Response.GetListing() == nil || latency > maxLatency {
					t.Errorf("subject=%s, id=%d: response=%v after %v, expected a listing within %v", subject, id, call.Response, latency, maxLatency)
				}
			}).startRead(&ReadHandler{Start: reader.startRead}, &rpc.Call{Query: newListingQuery(id)})
		}
		for id := range uint64(objectCount) {
			startRead("heavy", id, time.Minute)
		}
		time.Sleep(time.Millisecond)
		if count := backend.readCount.Load(); count > maxStartedCount {
			t.Errorf("%d reads of one caller have started at once, expected at most %d", count, maxStartedCount)
		}
		// Both objects are at the end of the heavy caller's queue.
		startRead("light", objectCount-1, testRoundTrip)
		for range viewerCount {
			startRead("heavy", objectCount-2, 2*testRoundTrip)
		}
		answers.Wait()
		if time.Sleep(time.Second); backend.readCount.Load() > objectCount {
			t.Errorf("read_count=%d, expected one for each of %d objects", backend.readCount.Load(), objectCount)
		}
	})
}
