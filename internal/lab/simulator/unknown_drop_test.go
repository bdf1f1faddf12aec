package simulator

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

const (
	dropCreation  = `create_drop{item:"mount" currency:"gold" price:100 stock_count:4 player_limit:9 auction_count:4 auction{starting_bid:10} auction_duration_ms:600000}`
	buyDropFormat = `buy_drop{drop_id:%d}`
	dropBidFormat = `bid{listing_id:%d currency:"gold" amount:10}`
	removalFormat = `remove_listing{listing_id:%d}`
)

// executeRead returns the result code of one attempt at the leader of owner, and its response.
func (s *script) executeRead(owner topology.ShardID, request *sunreachv1.ReadRequest) (code string, response *sunreachv1.ReadResponse) {
	// No node serves during a leadership transfer, and a nil entry would draw a timeout of 20 ms.
	s.sendCall(cmp.Or(s.findLeader(owner), s.listShardMachines(owner)[0]), &rpc.Call{Shard: owner, Query: request}, func(call *rpc.Call) {
		if code, response = call.Result.Code.String(), call.Response; response.GetError() != nil {
			code = response.Error.Code
		}
	})
	s.runUntil(s.now+recoveryTimeout, func() bool { return code != "" })
	return code, response
}

func (s *script) requireListingRead(id uint64, expectedCode string) {
	request := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: id}}}
	if code, _ := s.executeRead(s.world.GetShardMap().GetObjectShard(id), request); code != expectedCode {
		s.failRun("get_listing of listing_id=%d has code=%s, expected %s", id, code, expectedCode)
	}
}

func newDropQuery(id uint64) *sunreachv1.ReadRequest {
	return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}}
}

// requireDrop creates a drop in the first region. The auctions with an odd index are in the second.
func (s *script) requireDrop() (id uint64, auctions []uint64) {
	id = s.requireWrite(s.sender, dropCreation).Id
	_, response := s.executeRead(s.shard, newDropQuery(id))
	return id, response.GetDrop().GetAuctionListingIds()
}

func TestDropCreatedDuringCutIsNeverReportedMissing(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		remoteShard := topology.NewShardID(1, 0)
		remote := s.createPlayer(remoteShard, 2000)
		s.awaitRecovery()
		entry, heal := s.findLeader(remoteShard), s.cutRegions()
		s.runFor(3 * time.Second)
		id, auctions := s.requireDrop()
		for _, request := range []*sunreachv1.WriteRequest{
			s.newRequest(remote, buyDropFormat, id), s.newRequest(remote, dropBidFormat, auctions[1]), s.newRequest(remote, removalFormat, auctions[3]),
		} {
			s.requireOutcome(s.beginAttempt(write{request: request, entry: entry, done: func(response *sunreachv1.WriteResponse) {
				if response.Outcome != outcomeOK {
					s.failRun("request {%v} ended with response {%v}, expected ok", request, response)
				}
			}}), outcomeRefused, "region_unreachable")
		}
		s.requireListingRead(auctions[1], "region_unreachable")
		heal()
		s.requireGold(remote, 890)
		s.requireListingRead(auctions[1], "ok")
	})
}

// The client has the IDs at the instant of the creator's commit, before the broadcast arrives.
func TestRequestAheadOfDropBroadcastIsRefusedAndThenSucceeds(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		remoteShard := topology.NewShardID(1, 0)
		remote := s.createPlayer(remoteShard, 2000)
		s.awaitRecovery()
		creator, entry := s.findLeader(s.shard), s.findLeader(remoteShard)
		s.startWrite(write{request: s.newRequest(s.sender, dropCreation), entry: creator})
		var drop *sunreachv1.Drop
		s.runUntil(s.now+recoveryTimeout, func() bool {
			state := creator.process.engine.GetState(s.shard)
			id, _ := state.FindLatestDrop(s.getWallTime())
			response, _ := queries.NewReader(state).Query(newDropQuery(id))
			drop = response.GetDrop()
			return drop != nil
		})
		purchase := s.beginAttempt(write{request: s.newRequest(remote, buyDropFormat, drop.DropId), entry: entry})
		bid := s.beginAttempt(write{request: s.newRequest(remote, dropBidFormat, drop.AuctionListingIds[1]), entry: entry})
		s.requireListingRead(drop.AuctionListingIds[1], "unavailable")
		s.requireOutcome(purchase, outcomeRefused, "unavailable")
		s.requireOutcome(bid, outcomeRefused, "unavailable")
		s.requireGold(remote, 890)
	})
}

