package search

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/sulvane/sunreach/internal/base/panics"
)

// The trees are in disjoint sets, which different goroutines may modify at once. With one, a processor's speed would limit the world's rate of changes.
const (
	// The first worldTreeSetCount sets have the trees of worldScope.
	treeSetCount, worldTreeSetCount = 8, 4
	// maxHelperCount is the number of goroutines that join a writer. The largest set is about a quarter of the work.
	maxHelperCount = 3
)

// getTreeSet returns the set of a book's tree in one order.
func getTreeSet(extent scope, key bookKey, by order) int {
	switch {
	case extent != worldScope:
		return worldTreeSetCount + int(extent%(treeSetCount-worldTreeSetCount))
	case key.isAuction:
		return int(orderCount + by)
	default:
		return int(by)
	}
}

// getScopeSet returns one number for the sets of trees that share their scopes.
func getScopeSet(treeSet int) int { return max(treeSet, worldTreeSetCount-1) }

// countHelpers returns the number of goroutines that join the writer of a backlog.
func countHelpers() int { return min(maxHelperCount, (runtime.GOMAXPROCS(0)-1)/2) }

// runTasks runs each task once, on the calling goroutine and on helperCount others. It waits for no
// helper that has yet to start, so on a machine without an idle processor it is no slower than a loop.
func runTasks(taskCount, helperCount int, runTask func(index int)) {
	if helperCount == 0 {
		for index := range taskCount {
			runTask(index)
		}
		return
	}
	var nextIndex atomic.Int32
	var failure atomic.Pointer[error]
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	takeTasks := func() {
		for index := int(nextIndex.Add(1) - 1); index < taskCount; index = int(nextIndex.Add(1) - 1) {
			if err := panics.Catch(func() { runTask(index) }); err != nil {
				failure.Store(&err)
			}
			unfinished.Done()
		}
	}
	for range helperCount {
		go takeTasks()
	}
	takeTasks()
	if unfinished.Wait(); failure.Load() != nil {
		panic(*failure.Load())
	}
}
