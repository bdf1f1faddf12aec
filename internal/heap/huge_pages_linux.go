package heap

import (
	"bytes"
	"fmt"
	"os"
	"reflect"

	"golang.org/x/sys/unix"
)

const hugePageSizeBytes = 2 << 20

// firstObject is allocated at start, so its address is in the heap's first mapping.
var firstObject = new([64]byte)

// hugePageAdvisor backs the heap with transparent huge pages. Random access to
// a large shard otherwise misses the TLB on nearly every record.
//
// The runtime maps memory just before it uses it, and does not ask for huge
// pages, so each new part of the heap is collapsed afterwards.
type hugePageAdvisor struct {
	// advisedEnd is the end of the addresses that have been handled.
	advisedEnd uintptr
}

// adviseGrowth ignores errors: a kernel that has no huge pages, or none to
// spare, leaves the memory as it is.
func (a *hugePageAdvisor) adviseGrowth() {
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return
	}
	start, end := findWritableRange(mappings, reflect.ValueOf(firstObject).Pointer())
	start, end = max((start+hugePageSizeBytes-1)&^(hugePageSizeBytes-1), a.advisedEnd), end&^(hugePageSizeBytes-1)
	if start >= end {
		return
	}
	a.advisedEnd = end
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
	for ; start < end; start += hugePageSizeBytes {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, hugePageSizeBytes, unix.MADV_COLLAPSE)
	}
}

// findWritableRange returns the adjacent writable mappings of a /proc/PID/maps
// file that include address, or zeros.
func findWritableRange(mappings []byte, address uintptr) (start, end uintptr) {
	for line := range bytes.Lines(mappings) {
		var lower, upper uintptr
		var permissions string
		if _, err := fmt.Sscanf(string(line), "%x-%x %s", &lower, &upper, &permissions); err != nil || permissions != "rw-p" {
			continue
		}
		if lower != end {
			if end > address {
				break
			}
			start = lower
		}
		end = upper
	}
	if address < start || address >= end {
		return 0, 0
	}
	return start, end
}
