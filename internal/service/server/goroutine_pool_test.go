package server

import (
	"sync"
	"testing"
	"testing/synctest"
)

// synctest.Test fails if a goroutine outlives close.
func TestGoroutinePoolRunsBlockedTasksConcurrentlyAndBoundsIdleGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool goroutinePool
		pool.open()
		defer pool.close()
		for range 2 {
			var started sync.WaitGroup
			started.Add(2 * maxIdleGoroutineCount)
			for range 2 * maxIdleGoroutineCount {
				pool.startTask(func() {
					started.Done()
					started.Wait()
				})
			}
			if synctest.Wait(); len(pool.idle) != maxIdleGoroutineCount {
				t.Errorf("idle_count=%d, expected %d", len(pool.idle), maxIdleGoroutineCount)
			}
		}
	})
}
