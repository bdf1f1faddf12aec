package health

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// journal/fast-failover.md has the measurements behind these constants.
const (
	// IdleFrameInterval is the longest time between two frames to a peer of the cell.
	IdleFrameInterval = 50 * time.Millisecond
	// busyFrameInterval replaces it for busyDuration after two cycles with work within that time. It exceeds
	// the longest commit interval, so that a node with rounds sends no frame only to keep its promise.
	busyFrameInterval = 25 * time.Millisecond
	busyDuration      = 2 * IdleFrameInterval
	// workDuration is how long a call or a message keeps the cell's timeout short.
	workDuration = time.Second

	// A frame may be overdue by minStallMargin, and by half more than the usual lateness of that peer's frames. The lateness counts
	// from frameLatenessLead before a frame is due, so only a peer that sends more often than it promises has the least margin.
	minStallMargin    = 20 * time.Millisecond
	frameLatenessLead = 7 * time.Millisecond
	// The margin is at least jitterFactor times the usual lateness of this node's own cycles.
	jitterFactor = 3
	// A burst delays all nodes of a cell before any estimate of the usual lateness rises. So up to
	// maxBurstMargin, the margin is also at least jitterFactor times the recent lateness of this node's timers.
	maxBurstMargin = 45 * time.Millisecond
	// minSecondingSilence is the running time in which a node reads the frames that have arrived during a pause of its own.
	minSecondingSilence = 10 * time.Millisecond
	// MaxSilence bounds the timeout that results, and is the timeout of a cell without work.
	MaxSilence = 400 * time.Millisecond
	// MaxNeededPeerSilence is how long a node waits for a silent peer for which IsPeerNeeded holds.
	MaxNeededPeerSilence = 1500 * time.Millisecond
	// minPause is the lateness of a cycle from which none of the time since the previous one counts as a peer's silence.
	minPause = 20 * time.Millisecond

	// Each failover adds failoverPenalty to the margin, because the new leaders have a burst of work.
	// The sum falls by failoverPenalty in each penaltyDecayDuration, which bounds the rate of elections.
	failoverPenalty      = 75 * time.Millisecond
	penaltyDecayDuration = 3 * time.Second
)

// StallDetector finds the nodes of the cell that have stopped running, within tens of milliseconds.
//
// Each node states when its next frame is due. A node suspects a peer whose frame is overdue by a
// margin, and reports that. A suspicion has no effect until a majority of the cell shares it. That is
// a verdict, which lasts until the peer's next frame. A peer that sends no reports is never suspected.
type StallDetector struct {
	peers []peerLiveness
	// now is the monotonic time. runningTime excludes the time by which this node's cycles were late.
	now, runningTime time.Duration
	// resumedAt is the runningTime of the last cycle that was late by minSecondingSilence or more.
	resumedAt time.Duration
	// These are monotonic times.
	cycleDueAt, windowEndsAt, workedAt, busyUntil, penaltyEndsAt, backlogEndsAt time.Duration
	cycleLateness, timerLateness                                                jitterEstimate
	log                                                                         logWatch
	// suspectedNodes and stalledNodes are replaced on a change, and never modified.
	suspectedNodes, stalledNodes []topology.NodeID
}

type peerLiveness struct {
	node topology.NodeID
	// report is the latest. Its FrameInterval is zero before the first.
	report LivenessReport
	// receivedAt is the runningTime of the latest frame, and heardAt its monotonic time.
	receivedAt, heardAt time.Duration
	frameLateness       jitterEstimate
	pauses              pauseHistory
	// reportDueAt is the monotonic time by which this node must send its next report.
	reportDueAt time.Duration
	// Each of these is set until the peer's next frame.
	isSuspected, isStalled, hasRefused bool
	// isSuspicionRefuted is set if the latest frame arrived while another node suspected this peer, as it does across a cut link.
	isSuspicionRefuted bool
}

// SetPeers replaces the other nodes of the cell.
func (d *StallDetector) SetPeers(nodes []topology.NodeID) {
	peers := make([]peerLiveness, len(nodes))
	for index, node := range nodes {
		if peers[index].node = node; d.findPeer(node) != nil {
			peers[index] = *d.findPeer(node)
		}
	}
	d.peers = peers
	d.updateLists()
}

func (d *StallDetector) findPeer(node topology.NodeID) *peerLiveness {
	for index := range d.peers {
		if d.peers[index].node == node {
			return &d.peers[index]
		}
	}
	return nil
}

