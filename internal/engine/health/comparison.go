package health

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// A node that is slow, loses packets or pauses, but misses no timeout, delays every
// shard that it leads. As a follower it delays nothing, because the other nodes form a
// quorum. Its fault shows on all of its paths, and on only one path of each peer. So
// the nodes of a cell compare their best paths to a quorum (journal/slow-nodes.md).
const (
	windowDuration = 250 * time.Millisecond
	// reportTimeout is long, because a report waits in the queue whose delay it measures.
	reportTimeout = 3 * time.Second
	// silentWindowCount exceeds the windows that a new path needs for its first report.
	silentWindowCount = 4
	// transferDelay covers the windows and reports in which the end of a transfer still shows.
	transferDelay = 4 * windowDuration

	// A window is slow if the round trip exceeds 1.5 times a peer's by slowMargin, and
	// counts twice from severeMargin. Any other window lowers the count by one. One
	// delayed burst of frames affects two windows.
	slowMargin      = 8 * time.Millisecond
	severeMargin    = 60 * time.Millisecond
	slowWindowCount = 6
	// From this excess, a leadership transfer's own messages may not arrive in time.
	congestedMargin = 200 * time.Millisecond

	// A stall is a delay that rises by at least minStall and falls again: a
	// retransmission or a pause. A path's stalls are summed, and the sum loses
	// 1/stallDecayDivisor in each window, which halves it in 8 s.
	minStall          = 100 * time.Millisecond
	maxStall          = 600 * time.Millisecond
	maxStallSum       = 3 * time.Second
	stallDecayDivisor = 48
	// maxCoveredStall replaces maxStall for a pause that a verdict covers. Such a pause costs
	// little, and a backoff for each would leave a cell's shards on one node.
	maxCoveredStall = 100 * time.Millisecond
	// A node stalls if its sum is at least stallLimit and stallFactor times a peer's,
	// for stallWindowCount windows, in which a stall of the whole cell is reported.
	// One pause that starts no election is below the limit.
	stallLimit       = 350 * time.Millisecond
	stallFactor      = 3
	stallWindowCount = 3
	// stallTimeout ends the condition although the sum is still high.
	stallTimeout = 5 * time.Second

	// Without its leaderships a node has less work, and may measure as healthy at once.
	// The backoff doubles if a fault returns within maxBackoff of the previous one's end.
	minBackoff = 15 * time.Second
	maxBackoff = 4 * time.Minute
	// A surge makes a sound node slow. So the backoff ends once the cell's load is below maxLoadAfterSurge
	// of what it was during the fault. The load is an average over about loadWindowCount windows.
	maxLoadAfterSurge = 0.75
	loadWindowCount   = 8
	// Below minSurgeLoad, about 2,000 writes/s, much of the load is heartbeats, which depend on who leads.
	minSurgeLoad = 64 << 10
)

// Condition says how fit a node is to lead. A greater one is worse. The values are part of the wire format.
type Condition uint8

// The conditions.
const (
	Healthy Condition = iota
	// Recovering follows a worse condition, for the backoff.
	Recovering
	// Slow means that the node's round trips exceed its peers'.
	Slow
	// Stalling means that the node pauses or loses packets.
	Stalling
	// Disconnected means that the node cannot reach a region that its peers can.
	Disconnected
)

// String returns the name that `status` shows.
func (c Condition) String() string {
	return [...]string{"healthy", "recovering", "slow", "stalling", "disconnected"}[min(c, Disconnected)]
}

// IsImpaired reports whether the node has a fault now.
func (c Condition) IsImpaired() bool { return c > Recovering }

// Report is the result of a node's last window, for one peer.
type Report struct {
	// InboundDelay is the mean delay of that peer's frames. It includes the offset
	// of the two clocks, which cancels in the sum of both directions.
	InboundDelay time.Duration
	// QuorumRoundTrip is zero if it is not known.
	QuorumRoundTrip time.Duration
	Condition       Condition
	// InboundStalls is the sum for that peer's frames, and QuorumStalls that of the path that completes a quorum.
	InboundStalls, QuorumStalls time.Duration
}

