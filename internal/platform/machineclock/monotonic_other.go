//go:build !linux

package machineclock

import "time"

var origin = time.Now()

func readMonotonic() time.Duration { return time.Since(origin) }
