//go:build !race

package heap

import (
	"bytes"
	"reflect"
	"testing"

	"golang.org/x/sys/unix"
)

func getPeakResidentBytes(t *testing.T) int64 {
	t.Helper()
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return usage.Maxrss << 10
}

// This checks the assumptions about the runtime, which a new Go release could break.
func TestHeapGrowsIntoUntouchedReservation(t *testing.T) {
	const objectSizeBytes = 16 << 20
	previousBytes := getPeakResidentBytes(t)
	reserved := reserveAddresses()
	if reserved.sizeBytes == 0 {
		t.Skip("the kernel does not overcommit memory")
	}
	if growthBytes := getPeakResidentBytes(t) - previousBytes; growthBytes > 64<<20 {
		t.Errorf("reserving %d bytes made %d resident, expected at most 64 MiB", reserved.sizeBytes, growthBytes)
	}
	object := bytes.Repeat([]byte{1}, objectSizeBytes)
	if end := reflect.ValueOf(object).Pointer() + objectSizeBytes; end-reserved.start > 2*objectSizeBytes {
		t.Errorf("a new object ends at %#x, expected it at the start of the reservation %#x", end, reserved.start)
	}
	reserved.prefault(0, 2*objectSizeBytes)
	if count := bytes.Count(object, []byte{1}); count != objectSizeBytes {
		t.Errorf("%d bytes kept their value through prefault, expected %d", count, objectSizeBytes)
	}
}

func TestNothingIsReservedUnderAnAddressSpaceLimit(t *testing.T) {
	var original unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_AS, &original); err != nil {
		t.Fatal(err)
	}
	if err := unix.Setrlimit(unix.RLIMIT_AS, &unix.Rlimit{Cur: min(original.Cur, 1<<46), Max: original.Max}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Setrlimit(unix.RLIMIT_AS, &original) })
	if reserved := reserveAddresses(); reserved.sizeBytes != 0 {
		t.Errorf("%d bytes were reserved, expected none", reserved.sizeBytes)
	}
}
