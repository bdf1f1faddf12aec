package simulator

import (
	"fmt"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// executeDatedWrite returns the code of one attempt at entry, which dates a buy by its cell's time.
func (s *script) executeDatedWrite(entry *machine, request *sunreachv1.WriteRequest) string {
	code := s.startDatedWrite(entry, request)
	s.runUntil(s.now+recoveryTimeout, func() bool { return *code != "" })
	return *code
}

// startDatedWrite is executeDatedWrite without the wait. The code is empty until the attempt completes.
func (s *script) startDatedWrite(entry *machine, request *sunreachv1.WriteRequest) *string {
	var code string
	owner, encoded := s.encodeWrite(request)
	invoked := s.getWallTime()
	var decoded command.Command
	if s.requireNoError(decoded.Decode(encoded)); decoded.ReceivedAt != 0 {
		decoded.ReceivedAt = decoded.ReceivedAt.Add(entry.clockOffset)
	}
	s.sendCall(entry, &rpc.Call{Shard: owner, Command: decoded.Append(nil), Wait: 2 * time.Second}, func(call *rpc.Call) {
		code = call.Result.Code.String()
		s.writer.RecordWrite(request, protocol.BuildWriteResponse(&call.Result, s.world.Regions, s.catalog), history.Call{Invoked: invoked, Completed: s.getWallTime()})
	})
	return &code
}

// The buyer's cell has the true time, and is 40 to 140 ms from the receiving node. A buy counts from its arrival there.
func TestOpeningDoesNotDependOnClocksOfReceivingRegion(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		clockOffset, sinceOpening time.Duration
		expectedCode              string
	}{
		{450 * time.Millisecond, -350 * time.Millisecond, "drop_not_open"},
		{450 * time.Millisecond, 10 * time.Millisecond, "ok"},
		{0, -200 * time.Millisecond, "drop_not_open"},
		{0, time.Millisecond, "ok"},
		{-450 * time.Millisecond, -350 * time.Millisecond, "drop_not_open"},
		{-450 * time.Millisecond, 10 * time.Millisecond, "ok"},
		{-450 * time.Millisecond, 250 * time.Millisecond, "ok"},
	} {
		t.Run(fmt.Sprintf("clock_offset=%v/since_opening=%v", test.clockOffset, test.sinceOpening), func(t *testing.T) {
			runCase(t, func(s *script) {
				if code := s.buyThroughOtherRegion(test.clockOffset, test.sinceOpening); code != test.expectedCode {
					s.failRun("the buy has code=%s, expected %s", code, test.expectedCode)
				}
			})
		})
	}
}

func TestBuyThroughSlightlySlowRegionIsNotRejectedAfterOpening(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		if code := s.buyThroughOtherRegion(-110*time.Millisecond, time.Millisecond); code == "drop_not_open" {
			s.failRun("a buy after the opening has code=%s", code)
		}
	}))
}

