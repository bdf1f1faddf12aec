// Package cputime reads the CPU time of the current process.
package cputime

import (
	"syscall"
	"time"
)

// GetProcessTime returns the user and system time of all threads since the process started.
func GetProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