func TestMadeUpDropIDsAreRejectedWithoutHoldingFunds(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		const sequenceOffset = 1000
		id, auctions := s.requireDrop()
		s.awaitRecovery()
		entry := s.findLeader(s.getShard(s.receiver))
		requireRejection := func(format string, target uint64, code string) {
			first := s.beginAttempt(write{request: s.newRequest(s.receiver, format, target+sequenceOffset), entry: entry})
			if s.requireOutcome(first, sunreachv1.Outcome_OUTCOME_REJECTED, code); first.response.Version != 1 {
				s.failRun("response {%v} shows a change of the player, expected version=1", first.response)
			}
		}
		requireRejection(buyDropFormat, id, "drop_not_found")
		for _, auction := range auctions {
			requireRejection(dropBidFormat, auction, "listing_not_found")
			requireRejection(removalFormat, auction, "listing_not_found")
			s.requireListingRead(auction+sequenceOffset, "listing_not_found")
		}
	})
}

// The leader confirms reads without its disk, but applies no entry with the current time.
func TestShardWithoutRecentEntryDoesNotHideDropThatIsDue(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		cell, announcesAt := s.getCell(), s.getWallTime().Add(time.Second)
		id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:10 stock_count:1 opens_at:%d announces_at:%d}`, announcesAt, announcesAt).Id
		s.runFor(announcesAt.Sub(s.getWallTime()) - 100*time.Millisecond)
		for _, member := range cell {
			s.scheduleAfter(time.Second, s.stallDisk(member))
		}
		s.runFor(700 * time.Millisecond)
		if code, response := s.executeRead(s.shard, newDropQuery(id)); code != "unavailable" {
			s.failRun("600 ms after announces_at a read has code=%s and response={%v}, expected unavailable", code, response)
		}
		s.runFor(3 * time.Second)
		if code, response := s.executeRead(s.shard, newDropQuery(id)); code != "ok" || response.GetDrop().GetUnannounced() {
			s.failRun("after the stall a read has code=%s and response={%v}, expected an announced drop", code, response)
		}
	})
}

// Another shard may have sold a copy: by a faster disk just after the opening, or by a faster clock just before it.
func TestReadAtTheOpeningOfADropWaitsForItsEntry(t *testing.T) {
	t.Parallel()
	for _, readOffset := range []time.Duration{-50 * time.Millisecond, 100 * time.Millisecond} {
		for _, announcementLead := range []time.Duration{0, time.Second} {
			runCase(t, func(s *script) {
				cell, opensAt := s.getCell(), s.getWallTime().Add(time.Second)
				id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:10 stock_count:1 opens_at:%d announces_at:%d}`, opensAt, opensAt.Add(-announcementLead)).Id
				s.runFor(opensAt.Sub(s.getWallTime()) - 100*time.Millisecond)
				for _, member := range cell {
					s.scheduleAfter(300*time.Millisecond, s.stallDisk(member))
				}
				s.runFor(100*time.Millisecond + readOffset)
				if code, response := s.executeRead(s.shard, newDropQuery(id)); response.GetDrop().GetState() != "open" || response.GetDrop().GetUnannounced() {
					s.failRun("a read %v after opens_at has code=%s and response={%v}, expected an open drop", readOffset, code, response)
				}
			})
		}
	}
}

