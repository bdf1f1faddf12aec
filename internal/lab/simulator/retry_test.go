package simulator

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/platform/transport"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// The cut keeps the bid pending. It is not detected yet, so nodes still send into it.
func TestDuplicatesOfPendingKeySendNothingBetweenRegions(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		const duplicateCount, duration = 1500, 300 * time.Millisecond
		remoteShard := topology.NewShardID(1, 0)
		remote, auction := s.createPlayer(remoteShard, 2000), s.requireAuction(time.Hour)
		s.awaitRecovery()
		heal, entries := s.cutRegions(), s.listShardMachines(remoteShard)
		bid := write{request: s.newRequest(remote, `bid{listing_id:%d currency:"gold" amount:50}`, auction), entry: entries[0], wait: time.Millisecond}
		s.requireOutcome(s.beginAttempt(bid), outcomePending, "")

		sentBytes := 0
		s.network.onFrame = func(from, to *machine, _ transport.Class, frame []byte) {
			if from.region == remoteShard.Region() && to.region != from.region {
				sentBytes += len(frame)
			}
		}
		s.runFor(duration)
		idleBytes := sentBytes
		var duplicates []*firstAttempt
		for sentBytes, bid.isRepeat = 0, true; len(duplicates) < duplicateCount; {
			bid.entry = entries[len(duplicates)%len(entries)]
			duplicates = append(duplicates, s.beginAttempt(bid))
		}
		// Pings and probes vary between two periods by less than one byte per duplicate.
		if s.runFor(duration); sentBytes >= idleBytes+duplicateCount {
			s.failRun("sent_bytes=%d with duplicate_count=%d, and %d without duplicates", sentBytes, duplicateCount, idleBytes)
		}
		if messageCount := entries[0].process.engine.GetState(remoteShard).Outbox().Len(); messageCount != 1 {
			s.failRun("the outbox has message_count=%d, expected only the first request", messageCount)
		}
		for _, duplicate := range duplicates {
			s.requireOutcome(duplicate, outcomePending, "")
		}
		heal()
		s.requireGold(remote, 950)
	})
}

// sendAbandonedWrite makes one attempt for a client that never reads the response.
func (s *script) sendAbandonedWrite(entry *machine, request *sunreachv1.WriteRequest) {
	translator := protocol.Translator{Layout: s.world.Regions, Catalog: s.catalog}
	translated, failure := translator.TranslateWrite(request)
	if failure != nil {
		s.failRun("request {%v} is invalid: %v", request, failure)
	}
	s.writer.RecordWrite(request, nil, history.Call{Invoked: s.getWallTime(), Completed: s.getWallTime()})
	s.sendCall(entry, &rpc.Call{Shard: s.world.GetShardMap().GetPlayerShard(translated.Player), Command: translated.Append(nil)}, func(*rpc.Call) {})
}

// The game server dies with grants committed, in flight and unsent, and the
// shard's leader with it. The first events' keys leave memory before the replay.
func TestRestartedGameServerGrantsEachEventOnce(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		const eventCount, committedCount, sentCount = 30, 10, 20
		leader, firstEventTime := s.getCell()[0], s.getWallTime().Add(-58*time.Second)
		newGrant := func(index int) *sunreachv1.WriteRequest {
			request := s.newRequest(s.sender, `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`)
			request.IdempotencyKey = client.DeriveKey(firstEventTime.Add(time.Duration(index)*time.Second).Time(), fmt.Sprint("event-", index))
			return request
		}
		for index := range sentCount {
			if index == committedCount {
				s.runFor(time.Second)
				s.requireGold(s.sender, 1000+committedCount)
				leader = s.findLeader(s.shard)
			}
			s.sendAbandonedWrite(leader, newGrant(index))
		}
		s.runFor(2 * time.Millisecond)
		restart := s.killNode(leader)
		s.runFor(5 * time.Second)
		restart()
		for index := range eventCount {
			s.startWrite(write{request: newGrant(index), isRepeat: index < sentCount})
		}
		s.requireGold(s.sender, 1000+eventCount)
	})
}

// The engine must wait for the decision under the ID that the shard redirects to.
func TestPurchaseUnderAnotherSpellingOfItsKeyGetsItsDecision(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		const listingFormat = `create_listing{item{asset:"ore" quantity:5} currency:"gold" unit_price:10 duration_ms:60000}`
		request := s.newRequest(s.receiver, `buy{listing_id:%d quantity:1 currency:"gold" max_unit_price:10}`, s.requireWrite(s.sender, listingFormat).Id)
		request.IdempotencyKey = "9B2E6F0A-1C3D-4E5F-8A7B-0C1D2E3F4A5B"
		for attempt := range 2 {
			var response *sunreachv1.WriteResponse
			s.startWrite(write{request: request, isRepeat: attempt > 0, done: func(final *sunreachv1.WriteResponse) { response = final }})
			if s.runUntil(s.now+recoveryTimeout, func() bool { return response != nil }); response.GetOutcome() != outcomeOK {
				s.failRun("the response is {%v}, expected ok", response)
			}
		}
		s.requireGold(s.receiver, 990)
	})
}

const freezeFormat = `freeze_player{frozen:%t}`

// A service that waits for a player's pending write must not get that write's
// rejection, because its own retry would still execute.
func TestServiceDoesNotGetTheRejectionOfPlayersPendingWrite(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		remoteShard := topology.NewShardID(1, 0)
		remote, auction := s.createPlayer(remoteShard, 2000), s.requireAuction(time.Hour)
		s.requireWrite(s.sender, freezeFormat, true)
		s.awaitRecovery()
		request := s.newRequest(remote, `bid{listing_id:%d currency:"gold" amount:50}`, auction)
		_, encoded := s.encodeWrite(request)
		var playerBid command.Command
		s.requireNoError(playerBid.Decode(encoded))
		playerBid.Caller = []byte(command.PlayerCaller)

		// The history has only the service's calls, because it has one result for each key.
		heal, entry := s.cutRegions(), s.findLeader(remoteShard)
		s.sendCall(entry, &rpc.Call{Shard: remoteShard, Command: playerBid.Append(nil)}, func(*rpc.Call) {})
		s.runFor(100 * time.Millisecond)
		first := s.beginAttempt(write{request: request, entry: entry, wait: 2900 * time.Millisecond})
		s.runFor(100 * time.Millisecond)
		heal()
		s.requireOutcome(first, sunreachv1.Outcome_OUTCOME_REJECTED, "party_frozen")
		s.requireWrite(s.sender, freezeFormat, false)
		retry := s.beginAttempt(write{request: request, entry: entry, wait: 2900 * time.Millisecond, isRepeat: true})
		s.requireOutcome(retry, sunreachv1.Outcome_OUTCOME_REJECTED, "party_frozen")
		s.requireGold(remote, 1000)
	})
}

// The first copy of the mint waits at the paused leader, and can execute once the freeze has ended.
func TestBlockedReceiptWithCopyInFlightIsReportedAsUnknown(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		s.requireWrite(s.sender, freezeFormat, true)
		cell := s.getCell()
		request := s.newRequest(s.sender, `mint{reason:"purchase" amounts{asset:"gold" quantity:100}}`)
		request.IdempotencyKey = "receipt-1"
		resume := s.pauseNode(cell[0])
		s.requireOutcome(s.beginAttempt(write{request: request, entry: cell[1]}), outcomeUnknown, "unknown")
		s.runFor(time.Second)
		s.requireWrite(s.sender, freezeFormat, false)
		resume()
		s.runFor(time.Second)
		s.startWrite(write{request: request, isRepeat: true})
		s.requireGold(s.sender, 1100)
	})
}
