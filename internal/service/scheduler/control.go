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
	// A node is saturated once its busy control intervals outnumber the others by minSaturatedIntervalCount. That exceeds the backlog of a pause that searchGracePeriod covers.
	minSaturatedIntervalCount, maxBusyIntervalCount = 14, 28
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
	refreshLimit                      = 4096
	// maxRemoteLimit lets one flow read about 30,000 listings of other regions per second. It bounds the load on their owners, which this node cannot see.
	maxRemoteLimit = 12 * refreshLimit
	// The search limit is the cost that the node serves in targetLatency, and at least searchLimitPerProcessor for each processor.
	// It does not grow beyond that, because the queue delay does not show the searches that wait for a processor.
	searchLimitPerProcessor = 2048
	// So that writes cannot stall them either, paced searches keep the rate of the live pool, and at least
	// searchRatePerProcessor for each of up to maxReservedProcessorCount. That is an eighth of their time.
	searchRatePerProcessor, maxReservedProcessorCount = 12_500, 8
	searchRateGrowthFactor                            = 1.05
	// A pause lowers that rate too. So a node that has been idle for searchRecoveryDelay allows at least searchRateRecoveryFactor
	// times what it served before the overload, which is a moving average of usualSearchRateIntervalCount intervals.
	searchRecoveryDelay, searchRateRecoveryFactor, usualSearchRateIntervalCount = 100 * time.Millisecond, 1.5, 20

	// The rates of bulk work are in cost units per second.
	minBulkRate, maxBulkRate = 6000, 200_000
	bulkRateStep             = 2500
	rateDecreaseFactor       = 0.8
	// Bulk work slows down while inputs wait more than bulkDelayFactor times their usual delay, plus bulkDelayMargin.
	bulkDelayFactor, bulkDelayMargin = 1.25, 500 * time.Microsecond
	// usualDelayIntervalCount is the time constant of the usual delay.
	usualDelayIntervalCount = 80
	// bulkWindow is how much of its rate may be running.
	bulkWindow = 30 * time.Millisecond
	// Bulk work is not paced once the node has had no other request for unpacedAfter.
	unpacedAfter = 200 * time.Millisecond
)

// controller adapts the pools' limits and the pacers' rates to the node's load.
type controller struct {
	pools      [poolCount]pool
	pacers     [pacerCount]pacer
	adjustedAt time.Duration
	// busyIntervalCount rises with each control interval in which the node is busy, and falls with each other one.
	busyIntervalCount int
	// These are decaying sums of the live pool's charges, by whether their queue was overloaded.
	overloadedCost, otherCost float64

	minSearchLimit, minSearchRate, usualSearchRate float64
	// searchesOverloadedUntil is the latest overloadedUntil of a queue of searches.
	searchesOverloadedUntil time.Duration
	// loadedAt is the end of the last control interval in which the node was not idle.
	loadedAt time.Duration

	// pacedUntil is unpacedAfter past the last request that was not bulk work.
	pacedUntil, refilledAt time.Duration
	// usualDelay is the mean queue delay without bulk work or waiting requests.
	usualDelay time.Duration
}

func newController(processorCount int) controller {
	minSearchLimit := float64(searchLimitPerProcessor * processorCount)
	return controller{
		usualDelay: time.Millisecond, minSearchLimit: minSearchLimit,
		minSearchRate: float64(searchRatePerProcessor * min(processorCount, maxReservedProcessorCount)),
		pacers:        [pacerCount]pacer{pacerBulk: {rate: minBulkRate}, pacerBulkSearch: {rate: minBulkRate}, pacerBulkScan: {rate: minBulkRate}},
		pools: [poolCount]pool{
			poolLive: {limit: minLiveLimit}, poolSearch: {limit: minSearchLimit}, poolBulk: {limit: minLiveLimit},
			poolScan: {limit: scanLimit}, poolOperator: {limit: operatorLimit}, poolRefresh: {limit: refreshLimit}, poolRemote: {limit: refreshLimit},
		},
	}
}

// advance brings the limits up to now. queueDelay is how long the node's inputs have recently waited.
func (c *controller) advance(now, queueDelay time.Duration) {
	if now > c.refilledAt {
		for index := pacerSearch; index < pacerCount; index++ {
			c.pacers[index].refillTokens(now - c.refilledAt)
		}
		c.refilledAt = now
	}
	if elapsed := now - c.adjustedAt; elapsed >= controlInterval {
		c.adjustedAt = now
		decay := math.Pow(limitGrowthFactor, -float64(elapsed)/float64(controlInterval))
		c.countBusyInterval(queueDelay > busyDelay)
		c.adjustLiveLimit(elapsed, queueDelay, decay)
		c.adjustSearchLimits(elapsed, queueDelay, decay)
		c.adjustRemoteLimit(queueDelay, decay)
		c.adjustBulkRates(queueDelay)
		epochDuration := liveEpochDuration
		if queueDelay > busyDelay {
			epochDuration = busyEpochDuration
		}
		c.pools[poolLive].advanceEpoch(now, epochDuration)
		c.pools[poolSearch].advanceEpoch(now, epochDuration)
		c.pools[poolRefresh].advanceEpoch(now, epochDuration)
		c.pools[poolRemote].advanceEpoch(now, epochDuration)
		c.pools[poolBulk].advanceEpoch(now, busyEpochDuration)
		c.pools[poolOperator].advanceEpoch(now, busyEpochDuration)
		c.pools[poolScan].advanceEpoch(now, scanEpochDuration)
	}
	for index := pacerBulk; index < pacerCount; index++ {
		c.pacers[index].isEnabled = now < c.pacedUntil
	}
	if c.pools[poolBulk].limit = c.pacers[pacerBulk].rate * bulkWindow.Seconds(); now >= c.pacedUntil {
		c.pools[poolBulk].limit = minLiveLimit
	}
}

