//go:build !race

package heap

import (
	"bytes"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageSizeBytes = 2 << 20
	// maxReservationBytes costs 17 MiB of the runtime's metadata, and holds about
	// 40M players. A larger heap continues in small pages.
	maxReservationBytes = 16 << 30
)

// reservation is a range of addresses that the heap grows into, from its start.
// The runtime has mapped it, and the kernel backs it with transparent huge
// pages. Random access to a large shard otherwise misses the TLB on nearly
// every record.
type reservation struct{ start, sizeBytes uintptr }

// reserveAddresses returns an empty reservation if the kernel would count it as
// used memory, or against a limit on the address space.
//
// The runtime maps addresses when the heap first grows into them, which discards
// earlier advice, and it never unmaps them. So one large object is allocated,
// advised and freed, without being touched.
func reserveAddresses() reservation {
	const strictOvercommitMode = "2"
	var system unix.Sysinfo_t
	mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if err != nil || string(bytes.TrimSpace(mode)) == strictOvercommitMode || unix.Sysinfo(&system) != nil {
		return reservation{}
	}
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_AS, &limit) != nil || limit.Cur != unix.RLIM_INFINITY {
		return reservation{}
	}
	sizeBytes := uintptr(min(uint64(system.Totalram)*uint64(system.Unit)/4*3, maxReservationBytes)) //nolint:unconvert // Its type depends on the architecture.
	start := (allocateUntouched(int(sizeBytes)) + hugePageSizeBytes - 1) &^ (hugePageSizeBytes - 1)
	reserved := reservation{start, (sizeBytes - hugePageSizeBytes) &^ (hugePageSizeBytes - 1)}
	// A kernel without huge pages returns an error, and uses small ones.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, reserved.start, reserved.sizeBytes, unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	return reserved
}

// allocateUntouched returns the address of an unreachable object. Unlike make,
// a Builder does not zero its memory.
func allocateUntouched(sizeBytes int) uintptr {
	var builder strings.Builder
	builder.Grow(sizeBytes)
	builder.WriteByte(0)
	return uintptr(unsafe.Pointer(unsafe.StringData(builder.String())))
}

// prefault makes the bytes from startOffset to endOffset resident, and changes none of their contents.
// Each call covers one page, because it holds the address space's lock for reading.
func (r reservation) prefault(startOffset, endOffset uint64) {
	for offset := uintptr(startOffset) &^ (hugePageSizeBytes - 1); offset < min(uintptr(endOffset), r.sizeBytes); offset += hugePageSizeBytes {
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, r.start+offset, hugePageSizeBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
			return // Linux before 5.14 faults on first use instead.
		}
	}
}
