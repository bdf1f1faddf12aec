package worker

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
)

// GetMaxTimeLag returns how far the true time may be after now, as the rules of a leader's next entry expect it.
func (w *Worker) GetMaxTimeLag(now hlc.Timestamp) time.Duration {
	node := w.config.Node
	maxLag := node.Time.GetMaxLag(now)
	if max(node.World.GetClusterVersion(), w.summary.Version) <= format.Version3 {
		return node.Time.LimitLagToVersion3(maxLag)
	}
	return maxLag
}
