package simulator

import (
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/opentime"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/lab/history"
	"github.com/sulvane/sunreach/internal/platform/transport"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestOutbidRefundArrivesAfterPartition(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		otherBidder, auction := s.createPlayer(1, 2000), s.requireAuction(time.Hour)
		s.requireBid(s.receiver, auction, 50)
		heal := s.cutRegions()
		s.requireBid(otherBidder, auction, 60)
		s.runFor(5 * time.Second)
		heal()
		s.requireGold(s.receiver, 1000)
		s.requireGold(otherBidder, 940)
	})
}

func TestBidSurvivesPowerLossOfAllReplicas(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		s.requireBid(s.receiver, s.requireAuction(4*time.Second), 100)
		s.restartAllAfterPowerLoss()
		s.runFor(5*time.Second + opentime.GracePeriod.ToDuration())
		s.requireGold(s.receiver, 900)
		s.requireGold(s.sender, 1093)
	})
}

func TestRedeliveryAfterCrashCreditsOnce(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		// The credit arrives, but no acknowledgement comes back from another cell.
		// The request must enter at the cell of the sender, which hears no other node.
		heal := s.network.cutLinks(s.machines[3:], s.machines[:3], true)
		s.startWrite(write{request: s.newRequest(s.sender, transferFormat, s.receiver, 100), entry: s.machines[0]})
		s.runFor(5 * time.Second)
		if acknowledged, last := s.getState(s.shard).Outbox().GetRange(s.getShard(s.receiver), outbox.LaneTransfer); s.getShard(s.receiver) != s.shard && last-acknowledged != 1 {
			s.failRun("the transfer lane has %d messages, expected the unacknowledged credit", last-acknowledged)
		}
		s.restartAllAfterPowerLoss()
		heal()
		s.requireGold(s.receiver, 1100)
		s.requireGold(s.sender, 900)
	})
}

func TestNoCreditWithoutDurableDebit(t *testing.T) {
	t.Parallel()
	for name, isMoving := range map[string]bool{"in place": false, "during a move": true} {
		t.Run(name, func(t *testing.T) {
			runCase(t, func(s *script) {
				cell := s.getCell()
				if isMoving {
					next, err := s.world.MoveShard(topology.Move{Shard: s.shard, Cell: s.world.Cells[1].Name})
					s.requireNoError(err)
					s.publishWorld(next)
				}
				heals := []func(){s.fillDisk(cell[1]), s.fillDisk(cell[2])}
				getResponse := s.beginWrite(s.sender, transferFormat, s.receiver, 100)
				if s.runFor(3 * time.Second); getResponse() != nil {
					s.failRun("a transfer got {%v} while a majority could not write", getResponse())
				}
				s.restartAllAfterPowerLoss()
				for _, heal := range heals {
					heal()
				}
				s.requireGold(s.sender, 900)
				s.requireGold(s.receiver, 1100)
			})
		})
	}
}

func TestAcknowledgedWriteSurvivesItsMajority(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		cell := s.getCell()
		healLag := s.isolateNode(cell[2])
		s.requireWrite(s.sender, transferFormat, s.receiver, 100)
		cell[1].cutPower()
		resume := s.pauseNode(cell[0])
		healLag()
		cell[1].startProcess()
		s.runFor(3 * time.Second)
		resume()
		s.requireGold(s.sender, 900)
	})
}

func TestDamagedDiskAndLaggingPeerElectNoLeader(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(s *script, target *machine, oldDisk disk){
		"empty disk":  func(_ *script, target *machine, oldDisk disk) { target.disk = newDisk(oldDisk.world) },
		"old disk":    func(_ *script, target *machine, oldDisk disk) { target.disk = oldDisk },
		"flipped bit": func(s *script, target *machine, _ disk) { target.disk.files.flipBit(s.random) },
	} {
		t.Run(name, func(t *testing.T) {
			runCase(t, func(s *script) {
				cell := s.getCell()
				oldDisk, healLag := cell[1].disk.copyAfterPowerLoss(s.random), s.isolateNode(cell[2])
				s.requireWrite(s.sender, transferFormat, s.receiver, 100)
				heal := s.isolateNode(cell[0])
				cell[1].killProcess()
				damage(s, cell[1], oldDisk)
				cell[1].startProcess()
				healLag()
				if s.runFor(5 * time.Second); s.findLeader(s.shard) != nil {
					s.failRun("node=%d leads without the only sound replica", s.findLeader(s.shard).id)
				}
				heal()
				s.requireGold(s.sender, 900)
			})
		})
	}
}

func TestReplicasAgreeAfterRepeatedKills(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		cell := s.getCell()
		for index := range 100 {
			s.beginWrite(s.sender, transferFormat, s.receiver, 1)
			if s.runFor(s.random.drawDuration(0, 100*time.Millisecond)); index%4 == 0 {
				victim := drawElement(s.random, cell)
				victim.killProcess()
				victim.startProcess()
			}
		}
		s.requireGold(s.receiver, 1100)
	})
}

func TestResumedLeaderServesNoStaleRead(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		leader := s.getCell()[0]
		// This read leaves heartbeat responses waiting for the paused leader.
		s.startRead(leader, newPlayerQuery(s.sender), nil)
		s.runFor(time.Millisecond)
		resume := s.pauseNode(leader)
		s.runFor(10 * time.Millisecond)
		heal := s.isolateNode(leader)
		version := s.requireWrite(s.sender, transferFormat, s.receiver, 100).Version
		for range 10 {
			s.startRead(leader, newPlayerQuery(s.sender), func(response *sunreachv1.ReadResponse) {
				if view := response.GetPlayer(); view != nil && view.Version < version {
					s.failRun("the resumed leader answered {%v} after version=%d", view, version)
				}
			})
		}
		resume()
		s.runFor(2 * time.Second)
		heal()
	})
}