// window has the frames of one peer in one window.
type window struct {
	delaySum, minDelay, maxDelay         time.Duration
	frameCount, receivedBytes, sentBytes int
	// pause is the longest time for which this node did not run.
	pause time.Duration
	// isCovered is set by CoverStall.
	isCovered bool
}

func (w *window) getMeanDelay() time.Duration { return w.delaySum / time.Duration(w.frameCount) }

// path measures the frames between this node and one peer.
type path struct {
	node    topology.NodeID
	current window
	// earlier has the last two windows with frames, oldest first.
	earlier       [2]window
	inboundStalls time.Duration
	report        Report
	reportedAt    time.Duration
	// roundTrip is zero unless the last window was measured.
	roundTrip time.Duration
	// unmeasuredCount is the number of windows since the last one with a roundTrip.
	unmeasuredCount int
	starvation      peerStarvation
}

// getStalls takes the worse direction, because one pause can show in both.
func (p *path) getStalls() time.Duration { return max(p.inboundStalls, p.report.InboundStalls) }

func (p *path) measureWindow(now time.Duration) {
	p.inboundStalls -= p.inboundStalls / stallDecayDivisor
	p.unmeasuredCount++
	if p.roundTrip = 0; p.current.frameCount == 0 {
		return
	}
	// A clock step or a new constant delay moves the minimum on one side too.
	stall := max(p.earlier[1].maxDelay-max(p.earlier[0].minDelay, p.current.minDelay), p.earlier[1].pause)
	if p.earlier[1].isCovered {
		stall = min(stall, maxCoveredStall)
	}
	if stall >= minStall && p.earlier[0].frameCount > 0 {
		p.inboundStalls = min(p.inboundStalls+min(stall, maxStall), maxStallSum)
	}
	p.earlier = [2]window{p.earlier[1], p.current}
	if p.reportedAt != 0 && now-p.reportedAt < reportTimeout {
		p.roundTrip, p.unmeasuredCount = max(1, p.current.getMeanDelay()+p.report.InboundDelay), 0
	}
}

// Comparison finds this node's Condition by comparing it with the others of its cell.
type Comparison struct {
	paths []path
	// reportedPaths has paths as its prefix, and then those of the peers that only receive reports.
	reportedPaths []path
	windowEndsAt  time.Duration
	// The results of the last window.
	quorumRoundTrip, quorumStalls, excess time.Duration
	slowCount, stallCount                 int
	// windowWriteDelay is the part of quorumRoundTrip that is due to this node's disk.
	windowWriteDelay time.Duration
	// transferStalls is the part of quorumStalls that was added during a transfer, and stalledAt the time of any other latest rise.
	transferStalls, stalledAt time.Duration

	// writeDelay is the part of the latest log write that the node's frames do not show. maxWriteDelay
	// is the longest of this window, and writeStalls sums those as a path's inboundStalls does its delays.
	writeDelay, maxWriteDelay, writeStalls time.Duration
	// pendingWriteDelay is the same part of the write in progress.
	pendingWriteDelay time.Duration

	starvation                 starvation
	isDisconnected, isResuming bool
	// transferEndsAt is transferDelay after the latest RecordTransfer.
	transferEndsAt time.Duration
	condition      Condition
	// backoff has run since impairedAt, the last window with a fault.
	backoff, impairedAt time.Duration
	// isRepeated is set if the latest fault began within maxBackoff of another. The node may then measure as sound only because its load has moved.
	isRepeated bool
	// load is the cell's log volume in bytes per window, whichever nodes lead. faultLoad is its maximum while the latest fault was Slow.
	load, faultLoad float64
}

// SetPeers replaces the other nodes of the cell. The unselectedNodes are not compared with this one,
// but receive reports, because they may have selected it.
func (c *Comparison) SetPeers(nodes []topology.NodeID, unselectedNodes ...topology.NodeID) {
	paths := make([]path, len(nodes)+len(unselectedNodes))
	for index, node := range slices.Concat(nodes, unselectedNodes) {
		if paths[index].node = node; c.findPath(node) != nil {
			paths[index] = *c.findPath(node)
		}
	}
	c.paths, c.reportedPaths = paths[:len(nodes)], paths
}

