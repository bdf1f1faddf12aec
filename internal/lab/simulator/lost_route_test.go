package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

func (s *script) listLostRoutes(member *machine) []uint32 {
	return member.process.engine.GetStatus().GetLostRouteNodeIds()
}

// requireLostRoute does nothing in a world with gateways, where a node does not need a route to each remote node.
func (s *script) requireLostRoute(from, to *machine) {
	if lost := s.listLostRoutes(from); s.maxDirectNodeCount == 0 && !slices.Equal(lost, []uint32{uint32(to.id)}) {
		s.failRun("node=%d reports lost routes to %v; expected node=%d", from.id, lost, to.id)
	}
}

func TestLostRouteBetweenTwoNodesIsBypassedAndReported(t *testing.T) {
	t.Parallel()
	for _, isOneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("one way ", isOneWay), func(t *testing.T) {
			t.Parallel()
			runSlowNodeCase(t, func(s *script) {
				entry, remote := s.findLeader(s.shard), s.findLeader(s.getShard(s.receiver))
				listingID := s.requireWrite(s.receiver, `create_listing{item{asset:"ore" quantity:1} currency:"gold" auction{starting_bid:10} duration_ms:600000}`).Id
				beginRemoteWrite := func() *firstAttempt {
					return s.beginAttempt(write{request: s.newRequest(s.receiver, transferFormat, s.sender, 1), entry: entry, acceptsRefusal: true})
				}
				heal := s.network.cutLinks([]*machine{entry}, []*machine{remote}, isOneWay)
				beginRemoteWrite()
				s.runFor(3 * time.Second)
				for amount := 10; amount < 30; amount++ {
					forwarded := beginRemoteWrite()
					bid := s.beginAttempt(write{request: s.newRequest(s.sender, `bid{listing_id:%d currency:"gold" amount:%d}`, listingID, amount), entry: entry, wait: 2 * time.Second})
					s.requireOutcome(forwarded, outcomeOK, "")
					s.requireLatency(forwarded, 0, time.Second)
					s.requireOutcome(bid, outcomeOK, "")
					s.runFor(500 * time.Millisecond)
				}
				s.requireLostRoute(entry, remote)
				heal()
				s.runFor(5 * time.Second)
				for _, member := range s.machines {
					if lost := s.listLostRoutes(member); len(lost) > 0 {
						s.failRun("node=%d reports lost routes to %v after the heal", member.id, lost)
					}
				}
			})
		})
	}
}

func TestLostRouteWithoutTrafficIsReported(t *testing.T) {
	t.Parallel()
	runSlowNodeCase(t, func(s *script) {
		s.network.cutLinks(s.machines[:1], s.machines[3:4], false)
		s.runFor(45 * time.Second)
		s.requireLostRoute(s.machines[0], s.machines[3])
	})
}

func TestSenderLeavesAGatewayWhoseCellIsDown(t *testing.T) {
	t.Parallel()
	runLargeWorld(t, 2, 12, func(w *largeWorld) {
		// The survivor of a cell is the gateway of one node of the other region.
		cell := w.world.FindShardCell(topology.NewShardID(1, 0))
		var heals []func()
		for _, member := range w.machines {
			if member.id == cell.Nodes[1].ID || member.id == cell.Nodes[2].ID {
				heals = append(heals, w.killNode(member))
			}
		}
		w.runFor(3 * time.Second)
		healthyShard := slices.IndexFunc(w.players[1], func(player string) bool { return !slices.Contains(cell.Shards, w.getShard(player)) })
		for _, entry := range w.machines[:12] {
			request := w.newRequest(w.players[1][healthyShard], `mint{reason:"loot" amounts{asset:"gold" quantity:1}}`)
			w.requireOutcome(w.beginAttempt(write{request: request, entry: entry, acceptsRefusal: true}), outcomeOK, "")
		}
		for _, heal := range heals {
			heal()
		}
	})
}

func TestSenderLeavesAGatewayWhoseCellHasLostItsRegion(t *testing.T) {
	t.Parallel()
	runLargeWorld(t, 2, 12, func(w *largeWorld) {
		senders, lostCell, others := w.machines[:12], w.machines[12:15], w.machines[15:]
		heal := w.network.cutLinks(lostCell, others, false)
		seller := slices.IndexFunc(w.players[1], func(player string) bool { return slices.Contains(others, w.findLeader(w.getShard(player))) })
		completedCount := 0
		for index := range senders {
			w.writeAtLeader(topology.NewShardID(0, index), func(*sunreachv1.WriteResponse) { completedCount++ },
				`buy{listing_id:%d quantity:1 currency:"gold" max_unit_price:1}`, w.listings[1][seller])
		}
		if w.runFor(10 * time.Second); completedCount != len(senders) {
			w.failRun("%d of %d purchases from a cell that serves have completed", completedCount, len(senders))
		}
		heal()
	})
}

func TestMessagesTakeAnAlternateRouteAndABypassTogether(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isRestarted), func(t *testing.T) {
			t.Parallel()
			runLargeWorld(t, 3, 3, func(w *largeWorld) {
				sources, destinations, others := w.machines[:3], w.machines[3:6], w.machines[6:]
				// Every source node is disconnected, so none gives up its shards. The first one's
				// alternate route is a peer that reaches only a destination node that leads no shard.
				heals := []func(){w.network.cutLinks(destinations[2:], others, false), w.network.cutLinks(sources[1:], others, false)}
				w.runFor(5 * time.Second)
				heals = append(heals, w.network.cutLinks(sources[:1], destinations, false), w.network.cutLinks(sources[1:], destinations[:2], false))
				if isRestarted { // The nodes then need the destination's receipts.
					for _, member := range sources {
						w.killNode(member)()
					}
				}
				w.runFor(10 * time.Second)
				startedCount, completedCount := 0, 0
				for index := range sources {
					if buyer := topology.NewShardID(0, index); w.findLeader(buyer) == sources[0] {
						startedCount++
						w.beginBuy(buyer, topology.NewShardID(1, index), func(*sunreachv1.WriteResponse) { completedCount++ })
					}
				}
				if w.runFor(15 * time.Second); startedCount == 0 || completedCount != startedCount {
					w.failRun("%d of %d purchases have completed; expected all, and at least one", completedCount, startedCount)
				}
				for _, heal := range heals {
					heal()
				}
			})
		})
	}
}