func TestBacklogDrainsOnceWhileReceiverFails(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		heal := s.cutRegions()
		for range 200 {
			s.beginWrite(s.sender, transferFormat, s.receiver, 2)
			s.runFor(100 * time.Millisecond)
		}
		heal()
		s.runFor(150 * time.Millisecond)
		for _, member := range s.machines[6:] {
			s.scheduleAfter(time.Second, s.fillDisk(member))
		}
		s.requireGold(s.receiver, 1400)
		s.requireGold(s.sender, 600)
	})
}

func TestConcurrentBuyersGetOneSale(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		listingID := s.requireWrite(s.sender, `create_listing{item{asset:"ore" quantity:1} currency:"gold" unit_price:100 duration_ms:60000}`).Id
		for range 100 {
			s.beginWrite(s.receiver, `buy{listing_id:%d quantity:1 currency:"gold" max_unit_price:100}`, listingID)
		}
		s.runFor(5 * time.Millisecond)
		s.scheduleAfter(time.Second, s.killNode(s.findLeader(s.shard)))
		s.requireGold(s.receiver, 900)
		s.requireGold(s.sender, 1093)
	})
}

func TestIsolatedRegionRefusesRemoteWritesAndServesItsOwn(t *testing.T) {
	t.Parallel()
	for name, isOneWay := range map[string]bool{"both ways": false, "one way": true} {
		t.Run(name, func(t *testing.T) {
			runCase(t, func(s *script) {
				remote, auction := s.createPlayer(topology.NewShardID(1, 0), 2000), s.requireAuction(time.Hour)
				heal := s.network.cutLinks(s.machines[:6], s.machines[6:], isOneWay)
				s.runFor(2 * time.Second)
				bid := &sunreachv1.WriteRequest_Bid{Bid: &sunreachv1.Bid{ListingId: auction, Currency: "gold", Amount: 50}}
				var refusal *sunreachv1.WriteResponse
				s.startWrite(write{
					request: s.requests.newRequest(&player{id: remote}, &sunreachv1.WriteRequest{Operation: bid}), entry: s.machines[6],
					acceptsRefusal: true, done: func(response *sunreachv1.WriteResponse) { refusal = response },
				})
				if s.runFor(time.Second); refusal.GetError().GetCode() != "region_unreachable" || refusal.GetError().GetRegion() != s.world.Regions[0].Name {
					s.failRun("a bid across the cut has response {%v}, expected region_unreachable", refusal)
				}
				s.requireWrite(remote, transferFormat, s.receiver, 100)
				heal()
				s.requireGold(remote, 900)
				s.requireGold(s.receiver, 1100)
			})
		})
	}
}

// The transport replaces a silent connection only after four unanswered frames.
func TestCutLeavesNoConnectionIdle(t *testing.T) {
	t.Parallel()
	const variantWithoutGateways = 0
	reportFailures(t, runCaseVariant(variantWithoutGateways, func(s *script) {
		heal := s.cutRegions()
		s.runFor(2 * time.Second)
		frameCounts := map[topology.NodeID]int{}
		s.network.onFrame = func(from, to *machine, class transport.Class, _ []byte) {
			if from == s.machines[6] && class == transport.ClassLive {
				frameCounts[to.id]++
			}
		}
		s.runFor(1500 * time.Millisecond)
		for _, to := range s.machines[:6] {
			if frameCounts[to.id] < 4 {
				s.failRun("node %d was sent %d frames in 1.5 s of the cut, expected at least 4", to.id, frameCounts[to.id])
			}
		}
		heal()
	}))
}

// An error promises that the attempt was not executed. A node that has forwarded
// a write twice cannot promise that for the copy that a paused leader still holds.
func TestErrorIsNotReportedWhileAnotherCopyMayExecute(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		cell := s.getCell()
		resume := s.pauseNode(cell[0])
		transfer := &sunreachv1.Transfer{Recipient: s.receiver, Amounts: []*sunreachv1.Amount{{Asset: "gold", Quantity: 100}}}
		request := s.requests.newRequest(&player{id: s.sender}, &sunreachv1.WriteRequest{Operation: &sunreachv1.WriteRequest_Transfer{Transfer: transfer}})
		request.LeaseEpoch = 1
		translator := protocol.Translator{Layout: s.world.Regions, Catalog: s.catalog}
		translated, _ := translator.TranslateWrite(request)
		var code command.Code
		invoked := s.getWallTime()
		s.sendCall(cell[1], &rpc.Call{Shard: s.shard, Command: translated.Append(nil)}, func(call *rpc.Call) { code = call.Result.Code })
		s.runUntil(s.now+time.Second, func() bool { return code != 0 })
		s.writer.RecordWrite(request, nil, history.Call{Invoked: invoked, Completed: s.getWallTime()})
		s.requireWrite(s.sender, `acquire_lease{}`)
		resume()
		s.runFor(time.Second)
		var version uint64
		s.startRead(cell[1], newPlayerQuery(s.sender), func(response *sunreachv1.ReadResponse) { version = response.GetPlayer().GetVersion() })
		if s.runFor(time.Second); code != command.CodeUnknown {
			s.failRun("the write has code=%s, expected unknown; the player has version=%d", code, version)
		}
		s.startWrite(write{request: request, isRepeat: true})
		s.requireGold(s.sender, 900)
	})
}
