package celltime

import (
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const (
	// sampleLifetime is the length of a round: four of the frames that a peer sends when idle.
	sampleLifetime = 200 * time.Millisecond
	// maxClockSkew is the distance from the interval beyond which a clock is reported as wrong.
	maxClockSkew = hlc.MaxFollowedStep
	// adoptionPeriod is how long a node keeps a time from other cells against its own cell's majority.
	adoptionPeriod = 10 * time.Second
	// maxAdoptionError exceeds the error of a time from another region.
	maxAdoptionError = time.Second
	// minClockCount is the smallest round in which one wrong clock is a minority.
	minClockCount = 3
)

// peerClock has the latest sample of a peer's steady clock. Its bounds are unbounded while the peer is silent.
type peerClock struct {
	node      topology.NodeID
	bounds    interval
	sampledAt time.Duration
	// lastSample has the bounds at sampledAt. It is unbounded until the peer's current process has been heard.
	lastSample interval
	// jumpExpiresAt ends the effect of an unreported jump of the peer's clock.
	jumpExpiresAt time.Duration
	// isOptional means that the clock is part of a round only while it has bounds.
	isOptional bool
	// heldStep is the step that the peer last reported. It counts until heldStepExpiresAt.
	heldStep, heldStepExpiresAt time.Duration
}

// Clock measures the interval of one node. Each cycle of the event loop starts with Advance.
type Clock struct {
	steady    hlc.SteadyClock
	monotonic time.Duration
	peers     []peerClock
	// cellSize is the number of the cell's nodes, of which any minority may have wrong clocks.
	cellSize int
	bounds   interval
	// isDisputed means that a round at disputedAt has contradicted bounds, and no later one has decided between them.
	isDisputed bool
	disputedAt time.Duration
	// suspectedSuspension is a step of the wall clock at suspectedAt that no sample has followed yet.
	suspectedSuspension, suspectedAt time.Duration
	// areStepsReported enables checkPeerJump.
	areStepsReported bool
	// hasJoined is set once the interval has been accurate.
	hasJoined bool
	// joinedAt is the monotonic time at which hasJoined was set, or the current one before that.
	joinedAt time.Duration
	// hasStepped is set once this process has held or accepted a step. It then ignores the steps that peers still hold.
	hasStepped bool
	// adoptedUntil ends the time in which the cell's other nodes may adopt the date that this one has.
	adoptedUntil time.Duration
	// lowerBounds and upperBounds are those of the last round, in ascending order.
	lowerBounds, upperBounds []hlc.Timestamp
}

// NewClock returns a Clock that knows nothing. Its monotonic time starts at zero.
func NewClock() *Clock { return &Clock{bounds: unbounded} }

// SetPeers replaces the other nodes of the cell.
func (c *Clock) SetPeers(nodes []topology.NodeID) {
	peers := make([]peerClock, len(nodes))
	for index, node := range nodes {
		if peers[index] = (peerClock{node: node, bounds: unbounded, lastSample: unbounded}); c.findPeer(node) != nil {
			peers[index] = *c.findPeer(node)
		}
	}
	c.peers = peers
}

// SetCellSize sets the number of the cell's nodes, voters or not, without the departing ones.
func (c *Clock) SetCellSize(nodeCount int) { c.cellSize = nodeCount }

// SelectRequiredPeers sets the peers that count towards a majority even while they are silent. By default all do.
// The others count while they are heard. No selection lets one wrong clock move the interval.
func (c *Clock) SelectRequiredPeers(isRequired func(topology.NodeID) bool) {
	for index := range c.peers {
		c.peers[index].isOptional = !isRequired(c.peers[index].node)
	}
}

func (c *Clock) findPeer(node topology.NodeID) *peerClock {
	for index := range c.peers {
		if c.peers[index].node == node {
			return &c.peers[index]
		}
	}
	return nil
}

// AddSample takes a reading of node's steady clock that is at most maxAge older than the current cycle. It counts from the next Advance.
func (c *Clock) AddSample(node topology.NodeID, reading hlc.Timestamp, maxAge time.Duration) {
	peer := c.findPeer(node)
	if peer == nil {
		return
	}
	c.checkPeerJump(peer, reading)
	if c.monotonic-maxAge >= c.suspectedAt+MaxAccurateWidth {
		c.suspectedSuspension = 0
	}
	if !c.isDisputed || c.monotonic-maxAge >= c.disputedAt {
		peer.lastSample, peer.sampledAt = interval{reading, reading.Add(maxAge)}, c.monotonic
		peer.bounds = peer.lastSample
	}
}

// Advance takes simultaneous readings of the machine's two clocks, and measures a round.
func (c *Clock) Advance(monotonic time.Duration, wall hlc.Timestamp) {
	previousStep := c.GetHeldStep()
	c.steady.Advance(monotonic, wall)
	for index := range c.peers {
		// The previous cycle's samples count even after a pause, or an overloaded node would never measure.
		peer := &c.peers[index]
		if peer.bounds = peer.bounds.advance(c.monotonic, monotonic); c.monotonic-peer.sampledAt > sampleLifetime {
			peer.bounds = unbounded
		}
	}
	c.bounds, c.monotonic = c.bounds.advance(c.monotonic, monotonic), monotonic
	c.checkSuspension(c.GetHeldStep() - previousStep)
	c.applyRound(c.measureRound())
	c.hasStepped = c.hasStepped || c.GetHeldStep() != 0
	if !c.hasJoined {
		c.joinedAt = monotonic
	}
	if c.IsBounded() && monotonic >= c.adoptedUntil {
		c.correctSteadyClock(wall)
	}
	c.hasJoined = c.hasJoined || c.IsAccurate()
}

// measureRound returns the medians of the clocks' lower and upper bounds, or wider ones. Each is on the right side of at least one right clock.
func (c *Clock) measureRound() interval {
	c.lowerBounds, c.upperBounds = append(c.lowerBounds[:0], c.steady.Now()), append(c.upperBounds[:0], c.steady.Now())
	for _, peer := range c.peers {
		if !peer.isOptional || peer.bounds != unbounded {
			c.lowerBounds, c.upperBounds = append(c.lowerBounds, peer.bounds.earliest), append(c.upperBounds, peer.bounds.latest)
		}
	}
	for len(c.lowerBounds) < min(minClockCount, len(c.peers)+1) {
		c.lowerBounds, c.upperBounds = append(c.lowerBounds, MinTime), append(c.upperBounds, MaxTime)
	}
	slices.Sort(c.lowerBounds)
	slices.Sort(c.upperBounds)
	// A minority of the cell can be most of a round. Its bounds are skipped too, if another clock was heard.
	silentCount, _ := slices.BinarySearch(c.lowerBounds, MinTime+1)
	skippedCount := max(len(c.lowerBounds)/2, min((c.cellSize-1)/2, len(c.lowerBounds)-silentCount-1))
	return interval{c.lowerBounds[len(c.lowerBounds)-1-skippedCount], c.upperBounds[skippedCount]}
}

// applyRound accepts a contradiction only from readings that were all taken after it first showed. The samples
// of one round are not simultaneous, so a wrong clock that has just stopped can form a majority with the next.
func (c *Clock) applyRound(measured interval) {
	isContradiction := measured.latest < c.bounds.earliest || measured.earliest > c.bounds.latest
	if isContradiction && !c.isDisputed {
		c.startDispute()
		return
	}
	c.isDisputed = c.isDisputed && !isContradiction && measured.getWidth() > MaxAccurateWidth
	c.bounds = c.bounds.restrictTo(measured)
}

func (c *Clock) startDispute() {
	c.isDisputed, c.disputedAt = true, c.monotonic
	for index := range c.peers {
		c.peers[index].bounds = unbounded
	}
}

// correctSteadyClock keeps this node's vote from forming a majority with the next wrong clock.
func (c *Clock) correctSteadyClock(wall hlc.Timestamp) {
	switch steady := c.steady.Now(); {
	case wall != steady && c.isConfirmed(wall) && !c.isConfirmed(steady):
		c.steady.AcceptStep()
	case !c.hasJoined && (c.bounds.getDistance(steady) > hlc.MaxAutomaticStep || c.steady.GetHeldStep().Abs() > hlc.MaxAutomaticStep && c.IsAccurate()):
		// A new process continues its cell's time. Otherwise restarting the nodes in turn would accept a step that all were holding.
		c.steady.Adopt(c.bounds.clamp(steady))
	case !c.hasStepped && c.monotonic <= c.joinedAt+heldStepLifetime && c.IsAccurate() && c.IsSkewed() && c.isStepHeldByPeer():
		// From cluster version 5 a smaller step can stay held too. The lower bound keeps successive restarts from moving the time ahead.
		c.steady.Adopt(c.bounds.earliest)
	}
}

// isConfirmed reports whether reading, as this node's clock, would agree with the interval and with a majority of the last round.
func (c *Clock) isConfirmed(reading hlc.Timestamp) bool {
	agreeingCount := 1
	for _, peer := range c.peers {
		if peer.bounds != unbounded && peer.bounds.getDistance(reading) <= maxClockSkew {
			agreeingCount++
		}
	}
	return agreeingCount > len(c.lowerBounds)/2 && c.bounds.getDistance(reading) <= maxClockSkew
}

// GetInterval returns the bounds of the true time as of the last Advance: MinTime and MaxTime until the node has heard a majority of its cell.
func (c *Clock) GetInterval() (earliest, latest hlc.Timestamp) {
	return c.bounds.earliest, c.getLatest()
}

// GetWidth returns the distance between the bounds of GetInterval.
func (c *Clock) GetWidth() time.Duration { return c.bounds.getWidth() }

// IsBounded reports whether the node has heard a majority of its cell since its start.
func (c *Clock) IsBounded() bool { return c.bounds != unbounded }

// IsAccurate reports whether the width is at most MaxAccurateWidth.
func (c *Clock) IsAccurate() bool { return c.GetWidth() <= MaxAccurateWidth }

// HasDate reports whether the interval is too narrow to contain a wrong date.
func (c *Clock) HasDate() bool { return c.GetWidth() <= hlc.MaxAutomaticStep }

// Now returns the cell's time: the interval's lower bound. Within an accurate interval it prefers the node's own clock, which
// has no network delay. Without bounds it is that clock, and no decision may rest on it.
func (c *Clock) Now() hlc.Timestamp {
	if c.IsAccurate() || !c.IsBounded() {
		return c.bounds.clamp(c.steady.Now())
	}
	return c.bounds.earliest
}

// GetMaxLag returns how far the true time may be after now, or hlc.UnboundedLag.
func (c *Clock) GetMaxLag(now hlc.Timestamp) time.Duration {
	if !c.IsBounded() {
		return hlc.UnboundedLag
	}
	return max(0, c.getLatest().Sub(now))
}

// GetSteadyTime returns this node's own steady clock, which is its vote.
func (c *Clock) GetSteadyTime() hlc.Timestamp { return c.steady.Now() }

// GetHeldStep returns the wall clock minus GetSteadyTime.
func (c *Clock) GetHeldStep() time.Duration { return c.steady.GetHeldStep() }

// AcceptStep makes the steady clock follow the wall clock.
func (c *Clock) AcceptStep() {
	c.steady.AcceptStep()
	c.hasStepped = true
}

// GetWallOffset returns the wall clock minus Now.
func (c *Clock) GetWallOffset() time.Duration {
	return c.steady.Now().Sub(c.Now()) + c.steady.GetHeldStep()
}

// IsSkewed reports whether the node's steady clock is certainly wrong.
func (c *Clock) IsSkewed() bool { return c.bounds.getDistance(c.steady.Now()) > maxClockSkew }

// GetDelayUntilMultiple returns the time until the next multiple of period, on
// the cell's clock, that is at least a quarter period away. Timers that use it
// fire together on all nodes of the cell, and so share frames and wake-ups.
func (c *Clock) GetDelayUntilMultiple(period time.Duration) time.Duration {
	now := time.Duration(c.Now()) * time.Microsecond
	return (now + period + period/4).Truncate(period) - now
}

// adoptDate makes the steady clock continue from now, and hold the wall clock's date as a step.
// The interval follows once a majority of the cell has done so. now has crossed a WAN, so a peer's clock that is near it is more exact.
func (c *Clock) adoptDate(now hlc.Timestamp) {
	for _, peer := range c.peers {
		if peer.bounds.getWidth() <= MaxAccurateWidth && peer.bounds.getDistance(now) <= maxAdoptionError {
			now = peer.bounds.earliest
			break
		}
	}
	c.steady.Adopt(now)
	c.adoptedUntil = c.monotonic + adoptionPeriod
}

// getEarliestClock returns the lowest lower bound of a clock that was heard in the last round.
func (c *Clock) getEarliestClock() hlc.Timestamp {
	index, _ := slices.BinarySearch(c.lowerBounds, MinTime+1)
	return c.lowerBounds[index]
}