// buyThroughOtherRegion returns the code of a buy that a node of a region with clockOffset receives.
func (s *script) buyThroughOtherRegion(clockOffset, sinceOpening time.Duration) string {
	var entry *machine
	for _, member := range s.machines {
		if member.region == 1 {
			entry, member.clockOffset = member, clockOffset
		}
	}
	s.cellClockLead, s.hasFastLookups = max(s.cellClockLead, clockOffset), true
	opensAt := s.getWallTime().Add(5 * time.Second)
	id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:10 stock_count:10 opens_at:%d}`, opensAt).Id
	s.runFor(opensAt.Sub(s.getWallTime()) + sinceOpening)
	return s.executeDatedWrite(entry, s.newRequest(s.sender, buyDropFormat, id))
}

// startLaggingNode leaves the first cell with two nodes whose clocks differ by lag, so that either one's time is early by that.
func (s *script) startLaggingNode(lag time.Duration) (entry, lagging *machine) {
	cell := s.getCell()
	setClockOffsets(cell, 0)
	s.restartAfterDowntime(cell, time.Second, func() { cell[0].clockOffset = -lag })
	// The third node ends the quarantine, but its frames are too late to narrow the interval.
	for _, member := range []*machine{cell[0], cell[2]} {
		s.network.getLink(cell[1], member).latency += 2 * lag
	}
	s.runFor(10 * time.Second)
	cell[1].killProcess()
	s.runFor(15 * time.Second)
	s.scheduleAfter(20*time.Second, func() {
		for _, member := range []*machine{cell[0], cell[2]} {
			s.network.getLink(cell[1], member).latency -= 2 * lag
		}
		cell[0].clockOffset = 0
		cell[1].startProcess()
	})
	return cell[2], s.findLeader(s.shard)
}

func TestLaggingLeaderRejectsNothingAfterOpening(t *testing.T) {
	t.Parallel()
	for _, announcementLead := range []time.Duration{0, 2 * time.Second} {
		reportFailures(t, runCaseVariant(0, func(s *script) {
			entry, lagging := s.startLaggingNode(450 * time.Millisecond)
			players := []string{s.sender, s.createPlayer(1, 2000), s.createPlayer(topology.NewShardID(1, 0), 2000)}
			opensAt := s.getWallTime().Add(5 * time.Second)
			terms := fmt.Sprintf(`item:"mount" currency:"gold" price:10 stock_count:10 player_limit:20 opens_at:%d announces_at:%d`, opensAt, opensAt.Add(-announcementLead))
			drawID := s.requireWrite(s.sender, `create_drop{%s mode:DROP_MODE_DRAW entry_duration_ms:5000}`, terms).Id
			saleID := s.requireWrite(s.sender, `create_drop{%s auction_count:12 auction{starting_bid:10} auction_duration_ms:5000}`, terms).Id
			_, response := s.executeRead(s.world.GetShardMap().GetObjectShard(saleID), newDropQuery(saleID))
			s.runFor(opensAt.Sub(s.getWallTime()) + 50*time.Millisecond)
			if s.findLeader(s.shard) != lagging || lagging.process.engine.Time().IsAccurate() {
				s.failRun("node=%d does not lead shard=%s with an uncertain time", lagging.id, s.shard)
			}
			for _, player := range players {
				requests := []*sunreachv1.WriteRequest{s.newRequest(player, `enter_draw{drop_id:%d}`, drawID), s.newRequest(player, buyDropFormat, saleID)}
				for _, auctionID := range response.GetDrop().GetAuctionListingIds() {
					requests = append(requests, s.newRequest(player, dropBidFormat, auctionID))
				}
				for _, request := range requests {
					s.startWrite(write{request: request, entry: entry, done: func(final *sunreachv1.WriteResponse) {
						if final.Outcome != outcomeOK && final.GetError().GetCode() != "bid_too_low" {
							s.failRun("request {%v} has response {%v}, expected ok or bid_too_low", request, final)
						}
					}})
				}
			}
			code, _ := s.executeRead(s.shard, newDropQuery(saleID))
			if s.runFor(20 * time.Second); code != "unavailable" {
				s.failRun("get_drop on shard=%s has code=%s, expected unavailable", s.shard, code)
			}
		}))
	}
}

func TestLaggingLeaderAnswersAlikeForHiddenAndUnusedIDs(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(0, func(s *script) {
		s.startLaggingNode(450 * time.Millisecond)
		announcesAt := s.getWallTime().Add(5 * time.Second)
		var reads []*sunreachv1.ReadRequest
		for _, delay := range []time.Duration{0, 5 * time.Second} {
			id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:10 auction_count:1 auction{starting_bid:10} auction_duration_ms:5000 opens_at:%d announces_at:%[1]d}`,
				announcesAt.Add(delay)).Id
			_, response := s.executeRead(s.shard, newDropQuery(id))
			for _, idOffset := range []uint64{0, 100} {
				reads = append(reads, newDropQuery(id+idOffset),
					&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ListDrawEntries{ListDrawEntries: &sunreachv1.ListDrawEntriesRequest{DropId: id + idOffset}}},
					&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetListing{GetListing: &sunreachv1.GetListingRequest{ListingId: response.GetDrop().GetAuctionListingIds()[0] + idOffset}}})
			}
		}
		s.runFor(announcesAt.Sub(s.getWallTime()) - 2*time.Second)
		if code, _ := s.executeRead(s.shard, reads[1]); code != "drop_not_found" {
			s.failRun("read {%v} has code=%s while no announcement can be due, expected drop_not_found", reads[1], code)
		}
		s.runFor(announcesAt.Sub(s.getWallTime()) + 50*time.Millisecond)
		for _, read := range reads {
			if code, _ := s.executeRead(s.shard, read); code != "unavailable" {
				s.failRun("read {%v} has code=%s, expected unavailable", read, code)
			}
		}
		s.runFor(20 * time.Second)
	}))
}

