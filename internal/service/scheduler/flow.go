package scheduler

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	// A correction follows the last maxSampledCost units of estimates. It starts as if priorSampledCost had been exact.
	priorSampledCost, maxSampledCost = 16, 2048
	// maxCharge keeps a wrong correction from blocking a queue.
	maxCharge = 1 << 14
	// maxTimeCostFactor bounds the effect of one search whose goroutine was descheduled. Repeated costly ones still reach their cost.
	maxTimeCostFactor = 16
)

// Flow is one client of a caller: a connection, or a host's requests over HTTP.
type Flow struct {
	key            flowKey
	caller         *caller
	referenceCount int
	queues         [classCount]queue
	corrections    [classCount]correction
}

// getCharge returns the corrected estimate of call.
func (f *Flow) getCharge(call *rpc.Call) uint32 {
	return f.corrections[call.Charge.Class].correctEstimate(call.Charge.Estimate)
}

type flowKey struct {
	caller any
	client string
}

// caller has the running requests of all flows with one token's subject. Each class has its own share, so that none stops another.
type caller struct {
	flowCount int
	running   [classCount]meter
}

// queue has one flow's requests of one class.
type queue struct {
	flow    *Flow
	class   Class
	running meter
	waiting deque.Deque[waitingCall]
	// waitingCost is the sum of the estimates in waiting.
	waitingCost int64
	// deficit is the cost that the queue may start before the next one has its turn.
	deficit int64
	// isListed says that the queue is in Scheduler.backlogged.
	isListed bool
	// overloadedUntil follows the last request that waited too long or was refused.
	overloadedUntil time.Duration
	// timelyAt is when the queue was last seen without a late request.
	timelyAt time.Duration
}

type waitingCall struct {
	call      *rpc.Call
	arrivedAt time.Duration
}

// correction is the ratio of real to estimated cost of a flow's recent requests of one class.
type correction struct{ estimatedCost, usedCost uint64 }

// getSampledCost returns the part of Used that corrects later estimates. The cost of a handler is a measured time.
func getSampledCost(charge *rpc.Charge) uint32 {
	if charge.HasHandler {
		return min(charge.Used, maxTimeCostFactor*max(charge.Estimate, charge.Amount))
	}
	return charge.Used
}

func (c *correction) addSample(estimate, used uint32) {
	for c.estimatedCost > maxSampledCost {
		c.estimatedCost, c.usedCost = c.estimatedCost/2, c.usedCost/2
	}
	c.estimatedCost, c.usedCost = c.estimatedCost+uint64(estimate), c.usedCost+uint64(used)
}

func (c *correction) getRatio() float64 {
	return float64(c.usedCost+priorSampledCost) / float64(c.estimatedCost+priorSampledCost)
}

func (c *correction) correctEstimate(estimate uint32) uint32 {
	if c.usedCost == c.estimatedCost {
		return min(estimate, maxCharge)
	}
	return uint32(min(max(float64(estimate)*c.getRatio()+0.5, 1), maxCharge))
}
