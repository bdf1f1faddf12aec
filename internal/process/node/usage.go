package node

import (
	"github.com/prometheus/procfs"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/cputime"
)

// addProcessUsage fills in the CPU time, and the memory and the TCP counters where /proc exists.
func addProcessUsage(status *sunreachv1.NodeStatus) error {
	status.CpuSeconds = cputime.GetProcessTime().Seconds()
	if process, err := procfs.Self(); err == nil {
		if counters, err := process.Snmp(); err == nil && counters.OutSegs != nil && counters.CurrEstab != nil {
			status.HostSentPacketCount, status.HostSocketCount = uint64(*counters.OutSegs), uint64(*counters.CurrEstab)
		}
		memory, err := process.NewStatus()
		status.RssBytes, status.PeakRssBytes = memory.VmRSS, memory.VmHWM
		return err
	}
	return nil
}
