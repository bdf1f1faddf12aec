package client_test

import (
	"sync"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// measureSurgeRecovery sends writes at 60% of a node's capacity, and three times as many during a surge. It
// returns how long after the surge the node's queue was last over half full. As a real node, this one serves bulk work only with spare capacity.
func measureSurgeRecovery(t *testing.T, configure func(*client.Options)) (recoveryTime time.Duration) {
	const (
		serviceTime, maxQueueDelay = time.Millisecond, 100 * time.Millisecond
		sendInterval, normalCount  = 10 * time.Millisecond, 6
		surgeDuration, runDuration = 12 * time.Second, 36 * time.Second
	)
	virtualtime.RunTest(t, func(t *testing.T) {
		var idleAt time.Time
		surgeEndsAt := time.Now().Add(surgeDuration)
		connected := connectToMock(t, &mockNode{configure: configure, answerWrite: func(write *sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
			queueDelay := max(time.Until(idleAt), 0)
			if queueDelay > maxQueueDelay/2 {
				recoveryTime = time.Since(surgeEndsAt)
			}
			if queueDelay >= maxQueueDelay || write.GetBulk() && queueDelay >= maxQueueDelay/4 {
				return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_REFUSED, Error: &sunreachv1.Error{Code: "overloaded"}}
			}
			idleAt = time.Now().Add(queueDelay + serviceTime)
			return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}
		}})
		var outstanding sync.WaitGroup
		for range runDuration / sendInterval {
			writeCount := normalCount
			if time.Now().Before(surgeEndsAt) {
				writeCount *= 3
			}
			outstanding.Add(writeCount)
			for range writeCount {
				connected.Submit(&client.Call{Write: servertest.NewTransfer("europe:1", ""), Done: func(*client.Call) { outstanding.Done() }})
			}
			time.Sleep(sendInterval)
		}
		outstanding.Wait()
	})
	return recoveryTime
}

// The surge leaves thousands of refused calls in the client, and the node has capacity for
// 400 of them a second. Unless they are retried as bulk work, they fill its queue for 13 s.
func TestNodeRecoversFromASurgeWhileClientsRetry(t *testing.T) {
	t.Parallel()
	const maxRecoveryTime = time.Second
	for _, queueLength := range []int{0, 1} {
		actual := measureSurgeRecovery(t, func(options *client.Options) { options.MaxRetryQueueLength = queueLength })
		if actual <= 0 || actual > maxRecoveryTime {
			t.Errorf("with MaxRetryQueueLength=%d, recovery_time=%v, expected up to %v", queueLength, actual, maxRecoveryTime)
		}
	}
}
