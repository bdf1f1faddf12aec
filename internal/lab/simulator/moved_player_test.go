package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const movedMint = `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`

// runMovesCase moves a player moveCount times within the first region, and then to the second.
func runMovesCase(t *testing.T, version format.Version, moveCount int, body func(s *script, player string)) {
	reportFailures(t, runCaseVariantAt(version, 0, func(s *script) {
		player := s.sender
		for index := range moveCount + 1 {
			newID := s.world.Regions.FormatPlayer(topology.PlayerID{Region: topology.RegionID(index / moveCount), Account: uint64(7000 + index)})
			s.requireWrite(player, `move_player{new_player:%q}`, newID)
			s.runFor(time.Second)
			player = newID
		}
		body(s, player)
	}))
}

func (s *script) beginOpaqueMint(player, key string, isRepeat bool) *firstAttempt {
	request := s.newRequest(player, movedMint)
	request.IdempotencyKey = key
	return s.beginAttempt(write{request: request, entry: s.findLeader(s.getShard(player)), isRepeat: isRepeat})
}

func TestTimeOfAKeyLookupDoesNotGrowWithTheMoves(t *testing.T) {
	t.Parallel()
	var latencies []time.Duration
	for _, moveCount := range []int{1, 20} {
		runMovesCase(t, format.Latest, moveCount, func(s *script, player string) {
			mint := s.beginOpaqueMint(player, "opaque", false)
			s.requireOutcome(mint, outcomeOK, "")
			latencies = append(latencies, mint.latency)
		})
	}
	if t.Log("simulated latencies:", latencies); len(latencies) == 2 && latencies[1] > 4*latencies[0] {
		t.Errorf("latencies=%v for 2 and 21 earlier IDs, expected a difference of jitter only", latencies)
	}
}

func TestProbeOfVersion4OutlastsTheRoutingTimeout(t *testing.T) {
	t.Parallel()
	runMovesCase(t, format.Version4, 4, func(s *script, player string) {
		mint := s.beginOpaqueMint(player, "opaque", false)
		s.requireOutcome(mint, outcomeOK, "")
		t.Log("simulated latency:", mint.latency)
	})
}

func TestEarlierRegionIsNeededOnlyToReadANewKey(t *testing.T) {
	t.Parallel()
	runMovesCase(t, format.Latest, 1, func(s *script, player string) {
		setDisks := func(isNearlyFull bool) {
			for _, member := range s.machines {
				member.isDiskNearlyFull = isNearlyFull && member.region == 0
			}
			s.runFor(time.Second)
		}
		setDisks(true)
		s.requireOutcome(s.beginOpaqueMint(player, "first", false), outcomeOK, "")
		setDisks(false)

		heal := s.cutRegions()
		s.runFor(5 * time.Second)
		s.requireOutcome(s.beginOpaqueMint(player, "first", true), outcomeOK, "")
		s.requireOutcome(s.beginOpaqueMint(player, "second", false), sunreachv1.Outcome_OUTCOME_REFUSED, "region_unreachable")
		heal()
	})
}

func TestCellWithNearlyFullDisksServesAnyWriteOfAnOperator(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		cell := s.getCell()
		for _, member := range cell {
			member.isDiskNearlyFull = true
		}
		s.runFor(time.Second)
		for isOperator, expected := range []command.Code{command.CodeOverloaded, command.CodeKeyAbandoned} {
			var abandonment command.Command
			owner, encoded := s.encodeWrite(s.newRequest(s.sender, "abandon_key{}"))
			s.requireNoError(abandonment.Decode(encoded))
			if isOperator == 1 {
				abandonment.AllowDiskReserve(format.Latest)
			}
			var code command.Code
			s.sendCall(cell[0], &rpc.Call{Shard: owner, Command: abandonment.Append(nil)}, func(call *rpc.Call) { code = call.Result.Code })
			if s.runFor(time.Second); code != expected {
				s.failRun("abandon_key has code=%s, expected %s", code, expected)
			}
		}
		for _, member := range cell {
			member.isDiskNearlyFull = false
		}
	})
}

func TestMoveIntoACellWithNearlyFullDisksIsRefused(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariantAt(format.Latest, 0, func(s *script) {
		for _, member := range s.machines {
			member.isDiskNearlyFull = member.region == 1
		}
		s.runFor(time.Second)
		for _, isOperator := range []bool{false, true} {
			var move command.Command
			request := s.newRequest(s.sender, `move_player{new_player:%q}`, s.world.Regions.FormatPlayer(topology.PlayerID{Region: 1, Account: 7000}))
			owner, encoded := s.encodeWrite(request)
			s.requireNoError(move.Decode(encoded))
			move.MayUseDiskReserve = isOperator
			var code command.Code
			call := &rpc.Call{Shard: owner, Command: move.Append(nil), IdempotencyKey: []byte(request.GetIdempotencyKey())}
			s.sendCall(s.getCell()[0], call, func(call *rpc.Call) { code = call.Result.Code })
			if s.runFor(3 * time.Second); code != command.CodeOverloaded {
				s.failRun("move_player with is_operator=%t has code=%s, expected overloaded", isOperator, code)
			}
		}
		s.requireGold(s.sender, 1000)
		for _, member := range s.machines {
			member.isDiskNearlyFull = false
		}
	}))
}

