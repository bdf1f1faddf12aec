package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// getInitialVersion starts every fourth seed at a released version, from which it upgrades.
func getInitialVersion(seed uint64) format.Version {
	if seed%4 == 0 {
		return format.OldestServing + format.Version(seed/4%uint64(format.Latest-format.OldestServing))
	}
	return format.Latest
}

// findShardOutside returns a description of a running replica whose version is outside [oldest, latest], or "".
func (s *simulation) findShardOutside(oldest, latest format.Version) string {
	for _, member := range s.machines {
		if member.process == nil {
			continue
		}
		for _, shard := range s.world.Regions.ListShards() {
			if state := member.process.engine.GetState(shard); state != nil && (state.GetVersion() < oldest || state.GetVersion() > latest) {
				return fmt.Sprintf("shard=%s has cluster version=%d on node=%d", shard, state.GetVersion(), member.id)
			}
		}
	}
	return ""
}

// scheduleFinalization runs the second phase of an upgrade during the faults. The
// operator's topology keeps the old cluster version, as a world directory does.
func (s *simulation) scheduleFinalization(duration time.Duration) {
	s.scheduleAfter(s.random.drawDuration(0, duration), func() {
		if problem := s.findShardOutside(format.Oldest, s.world.GetClusterVersion()); problem != "" {
			s.failRun("before the finalization, %s", problem)
		}
		s.result.FaultCounts["finalization"]++
		s.raiseClusterVersion()
	})
}

// isLatestVersionKnown reports whether some node has stored format.Latest, which all then reach.
func (s *simulation) isLatestVersionKnown() bool {
	return slices.ContainsFunc(s.world.ListNodes(), func(node topology.Node) bool {
		return s.machines[node.ID-1].disk.world.GetClusterVersion() == format.Latest
	})
}

// raiseClusterVersion tells one node, and repeats that for as long as crashes
// and disk faults leave no node that knows.
func (s *simulation) raiseClusterVersion() {
	if process := s.machines[drawElement(s.random, s.world.ListNodes()).ID-1].process; process != nil && !s.isLatestVersionKnown() {
		process.post(func() { process.engine.RaiseClusterVersion(format.Latest) })
	}
	s.scheduleAfter(time.Second, s.raiseClusterVersion)
}

// awaitFinalization requires every replica to reach the latest version.
func (s *simulation) awaitFinalization() {
	s.requireWithin(recoveryTimeout, "the finalization", func() string { return s.findShardOutside(format.Latest, format.Latest) })
}
