package sequencer

import "github.com/sulvane/sunreach/internal/base/format"

// mayReportDiskSpace reports whether every node can decode relay.Acknowledgement.LacksDiskSpace.
func (s *Sequencer) mayReportDiskSpace() bool { return s.summary.Version >= format.Version5 }
