package simulator

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const (
	scheduledDropFormat = `create_drop{item:"mount" currency:"gold" price:100 stock_count:4 announces_at:%d opens_at:%d}`
	rescheduleFormat    = `control_drop{drop_id:%d action:DROP_ACTION_RESCHEDULE opens_at:%d}`
)

// The released binary of version 2 stops at a reschedule that makes the announcement time negative.
func TestVersion2LogGetsNoRescheduleThatUnderflows(t *testing.T) {
	getRegions := func(source) []topology.RegionSpecification {
		return []topology.RegionSpecification{newRegion(0, 3, 1), newRegion(1, 3, 1)}
	}
	reportFailures(t, runScript(Options{initialVersion: format.Version2}, getRegions, func(simulated *simulation) {
		s := &script{faultInjector: newFaultInjector(simulated), requests: &workload{simulation: simulated}}
		s.sender, s.receiver = s.createPlayer(0, 0), s.createPlayer(topology.NewShardID(1, 0), 1000)
		tomorrow := s.getWallTime().Add(24 * time.Hour)
		id := s.requireWrite(s.sender, scheduledDropFormat, tomorrow, command.MaxOpensAt).Id
		s.awaitRecovery()
		for _, actor := range []string{s.sender, s.receiver} {
			attempt := s.beginAttempt(write{request: s.newRequest(actor, rescheduleFormat, id, tomorrow), entry: s.findLeader(s.getShard(actor))})
			s.requireOutcome(attempt, sunreachv1.Outcome_OUTCOME_ERROR, "upgrade_not_finalized")
		}
		attempt := s.beginAttempt(write{request: s.newRequest(s.receiver, rescheduleFormat, id+1, tomorrow), entry: s.findLeader(s.getShard(s.receiver)), wait: 2 * time.Second})
		s.requireOutcome(attempt, sunreachv1.Outcome_OUTCOME_REJECTED, "drop_not_found")
		s.requireWrite(s.receiver, rescheduleFormat, id, command.MaxOpensAt.Add(-time.Hour))
	}).Failures)
}