// Advance begins a cycle at the monotonic time now.
func (d *StallDetector) Advance(now time.Duration) {
	lateness := max(now-max(d.cycleDueAt, d.now), 0)
	if lateness < minPause {
		d.runningTime += now - d.now - lateness
	}
	if d.now = now; lateness >= minSecondingSilence {
		d.resumedAt = d.runningTime
	}
	d.observeQuorum(lateness)
	if d.cycleLateness.addSample(lateness); now < d.windowEndsAt {
		return
	}
	d.windowEndsAt = now + windowDuration
	d.cycleLateness.endWindow()
	d.timerLateness.endWindow()
	d.log.durations.endWindow()
	for index := range d.peers {
		d.peers[index].frameLateness.endWindow()
	}
}

// RecordTimerLateness takes the lateness of a timer that is due at a fixed rate. Unlike a report's, each cycle does not postpone it.
func (d *StallDetector) RecordTimerLateness(lateness time.Duration) {
	d.timerLateness.addSample(lateness)
}

// RecordWork records a call or a message. Only a cell with work has a short timeout.
func (d *StallDetector) RecordWork() {
	if d.now > d.workedAt && d.hasWorkedWithin(busyDuration) {
		d.busyUntil = d.now + busyDuration
	}
	d.workedAt = d.now
}

func (d *StallDetector) hasWorkedWithin(duration time.Duration) bool {
	return d.workedAt != 0 && d.now-d.workedAt < duration
}

// RecordFailover records that a verdict has moved a leadership.
func (d *StallDetector) RecordFailover() {
	d.penaltyEndsAt = max(d.penaltyEndsAt, d.now) + penaltyDecayDuration
}

// RecordFrame records any frame of a peer. It ends a suspicion and a verdict.
func (d *StallDetector) RecordFrame(from topology.NodeID) {
	peer := d.findPeer(from)
	if peer == nil {
		return
	}
	silence := d.runningTime - peer.receivedAt
	if peer.frameLateness.addSample(silence - peer.report.FrameInterval + frameLatenessLead); peer.report.FrameInterval == busyFrameInterval {
		peer.pauses.recordSilence(silence, d.now)
	}
	// A frame that is read just after a pause of this node may be older than a suspicion that was read before it.
	isRecent := d.runningTime-d.resumedAt >= minSecondingSilence
	peer.isSuspicionRefuted = (isRecent || peer.isSuspicionRefuted) && d.isSuspectedByPeer(from)
	if peer.receivedAt, peer.heardAt = d.runningTime, d.now; peer.isSuspected {
		peer.isSuspected, peer.isStalled, peer.hasRefused = false, false, false
		d.updateLists()
	}
}

// RecordRefusal suspects a peer that has refused a connection.
func (d *StallDetector) RecordRefusal(node topology.NodeID) {
	if peer := d.findPeer(node); peer != nil && peer.report.FrameInterval != 0 {
		peer.isSuspected, peer.hasRefused = true, true
		d.updateLists()
	}
}

// ReceiveReport records a peer's report, after RecordFrame.
func (d *StallDetector) ReceiveReport(from topology.NodeID, report LivenessReport) {
	if peer := d.findPeer(from); peer != nil {
		peer.report = report
	}
}

// UpdateSuspicions suspects each peer whose frame is overdue. It must follow all of a cycle's frames.
func (d *StallDetector) UpdateSuspicions() {
	for index := range d.peers {
		if peer := &d.peers[index]; peer.mayBecomeSuspected() && d.getTimeUntilSuspicion(peer) <= 0 {
			peer.isSuspected = true
			d.updateLists()
		}
	}
}

func (p *peerLiveness) mayBecomeSuspected() bool {
	return !p.isSuspected && p.report.FrameInterval != 0
}

// UpdateVerdicts calls onVerdict for each suspicion that a majority of the cell has come to share.
func (d *StallDetector) UpdateVerdicts(onVerdict func(node topology.NodeID, silence time.Duration)) {
	for _, node := range d.suspectedNodes {
		if peer := d.findPeer(node); !peer.isStalled && d.IsSuspectedByMajority(node) {
			peer.isStalled = true
			d.updateLists()
			onVerdict(node, d.runningTime-peer.receivedAt)
		}
	}
}

// IsSuspectedByMajority counts the current suspicions of node, which may be this node.
func (d *StallDetector) IsSuspectedByMajority(node topology.NodeID) bool {
	voteCount := 0
	for index := range d.peers {
		if peer := &d.peers[index]; peer.isSuspected && peer.node == node || peer.isSuspecting(node) {
			voteCount++
		}
	}
	return voteCount >= d.getQuorumSize()
}

func (d *StallDetector) getQuorumSize() int { return (len(d.peers)+1)/2 + 1 }

// updateLists follows a change of a peer's flags, and makes a change of the suspicions due for reporting.
func (d *StallDetector) updateLists() {
	previous := d.suspectedNodes
	d.suspectedNodes, d.stalledNodes = nil, nil
	for index := range d.peers {
		if peer := &d.peers[index]; peer.isSuspected {
			if d.suspectedNodes = append(d.suspectedNodes, peer.node); peer.isStalled {
				d.stalledNodes = append(d.stalledNodes, peer.node)
			}
		}
	}
	if !slices.Equal(previous, d.suspectedNodes) {
		for index := range d.peers {
			d.peers[index].reportDueAt = 0
		}
	}
}

