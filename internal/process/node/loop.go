package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/health"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/sequencer"
	"github.com/sulvane/sunreach/internal/engine/shard"
	"github.com/sulvane/sunreach/internal/platform/machineclock"
	"github.com/sulvane/sunreach/internal/platform/reactor"
	"github.com/sulvane/sunreach/internal/platform/transport"
	"github.com/sulvane/sunreach/internal/process/parallelism"
)

// maxQueuedFrameBytes is where live and bulk connections stop being read until
// the next cycle. Raft frames are bounded by Raft's own flow control.
const maxQueuedFrameBytes = 32 << 20

// slowCycleDuration is the length of a cycle that is worth a log line.
const slowCycleDuration = 50 * time.Millisecond

const (
	// queueDelayTimeConstant is that of the moving average of the queue delay.
	queueDelayTimeConstant = 50 * time.Millisecond
	// maxQueueDelaySample limits how long one stall raises that average.
	maxQueueDelaySample = 100 * time.Millisecond
)

// ErrStopped means that the node's event loop has ended.
var ErrStopped = errors.New("the node has stopped")

type receivedFrame struct {
	from  topology.NodeID
	class transport.Class
	data  []byte
}

// inputs is what other goroutines have queued for the next cycle.
type inputs struct {
	calls []*rpc.Call
	// dueAt is when the first input should have started a cycle, or zero. The wait for a commit round precedes it.
	dueAt      time.Time
	frames     []receivedFrame
	frameBytes int
	tasks      []func()
}

func (i *inputs) isEmpty() bool { return len(i.calls)+len(i.frames)+len(i.tasks) == 0 }

func (i *inputs) reset() {
	clear(i.calls)
	clear(i.frames)
	clear(i.tasks)
	*i = inputs{calls: i.calls[:0], frames: i.frames[:0], tasks: i.tasks[:0]}
}

// eventLoop drives a shard.Engine with real time and queued inputs. A wake-up
// costs more than tens of requests, so inputs that only the next commit round
// can use do not cause one while the Engine is batching.
type eventLoop struct {
	// hasCellRevocations is set once the node has the revocations that its cell had at its start. Its own file may be old or missing.
	hasCellRevocations atomic.Bool

	time   *publishedTime
	engine *shard.Engine
	wake   chan struct{}
	poller *reactor.Poller
	rounds reactor.RoundSchedule
	// stopped is closed by stop.
	stopped chan struct{}
	// unreachable is a topology.RegionSet, copied from the Engine in each cycle.
	unreachable atomic.Uint32
	// isImpaired is set while clients and feeds should prefer other nodes.
	isImpaired atomic.Bool
	// isIsolated and hasStallBacklog are copied from the Engine in each cycle.
	isIsolated, hasStallBacklog atomic.Bool
	// hasSpareCapacity is set while the cell's round trips show no queue.
	hasSpareCapacity atomic.Bool
	// queueDelay is a time.Duration: the average over time of how long each cycle's first input waited, or a leader's turn had run.
	queueDelay     atomic.Int64
	cycleStartedAt time.Time
	withheldTime   health.WithheldTimeMeter
	// onStalledNodes is called on the event loop when stalledNodes changes.
	onStalledNodes func([]topology.NodeID)
	stalledNodes   []topology.NodeID

	mutex       sync.Mutex
	hasSpace    sync.Cond
	queued      inputs
	isSleeping  bool
	isBatching  bool
	sleepEndsAt time.Time
	// awaitedPeers owe this node the results of forwarded calls.
	awaitedPeers []topology.NodeID
	isStopped    bool
}

func newEventLoop() *eventLoop {
	l := &eventLoop{wake: make(chan struct{}, 1), poller: new(reactor.Poller), stopped: make(chan struct{}), time: newPublishedTime()}
	l.hasSpace.L = &l.mutex
	return l
}

