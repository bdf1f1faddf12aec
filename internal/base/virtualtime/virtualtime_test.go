package virtualtime

import (
	"sync"
	"testing"
	"time"
)

func TestConcurrentExpiredTimersDoNotCrashTheRaceDetector(t *testing.T) {
	RunTest(t, func(*testing.T) {
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for range 5000 {
					<-time.After(0)
				}
			})
		}
		group.Wait()
	})
}
