// Package scheduler decides when a node starts each request, so that no caller delays the others.
//
// The cost of the running requests is bounded, which bounds how long a new one waits behind them. A flow
// may have a multiple of the capacity that is still free (Choudhury and Hahne's dynamic threshold), so one
// that has few requests running starts at once, and only the largest flows wait. A large backlog that has waited
// for 100 ms, or what a caller declares as bulk, uses only the capacity that the others leave.
//
// Nothing depends on arrival rates. A cost unit is a small request, about 10 µs of CPU. The package reads
// no clock and starts no goroutine. See docs/overload.md and journal/fair-scheduling.md.
package scheduler

import (
	"cmp"
	"sync"
	"time"

	"github.com/sulvane/sunreach/internal/base/deque"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

const (
	// quantum is the cost that a queue starts in one turn.
	quantum = 64
	// overloadDuration is how long after its last late or refused request a queue refuses its excess on arrival.
	overloadDuration = time.Second
)

// Load is the node's state at one time.
type Load struct {
	// Now is monotonic.
	Now time.Duration
	// QueueDelay is how long the node's inputs have recently waited for the CPU.
	QueueDelay time.Duration
	// HasStallBacklog says that requests wait for a stall of the cell. Their retries would take longer than its backlog, so only bulk work is refused.
	HasStallBacklog bool
}

// Scheduler has the queues of one node. It is safe for concurrent use.
type Scheduler struct {
	mutex sync.Mutex
	controller
	flows   map[flowKey]*Flow
	callers map[any]*caller
	// backlogged has the queues with waiting requests, in the order of their turns.
	backlogged deque.Deque[*queue]
	// isDispatching is true from an Admit that asks for Dispatch until a Dispatch that leaves nothing waiting.
	isDispatching bool
}

// New returns a Scheduler without flows, for a node with processorCount processors.
func New(processorCount int) *Scheduler {
	return &Scheduler{controller: newController(processorCount), flows: map[flowKey]*Flow{}, callers: map[any]*caller{}}
}

// OpenFlow returns the flow of one client of a caller. callerKey must be comparable.
func (s *Scheduler) OpenFlow(callerKey any, client string) *Flow {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := flowKey{callerKey, client}
	flow := s.flows[key]
	if flow == nil {
		if s.callers[callerKey] == nil {
			s.callers[callerKey] = &caller{}
		}
		flow = &Flow{key: key, caller: s.callers[callerKey]}
		for class := range flow.queues {
			flow.queues[class] = queue{flow: flow, class: Class(class)}
		}
		s.flows[key] = flow
		flow.caller.flowCount++
	}
	flow.referenceCount++
	return flow
}

// CloseFlow undoes one OpenFlow. The flow's requests are still dispatched and finished.
func (s *Scheduler) CloseFlow(flow *Flow) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if flow.referenceCount--; flow.referenceCount > 0 {
		return
	}
	delete(s.flows, flow.key)
	if flow.caller.flowCount--; flow.caller.flowCount == 0 {
		delete(s.callers, flow.key.caller)
	}
}

// Pressure says how to treat a flow's new requests before they are decoded.
type Pressure struct {
	// MayWait is false if the requests will probably start at once, so that their keys do not matter.
	MayWait bool
	isFull  [classCount]bool
}

// IsRefused reports whether a request must be refused instead of being passed to Admit.
func (p *Pressure) IsRefused(class Class, isBulk bool) bool {
	return p.isFull[class.selectQueue(isBulk)]
}

// HasRefusals reports whether IsRefused is true for any request.
func (p *Pressure) HasRefusals() bool { return p.isFull != [classCount]bool{} }

// GetPressure is for count new requests of flow.
func (s *Scheduler) GetPressure(flow *Flow, count int, now time.Duration) (pressure Pressure) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	live := &s.pools[poolLive]
	if pressure.MayWait = s.isDispatching || live.running.getCost(live.epoch)+float64(count) > live.limit/2; !s.isDispatching {
		return pressure
	}
	for class := range flow.queues {
		q, rules := &flow.queues[class], &policies[class]
		if shared := &s.pools[rules.pool]; rules.maxLength > 0 {
			pressure.isFull[class] = q.waiting.Len() >= rules.maxLength
		} else if Class(class) != ClassOperator && now < q.overloadedUntil && q.waiting.Len() > 0 && float64(shared.liveWaitingCost) >= maxWaitingRatio*shared.limit {
			pressure.isFull[class] = true
			s.recordOverload(q, now)
		}
	}
	return pressure
}