// run runs cycles until ctx is done. Calls that are then unanswered never complete.
func (l *eventLoop) run(ctx context.Context, governor *parallelism.Governor, logger *slog.Logger) {
	startedAt, _ := machineclock.Read()
	timer := time.NewTimer(0)
	defer timer.Stop()
	sleepMeter := governor.NewSleepMeter()
	var current inputs
	var deadline, nextRoundAt time.Duration
	slowCycleWarnings := rate.Sometimes{Interval: time.Second}
	for ctx.Err() == nil {
		l.mutex.Lock()
		current, l.queued, l.isSleeping = l.queued, current, false
		l.mutex.Unlock()
		l.hasSpace.Broadcast()

		monotonic, now := machineclock.Read()
		monotonic -= startedAt
		l.engine.Advance(monotonic, hlc.FromTime(now))
		l.hasStallBacklog.Store(l.engine.Host().StallDetector().HasStallBacklog())
		l.recordQueueDelay(&current, l.engine.GetTurnDelay(), now)
		l.time.update(l.engine.Time(), monotonic, now)
		if !l.hasCellRevocations.Load() && l.time.isBounded.Load() && !l.engine.IsExchangingRevocations() {
			l.hasCellRevocations.Store(true)
		}
		for _, frame := range current.frames {
			l.engine.Receive(frame.from, frame.class, frame.data)
		}
		for _, task := range current.tasks {
			task()
		}
		l.engine.Submit(current.calls)
		l.engine.Flush()
		if latest := l.engine.ListStalledNodes(); !slices.Equal(latest, l.stalledNodes) {
			l.stalledNodes = latest
			l.onStalledNodes(latest)
		}
		l.unreachable.Store(uint32(l.engine.GetUnreachableRegions()))
		l.isIsolated.Store(l.engine.IsIsolated())
		l.isImpaired.Store(l.engine.ShouldBeAvoided())
		l.hasSpareCapacity.Store(l.engine.Host().Comparison().HasSpareCapacity())
		if duration := time.Since(now); duration > slowCycleDuration {
			slowCycleWarnings.Do(func() {
				logger.Warn("slow event loop cycle", "duration", duration.String(), "call_count", len(current.calls), "frame_bytes", current.frameBytes)
			})
		}
		current.reset()

		endedAt := time.Now()
		l.withheldTime.SleepDuration, l.withheldTime.BusyDuration = 0, 0
		if l.engine.IsUpdatingCatalog() {
			governor.SuspendLimit()
		}
		governor.ObserveCycle(endedAt, monotonic+endedAt.Sub(now)-min(deadline, monotonic), l.engine.GetSteadyInterval() >= sequencer.LongRoundInterval)
		if l.engine.Host().IsEncodingLargeCheckpoint() {
			governor.LiftLimit(endedAt)
		}
		deadline = max(l.engine.GetNextDeadline(), monotonic+endedAt.Sub(now))
		if roundAt := l.engine.GetNextRoundTime(); roundAt != nextRoundAt {
			nextRoundAt = roundAt
			if l.engine.IsSavingCPU() {
				l.poller.Schedule(roundAt - monotonic - endedAt.Sub(now))
			}
			l.rounds.SetRoundTrip(l.engine.Host().Comparison().GetMaxRoundTrip())
			l.rounds.Publish(now.Add(roundAt-monotonic), l.engine.GetSteadyInterval())
		}
		if timeout := deadline - monotonic - time.Since(now); timeout > 0 && l.beginSleep(now.Add(deadline-monotonic)) {
			sleepMeter.BeginSleep(endedAt)
			timer.Reset(timeout)
			select {
			case <-l.wake:
			case <-timer.C:
			}
			if l.withheldTime.SleepDuration = time.Since(endedAt); l.withheldTime.SleepDuration-timeout >= health.MinWithheldLateness {
				l.withheldTime.BusyDuration = sleepMeter.MeasureBusyDuration()
			}
		}
	}
}

