package simulator

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// The entrant's region is cut off, and the creator's leader is killed, when the entries close.
func TestDrawWaitsForACutRegionAcrossAFailover(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		remote := s.createPlayer(topology.NewShardID(1, 0), 2000)
		id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:100 stock_count:1 mode:DROP_MODE_DRAW entry_duration_ms:5000}`).Id
		s.requireWrite(remote, `enter_draw{drop_id:%d}`, id)
		heal := s.cutRegions()
		s.runFor(4500 * time.Millisecond)
		leader := s.findLeader(s.shard)
		leader.killProcess()
		s.runFor(3 * time.Second)
		leader.startProcess()
		s.runFor(3 * time.Second)
		requireState := func(expected string) {
			if _, response := s.executeRead(s.shard, newDropQuery(id)); response.GetDrop().GetState() != expected {
				s.failRun("the draw is {%v}, expected state=%s", response, expected)
			}
		}
		requireState("drawing")
		heal()
		s.awaitRecovery()
		s.requireGold(remote, 900)
		requireState("sold_out")
	})
}
