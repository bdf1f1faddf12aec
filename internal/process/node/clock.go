package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/engine/celltime"
)

// publishedTime is the event loop's time for other goroutines, which extend it from the last cycle.
type publishedTime struct {
	origin time.Time
	// nowBase and latestBase are the results of celltime.Source.GetRequestTime, minus the time since origin.
	nowBase, latestBase atomic.Int64
	// monotonicBase is the Engine's monotonic time, minus the time since origin.
	monotonicBase atomic.Int64
	// isBounded and isAccurate are stored last, and so must be loaded first.
	isBounded, isAccurate atomic.Bool
}

func newPublishedTime() *publishedTime {
	published := &publishedTime{origin: time.Now()}
	published.nowBase.Store(int64(hlc.FromTime(published.origin)))
	published.latestBase.Store(int64(celltime.MaxTime))
	return published
}

// update takes the time of a cycle that began at startedAt.
func (p *publishedTime) update(source *celltime.Source, monotonic time.Duration, startedAt time.Time) {
	p.monotonicBase.Store(int64(monotonic - startedAt.Sub(p.origin)))
	now, latest := source.GetRequestTime()
	p.nowBase.Store(int64(now.Add(-startedAt.Sub(p.origin))))
	p.latestBase.Store(int64(latest.Add(-startedAt.Sub(p.origin))))
	p.isBounded.Store(latest != celltime.MaxTime)
	p.isAccurate.Store(source.IsAccurate())
}

func (p *publishedTime) extend(base *atomic.Int64) time.Time {
	return hlc.Timestamp(base.Load()).Add(time.Since(p.origin)).Time()
}

func (p *publishedTime) getLatestTime() time.Time { return p.extend(&p.latestBase) }

func (p *publishedTime) getMonotonicTime() time.Duration {
	return time.Duration(p.monotonicBase.Load()) + time.Since(p.origin)
}

func (p *publishedTime) isUncertain() bool { return !p.isAccurate.Load() }

// GetCellTime returns the time of the node's cell, which one machine's wrong
// clock does not change. Compare it, not time.Now, with anything another machine has dated.
func (n *Node) GetCellTime() time.Time { return n.loop.time.extend(&n.loop.time.nowBase) }

// IsCellTimeConfirmed is false while a later GetCellTime may return the time of a wrong clock, as after a start.
func (n *Node) IsCellTimeConfirmed() bool { return n.loop.time.isBounded.Load() }

// AcceptClock confirms the node's wall clock.
func (n *Node) AcceptClock(ctx context.Context) error {
	return n.loop.execute(ctx, n.loop.engine.Time().AcceptWallClock)
}
