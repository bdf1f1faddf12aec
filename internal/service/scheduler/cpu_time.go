package scheduler

import (
	"context"
	"sync/atomic"
	"time"
)

// CPUTimer sums the time that a request has computed, without its waits. It is safe for concurrent use.
type CPUTimer struct{ nanoseconds atomic.Int64 }

type cpuTimerKey struct{}

// WithCPUTimer returns a context whose AddCPUTime adds to timer.
func WithCPUTimer(ctx context.Context, timer *CPUTimer) context.Context {
	return context.WithValue(ctx, cpuTimerKey{}, timer)
}

// AddCPUTime charges the time since startedAt to the request of ctx, if that has a CPUTimer.
func AddCPUTime(ctx context.Context, startedAt time.Time) {
	if timer, exists := ctx.Value(cpuTimerKey{}).(*CPUTimer); exists {
		timer.nanoseconds.Add(int64(time.Since(startedAt)))
	}
}

// GetDuration returns the sum.
func (t *CPUTimer) GetDuration() time.Duration { return time.Duration(t.nanoseconds.Load()) }
