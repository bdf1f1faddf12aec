package simulator

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// The seller's reply is in an entry that only the leader has when the other voter loses its disk.
func TestWaitingCallIsNotAnsweredFromOneDisk(t *testing.T) {
	t.Parallel()
	getRegions := func(source) []topology.RegionSpecification {
		return []topology.RegionSpecification{newRegion(0, 3, 1), newRegion(1, 3, 1)}
	}
	reportFailures(t, runScript(Options{Seed: 1}, getRegions, func(world *simulation) {
		s := newFirstAndLastShardScript(world)
		listingID := s.requireWrite(s.receiver, `create_listing{item{asset:"ore" quantity:1} currency:"gold" unit_price:10 duration_ms:600000}`).Id
		cell := s.getCell()
		leader, wiped, demoted := cell[0], cell[1], cell[2]
		demoted.killProcess()
		s.waitUntilDemoted(demoted)
		s.runFor(time.Second)

		request := s.newRequest(s.sender, `buy{listing_id:%d quantity:1 currency:"gold" max_unit_price:10}`, listingID)
		owner, encoded := s.encodeWrite(request)
		var answered *rpc.Call
		s.submitCall(leader, time.Minute, &rpc.Call{Shard: owner, Command: encoded, IdempotencyKey: []byte(request.IdempotencyKey), Wait: 20 * time.Second}, func(call *rpc.Call) { answered = call })
		s.runFor(30 * time.Millisecond)
		wiped.killProcess()
		s.runFor(500 * time.Millisecond)
		if answered != nil {
			s.failRun("the call has result=%v before the disk is lost; expected none", answered.Result)
		}
		wiped.disk = newDisk(s.world)
		wiped.startProcess()
		resumeDisk := s.stallDisk(wiped)
		if s.runFor(5 * time.Second); answered == nil || answered.Result.Code != command.CodePending {
			t.Errorf("the call is %+v while one disk has the shard; expected code=pending", answered)
		}
		resumeDisk()
		demoted.startProcess()
		s.startWrite(write{request: request, isRepeat: true, done: func(*sunreachv1.WriteResponse) {}})
		s.requireGold(s.sender, 990)
	}).Failures)
}
