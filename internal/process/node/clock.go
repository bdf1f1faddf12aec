package node

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// GetCellTime returns the time of the node's cell, which one machine's wrong
// clock does not change. Compare it, not time.Now, with anything another machine has dated.
func (n *Node) GetCellTime() time.Time {
	return hlc.Timestamp(n.loop.cellTimeBase.Load()).Add(time.Since(n.loop.createdAt)).Time()
}

// IsCellTimeConfirmed is false while a later GetCellTime may return the time of a wrong clock, as after a start.
func (n *Node) IsCellTimeConfirmed() bool { return n.loop.isCellTimeConfirmed.Load() }

func (n *Node) getMaxCellTimeLag() time.Duration { return time.Duration(n.loop.maxCellTimeLag.Load()) }

// AcceptClock confirms the node's wall clock.
func (n *Node) AcceptClock(ctx context.Context) error {
	return n.loop.execute(ctx, n.loop.engine.AcceptClock)
}