func (c *Comparison) findPath(node topology.NodeID) *path { return findNodePath(c.paths, node) }

func findNodePath(paths []path, node topology.NodeID) *path {
	for index := range paths {
		if paths[index].node == node {
			return &paths[index]
		}
	}
	return nil
}

// RecordReceivedFrame adds a frame whose delay runs from the sender's cycle to this node's, by their two clocks.
func (c *Comparison) RecordReceivedFrame(from topology.NodeID, delay time.Duration, sizeBytes int) {
	found := findNodePath(c.reportedPaths, from)
	if found == nil {
		return
	}
	current := &found.current
	if current.frameCount == 0 {
		current.minDelay, current.maxDelay = delay, delay
	}
	current.minDelay, current.maxDelay = min(current.minDelay, delay), max(current.maxDelay, delay)
	current.delaySum += delay
	current.frameCount++
	current.receivedBytes += sizeBytes
}

// RecordPeerRestart keeps the frames of node's previous process out of the next report, because that process had another steady clock.
func (c *Comparison) RecordPeerRestart(node topology.NodeID) {
	if found := findNodePath(c.reportedPaths, node); found != nil {
		found.current.delaySum, found.current.frameCount = 0, 0
	}
}

// RecordPause adds a time for which this node did not run. Its frames do not always
// show that, because none are on their way while the whole cell is paused.
func (c *Comparison) RecordPause(duration time.Duration) {
	for index := range c.paths {
		c.paths[index].current.pause = max(c.paths[index].current.pause, duration)
	}
}

// CoverStall says that the path to node has just resumed after a pause of either end, which a StallDetector was timing.
func (c *Comparison) CoverStall(node topology.NodeID) {
	if found := c.findPath(node); found != nil {
		found.current.isCovered = true
	}
}

// SetWriteDelay records the part of a log write that the node's frames do not show. It lengthens
// this node's round trips, and no peer's, and a long one is a stall.
func (c *Comparison) SetWriteDelay(delay time.Duration) {
	c.writeDelay, c.maxWriteDelay = delay, max(c.maxWriteDelay, delay)
}

// SetPendingWriteDelay is SetWriteDelay for the write in progress, or zero for none. Without it, a node
// whose disk has stalled would keep reporting its last fast write, and its peers would seem worse.
func (c *Comparison) SetPendingWriteDelay(delay time.Duration) { c.pendingWriteDelay = delay }

// RecordSentEntries adds log entries of sizeBytes that were sent to a peer.
func (c *Comparison) RecordSentEntries(to topology.NodeID, sizeBytes int) {
	if found := c.findPath(to); found != nil {
		found.current.sentBytes += sizeBytes
	}
}

// ReceiveReport records a peer's report.
func (c *Comparison) ReceiveReport(from topology.NodeID, report Report, now time.Duration) {
	if found := c.findPath(from); found != nil {
		found.report, found.reportedAt = report, now
	}
}

// SetDisconnected records whether Reachability uses an alternate route.
func (c *Comparison) SetDisconnected(isDisconnected bool) { c.isDisconnected = isDisconnected }

// SetResuming records whether the node is catching up after a verdict, and leads nothing. Its windows are not slow then.
func (c *Comparison) SetResuming(isResuming bool) { c.isResuming = isResuming }

// RecordTransfer says that the node is sending state to a replica. Delays that begin then are no fault: the
// transfer may fill the node's link, and would start again at the node that took over its shards.
func (c *Comparison) RecordTransfer(now time.Duration) { c.transferEndsAt = now + transferDelay }

