package sequencer

import (
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
)

// getKeyTimeAllowance returns how far after the cell's time the next entry may be, for the keys that it executes.
func (s *Sequencer) getKeyTimeAllowance() time.Duration {
	if s.node.World.GetClusterVersion() < format.Version5 || s.node.Time.IsAccurate() {
		return 0
	}
	return s.node.Time.GetWidth()
}

// mayReportDiskSpace reports whether every node can decode relay.Acknowledgement.LacksDiskSpace.
func (s *Sequencer) mayReportDiskSpace() bool { return s.summary.Version >= format.Version5 }
