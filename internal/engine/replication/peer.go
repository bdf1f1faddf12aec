package replication

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

const (
	// frameSizeBytes is the size at which a frame is closed and another begins.
	frameSizeBytes = 1 << 20
	// decodeWarningInterval limits the log lines about one peer's invalid frames.
	decodeWarningInterval = 10 * time.Second
)

// peer is the session with another node.
//
// Quarantine needs a fence: once a node has answered a restarted peer, it must
// ignore that peer's earlier run, whose frames may still be in the network.
// Incarnations are random and so have no order. Instead, a node accepts a new
// incarnation only from a frame that echoes one of its current challenges, and then
// renews them, so that no earlier run can have seen one.
type peer struct {
	node topology.NodeID
	// incarnation is the peer's accepted run, or zero before the handshake.
	incarnation uint64
	challenges  challenges
	// hasEnded means that a connection was reset or refused after the peer's last frame.
	hasEnded bool
	// heardAt is the time of the peer's last frame, or that at which the session was created.
	heardAt time.Duration

	// outgoing is emptied at the latest on the next tick.
	outgoing          []message
	outgoingDataBytes int
	isFrameDue        bool
	// livenessReport is the buffer of the one in outgoing.
	livenessReport livenessReport
	// A read acknowledgement leaves with the responses of the cycle's log batch,
	// or at the end of the cycle if there are none.
	hasReadAcknowledgement bool

	// avoidsLeadingAt is the last time that the peer was loading a replica, had a slow disk or was not healthy.
	avoidsLeadingAt time.Duration
	lastWarningAt   time.Duration
}

func (h *Host) getPeer(node topology.NodeID) *peer {
	existing := h.peersByNode[node]
	if existing == nil {
		existing = &peer{node: node, heardAt: h.now}
		existing.challenges.renew(h.config.Random.Uint64())
		h.peersByNode[node] = existing
		h.peers = append(h.peers, existing)
	}
	return existing
}

// selectCellPeers keeps the number of nodes whose delays are compared at the cell's size. A departing node
// has the position of a node that this one has never heard from, such as its successor.
func (h *Host) selectCellPeers() {
	h.cellPeers, h.unselectedPeers = nil, nil
	if _, cell := h.world.FindNode(h.config.Node); cell != nil {
		h.clock.SetCellSize(len(cell.Nodes))
		for _, node := range cell.ListPeers() {
			if node.ID != h.config.Node {
				h.cellPeers = append(h.cellPeers, h.getPeer(node.ID))
			}
		}
		for len(h.cellPeers) >= len(cell.Nodes) {
			index := slices.IndexFunc(h.cellPeers, func(candidate *peer) bool { return candidate.incarnation == 0 })
			if index < 0 {
				index = len(h.cellPeers) - 1
			}
			h.unselectedPeers = append(h.unselectedPeers, h.cellPeers[index])
			h.cellPeers = slices.Delete(h.cellPeers, index, index+1)
		}
	}
	var nodes, unselectedNodes []topology.NodeID
	for _, selected := range h.cellPeers {
		nodes = append(nodes, selected.node)
	}
	for _, unselected := range h.unselectedPeers {
		unselectedNodes = append(unselectedNodes, unselected.node)
	}
	h.clock.SetPeers(slices.Concat(nodes, unselectedNodes))
	h.comparison.SetPeers(nodes, unselectedNodes...)
	if h.protocol.hasFastFailover {
		h.stalls.SetPeers(nodes)
	}
	h.selectRequiredClocks()
}

// selectRequiredClocks makes a majority of the voters enough to measure the time, as it is to commit.
// A node that votes in no shard may not know the voters, and requires the cell's nodes instead.
func (h *Host) selectRequiredClocks() {
	isVoter := func(node topology.NodeID) bool {
		return slices.ContainsFunc(h.groups, func(g *group) bool {
			return findReplica(g.data.Configuration.Voters, node) != 0 || findReplica(g.data.Configuration.Outgoing, node) != 0
		})
	}
	if isVoter(h.config.Node) {
		h.clock.SelectRequiredPeers(isVoter)
	} else {
		h.clock.SelectRequiredPeers(func(node topology.NodeID) bool { return !h.world.IsDeparting(node) })
	}
}

// send queues a message for the current cycle's frame.
func (p *peer) send(outgoing message) {
	p.sendLater(outgoing)
	p.isFrameDue = true
}

// sendLater queues a message for the next frame, whatever causes that.
func (p *peer) sendLater(outgoing message) {
	p.outgoing = append(p.outgoing, outgoing)
	if raft, isRaft := outgoing.(raftMessage); isRaft {
		p.outgoingDataBytes += replicastore.SumDataBytes(raft.GetEntries())
	}
}

func (p *peer) clearOutgoing() {
	clear(p.outgoing)
	p.outgoing, p.outgoingDataBytes, p.hasReadAcknowledgement = p.outgoing[:0], 0, false
}

// tickPeers sends the messages that were deferred, and a clock sample to each
// node of the cell. While a shard moves, it also keeps the sessions between
// the two cells current, because a handshake would cost an election its votes.
func (h *Host) tickPeers() {
	for _, peer := range h.peers {
		peer.isFrameDue = peer.isFrameDue || len(peer.outgoing) > 0
	}
	for _, peer := range slices.Concat(h.cellPeers, h.unselectedPeers) {
		peer.isFrameDue = true
		h.reportHeldStep(peer)
	}
	for _, group := range h.groups {
		if current := group.data.Configuration; current.IsJoint() || len(current.Learners) > 0 {
			for _, node := range replicastore.ListNodes(current.ListMembers()) {
				if node != h.config.Node {
					h.getPeer(node).isFrameDue = true
				}
			}
		}
	}
}

