package worker_test

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
)

func TestReadsThatHaveWaitedForAStallGetTimeToDrain(t *testing.T) {
	const readCount = 6000
	for wait, isShedExpected := range map[time.Duration]bool{0: true, time.Second: false} {
		t.Run(wait.String(), func(t *testing.T) {
			replica, set := newLeader(t)
			submittedAt := replica.Node.Now
			localtest.AdvanceTime(replica.Node, wait)
			for range readCount {
				read := replica.NewPlayerRead()
				read.SubmittedAt = submittedAt
				replica.AddRead(read)
			}
			for range 10 {
				replica.ServeReads(set)
				localtest.AdvanceTime(replica.Node, 40*time.Millisecond)
			}
			shedCount := 0
			for _, read := range replica.Router.Completed {
				if read.Result.Code == command.CodeOverloaded {
					shedCount++
				}
			}
			if len(replica.Router.Completed) != readCount || shedCount > 0 != isShedExpected {
				t.Errorf("wait=%v: completed_count=%d and shed_count=%d; expected %d and is_shed=%t", wait, len(replica.Router.Completed), shedCount, readCount, isShedExpected)
			}
		})
	}
}
