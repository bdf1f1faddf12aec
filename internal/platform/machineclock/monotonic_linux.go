package machineclock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

func readMonotonic() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading); err != nil {
		panic(fmt.Sprintf("machineclock: cannot read CLOCK_MONOTONIC_RAW: %v", err))
	}
	return time.Duration(reading.Nano())
}
