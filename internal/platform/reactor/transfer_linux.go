//go:build !race

package reactor

import (
	"syscall"
	"unsafe"
)

// invokeTransfer makes the system call recvfrom or sendto, which must not block. Unlike read and write, those skip the file layer.
func invokeTransfer(number, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	return int(count), errno
}
