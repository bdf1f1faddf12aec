package simulator

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/platform/transport"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// addedShard is the first shard of the region that a script adds.
var addedShard = topology.NewShardID(2, 0)

func (s *script) getLeaderState(shard topology.ShardID) *economy.State {
	if leader := s.findLeader(shard); leader != nil {
		return leader.process.engine.GetState(shard)
	}
	return nil
}

func TestAddedRegionServesOnlyWithEveryEarlierDrop(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(2, func(s *script) {
		const dropCount = 1100 // They take at least three entries.
		for range dropCount {
			s.beginWrite(s.sender, `create_drop{item:"mount" currency:"gold" price:1 stock_count:1}`)
		}
		s.awaitRecovery()
		s.startRegionAddition(s.requests)
		s.runUntil(s.now+recoveryTimeout, func() bool {
			state := s.getLeaderState(s.shard)
			return state != nil && len(state.GetLayout()) == 3
		})
		s.restartAllAfterPowerLoss()
		s.requireWithin(recoveryTimeout, "the addition", func() string {
			if state := s.getLeaderState(addedShard); state == nil || state.IsJoining() {
				return "the added shard does not serve"
			}
			return ""
		})
		if count := len(s.getLeaderState(addedShard).GetView().Drops.ListIDs()); count != dropCount {
			s.failRun("the added shard serves with drop_count=%d, expected %d", count, dropCount)
		}
	}))
}

// A shard stops at a part or a revision whose predecessor it has missed.
func TestRegionThatIsAddedBetweenThePartsOfACatalogGetsEveryRevision(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		const updateCount = 4
		var sendUpdate func(revision int)
		sendUpdate = func(revision int) {
			var assets strings.Builder
			for index := range 4000 {
				fmt.Fprintf(&assets, `{ id = %d, name = "item%d", display_name = "Season %d", kind = "stackable" },`, 100_000+index*100, index, revision)
			}
			file := strings.Replace(string(s.catalogFile), "assets = [", "assets = ["+assets.String(), 1)
			s.startWrite(write{request: s.newRequest("", `update_catalog{catalog_toml:%q}`, file), done: func(*sunreachv1.WriteResponse) {
				if revision < updateCount {
					sendUpdate(revision + 1)
				}
			}})
		}
		sendUpdate(1)
		s.runFor(50 * time.Millisecond)
		s.startRegionAddition(s.requests)
		s.awaitRecovery()
		if revision := s.getLeaderState(addedShard).GetCatalog().GetRevision(); revision != updateCount {
			s.failRun("the added shard has catalog revision=%d, expected %d", revision, updateCount)
		}
	})
}

// layoutRecorder is the rpc.Receiver of a call on member. It records the size of member's layout at the completion.
type layoutRecorder struct {
	member      *machine
	regionCount int
}

func (r *layoutRecorder) Complete([]*rpc.Call) {
	r.regionCount = len(r.member.process.engine.GetWorld().Regions)
}

// Region 1 publishes a region while it commits a forwarded write. Its frames reach region 0 a round trip before the topology does.
func TestCallsBetweenNodesWithDifferentLayoutsSeeTheLaterOne(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(0, func(s *script) {
		s.receiver = s.createPlayer(topology.NewShardID(1, 0), 2000)
		s.checksOnlyState = true // The history lacks these calls.
		submitTransfer := func(member *machine, sender, recipient string) *rpc.Call {
			translator := protocol.Translator{Layout: s.world.Regions, Catalog: s.getLeaderState(s.shard).GetCatalog(), Version: format.Latest}
			translated, failure := translator.TranslateWrite(s.newRequest(sender, `transfer{recipient:%q amounts{asset:"gold" quantity:1}}`, recipient))
			if failure != nil {
				s.failRun("%v", failure)
			}
			call := &rpc.Call{Shard: s.getShard(sender), Command: translated.Append(nil), Receiver: &layoutRecorder{member: member}}
			member.process.post(func() { member.process.engine.Submit([]*rpc.Call{call}) })
			return call
		}
		outdated, current := s.findLeader(s.shard), s.findLeader(s.getShard(s.receiver))
		fromOutdated, isSent := submitTransfer(outdated, s.receiver, s.sender), false
		s.network.onFrame = func(_, to *machine, _ transport.Class, frame []byte) {
			isSent = isSent || to == current && bytes.Contains(frame, fromOutdated.Command)
		}
		s.runUntil(s.now+recoveryTimeout, func() bool { return isSent })
		s.runFor(s.network.getLink(outdated, current).lastArrival[transport.ClassLive] - s.now + 200*time.Microsecond)
		addition := &regionAddition{faultInjector: s.faultInjector, requests: s.requests, publish: func(next *topology.World) {
			s.world, current.disk.world = next, next
			current.process.post(func() { current.process.engine.PublishWorld(next) })
		}}
		addition.publishRegion()
		fromCurrent := submitTransfer(current, s.sender, "added-2:1")
		s.runFor(5 * time.Second)
		if count := fromOutdated.Receiver.(*layoutRecorder).regionCount; count != 3 || fromOutdated.Result.Code != command.CodeOK {
			s.failRun("a call completed with code=%s at region_count=%d, expected ok at 3", fromOutdated.Result.Code, count)
		}
		if code := fromCurrent.Result.Code; code != command.CodeUnavailable {
			s.failRun("a transfer to the added region through an outdated leader has code=%s, expected unavailable", code)
		}
	}))
}
