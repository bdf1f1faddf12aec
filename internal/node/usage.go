package node

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// addProcessUsage fills in the CPU time, and the memory where /proc exists.
func addProcessUsage(status *sunreachv1.NodeStatus) error {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return err
	}
	status.CpuSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	if process, err := procfs.Self(); err == nil {
		memory, err := process.NewStatus()
		status.RssBytes, status.PeakRssBytes = memory.VmRSS, memory.VmHWM
		return err
	}
	return nil
}