func (h *Host) newFrame(to *peer, capacityBytes int) []byte {
	return frameHeader{
		senderIncarnation:   h.incarnation,
		receiverIncarnation: to.incarnation,
		challenge:           to.challenges.getChallenge(h.monotonic),
		echoedChallenge:     to.challenges.getEcho(h.monotonic),
		wall:                h.clock.GetSteadyTime(),
		avoidsLeading:       h.isRecovering() || h.logWriter.lastWriteDuration >= slowDiskTimeout || h.getAdvertisedCondition() != health.Healthy || h.mustDeclineShardsFrom(to),
	}.appendTo(make([]byte, 0, frameHeaderSizeBytes+capacityBytes))
}

// sendBulk sends a message with dataBytes of payload at once, in a frame that delays no other.
func (h *Host) sendBulk(to topology.NodeID, dataBytes int, outgoing message) {
	h.counters.bulkBytes += uint64(dataBytes)
	h.config.Send(to, true, outgoing.appendTo(h.newFrame(h.getPeer(to), dataBytes+dataBytes/16+4*messageOverheadBytes)))
}

func (h *Host) sendFrames() {
	for _, peer := range h.peers {
		if peer.isFrameDue || peer.hasReadAcknowledgement && !h.logWriter.holdsResponse(peer) {
			h.sendOutgoing(peer)
		}
	}
}

func (h *Host) sendOutgoing(to *peer) {
	h.prependLivenessReport(to)
	h.encodeOutgoing(to, func(frame []byte) { h.config.Send(to.node, false, frame) })
}

// encodeOutgoing empties the peer's queue into at least one frame.
func (h *Host) encodeOutgoing(to *peer, onFrame func([]byte)) {
	if to.incarnation == 0 {
		to.clearOutgoing()
	}
	capacityBytes := min(to.outgoingDataBytes, 2*frameSizeBytes) + len(to.outgoing)*messageOverheadBytes
	h.comparison.RecordSentEntries(to.node, to.outgoingDataBytes)
	frame := h.newFrame(to, capacityBytes)
	for _, outgoing := range to.outgoing {
		if len(frame) >= frameSizeBytes {
			onFrame(frame)
			frame = h.newFrame(to, capacityBytes)
		}
		frame = outgoing.appendTo(frame)
	}
	onFrame(frame)
	to.clearOutgoing()
	to.isFrameDue = false
}

// Receive takes ownership of a frame that another Host passed to Send.
func (h *Host) Receive(from topology.NodeID, frame []byte) {
	if h.hasFailed || from == h.config.Node {
		return
	}
	peer := h.getPeer(from)
	header, messages, isValid := h.decodePeerFrame(peer, frame)
	if !isValid {
		return
	}
	// An accepted run renews the challenges, so the echo is measured first.
	maxAge, isEchoValid := peer.challenges.measureEcho(header.echoedChallenge, h.monotonic)
	isAccepted := h.acceptHeader(peer, header)
	if isEchoValid {
		h.clock.AddSample(from, header.wall, maxAge)
	}
	if !isAccepted {
		return
	}
	h.recordPeerFrame(from)
	peer.hasEnded, peer.heardAt = false, h.now
	h.comparison.RecordReceivedFrame(from, h.clock.GetSteadyTime().Sub(header.wall), len(frame))
	if header.avoidsLeading {
		peer.avoidsLeadingAt = h.now
	}
	for _, received := range messages {
		received.deliver(h, peer)
	}
}

func (h *Host) decodePeerFrame(from *peer, frame []byte) (header frameHeader, messages []message, isValid bool) {
	header, messages, err := decodeFrame(frame)
	if err != nil && h.now-from.lastWarningAt >= decodeWarningInterval {
		from.lastWarningAt = h.now
		h.logger.Warn("dropping an invalid replication frame", "peer", from.node, "error", err)
	}
	return header, messages, err == nil
}

// acceptHeader advances the handshake, and reports whether the frame is from the peer's current run to this one.
func (h *Host) acceptHeader(from *peer, header frameHeader) bool {
	from.challenges.received, from.challenges.receivedAt = header.challenge, h.monotonic
	if header.senderIncarnation != from.incarnation {
		from.isFrameDue = true
		if _, isEchoValid := from.challenges.measureEcho(header.echoedChallenge, h.monotonic); !isEchoValid {
			return false
		}
		from.incarnation = header.senderIncarnation
		from.challenges.renew(h.config.Random.Uint64())
		from.clearOutgoing()
		h.comparison.RecordPeerRestart(from.node)
		h.clock.ForgetPeer(from.node)
		if slices.Contains(h.unselectedPeers, from) {
			h.selectCellPeers()
		}
		for _, group := range h.groups {
			group.onPeerRestart(from.node)
		}
		h.transfers.ForgetPeer(from.node)
	}
	isForThisRun := header.receiverIncarnation == h.incarnation
	from.isFrameDue = from.isFrameDue || !isForThisRun
	return isForThisRun
}

// OnConnectionReset reports that the connection to node was reset or refused.
// That usually means that its process has ended, so the election for the
// shards that it led starts without a timeout.
func (h *Host) OnConnectionReset(node topology.NodeID) {
	h.stalls.RecordRefusal(node)
	if known := h.peersByNode[node]; known != nil {
		known.hasEnded = true
	}
	for _, group := range h.groups {
		group.onPeerLoss(node)
	}
	h.repair.OnPeerLoss(node)
}
