package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

func TestAbandonedTaskNeverRuns(t *testing.T) {
	for _, expected := range []error{context.Canceled, ErrStopped} {
		loop := newEventLoop()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		if errors.Is(expected, ErrStopped) {
			loop.stop()
		} else {
			cancel()
		}
		if err := loop.execute(ctx, func() { t.Errorf("the task ran after execute returned %v", expected) }); !errors.Is(err, expected) {
			t.Errorf("error = %v, expected %v", err, expected)
		}
		loop.queued.tasks[0]()
	}
}

func TestStartedTaskOutlastsItsContext(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		loop := newEventLoop()
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- loop.execute(ctx, cancel) }()
		synctest.Wait()
		loop.queued.tasks[0]()
		if err := <-result; err != nil {
			t.Errorf("error = %v for a task that ran, expected none", err)
		}
	})
}

func TestFullQueueBlocksAllButRaftFrames(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		loop := newEventLoop()
		loop.OnFrame(2, transport.ClassBulk, make([]byte, maxQueuedFrameBytes))
		for _, class := range []transport.Class{transport.ClassRaft, transport.ClassLive, transport.ClassBulk} {
			go loop.OnFrame(2, class, []byte{1})
		}
		synctest.Wait()
		if frames := loop.queued.frames; len(frames) != 2 || frames[1].class != transport.ClassRaft {
			t.Errorf("%d frames are queued, expected the first one and the Raft frame", len(frames))
		}
		// synctest reports a deadlock unless this releases the blocked readers.
		loop.stop()
	})
}

func TestOnlyUrgentInputsWakeABatchingLoop(t *testing.T) {
	for name, testCase := range map[string]struct {
		queueInput func(*eventLoop)
		isUrgent   bool
	}{
		"call":           {func(loop *eventLoop) { loop.submit([]*rpc.Call{{}}, false) }, false},
		"forwarded call": {func(loop *eventLoop) { loop.submit([]*rpc.Call{{}}, true) }, true},
		"live frame":     {func(loop *eventLoop) { loop.OnFrame(2, transport.ClassLive, []byte{1}) }, false},
		"Raft frame":     {func(loop *eventLoop) { loop.OnFrame(2, transport.ClassRaft, []byte{1}) }, true},
		"task":           {func(loop *eventLoop) { loop.post(func() {}) }, true},
	} {
		for _, isBatching := range []bool{false, true} {
			loop := newEventLoop()
			loop.isSleeping, loop.isBatching = true, isBatching
			testCase.queueInput(loop)
			if isWoken, expected := len(loop.wake) == 1, testCase.isUrgent || !isBatching; isWoken != expected {
				t.Errorf("%s with isBatching=%t: isWoken=%t, expected %t", name, isBatching, isWoken, expected)
			}
		}
	}
}

func TestQueueDelayExcludesTheWaitForARound(t *testing.T) {
	const roundDelay, lateness = 12 * time.Millisecond, 3 * time.Millisecond
	for isUrgent, expected := range map[bool]time.Duration{false: lateness, true: roundDelay + lateness} {
		virtualtime.RunTest(t, func(t *testing.T) {
			loop := newEventLoop()
			loop.isSleeping, loop.isBatching, loop.sleepEndsAt = true, true, time.Now().Add(roundDelay)
			loop.submit([]*rpc.Call{{}}, false)
			loop.submit([]*rpc.Call{{}}, isUrgent)
			if loop.recordQueueDelay(&loop.queued, 0, time.Now().Add(roundDelay+lateness)); time.Duration(loop.queueDelay.Load()) != expected {
				t.Errorf("is_urgent=%t: queue_delay=%v, expected %v", isUrgent, time.Duration(loop.queueDelay.Load()), expected)
			}
		})
	}
}
