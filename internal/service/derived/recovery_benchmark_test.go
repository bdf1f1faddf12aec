package derived_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
)

var changeRate = flag.Int("changes", 20_000, "new listings per second in BenchmarkRecovery")

// searchWindow has the searches that were scheduled in one second.
type searchWindow struct {
	latencies                               []time.Duration
	failedCount, missingCount, relayedCount int
}

// measureRecovery calls stop after 3 s of load and resume 15 s later, and logs each second's searches.
// Each search has the token of a write of about 100 ms before, as an active player's does.
func (w *benchmarkWorld) measureRecovery(b *testing.B, stop, resume func(topology.NodeID) error) {
	const searchRate, seconds, stopSecond, resumeSecond = 10_000, 32, 3, 18
	var latestToken, searchToken atomic.Pointer[string]
	latestToken.Store(new(""))
	searchToken.Store(new(""))
	var mutex sync.Mutex
	var group sync.WaitGroup
	windows, node, startedAt := make([]searchWindow, seconds), w.cluster.GetWorld().ListNodes()[0].ID, time.Now()
	submitAtRate := func(rate int, newCall func(index int, scheduledAt time.Time) *client.Call) {
		for index := range rate * seconds {
			scheduledAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(rate))
			time.Sleep(time.Until(scheduledAt))
			group.Add(1)
			w.economy.Submit(newCall(index, scheduledAt))
		}
	}
	group.Go(func() {
		submitAtRate(*changeRate, func(index int, _ time.Time) *client.Call {
			if index%(*changeRate/10) == 0 {
				searchToken.Store(latestToken.Load())
			}
			call := w.newListingCall(sellerCount + index)
			call.Done = func(call *client.Call) {
				latestToken.Store(new(call.WriteResponse.GetConsistencyToken()))
				group.Done()
			}
			return call
		})
	})
	group.Go(func() {
		submitAtRate(searchRate, func(index int, scheduledAt time.Time) *client.Call {
			request := &sunreachv1.SearchListingsRequest{Assets: []string{w.items[rand.IntN(len(w.items))]}, ConsistencyToken: *searchToken.Load()}
			return &client.Call{Read: newSearch(request), Done: func(call *client.Call) {
				defer group.Done()
				mutex.Lock()
				defer mutex.Unlock()
				window, response := &windows[index/searchRate], call.ReadResponse
				switch window.latencies = append(window.latencies, time.Since(scheduledAt)); {
				case response.GetListingPage() == nil:
					window.failedCount++
				case len(response.GetListingPage().GetMissingRegions()) > 0:
					window.missingCount++
				case response.GetRelayed():
					window.relayedCount++
				}
			}}
		})
	})
	time.Sleep(stopSecond * time.Second)
	err := stop(node)
	time.Sleep(time.Until(startedAt.Add(resumeSecond * time.Second)))
	err = errors.Join(err, resume(node))
	if group.Wait(); err != nil {
		b.Fatal(err)
	}
	var table strings.Builder
	for second, window := range windows {
		slices.Sort(window.latencies)
		fmt.Fprintf(&table, "second %+3d: p99=%v failed=%d missing=%d relayed=%d\n", second-resumeSecond,
			window.latencies[searchRate*99/100].Round(time.Millisecond), window.failedCount, window.missingCount, window.relayedCount)
	}
	b.Log("\n", table.String())
}

// BenchmarkRecovery pauses and then restarts one index node of a cell under load. Run it with -v.
func BenchmarkRecovery(b *testing.B) {
	w := startBenchmarkWorld(b)
	b.Run("pause", func(b *testing.B) { w.measureRecovery(b, w.cluster.Pause, w.cluster.Resume) })
	b.Run("restart", func(b *testing.B) { w.measureRecovery(b, w.cluster.Kill, w.cluster.Restart) })
}
