package node

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestLogTasksRunInOrderWhileTheStoreIsBlocked(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		pool := startWorkerPool(func(done func()) { done() })
		defer pool.close()
		release := make(chan struct{})
		defer close(release)
		pool.Run(executor.QueueStore, func() { <-release }, func() {})
		var actual, expected []int
		for index := range 100 {
			expected = append(expected, index, -index)
			pool.Run(executor.QueueLog, func() { actual = append(actual, index) }, func() { actual = append(actual, -index) })
		}
		if synctest.Wait(); !slices.Equal(actual, expected) {
			t.Errorf("order = %v, expected %v", actual, expected)
		}
	})
}

func TestCloseFinishesRunningTasksAndDropsQueuedOnes(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		pool := startWorkerPool(func(func()) {})
		release, isFinished := make(chan struct{}), false
		pool.Run(executor.QueueLog, func() { <-release; isFinished = true }, func() {})
		pool.Run(executor.QueueLog, func() { t.Error("a queued task ran after close") }, func() {})
		synctest.Wait()
		go func() {
			synctest.Wait()
			close(release)
		}()
		if pool.close(); !isFinished {
			t.Error("close returned before the running task")
		}
	})
}