// Admit returns the calls that start now, in the memory of calls, and queues the others. Each needs the Class,
// Estimate and IsBulk of its Charge. If needsDispatch, the caller repeats Dispatch until that reports completion.
func (s *Scheduler) Admit(flow *Flow, calls []*rpc.Call, load Load) (started []*rpc.Call, needsDispatch bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advance(load.Now, load.QueueDelay)
	started = calls[:0]
	for _, call := range calls {
		q := &flow.queues[Class(call.Charge.Class).selectQueue(call.Charge.IsBulk)]
		if !policies[q.class].isBulk() {
			s.pacedUntil = load.Now + unpacedAfter
		}
		switch {
		case q.class == ClassExempt:
		case q.waiting.Len() == 0 && s.canStart(q, call):
			s.chargeCall(q, call)
		default:
			s.enqueueCall(q, waitingCall{call, load.Now})
			continue
		}
		started = append(started, call)
	}
	needsDispatch = !s.isDispatching && s.backlogged.Len() > 0
	s.isDispatching = s.isDispatching || needsDispatch
	return started, needsDispatch
}

// canStart lets a queue without a running request exceed the limit, so that every flow makes progress. If call is costly,
// its caller must have none of the class running either. Otherwise one such request on each of many connections would fill the pool.
func (s *Scheduler) canStart(q *queue, call *rpc.Call) bool {
	rules := &policies[q.class]
	shared := &s.pools[rules.pool]
	freeCost := shared.limit - shared.running.getCost(shared.epoch)
	ownCost, callerCost := q.running.getCost(shared.epoch), q.flow.caller.running[q.class].getCost(shared.epoch)
	if !s.pacers[rules.pacer].hasTokens() {
		return false
	}
	return ownCost < rules.share*freeCost && callerCost < cmp.Or(rules.callerShare, callerShare)*freeCost ||
		ownCost == 0 && freeCost > -shared.limit && (callerCost == 0 || q.flow.getCharge(call) <= maxSmallCharge)
}

// chargeCall follows canStart.
func (s *Scheduler) chargeCall(q *queue, call *rpc.Call) {
	rules, charge := &policies[q.class], &call.Charge
	shared := &s.pools[rules.pool]
	charge.Queue, charge.Epoch, charge.Amount = uint8(q.class), shared.epoch, q.flow.getCharge(call)
	shared.running.add(charge.Amount)
	q.running.add(charge.Amount)
	q.flow.caller.running[q.class].add(charge.Amount)
	s.pacers[rules.pacer].takeTokens(float64(charge.Amount))
	switch amount := float64(charge.Amount); {
	case rules.pool != poolLive:
	case s.adjustedAt < q.overloadedUntil:
		s.overloadedCost += amount
	default:
		s.otherCost += amount
	}
}

func (s *Scheduler) enqueueCall(q *queue, waiting waitingCall) {
	if q.waiting.Len() == 0 {
		q.timelyAt = waiting.arrivedAt
	}
	q.waiting.PushBack(waiting)
	s.countWaiting(q, waiting.call, 1)
	if !q.isListed {
		q.isListed, q.deficit = true, 0
		s.backlogged.PushBack(q)
	}
}

func (s *Scheduler) dequeueCall(q *queue) waitingCall {
	waiting := q.waiting.PopFront()
	s.countWaiting(q, waiting.call, -1)
	return waiting
}

func (s *Scheduler) countWaiting(q *queue, call *rpc.Call, sign int) {
	rules := &policies[q.class]
	q.waitingCost += int64(sign) * int64(call.Charge.Estimate)
	if s.pools[rules.pool].waitingCount += sign; rules.bulkClass != ClassExempt {
		s.pools[rules.pool].liveWaitingCost += int64(sign) * int64(call.Charge.Estimate)
	}
}

