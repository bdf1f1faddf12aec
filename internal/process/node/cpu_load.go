package node

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/process/parallelism"
)

// startLoadPolling makes the interval between commit rounds follow the spare CPU time, and tells the event loop the steal time.
func (n *Node) startLoadPolling() (stop func()) {
	meter := n.governor.NewLoadMeter()
	return startPolling(parallelism.LoadSampleInterval, func(context.Context) {
		now := time.Now()
		if load, isMeasured := meter.MeasureLoad(now); isMeasured {
			n.intervals.RecordLoad(load, now.Sub(n.startedAt))
			stealShare := meter.GetStealShare()
			n.loop.post(func() { n.loop.withheldTime.StealShare = stealShare })
		}
	})
}