// A move of format.Version4 has no announcement that the cell could refuse, like one whose announcement has preceded the shortage.
func TestUnannouncedMoveIntoACellWithNearlyFullDisksEnds(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariantAt(format.Version4, 0, func(s *script) {
		for _, member := range s.machines {
			member.isDiskNearlyFull = member.region == 1
		}
		s.runFor(time.Second)
		newID := s.world.Regions.FormatPlayer(topology.PlayerID{Region: 1, Account: 7000})
		s.beginAttempt(write{request: s.newRequest(s.sender, `move_player{new_player:%q}`, newID), entry: s.getCell()[0], acceptsRefusal: true})
		s.runFor(5 * time.Second)
		s.requireGold(newID, 1000)
		// The move has ended, so its channel is paused again.
		sender := s.createPlayer(s.shard, 2000)
		s.requireWrite(sender, transferFormat, newID, 1)
		s.runFor(5 * time.Second)
		if acknowledged, last := s.getLeaderState(s.shard).Outbox().GetRange(s.getShard(newID), outbox.LaneTransfer); last != acknowledged+1 {
			s.failRun("the transfer lane has acknowledged=%d and last=%d, expected one waiting transfer", acknowledged, last)
		}
		for _, member := range s.machines {
			member.isDiskNearlyFull = false
		}
		s.runFor(5 * time.Second)
		s.requireGold(newID, 1001)
	}))
}

func TestMoveOfAnInventoryBeyondTheAllowanceIntoACellWithNearlyFullDisksEnds(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariantAt(format.Version4, 0, func(s *script) {
		newID, attributes := s.world.Regions.FormatPlayer(topology.PlayerID{Region: 1, Account: 7000}), `{"a":"`+strings.Repeat("x", 1000)+`"}`
		for range 15 {
			s.requireWrite(s.sender, `mint{reason:"seed" amounts{asset:"sword" quantity:100 attributes:%q}}`, attributes)
		}
		setNearlyFull := func(isNearlyFull bool) {
			for _, member := range s.machines {
				member.isDiskNearlyFull = isNearlyFull && member.region == 1
			}
			s.runFor(5 * time.Second)
		}
		entry := s.getCell()[0]
		setNearlyFull(true)
		s.beginAttempt(write{request: s.newRequest(s.sender, `move_player{new_player:%q}`, newID), entry: entry, acceptsRefusal: true})
		s.runFor(15 * time.Second)
		var failure error
		if _, view := s.executeRead(s.getShard(newID), newPlayerQuery(newID)); view.GetPlayer() == nil {
			failure = fmt.Errorf("new_player=%s cannot be read", newID)
		}
		expectedfailure.Require(t, "fixes7b-3", failure)
		setNearlyFull(false)
		s.requireGold(newID, 1000)
	}))
}

func TestMoveBehindABacklogIntoACellWithNearlyFullDisksEnds(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariantAt(format.Version4, 0, func(s *script) {
		newID := s.world.Regions.FormatPlayer(topology.PlayerID{Region: 1, Account: 7000})
		recipient, attributes := s.createPlayer(s.getShard(newID), 8000), `{"a":"`+strings.Repeat("x", 1000)+`"}`
		setNearlyFull := func(isNearlyFull bool) {
			for _, member := range s.machines {
				member.isDiskNearlyFull = isNearlyFull && member.region == 1
			}
			s.runFor(5 * time.Second)
		}
		entry := s.getCell()[0]
		setNearlyFull(true)
		for range 1300 {
			serial := s.requireWrite(s.sender, `mint{reason:"seed" amounts{asset:"sword" quantity:1 attributes:%q}}`, attributes).Serial
			s.requireWrite(s.sender, `transfer{recipient:%q amounts{asset:"sword" serial:%d}}`, recipient, serial)
		}
		s.beginAttempt(write{request: s.newRequest(s.sender, `move_player{new_player:%q}`, newID), entry: entry, acceptsRefusal: true})
		s.runFor(5 * time.Second)
		_, oldView := s.executeRead(s.shard, newPlayerQuery(s.sender))
		_, newView := s.executeRead(s.getShard(newID), newPlayerQuery(newID))
		var failure error
		if oldView.GetPlayer() == nil && newView.GetPlayer() == nil {
			failure = fmt.Errorf("neither player=%s nor new_player=%s can be read", s.sender, newID)
		}
		expectedfailure.Require(t, "fixes7b-3", failure)
		setNearlyFull(false)
		s.requireGold(newID, 1000)
	}))
}
