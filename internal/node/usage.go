package node

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
)

// getCPUTime returns the user and system time of the process.
func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// addProcessUsage fills in the CPU time, and the memory where /proc exists.
func addProcessUsage(status *sunreachv1.NodeStatus) error {
	status.CpuSeconds = getCPUTime().Seconds()
	if process, err := procfs.Self(); err == nil {
		memory, err := process.NewStatus()
		status.RssBytes, status.PeakRssBytes = memory.VmRSS, memory.VmHWM
		return err
	}
	return nil
}
