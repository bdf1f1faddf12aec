package simulator

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestStatusLeavesARunningTurnForLater(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		if s.tuning.MinOffloadCost != 1 {
			return // An idle world's turns run on the event loop.
		}
		engine := s.findLeader(s.shard).process.engine
		var busyReplicas []*sunreachv1.ReplicaStatus
		hasRunningTurn := func() bool {
			_, busyReplicas = engine.GetPartialStatus()
			return len(busyReplicas) > 0
		}
		if !s.runUntil(s.now+2*time.Second, hasRunningTurn) || busyReplicas[0].ClusterVersion != 0 {
			s.failRun("busyReplicas=%v, expected some without the fields of their state", busyReplicas)
		}
		if engine.DescribeState(engine.GetState(topology.ShardID(busyReplicas[0].Shard)), busyReplicas[0]); busyReplicas[0].ClusterVersion == 0 {
			s.failRun("DescribeState left {%v} without a cluster_version", busyReplicas[0])
		}
	})
}
