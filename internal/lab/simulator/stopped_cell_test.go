package simulator

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// The world is idle when the cell stops, so only the probes can show it.
func TestStoppedBucketCausesRefusalsAndSellsItsShareLater(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		remoteShard := topology.NewShardID(1, 0)
		remote := s.createPlayer(remoteShard, 2000)
		id, _ := s.requireDrop()
		s.awaitRecovery()
		_, created := s.executeRead(s.shard, newDropQuery(id))
		stopped := s.listShardMachines(topology.ShardID(created.GetDrop().GetBuckets()[0].GetShard()))
		if stopped[0] == s.listShardMachines(s.shard)[0] {
			s.failRun("the bucket of drop {%v} is in its creator's cell, expected the other one", created)
		}
		for _, member := range stopped {
			member.cutPower()
		}
		s.runFor(4 * time.Second)

		s.requireWrite(remote, buyDropFormat, id)
		s.requireWrite(remote, buyDropFormat, id)
		s.runFor(time.Second)
		for _, buyer := range []string{s.sender, remote} {
			attempt := s.beginAttempt(write{request: s.newRequest(buyer, buyDropFormat, id), entry: s.findLeader(s.getShard(buyer))})
			s.requireOutcome(attempt, outcomeRefused, "unavailable")
			s.requireLatency(attempt, 0, 200*time.Millisecond)
		}

		for _, member := range stopped {
			member.startProcess()
		}
		// The retries of both attempts get the stopped bucket's copies.
		s.requireGold(s.sender, 900)
		s.requireGold(remote, 700)
		s.requireOutcome(s.beginAttempt(write{request: s.newRequest(remote, buyDropFormat, id), entry: s.findLeader(remoteShard)}), sunreachv1.Outcome_OUTCOME_REJECTED, "sold_out")
	})
}