func (l *eventLoop) recordQueueDelay(current *inputs, turnDelay time.Duration, now time.Time) {
	sample := turnDelay
	if !current.dueAt.IsZero() {
		sample = max(sample, now.Sub(current.dueAt))
	}
	sample = min(sample, maxQueueDelaySample)
	weight := min(1, float64(now.Sub(l.cycleStartedAt))/float64(queueDelayTimeConstant))
	l.cycleStartedAt = now
	l.queueDelay.Add(int64(weight * float64(int64(sample)-l.queueDelay.Load())))
}

func (l *eventLoop) beginSleep(endsAt time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSleeping, l.isBatching, l.sleepEndsAt = l.queued.isEmpty(), l.engine.IsBatching(), endsAt
	l.awaitedPeers = l.engine.AppendAwaitedPeers(l.awaitedPeers[:0])
	return l.isSleeping
}

// stop releases the goroutines that wait for a cycle, once none will run.
func (l *eventLoop) stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isStopped {
		l.isStopped = true
		l.hasSpace.Broadcast()
		l.poller.Close()
		close(l.stopped)
	}
}

// unlockAndWake releases the mutex after an input was queued.
func (l *eventLoop) unlockAndWake(isUrgent bool) {
	needsWake := l.isSleeping && (isUrgent || !l.isBatching)
	if l.isSleeping && !needsWake {
		l.queued.dueAt = l.sleepEndsAt
	} else if now := time.Now(); l.queued.dueAt.IsZero() || now.Before(l.queued.dueAt) {
		l.queued.dueAt = now
	}
	l.isSleeping = l.isSleeping && !needsWake
	l.mutex.Unlock()
	if needsWake {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

// submit queues calls. Unless isUrgent, they start with the next commit round at the latest.
func (l *eventLoop) submit(calls []*rpc.Call, isUrgent bool) {
	l.mutex.Lock()
	l.queued.calls = append(l.queued.calls, calls...)
	l.unlockAndWake(isUrgent)
}

// post runs task in the next cycle.
func (l *eventLoop) post(task func()) {
	l.mutex.Lock()
	l.queued.tasks = append(l.queued.tasks, task)
	l.unlockAndWake(true)
}

// execute runs task in the next cycle and waits for it. When it returns an
// error, task has not run and never will.
func (l *eventLoop) execute(ctx context.Context, task func()) error {
	return l.executeScheduled(ctx, func(run func()) { run() }, task)
}

// executeScheduled is execute for a task that may have to wait. schedule runs in
// the next cycle, and arranges for run to be called on the event loop.
func (l *eventLoop) executeScheduled(ctx context.Context, schedule func(run func()), task func()) error {
	var once sync.Once
	finished := make(chan struct{})
	l.post(func() {
		schedule(func() {
			once.Do(func() {
				task()
				close(finished)
			})
		})
	})
	select {
	case <-finished:
	case <-ctx.Done():
	case <-l.stopped:
	}
	var err error
	once.Do(func() { err = cmp.Or(ctx.Err(), ErrStopped) })
	return err
}

// OnFrame implements transport.Handler.
func (l *eventLoop) OnFrame(from topology.NodeID, class transport.Class, frame []byte) {
	l.mutex.Lock()
	for class != transport.ClassRaft && l.queued.frameBytes >= maxQueuedFrameBytes && !l.isStopped {
		l.hasSpace.Wait()
	}
	l.queued.frames = append(l.queued.frames, receivedFrame{from, class, frame})
	l.queued.frameBytes += len(frame)
	l.unlockAndWake(class == transport.ClassRaft || slices.Contains(l.awaitedPeers, from))
}

// OnConnectionReset implements transport.Handler.
func (l *eventLoop) OnConnectionReset(node topology.NodeID) {
	l.post(func() { l.engine.OnConnectionReset(node) })
}

// OnPathRestored implements transport.Handler.
func (l *eventLoop) OnPathRestored(node topology.NodeID, class transport.Class) {
	l.post(func() { l.engine.OnPathRestored(node, class) })
}
