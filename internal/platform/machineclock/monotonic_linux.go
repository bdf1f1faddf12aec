package machineclock

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readMonotonic bypasses the scheduler. unix.ClockGettime would wake the runtime's monitor thread
// in each cycle of the event loop, and that thread then polls every 20 µs (journal/wake-ups.md).
func readMonotonic() time.Duration {
	var reading unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC_RAW, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Sprintf("machineclock: cannot read CLOCK_MONOTONIC_RAW: %v", errno))
	}
	return time.Duration(reading.Nano())
}
