package simulator

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/sequencer"
)

func TestSteadyLoadHasOneLogWritePerLongRound(t *testing.T) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification { return []topology.RegionSpecification{newRegion(0, 3, 3)} }
	reportFailures(t, runScript(Options{Seed: 1, initialVersion: format.Latest}, getRegions, func(s *simulation) {
		current := &script{faultInjector: newFaultInjector(s), requests: &workload{simulation: s}}
		var players []string
		for _, shard := range s.world.Regions.ListShards() {
			players = append(players, current.createPlayer(shard, 0))
		}
		for _, member := range s.machines {
			member.maxSyncLatency = 500 * time.Microsecond
		}
		s.runFor(5 * time.Second) // The leaders spread over the nodes.
		countLogWrites := func(duration time.Duration) (count uint64) {
			host := s.machines[0].process.engine.Host()
			before := host.GetStatus().LogWriteCount
			for end := s.now + duration; s.now < end; s.runFor(time.Millisecond) {
				for _, name := range players {
					shard := current.getShard(name)
					_, encoded := s.encodeWrite(current.newRequest(name, transferFormat, players[0], 1_000_000))
					s.sendCall(s.findLeader(shard), &rpc.Call{Shard: shard, Command: encoded}, func(*rpc.Call) {})
				}
			}
			return host.GetStatus().LogWriteCount - before
		}
		countLogWrites(4 * time.Second)
		const duration = 2 * time.Second
		roundCount := uint64(duration / sequencer.LongRoundInterval)
		// The probe has a few short rounds.
		if count := countLogWrites(duration); count < roundCount || count > roundCount*5/4 {
			s.failRun("log_write_count=%d in %v, expected about one for each of %d rounds", count, duration, roundCount)
		}
		s.affordableIntervals = []time.Duration{sequencer.MinRoundInterval}
		roundCount = uint64(duration / sequencer.MinRoundInterval)
		if count := countLogWrites(duration); count < roundCount || s.machines[0].process.engine.GetSteadyInterval() != 0 {
			s.failRun("log_write_count=%d in %v with spare CPU time, expected at least %d, and no steady rounds", count, duration, roundCount)
		}
		s.affordableIntervals = nil
		if countLogWrites(time.Second); s.machines[0].process.engine.GetSteadyInterval() == 0 {
			s.failRun("the rounds are not steady although CPU time is scarce again")
		}
		if s.runFor(200 * time.Millisecond); s.machines[0].process.engine.GetSteadyInterval() != 0 {
			s.failRun("the rounds are steady after the load has ended")
		}
	}).Failures)
}
