package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"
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
	runSlowNodeCase(t, func(s *script) {
		s.network.cutLinks(s.machines[:1], s.machines[3:4], false)
		s.runFor(45 * time.Second)
		s.requireLostRoute(s.machines[0], s.machines[3])
	})
}
