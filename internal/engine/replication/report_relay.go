package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// relayDelay is the age of a node's latest report from which its probes also go through a third node.
const relayDelay = 2 * probeInterval

// reportRelay gets the reports that a replica awaits across a lost link. The third node forwards whole frames, header
// included, so it is only another network path: the handshake that fences an earlier run stays between the two ends.
// Those frames carry only probes and reports, and are no evidence that the link or the peer's clock is usable.
type reportRelay struct {
	host *Host
	// roundCount rotates the third nodes, because one may lack a link too.
	roundCount  int
	nextRoundAt time.Duration
}

// relayedFrame travels from source to a third node, and from there to destination. Each request gets one response on the same path.
type relayedFrame struct {
	source, destination topology.NodeID
	isResponse          bool
	frame               []byte
}

func (r relayedFrame) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(appendMessageHeader(buffer, kindRelayedFrame, 0), uint64(r.source), uint64(r.destination))
	return wire.AppendBytes(wire.AppendBool(buffer, r.isResponse), r.frame)
}

func readRelayedFrame(decoder *wire.Decoder) relayedFrame {
	return relayedFrame{topology.NodeID(decoder.ReadUvarint()), topology.NodeID(decoder.ReadUvarint()), decoder.ReadBool(), decoder.ReadBytes()}
}

// isBlockedOnReports excludes a leader, which must see a lost link as silence, and a replica that can vote without a report.
func (g *group) isBlockedOnReports() bool {
	return g.leader == 0 && g.host.now-g.election.leaderContactAt >= leaderTimeout && (g.quarantine.isActive || g.quarantine.isBelowFloor() || g.hasLostQuorum())
}

// tick sends one request for each silent node, with the probes of all shards.
func (r *reportRelay) tick() {
	h := r.host
	if !h.protocol.relaysReports || h.now < r.nextRoundAt {
		return
	}
	r.nextRoundAt = h.now + probeInterval
	probes, reachableNodes := map[topology.NodeID][]message{}, map[topology.NodeID]bool{}
	for _, g := range h.groups {
		if !g.isBlockedOnReports() {
			continue
		}
		for _, node := range g.reports.listProbedNodes() {
			if known, _ := h.world.FindNode(node); known == nil || node == h.config.Node {
				continue
			}
			if report := g.reports.byNode[node]; report == nil || h.now-report.probedAt > relayDelay {
				probes[node] = append(probes[node], g.reports.createProbe())
			} else if h.now-h.getPeer(node).heardAt <= relayDelay {
				reachableNodes[node] = true
			}
		}
	}
	if len(reachableNodes) == 0 {
		return
	}
	r.roundCount++
	via := h.getPeer(slices.Sorted(maps.Keys(reachableNodes))[r.roundCount%len(reachableNodes)])
	for _, node := range slices.Sorted(maps.Keys(probes)) {
		if node != via.node {
			r.sendFrame(via, h.getPeer(node), false, probes[node])
		}
	}
}

func (r *reportRelay) sendFrame(via, to *peer, isResponse bool, messages []message) {
	frame := r.host.newFrame(to, len(messages)*messageOverheadBytes)
	for _, outgoing := range messages {
		frame = outgoing.appendTo(frame)
	}
	via.send(relayedFrame{r.host.config.Node, to.node, isResponse, frame})
}

// deliver refuses a node that is not in the topology, as the transport does: a removed node must never be heard again.
func (r relayedFrame) deliver(host *Host, from *peer) {
	source, _ := host.world.FindNode(r.source)
	destination, _ := host.world.FindNode(r.destination)
	switch {
	case source == nil || destination == nil || r.source == host.config.Node:
	case r.destination == host.config.Node:
		host.relay.receiveFrame(from, r)
	case r.source == from.node:
		host.getPeer(r.destination).send(r)
	}
}

// receiveFrame answers a request even if it refuses its header, because the response continues the handshake.
func (r *reportRelay) receiveFrame(via *peer, relayed relayedFrame) {
	h := r.host
	source := h.getPeer(relayed.source)
	header, messages, isValid := h.decodePeerFrame(source, relayed.frame)
	if !isValid {
		return
	}
	var answers []message
	if h.acceptHeader(source, header) {
		for _, received := range messages {
			switch received := received.(type) {
			case *probe:
				if answer := received.createReport(h); answer != nil {
					answers = append(answers, answer)
				}
			case *report:
				received.deliver(h, source)
			}
		}
	}
	if !relayed.isResponse {
		r.sendFrame(via, source, true, answers)
	}
}
