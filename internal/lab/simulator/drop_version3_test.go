package simulator

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func TestHiddenAuctionWithBidIsReadableDuringCutFromCreator(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"CLOSE", "CANCEL"} { // A cancelled auction is read from the archive.
		t.Run(action, func(t *testing.T) {
			runCaseAt(t, format.Version3, func(s *script) {
				remoteShard := topology.NewShardID(1, 0)
				bidder := s.createPlayer(remoteShard, 2000)
				s.awaitRecovery()
				announcesAt := s.getWallTime().Add(10 * time.Second)
				id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" auction_count:4 auction{starting_bid:10} auction_duration_ms:600000 opens_at:%d announces_at:%d}`,
					announcesAt, announcesAt).Id
				_, response := s.executeRead(s.shard, newDropQuery(id))
				auctions, heal := response.GetDrop().GetAuctionListingIds(), s.cutRegions()
				s.runFor(3 * time.Second)
				s.startWrite(write{request: s.newRequest(s.sender, `control_drop{drop_id:%d action:DROP_ACTION_%s}`, id, action), entry: s.findLeader(s.shard)})
				s.runFor(announcesAt.Sub(s.getWallTime()) + time.Second)
				s.startWrite(write{request: s.newRequest(bidder, dropBidFormat, auctions[1]), entry: s.findLeader(remoteShard)})
				s.runFor(time.Second)
				requireReads := func(expectedUnusedIDCode string) {
					s.requireListingRead(auctions[1], "ok")
					s.requireListingRead(auctions[3], expectedUnusedIDCode)
					s.requireListingRead(auctions[3]+1000, expectedUnusedIDCode)
				}
				heal()
				s.runFor(time.Minute)
				requireReads("listing_not_found")
				heal = s.cutRegions()
				s.runFor(3 * time.Second)
				requireReads("region_unreachable")
				heal()
			})
		})
	}
}

func TestDropIsNotScheduledOnceARegionWithFastClocksHasOpenedIt(t *testing.T) {
	t.Parallel()
	for _, clockLead := range []time.Duration{450 * time.Millisecond, 3 * time.Second} {
		reportFailures(t, runCaseVariantAt(format.Version3, 2, func(s *script) {
			s.restartWithClocks(s.machines[6:], clockLead)
			opensAt := s.getWallTime().Add(10 * time.Second)
			id := s.requireWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:10 stock_count:1 opens_at:%d}`, opensAt).Id
			if _, response := s.executeRead(s.shard, newDropQuery(id)); response.GetDrop().GetState() != "scheduled" || response.GetDrop().GetStale() {
				s.failRun("before any region's opening a read has response={%v}, expected a scheduled drop that is not stale", response)
			}
			s.runFor(opensAt.Sub(s.getWallTime()) - clockLead + 250*time.Millisecond)
			_, response := s.executeRead(s.shard, newDropQuery(id))
			if drop := response.GetDrop(); drop.GetState() == "scheduled" && (clockLead < 500*time.Millisecond || !drop.GetStale()) {
				s.failRun("the drop is scheduled with stale=%t 250 ms after a region with clock_lead=%v has opened it", drop.GetStale(), clockLead)
			}
		}))
	}
}