func (c *controller) countBusyInterval(isBusy bool) {
	if isBusy {
		c.busyIntervalCount = min(c.busyIntervalCount+1, maxBusyIntervalCount)
	} else {
		c.busyIntervalCount = max(c.busyIntervalCount-1, 0)
	}
}

// isSaturated reports whether requests are late for lack of CPU time, and not because of a pause.
func (c *controller) isSaturated() bool { return c.busyIntervalCount >= minSaturatedIntervalCount }

func (c *controller) adjustLiveLimit(elapsed, queueDelay time.Duration, decay float64) {
	live := &c.pools[poolLive]
	isServing := float64(live.servedCost) >= live.limit*minServedShare
	live.updateServedRate(elapsed, decay)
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
	live.limit = max(live.limit, live.servedRate*latency.Seconds(), minLiveLimit)
}

// adjustSearchLimits paces searches only while they are overloaded. Their pool bounds their latency, but not their share of the CPU.
func (c *controller) adjustSearchLimits(elapsed, queueDelay time.Duration, decay float64) {
	searches, live, searchPacer := &c.pools[poolSearch], &c.pools[poolLive], &c.pacers[pacerSearch]
	searches.updateServedRate(elapsed, decay)
	searches.limit = max(searches.servedRate*targetLatency.Seconds(), c.minSearchLimit)
	switch {
	case !searchPacer.isEnabled:
		searchPacer.rate = searches.servedRate
	case queueDelay > busyDelay || live.waitingCount > 0:
		searchPacer.rate *= rateDecreaseFactor
	case searchPacer.isLimiting():
		searchPacer.rate *= searchRateGrowthFactor
	}
	switch {
	case queueDelay >= idleDelay || live.waitingCount > 0:
		c.loadedAt = c.adjustedAt
	case c.adjustedAt >= c.searchesOverloadedUntil:
		c.usualSearchRate += (searches.servedRate - c.usualSearchRate) / usualSearchRateIntervalCount
	case c.adjustedAt-c.loadedAt >= searchRecoveryDelay:
		searchPacer.rate = max(searchPacer.rate, searchRateRecoveryFactor*c.usualSearchRate)
	}
	searchPacer.rate = max(searchPacer.rate, c.minSearchRate, live.servedRate)
	searchPacer.isEnabled = c.adjustedAt < c.searchesOverloadedUntil && (searchPacer.isEnabled || queueDelay > busyDelay || live.waitingCount > 0)
}

// adjustRemoteLimit gives the reads of other regions the CPU time that is spare. Their charges last far longer than their work does.
func (c *controller) adjustRemoteLimit(queueDelay time.Duration, decay float64) {
	switch remote := &c.pools[poolRemote]; {
	case queueDelay > busyDelay || c.pools[poolLive].waitingCount > 0:
		remote.limit = max(remote.limit*decay, refreshLimit)
	case remote.waitingCount > 0 && queueDelay < idleDelay:
		remote.limit = min(remote.limit*limitGrowthFactor, maxRemoteLimit)
	}
}

// recordOverload notes that q has a late or refused request.
func (c *controller) recordOverload(q *queue, now time.Duration) {
	if q.overloadedUntil = now + overloadDuration; q.class == ClassSearch {
		c.searchesOverloadedUntil = q.overloadedUntil
	}
}

func (c *controller) adjustBulkRates(queueDelay time.Duration) {
	hasWaitingRequests := c.pools[poolLive].waitingCount > 0
	isBusy := hasWaitingRequests || float64(queueDelay-bulkDelayMargin) > bulkDelayFactor*float64(c.usualDelay)
	isLimitedByRate := false
	for index := pacerBulk; index < pacerCount; index++ {
		bulkPacer := &c.pacers[index]
		isLimiting := bulkPacer.isLimiting()
		switch {
		case isBusy || index == pacerBulkSearch && c.pools[poolSearch].liveWaitingCost > 0:
			bulkPacer.rate = max(bulkPacer.rate*rateDecreaseFactor, minBulkRate)
		case isLimiting:
			bulkPacer.rate = min(bulkPacer.rate+bulkRateStep, maxBulkRate)
		}
		isLimitedByRate = isLimitedByRate || isLimiting
	}
	if bulk := &c.pools[poolBulk]; !isLimitedByRate && !hasWaitingRequests && bulk.running.getCost(bulk.epoch) == 0 {
		c.usualDelay += (min(queueDelay, idleDelay) - c.usualDelay) / usualDelayIntervalCount
	}
}
