package simulator

import (
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// runUntilHalted runs a case in which the sender's shard must halt, so that the world cannot recover.
func runUntilHalted(t *testing.T, body func(*script)) {
	const success = "the shard has halted on every node"
	failures := runCaseVariant(2, func(s *script) {
		body(s)
		s.requireWithin(recoveryTimeout, "the loss of entries", func() string {
			for _, member := range s.listShardMachines(s.shard) {
				if state := member.process.engine.GetState(s.shard); state == nil || !state.IsHalted() {
					return "the shard is running"
				}
			}
			return ""
		})
		s.runFor(2 * time.Second)
		receiverShard := s.getShard(s.receiver)
		if player, _ := s.findLeader(receiverShard).process.engine.GetState(receiverShard).FindPlayer(s.getAccount(s.receiver)); player.Version != 4 {
			s.failRun("the receiver has version=%d, expected 4: one mint and the three lost transfers", player.Version)
		}
		s.failRun(success)
	})
	if len(failures) != 1 || !strings.HasSuffix(failures[0], success) {
		t.Errorf("failures = %q", failures)
	}
}

func (s *script) getAccount(name string) uint64 {
	id, err := s.world.Regions.ParsePlayer(name)
	s.requireNoError(err)
	return id.Account
}

// loseThreeTransfers restarts the sender's cell on disks from before three transfers that the receiver has applied.
func (s *script) loseThreeTransfers(beforeRestart func()) {
	cell := s.getCell()
	var oldDisks []disk
	for _, member := range cell {
		oldDisks = append(oldDisks, member.disk.copyAfterPowerLoss(s.random))
	}
	for range 3 {
		s.requireWrite(s.sender, transferFormat, s.receiver, 1)
	}
	s.awaitRecovery()
	beforeRestart()
	for index, member := range cell {
		member.killProcess()
		member.disk = oldDisks[index]
	}
	clear(s.digests)
	for _, member := range cell {
		member.startProcess()
	}
}

func TestIdleShardOnOldDisksHalts(t *testing.T) {
	runUntilHalted(t, func(s *script) { s.loseThreeTransfers(func() {}) })
}

// Only the checksum shows the loss, and the receiver must not apply the fourth and fifth transfer.
func TestShardOnOldDisksHaltsAfterPassingItsSequenceAgain(t *testing.T) {
	runUntilHalted(t, func(s *script) {
		var heal func()
		s.loseThreeTransfers(func() { heal = s.cutRegions() })
		// Until the cut is detected, transfers take the same lane as before.
		for range 5 {
			s.beginWrite(s.sender, transferFormat, s.receiver, 1)
		}
		s.runFor(3 * time.Second)
		if _, last := s.findLeader(s.shard).process.engine.GetState(s.shard).Outbox().GetRange(s.getShard(s.receiver), outbox.LaneTransfer); last != 5 {
			s.failRun("the transfer lane is at sequence=%d, expected 5", last)
		}
		heal()
	})
}
