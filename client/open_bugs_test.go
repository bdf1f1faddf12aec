package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// TestOnlyABurstIsAJobWithoutBulk requires the opposite of the same calls, as those of a job.
func TestCallsOfARushKeepTheDefaultTimeout(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		connected, startedAt := connectToMock(t, newLimitedNode(50, new(atomic.Int64))), time.Now()
		var outstanding sync.WaitGroup
		for range 1000 {
			outstanding.Add(1)
			connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(*client.Call) { outstanding.Done() }})
		}
		var failure error
		if outstanding.Wait(); time.Since(startedAt) > 11*time.Second {
			failure = fmt.Errorf("the last write ended after %v, expected a result or a refusal within 10 s", time.Since(startedAt))
		}
		expectedfailure.Require(t, "studio-2", failure)
	})
}
