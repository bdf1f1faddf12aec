package server

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestBacklogOfACellStallIsServedWithoutRefusals(t *testing.T) {
	t.Parallel()
	runModel(t, modelCapacity, func(t *testing.T, model *nodeModel) {
		var hasStallBacklog atomic.Bool
		model.server.config.HasStallBacklog = hasStallBacklog.Load
		setStalled := func(isStalled bool) {
			model.mutex.Lock()
			defer model.mutex.Unlock()
			model.isStalled = isStalled
		}
		writes := model.addGroup("a", encodeTransfers(modelCapacity*3/10, "", ""))
		model.run(time.Second, writes)
		hasStallBacklog.Store(true)
		setStalled(true)
		model.run(time.Second, writes)
		refusedCount := writes.refusedCount
		setStalled(false)
		model.run(600*time.Millisecond, writes)
		hasStallBacklog.Store(false)
		if refusedCount += writes.refusedCount; refusedCount > 0 || writes.outstandingCount > 0 || writes.worstLatency > 1010*time.Millisecond {
			t.Errorf("refused_count=%d, outstanding_count=%d and worst_latency=%v; expected 0, 0 and the stall's 1 s", refusedCount, writes.outstandingCount, writes.worstLatency)
		}
	})
}