func TestManyReadsAtTheOpeningOfADropWait(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		const readCount = 1000
		opensAt := s.getWallTime().Add(time.Second)
		id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:10 stock_count:1 opens_at:%d}`, opensAt).Id
		s.runFor(opensAt.Sub(s.getWallTime()) - 80*time.Millisecond)
		openCount := 0
		for range readCount {
			s.sendCall(s.findLeader(s.shard), &rpc.Call{Shard: s.shard, Query: newDropQuery(id)}, func(call *rpc.Call) {
				if call.Response.GetDrop().GetState() == "open" {
					openCount++
				}
			})
		}
		if s.runFor(time.Second); openCount != readCount {
			s.failRun("%d of %d reads found the drop open", openCount, readCount)
		}
	})
}

func TestShardWithoutRecentEntryShowsNoOutdatedSchedule(t *testing.T) {
	t.Parallel()
	newListQuery := func(uint64) *sunreachv1.ReadRequest {
		return &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrops{ListDrops: &sunreachv1.ListDropsRequest{}}}
	}
	for name, test := range map[string]struct {
		newQuery                        func(id uint64) *sunreachv1.ReadRequest
		announcementDelay, openingDelay time.Duration
		expectedState                   string
	}{
		"list_drops after announcement": {newListQuery, time.Second, time.Hour, "scheduled"},
		"list_drops after opening":      {newListQuery, 0, time.Second, "open"},
		"get_drop after announcement":   {newDropQuery, time.Second, time.Hour, "scheduled"},
		"get_drop after opening":        {newDropQuery, 0, time.Second, "open"},
	} {
		t.Run(name, func(t *testing.T) {
			runCase(t, func(s *script) {
				cell, start := s.getCell(), s.getWallTime()
				id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:10 stock_count:1 opens_at:%d announces_at:%d}`,
					start.Add(test.openingDelay), start.Add(test.announcementDelay)).Id
				readState := func() (code, state string) {
					code, response := s.executeRead(s.shard, test.newQuery(id))
					if drops := response.GetDropPage().GetDrops(); len(drops) > 0 {
						return code, drops[0].State
					}
					return code, response.GetDrop().GetState()
				}
				s.runFor(start.Add(900 * time.Millisecond).Sub(s.getWallTime()))
				for _, member := range cell {
					s.scheduleAfter(time.Second, s.stallDisk(member))
				}
				s.runFor(700 * time.Millisecond)
				// A read that waits until the disks resume may find the entry applied.
				stallEnd := s.now + 300*time.Millisecond
				if code, state := readState(); code != "unavailable" && (s.now < stallEnd || code != "ok" || state != test.expectedState) {
					s.failRun("the read has code=%s and state=%s, expected unavailable, or state=%s after the stall", code, state, test.expectedState)
				}
				s.runFor(3 * time.Second)
				if code, state := readState(); code != "ok" || state != test.expectedState {
					s.failRun("the read has code=%s and state=%s, expected ok and %s", code, state, test.expectedState)
				}
			})
		})
	}
}

func TestRequestWhoseLookupSpansTheAnnouncementIsNotRefusedInVersion3(t *testing.T) {
	t.Parallel()
	runCaseAt(t, format.Version3, func(s *script) { s.checkRequestsAroundAnnouncement(false) })
}

// The creator's answer can overtake its announcement, without which the shard refuses the request.
func TestRequestWhoseLookupSpansTheAnnouncementIsDecidedOrRefused(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) { s.checkRequestsAroundAnnouncement(true) })
}

func (s *script) checkRequestsAroundAnnouncement(mayRefuse bool) {
	remoteShard := topology.NewShardID(1, 0)
	bidder := s.createPlayer(remoteShard, 2000)
	s.awaitRecovery()
	announcesAt := s.getWallTime().Add(5 * time.Second)
	id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" auction_count:4 auction{starting_bid:10} auction_duration_ms:600000 opens_at:%d announces_at:%d}`,
		announcesAt.Add(time.Minute), announcesAt).Id
	_, response := s.executeRead(s.shard, newDropQuery(id))
	auction := response.GetDrop().GetAuctionListingIds()[1]
	owner := s.world.GetShardMap().GetObjectShard(auction)
	query := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: auction}}}
	readCodes := map[string]bool{}
	var bids []*firstAttempt
	for s.runFor(announcesAt.Sub(s.getWallTime()) - time.Second); s.getWallTime() < announcesAt; s.runFor(20 * time.Millisecond) {
		s.sendCall(s.findLeader(owner), &rpc.Call{Shard: owner, Query: query}, func(call *rpc.Call) {
			readCodes[cmp.Or(call.Response.GetError().GetCode(), call.Result.Code.String())] = true
		})
		bids = append(bids, s.beginAttempt(write{request: s.newRequest(bidder, dropBidFormat, auction), entry: s.findLeader(remoteShard)}))
	}
	s.runFor(3 * time.Second)
	if mayRefuse {
		delete(readCodes, "unavailable")
	}
	if codes := slices.Sorted(maps.Keys(readCodes)); !slices.Equal(codes, []string{"listing_not_found", "ok"}) {
		s.failRun("reads have codes=%v, expected listing_not_found and ok", codes)
	}
	for index, bid := range bids {
		if code := bid.response.GetError().GetCode(); code != "listing_not_found" && code != "drop_not_open" && (!mayRefuse || code != "unavailable") {
			s.failRun("bid %d has code=%s, expected listing_not_found or drop_not_open", index, code)
		}
	}
}