// Tick ends a window if one is due, and then sends a report to each peer that was heard in it.
func (c *Comparison) Tick(now time.Duration, send func(topology.NodeID, Report)) {
	if now < c.windowEndsAt {
		return
	}
	// The margin keeps a tick that is slightly early from lengthening the window.
	c.windowEndsAt = now + windowDuration*9/10
	for index := range c.paths {
		c.paths[index].measureWindow(now)
	}
	c.windowWriteDelay = max(c.writeDelay, c.pendingWriteDelay)
	c.quorumRoundTrip = c.findQuorumValue(func(p *path) time.Duration { return p.roundTrip + c.windowWriteDelay })
	if c.writeStalls -= c.writeStalls / stallDecayDivisor; c.maxWriteDelay >= minStall {
		c.writeStalls = min(c.writeStalls+min(c.maxWriteDelay, maxStall), maxStallSum)
	}
	c.maxWriteDelay = 0
	c.transferStalls -= c.transferStalls / stallDecayDivisor
	isTransferring := now < c.transferEndsAt
	// A window without frames is no sign of health: the fault itself may hold them back.
	if c.excess = 0; c.quorumRoundTrip != 0 {
		previousStalls, writeStalls := c.quorumStalls, max(c.writeStalls, min(c.pendingWriteDelay, maxStallSum))
		c.quorumStalls = c.findQuorumValue(func(p *path) time.Duration { return max(p.getStalls(), writeStalls) })
		if rise := c.quorumStalls - previousStalls; rise > 0 && isTransferring {
			c.transferStalls += rise
		} else if rise > 0 {
			c.stalledAt = now
		}
		c.transferStalls = min(c.transferStalls, c.quorumStalls)
		c.compareWithPeers(isTransferring || c.isResuming)
	}
	c.updateCondition(now)
	for index := range c.reportedPaths {
		p := &c.reportedPaths[index]
		if p.current.frameCount > 0 {
			send(p.node, Report{p.current.getMeanDelay(), c.quorumRoundTrip, c.condition, p.inboundStalls, c.quorumStalls})
		}
		p.current = window{}
	}
}

// findQuorumValue returns the least value within which a quorum of paths is, or zero if too few are measured.
func (c *Comparison) findQuorumValue(getValue func(*path) time.Duration) time.Duration {
	var values []time.Duration
	for index := range c.paths {
		if c.paths[index].roundTrip != 0 {
			values = append(values, getValue(&c.paths[index]))
		}
	}
	quorumPeerCount := (len(c.paths) + 1) / 2
	if quorumPeerCount == 0 || len(values) < quorumPeerCount {
		return 0
	}
	slices.Sort(values)
	return values[quorumPeerCount-1]
}

// compareWithPeers counts no slow window if isDelayExpected.
func (c *Comparison) compareWithPeers(isDelayExpected bool) {
	isStalling, receivedBytes, sentBytes := false, 0, 0
	for _, p := range c.paths {
		receivedBytes, sentBytes = receivedBytes+p.current.receivedBytes, max(sentBytes, p.current.sentBytes)
		if p.roundTrip != 0 && p.report.QuorumRoundTrip != 0 {
			c.excess = max(c.excess, c.quorumRoundTrip-p.report.QuorumRoundTrip*3/2)
			isStalling = isStalling || c.quorumStalls-c.transferStalls >= max(stallLimit, stallFactor*p.report.QuorumStalls)
		}
	}
	if !isDelayExpected {
		c.load += (float64(receivedBytes+sentBytes) - c.load) / loadWindowCount
	}
	switch {
	case isDelayExpected && c.excess >= slowMargin:
	case c.excess >= severeMargin:
		c.slowCount += 2
	// A node that sends most of its cell's entries is a little late because of that load, which would move too.
	case c.excess >= slowMargin && sentBytes <= receivedBytes:
		c.slowCount++
	default:
		c.slowCount--
	}
	c.slowCount = min(max(c.slowCount, 0), slowWindowCount+2)
	if c.stallCount++; !isStalling {
		c.stallCount = 0
	}
}

