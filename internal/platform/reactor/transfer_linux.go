//go:build !race

package reactor

import (
	"syscall"
	"unsafe"
)

// invokeTransfer makes the system call read or write, which must not block.
func invokeTransfer(number, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	return int(count), errno
}
