package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// A node whose machine or network is slow, but that misses no timeout, would
// delay every shard that it leads. As a follower it delays nothing, because the
// other nodes form a quorum. So the nodes of a cell compare their round trips
// to a quorum, and the outlier gives up its leaderships (journal/slow-nodes.md).
const (
	// delayWindow is the period over which the delays of frames are averaged.
	delayWindow = 500 * time.Millisecond
	// slowRoundTripMargin is how far a slow node's round trip exceeds 1.5 times a peer's.
	slowRoundTripMargin = 3 * time.Millisecond
	// slowWindowCount consecutive windows make a node slow. One stall affects at most three.
	slowWindowCount = 4
	// slowDuration is how long a node then stays slow. Without its leaderships it
	// has less work, and may measure as fast at once.
	slowDuration = 30 * time.Second
)

// peerPath measures the frames between this node and one peer. A delay runs from
// the sender's cycle to the receiver's, and includes the offset of their clocks,
// which cancels in the sum of both directions.
type peerPath struct {
	// The current window's totals.
	delaySum                             time.Duration
	frameCount, receivedBytes, sentBytes int
	// report is the peer's latest.
	report     delayReport
	reportedAt time.Duration
}

func (p *peerPath) addReceivedFrame(delay time.Duration, sizeBytes int) {
	p.delaySum += delay
	p.frameCount++
	p.receivedBytes += sizeBytes
}

// delayReport is the result of a node's last window, for one peer.
type delayReport struct {
	// inboundDelay is the mean delay of that peer's frames.
	inboundDelay time.Duration
	// quorumRoundTrip is zero if it is not known.
	quorumRoundTrip time.Duration
}

func (r delayReport) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(appendMessageHeader(buffer, kindDelayReport, 0), uint64(r.inboundDelay))
	return appendUvarints(buffer, uint64(r.quorumRoundTrip))
}

func readDelayReport(decoder *wire.Decoder) delayReport {
	return delayReport{inboundDelay: time.Duration(decoder.ReadUint64()), quorumRoundTrip: time.Duration(decoder.ReadUvarint())}
}

func (r delayReport) deliver(host *Host, from *peer) {
	from.path.report, from.path.reportedAt = r, host.now
}

// slowness is a node's comparison of itself with its cell.
type slowness struct {
	windowEndsAt, slowUntil time.Duration
	// outlierCount is the number of consecutive windows in which isOutlier held.
	outlierCount int
}

func (h *Host) isSlow() bool { return h.now < h.slowness.slowUntil }

func (h *Host) tickSlowness() {
	state := &h.slowness
	if h.now < state.windowEndsAt {
		return
	}
	state.windowEndsAt = h.now + delayWindow
	roundTrip := h.computeQuorumRoundTrip()
	if state.outlierCount++; !h.isOutlier(roundTrip) {
		state.outlierCount = 0
	}
	if state.outlierCount >= slowWindowCount {
		if !h.isSlow() {
			h.logger.Warn("this node is slower than its peers, and gives up its leaderships", "quorum_round_trip", roundTrip.String())
		}
		state.slowUntil = h.now + slowDuration
	}
	for _, peer := range h.cellPeers {
		if path := &peer.path; path.frameCount > 0 {
			peer.sendLater(delayReport{path.getMeanDelay(), roundTrip})
		}
		peer.path = peerPath{report: peer.path.report, reportedAt: peer.path.reportedAt}
	}
}

func (p *peerPath) getMeanDelay() time.Duration { return p.delaySum / time.Duration(p.frameCount) }

func (p *peerPath) isMeasured(now time.Duration) bool {
	return p.frameCount > 0 && now-p.reportedAt < 2*delayWindow
}

// computeQuorumRoundTrip returns zero if too few peers are measured.
func (h *Host) computeQuorumRoundTrip() time.Duration {
	var roundTrips []time.Duration
	for _, peer := range h.cellPeers {
		if path := &peer.path; path.isMeasured(h.now) {
			roundTrips = append(roundTrips, max(1, path.getMeanDelay()+path.report.inboundDelay))
		}
	}
	quorumPeerCount := (len(h.cellPeers) + 1) / 2
	if quorumPeerCount == 0 || len(roundTrips) < quorumPeerCount {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[quorumPeerCount-1]
}

// isOutlier reports whether the peers would lead this node's shards better.
// They would not if one of them avoids leading already, or if this node sends
// most of the cell's entries: then the load is the cause, and would move too.
func (h *Host) isOutlier(roundTrip time.Duration) bool {
	hasFasterPeer, receivedBytes, sentBytes := false, 0, 0
	for _, peer := range h.cellPeers {
		path := &peer.path
		if !path.isMeasured(h.now) || h.now-peer.avoidsLeadingAt < delayWindow {
			return false
		}
		peerRoundTrip := path.report.quorumRoundTrip
		hasFasterPeer = hasFasterPeer || peerRoundTrip != 0 && roundTrip > peerRoundTrip*3/2+slowRoundTripMargin
		receivedBytes, sentBytes = receivedBytes+path.receivedBytes, max(sentBytes, path.sentBytes)
	}
	return hasFasterPeer && sentBytes <= receivedBytes
}