// Finish releases the charges of calls. A call's Used, if it is not zero, corrects the flow's later estimates.
func (s *Scheduler) Finish(flow *Flow, calls []*rpc.Call) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range calls {
		charge := &call.Charge
		if Class(charge.Queue) == ClassExempt {
			continue
		}
		index := policies[charge.Queue].pool
		s.pools[index].running.remove(charge.Amount, charge.Epoch)
		flow.queues[charge.Queue].running.remove(charge.Amount, charge.Epoch)
		flow.caller.running[charge.Queue].remove(charge.Amount, charge.Epoch)
		if charge.Used > 0 {
			flow.corrections[charge.Class].addSample(charge.Estimate, getSampledCost(charge))
		}
		if call.Result.Code != command.CodeOverloaded {
			s.pools[index].servedCost += int64(charge.Amount)
		}
	}
}

// Dispatched has the calls that have left their queues. Those of one queue are mostly adjacent.
type Dispatched struct{ Started, Refused []*rpc.Call }

// Dispatch appends the calls whose wait has ended to result, and reports whether none waits any more.
func (s *Scheduler) Dispatch(load Load, result *Dispatched) (isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advance(load.Now, load.QueueDelay)
	for blockedCount := 0; blockedCount < s.backlogged.Len(); {
		q := s.backlogged.PopFront()
		if s.serveQueue(q, load, result) {
			blockedCount = 0
		} else if q.waiting.Len() > 0 {
			blockedCount++
		}
		if q.isListed = q.waiting.Len() > 0; q.isListed {
			s.backlogged.PushBack(q)
		}
	}
	s.isDispatching = s.backlogged.Len() > 0
	return !s.isDispatching
}

// serveQueue gives q one turn, and reports whether it could start a request in it or needs only a higher deficit.
func (s *Scheduler) serveQueue(q *queue, load Load, result *Dispatched) (hasProgress bool) {
	canStartNext := func() bool { return q.waiting.Len() > 0 && s.canStart(q, q.waiting.At(0).call) }
	if canStartNext() {
		for q.deficit += quantum; q.deficit > 0 && canStartNext(); {
			call := s.dequeueCall(q).call
			s.chargeCall(q, call)
			q.deficit -= int64(call.Charge.Amount)
			result.Started = append(result.Started, call)
		}
		q.deficit = min(q.deficit, 0)
		return true
	}
	if !load.HasStallBacklog || policies[q.class].isBulk() {
		s.removeLateCalls(q, load.Now, result)
	}
	return false
}

func (s *Scheduler) removeLateCalls(q *queue, now time.Duration, result *Dispatched) {
	rules := &policies[q.class]
	hasWaited := func(duration time.Duration) bool {
		return q.waiting.Len() > 0 && now-q.waiting.At(0).arrivedAt > duration
	}
	ratio := float64(q.waitingCost) * q.flow.corrections[q.class].getRatio() / s.pools[rules.pool].limit
	if !hasWaited(maxLiveWait) {
		q.timelyAt = now
	}
	isOverloaded := hasWaited(maxLiveWait) && (now-q.timelyAt >= rules.gracePeriod || now < q.overloadedUntil || s.isSaturated())
	if rules.bulkClass != ClassExempt && (ratio >= maxBacklogRatio || isOverloaded) {
		s.recordOverload(q, now)
		for ratio >= maxBacklogRatio && q.waiting.Len() > 0 || ratio >= minBacklogRatio && hasWaited(maxLiveWait) {
			s.enqueueCall(&q.flow.queues[rules.bulkClass], s.dequeueCall(q))
		}
	}
	for hasWaited(rules.maxWait) {
		result.Refused = append(result.Refused, s.dequeueCall(q).call)
	}
}

// GetRunningCost returns the charges that count against a limit.
func (s *Scheduler) GetRunningCost() (cost int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.pools {
		cost += int(s.pools[index].running.getCost(s.pools[index].epoch))
	}
	return cost
}