func (c *Comparison) updateCondition(now time.Duration) {
	previous := c.condition
	switch {
	case c.isDisconnected:
		c.condition = Disconnected
	case c.stallCount >= stallWindowCount && now-c.stalledAt < stallTimeout:
		c.condition = Stalling
	case c.slowCount >= slowWindowCount:
		c.condition = Slow
	case previous != Healthy && c.load < maxLoadAfterSurge*c.faultLoad:
		c.condition, c.backoff = Healthy, 0
	case previous != Healthy && now-c.impairedAt < c.backoff && !c.isNeededByCell():
		c.condition = Recovering
	default:
		c.condition = Healthy
	}
	// Starvation shows at any load, so it needs no backoff.
	if !c.condition.IsImpaired() || c.condition == Slow && c.isStarved(now) {
		return
	}
	if previous == Healthy || c.condition == Disconnected {
		c.faultLoad = 0
	}
	if c.condition == Slow && c.load >= minSurgeLoad {
		c.faultLoad = max(c.faultLoad, c.load)
	}
	if !previous.IsImpaired() {
		if c.isRepeated = c.backoff != 0 && now-c.impairedAt < c.backoff+maxBackoff; !c.isRepeated {
			c.backoff = minBackoff
		} else if previous == Healthy {
			c.backoff = min(2*c.backoff, maxBackoff)
		}
	}
	c.impairedAt = now
}

// isNeededByCell reports whether the backoff should end early, because a
// peer has a fault now. One node would otherwise lead all shards of a cell of three.
func (c *Comparison) isNeededByCell() bool {
	return !c.isRepeated && slices.ContainsFunc(c.paths, func(p path) bool { return p.report.Condition.IsImpaired() })
}

// GetCondition returns this node's condition.
func (c *Comparison) GetCondition() Condition { return c.condition }

// GetPeerCondition returns the condition that node has last reported, or Healthy.
func (c *Comparison) GetPeerCondition(node topology.NodeID) Condition {
	if found := c.findPath(node); found != nil {
		return found.report.Condition
	}
	return Healthy
}

// GetPeerRoundTrip returns the round trip to a quorum, with its log write, that node has last reported, or zero.
func (c *Comparison) GetPeerRoundTrip(node topology.NodeID) time.Duration {
	if found := c.findPath(node); found != nil {
		return found.report.QuorumRoundTrip
	}
	return 0
}

// GetMaxRoundTrip returns the longest round trip to a peer in the last window, or zero.
func (c *Comparison) GetMaxRoundTrip() (longest time.Duration) {
	for index := range c.paths {
		longest = max(longest, c.paths[index].roundTrip)
	}
	return longest
}

// IsSlowerThan reports whether this node's last window was slow by comparison with node.
func (c *Comparison) IsSlowerThan(node topology.NodeID) bool {
	return c.quorumRoundTrip-c.GetPeerRoundTrip(node)*3/2 >= slowMargin
}

// IsCongested reports whether this node is so much slower than a peer that it cannot complete a leadership transfer.
// Its disk does not count: that delays no message of a leadership transfer, but does delay an election.
func (c *Comparison) IsCongested() bool {
	return c.slowCount >= slowWindowCount && c.excess-c.windowWriteDelay >= congestedMargin
}

// HasSpareCapacity reports whether no path of the cell shows a queue, in the network or in front of an event loop.
func (c *Comparison) HasSpareCapacity() bool {
	const maxIdleRoundTrip = 20 * time.Millisecond
	return !slices.ContainsFunc(c.paths, func(p path) bool { return p.roundTrip > maxIdleRoundTrip })
}

// ShouldBeAvoided reports whether clients and feeds should prefer the node's peers. Their
// load moves too, so this holds between faults only if they recur and no peer is worse.
func (c *Comparison) ShouldBeAvoided() bool {
	return c.condition.IsImpaired() || c.condition == Recovering && c.isRepeated &&
		!slices.ContainsFunc(c.paths, func(p path) bool { return p.report.Condition != Healthy })
}

// PathStatus describes the path to one peer of the cell.
type PathStatus struct {
	Node topology.NodeID
	// RoundTrip is zero if the peer is silent. Stalls is the decaying sum of the worse direction.
	RoundTrip, Stalls time.Duration
}

// ListPaths describes the last window.
func (c *Comparison) ListPaths() []PathStatus {
	var statuses []PathStatus
	for _, p := range c.paths {
		// A path that has only missed a window, or is new, is not silent.
		if p.roundTrip != 0 || p.unmeasuredCount >= silentWindowCount {
			statuses = append(statuses, PathStatus{p.node, p.roundTrip, p.getStalls()})
		}
	}
	return statuses
}