func TestNodeWithOnePeerDoesNotExpireTokensByItsFastClock(t *testing.T) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification { return []topology.RegionSpecification{newRegion(0, 3, 1)} }
	reportFailures(t, runScript(Options{}, getRegions, func(world *simulation) {
		s := &script{faultInjector: newFaultInjector(world), requests: &workload{simulation: world}}
		cell := s.getCell()
		cell[1].killProcess()
		cell[2].killProcess()
		cell[2].clockOffset = 400 * 24 * time.Hour
		cell[2].startProcess()
		s.runFor(10 * time.Second)
		now, latest := cell[2].process.engine.Time().GetRequestTime()
		if offset := now.Sub(s.getWallTime()); offset.Abs() > time.Second || latest < s.getWallTime() {
			t.Errorf("offset=%v and latest=%v, expected at most 1s and a bound of the true time", offset, latest.Time())
		}
		cell[2].clockOffset = 0
		cell[1].startProcess()
		s.awaitRecovery()
	}).Failures)
}

// buyTwiceThroughSlowRegion returns an error unless the first of two buys gets the only copy.
// The receiving node dates the first before the opening, and the second 10 ms after it.
func (s *script) buyTwiceThroughSlowRegion(interval time.Duration) error {
	const lag = 450 * time.Millisecond
	var entry *machine
	for _, member := range s.machines {
		if member.region == 1 {
			entry, member.clockOffset = member, -lag
		}
	}
	secondBuyer, opensAt := s.createPlayer(0, 2000), s.getWallTime().Add(5*time.Second)
	id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:10 stock_count:1 buckets_per_region:1 regions:%q opens_at:%d}`, s.world.Regions[0].Name, opensAt).Id
	s.runFor(opensAt.Sub(s.getWallTime()) + lag + 10*time.Millisecond - interval)
	firstCode := s.startDatedWrite(entry, s.newRequest(s.sender, buyDropFormat, id))
	s.runFor(interval)
	secondCode := s.startDatedWrite(entry, s.newRequest(secondBuyer, buyDropFormat, id))
	if s.runFor(5 * time.Second); *firstCode != "ok" || *secondCode != "sold_out" {
		return fmt.Errorf("the buys have codes %s and %s, expected ok and sold_out", *firstCode, *secondCode)
	}
	return nil
}

func TestBuysThroughSlowRegionKeepTheirOrder(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) { s.requireNoError(s.buyTwiceThroughSlowRegion(200 * time.Millisecond)) })
}

func TestBuysThroughSlowRegionKeepTheirOrderWithinOneRoundTrip(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		for _, from := range s.machines {
			for _, to := range s.machines {
				if from.region != to.region {
					s.network.getLink(from, to).latency = 125 * time.Millisecond
				}
			}
		}
		s.requireNoError(s.buyTwiceThroughSlowRegion(20 * time.Millisecond))
	}))
}

func TestUnsureNodeSellsADropThatHasCertainlyOpened(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(0, func(s *script) {
		s.startLaggingNode(450 * time.Millisecond)
		// The entry is in another region, so a node of the buyer's cell dates the buy.
		entry := s.machines[len(s.machines)-1]
		id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:10 stock_count:10 opens_at:%d}`, s.getWallTime().Add(2*time.Second)).Id
		s.runFor(10 * time.Second)
		if code := s.executeDatedWrite(entry, s.newRequest(s.sender, buyDropFormat, id)); code != "ok" {
			s.failRun("a buy 8 s after the opening has code=%s beside one dead node and one wrong clock, expected ok", code)
		}
		s.runFor(20 * time.Second)
	}))
}