// HasCellWork reports whether the short timeout applies.
func (d *StallDetector) HasCellWork() bool {
	for index := range d.peers {
		if peer := &d.peers[index]; d.hasWorkedWithin(workDuration) || peer.report.HasWork && d.runningTime-peer.receivedAt < workDuration {
			return true
		}
	}
	return false
}

func (d *StallDetector) getPenalty() time.Duration {
	return max(d.penaltyEndsAt-d.now, 0) / (penaltyDecayDuration / failoverPenalty)
}

func (d *StallDetector) getTimeUntilSuspicion(peer *peerLiveness) time.Duration {
	silence := d.runningTime - peer.receivedAt
	if !d.HasCellWork() {
		return MaxSilence - silence
	}
	minTimeout := max(peer.report.FrameInterval+minStallMargin+d.getPenalty(), peer.pauses.getMinTimeout(d.now))
	margin := max(minStallMargin+peer.frameLateness.value*3/2, jitterFactor*d.cycleLateness.value, min(jitterFactor*d.timerLateness.getRecentMaximum(), maxBurstMargin))
	remaining := min(max(peer.report.FrameInterval+margin+d.getPenalty(), minTimeout), MaxSilence) - silence
	// A starved node's running time is slow and its margin wide. So it seconds the suspicion of a node that has waited for its whole timeout.
	if !peer.isSuspicionRefuted && d.isSuspectedByPeer(peer.node) {
		return min(remaining, max(peer.heardAt+minTimeout-d.now, minSecondingSilence-min(silence, d.runningTime-d.resumedAt)))
	}
	return remaining
}

func (d *StallDetector) isSuspectedByPeer(node topology.NodeID) bool {
	for index := range d.peers {
		if d.peers[index].isSuspecting(node) {
			return true
		}
	}
	return false
}

func (p *peerLiveness) isSuspecting(node topology.NodeID) bool {
	return !p.isSuspected && slices.Contains(p.report.SuspectedNodes, node)
}

// IsReportDue reports whether this cycle must send node a frame.
func (d *StallDetector) IsReportDue(node topology.NodeID) bool {
	peer := d.findPeer(node)
	return peer != nil && d.now >= peer.reportDueAt
}

// TakeReport returns the report for a frame that leaves now. It returns false if node is not a peer.
func (d *StallDetector) TakeReport(node topology.NodeID) (LivenessReport, bool) {
	peer := d.findPeer(node)
	if peer == nil {
		return LivenessReport{}, false
	}
	report := LivenessReport{FrameInterval: IdleFrameInterval, HasWork: d.hasWorkedWithin(workDuration), WriteDuration: d.log.getDuration(d.runningTime), SuspectedNodes: d.suspectedNodes}
	if d.now < d.busyUntil && !peer.isSuspected {
		report.FrameInterval = busyFrameInterval
	}
	peer.reportDueAt = d.now + report.FrameInterval
	return report, true
}

// EndCycle sets the time of the next report or suspicion.
func (d *StallDetector) EndCycle() {
	d.cycleDueAt = d.now + IdleFrameInterval
	for index := range d.peers {
		peer := &d.peers[index]
		if d.cycleDueAt = min(d.cycleDueAt, peer.reportDueAt); peer.mayBecomeSuspected() {
			d.cycleDueAt = min(d.cycleDueAt, d.now+d.getTimeUntilSuspicion(peer))
		}
	}
}

// GetNextDeadline returns the monotonic time by which the next cycle must start, as of EndCycle.
func (d *StallDetector) GetNextDeadline() time.Duration { return d.cycleDueAt }

// IsPeerNeeded reports whether so many other peers are stalled or down that every majority has both this node and node.
// If that goes silent, no other node can serve instead, and waiting costs less than an election and the clients' retries.
func (d *StallDetector) IsPeerNeeded(node topology.NodeID) bool {
	runningCount, isRunning := 1, false
	for index := range d.peers {
		if peer := &d.peers[index]; !peer.isStalled && !peer.hasRefused {
			runningCount, isRunning = runningCount+1, isRunning || peer.node == node
		}
	}
	return isRunning && runningCount == d.getQuorumSize()
}

// IsSuspected reports whether this node suspects node, with or without a verdict.
func (d *StallDetector) IsSuspected(node topology.NodeID) bool {
	return slices.Contains(d.suspectedNodes, node)
}

// ListStalledNodes returns the peers that have a verdict. The result never changes, and the caller must not modify it.
func (d *StallDetector) ListStalledNodes() []topology.NodeID { return d.stalledNodes }
