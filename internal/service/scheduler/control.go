package scheduler

import (
	"math"
	"time"
)

const (
	controlInterval   = 25 * time.Millisecond
	liveEpochDuration = 50 * time.Millisecond
	// A node is idle while its inputs wait less than idleDelay, and busy while they wait more than busyDelay.
	idleDelay, busyDelay = 5 * time.Millisecond, 10 * time.Millisecond
	// The epochs of a busy node are longer, because its running requests do wait for the CPU.
	busyEpochDuration = 100 * time.Millisecond
	scanEpochDuration = 250 * time.Millisecond

	// The live limit is the cost that the node serves in targetLatency, and at least minLiveLimit, which keeps batches efficient.
	// overloadLatency replaces it while overloaded queues have minOverloadedRatio times the cost of the others:
	// few callers are then left to protect, and larger batches raise the goodput.
	minOverloadedRatio             = 9
	targetLatency, overloadLatency = 60 * time.Millisecond, 150 * time.Millisecond
	minLiveLimit, maxLiveLimit     = 8192, 1 << 20
	// It grows by limitGrowthFactor in each interval in which requests wait although the node is idle,
	// and has served minServedShare of it. The queue delay alone shows a saturated CPU too late.
	limitGrowthFactor, minServedShare = 1.25, 0.125
	scanLimit                         = 2048
	operatorLimit                     = 4096

	// The rates of bulk work are in cost units per second.
	minBulkRate, maxBulkRate = 6000, 200_000
	bulkRateStep             = 2500
	bulkRateDecreaseFactor   = 0.8
	// Bulk work slows down while inputs wait more than bulkDelayFactor times their usual delay, plus bulkDelayMargin.
	bulkDelayFactor, bulkDelayMargin = 1.25, 500 * time.Microsecond
	// usualDelayIntervalCount is the time constant of the usual delay.
	usualDelayIntervalCount = 80
	// bulkBurstDuration is how much of its rate bulk work may start at once, and bulkWindow how much may be running.
	bulkBurstDuration, bulkWindow = 5 * time.Millisecond, 30 * time.Millisecond
	// Bulk work is not paced once the node has had no other request for unpacedAfter.
	unpacedAfter = 200 * time.Millisecond
)

// controller adapts the pools' limits and the rate of bulk work to the node's load.
type controller struct {
	pools      [poolCount]pool
	adjustedAt time.Duration
	// servedCost is that of the live pool since adjustedAt, and servedRate its moving average per second.
	servedCost int64
	servedRate float64
	// These are decaying sums of the live pool's charges, by whether their queue was overloaded.
	overloadedCost, otherCost float64

	// pacedUntil is unpacedAfter past the last request that was not bulk work.
	pacedUntil, refilledAt time.Duration
	// usualDelay is the mean queue delay without bulk work or waiting requests.
	usualDelay           time.Duration
	bulkRate, bulkTokens float64
}

func newController() controller {
	return controller{bulkRate: minBulkRate, usualDelay: time.Millisecond, pools: [poolCount]pool{
		poolLive: {limit: minLiveLimit}, poolBulk: {limit: minLiveLimit}, poolScan: {limit: scanLimit}, poolOperator: {limit: operatorLimit},
	}}
}

// advance brings the limits up to now. queueDelay is how long the node's inputs have recently waited.
func (c *controller) advance(now, queueDelay time.Duration) {
	if now > c.refilledAt {
		c.bulkTokens = min(c.bulkTokens+c.bulkRate*(now-c.refilledAt).Seconds(), c.bulkRate*bulkBurstDuration.Seconds())
		c.refilledAt = now
	}
	if elapsed := now - c.adjustedAt; elapsed >= controlInterval {
		c.adjustedAt = now
		c.adjustLiveLimit(elapsed, queueDelay)
		c.adjustBulkRate(queueDelay)
		epochDuration := liveEpochDuration
		if queueDelay > busyDelay {
			epochDuration = busyEpochDuration
		}
		c.pools[poolLive].advanceEpoch(now, epochDuration)
		c.pools[poolBulk].advanceEpoch(now, busyEpochDuration)
		c.pools[poolOperator].advanceEpoch(now, busyEpochDuration)
		c.pools[poolScan].advanceEpoch(now, scanEpochDuration)
	}
	if c.pools[poolBulk].limit = c.bulkRate * bulkWindow.Seconds(); now >= c.pacedUntil {
		c.pools[poolBulk].limit, c.bulkTokens = minLiveLimit, minLiveLimit
	}
}

func (c *controller) adjustLiveLimit(elapsed, queueDelay time.Duration) {
	live, decay := &c.pools[poolLive], math.Pow(limitGrowthFactor, -float64(elapsed)/float64(controlInterval))
	isServing := float64(c.servedCost) >= live.limit*minServedShare
	c.servedRate, c.servedCost = decay*c.servedRate+(1-decay)*float64(c.servedCost)/elapsed.Seconds(), 0
	switch {
	case live.waitingCount == 0 || queueDelay > busyDelay:
		live.limit *= decay
	case queueDelay < idleDelay && isServing:
		live.limit = min(live.limit*limitGrowthFactor, maxLiveLimit)
	}
	latency := targetLatency
	if c.overloadedCost, c.otherCost = decay*c.overloadedCost, decay*c.otherCost; c.overloadedCost > minOverloadedRatio*c.otherCost {
		latency = overloadLatency
	}
	live.limit = max(live.limit, c.servedRate*latency.Seconds(), minLiveLimit)
}

func (c *controller) adjustBulkRate(queueDelay time.Duration) {
	isLimitedByRate, hasWaitingRequests := c.bulkTokens <= c.bulkRate*bulkBurstDuration.Seconds()/2, c.pools[poolLive].waitingCount > 0
	switch {
	case hasWaitingRequests || float64(queueDelay-bulkDelayMargin) > bulkDelayFactor*float64(c.usualDelay):
		c.bulkRate = max(c.bulkRate*bulkRateDecreaseFactor, minBulkRate)
	case isLimitedByRate:
		c.bulkRate = min(c.bulkRate+bulkRateStep, maxBulkRate)
	}
	if bulk := &c.pools[poolBulk]; !isLimitedByRate && !hasWaitingRequests && bulk.running.getCost(bulk.epoch) == 0 {
		c.usualDelay += (min(queueDelay, idleDelay) - c.usualDelay) / usualDelayIntervalCount
	}
}
