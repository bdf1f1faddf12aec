package server

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestSlowRefreshesLimitTheirOverlap(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ objectCount, maxRunningCount uint64 }{{1, maxTopicRefreshCount}, {20, maxRefreshCount + 20}, {200, 200 + maxRefreshCount}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			const readDuration = 3 * time.Second
			var version, runningCount atomic.Uint64
			reader := &sharedReader{interval: dropRefreshInterval, goroutines: new(goroutinePool), topics: map[sharedKey]*sharedTopic{}, read: func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
				defer runningCount.Add(^uint64(0))
				if count := runningCount.Add(1); count > test.maxRunningCount {
					t.Errorf("case=%+v has %d running refreshes", test, count)
				}
				response := &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Listing{Listing: &sunreachv1.Listing{Version: version.Load()}}}
				time.Sleep(readDuration)
				return response
			}}
			var calls sync.WaitGroup
			for range 200 {
				for id := range test.objectCount {
					written, startedAt := version.Add(1), time.Now()
					calls.Add(1)
					reader.startRead(newListingQuery(id), nil, nil, func(response *sunreachv1.ReadResponse) {
						defer calls.Done()
						if read := response.GetListing().GetVersion(); read < written || time.Since(startedAt) > 2*readDuration {
							t.Errorf("case=%+v: a read after version=%d has version=%d after %v", test, written, read, time.Since(startedAt))
						}
					})
				}
				time.Sleep(dropRefreshInterval)
			}
			calls.Wait()
			time.Sleep(time.Second)
			reader.mutex.Lock()
			defer reader.mutex.Unlock()
			if len(reader.topics)+reader.callCount+reader.runningCount != 0 {
				t.Errorf("case=%+v leaves %d topics, %d calls and %d refreshes", test, len(reader.topics), reader.callCount, reader.runningCount)
			}
		})
	}
}

func TestIdenticalReadsOfAllShardsShareTheirFanOut(t *testing.T) {
	t.Parallel()
	runWithRemoteBackend(t, func(t *testing.T, _ *Server, backend *remoteBackend, read func(*sunreachv1.ReadRequest) *sunreachv1.ReadResponse) {
		const shardCount, variantCount = 6, 2
		var callers sync.WaitGroup
		for index := range 200 {
			query := &sunreachv1.GetSwitchesRequest{IncludeEnabledReasons: index%variantCount == 0}
			callers.Go(func() { read(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetSwitches{GetSwitches: query}}) })
		}
		// The first call of each variant starts a refresh at once, and the others may wait for the second.
		if callers.Wait(); backend.readCount.Load() < shardCount*variantCount || backend.readCount.Load() > 2*shardCount*variantCount {
			t.Errorf("200 calls of %d variants made %d reads of %d shards, expected one or two refreshes of each", variantCount, backend.readCount.Load(), shardCount)
		}
	})
}
