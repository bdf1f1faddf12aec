//go:build race

package reactor

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// invokeTransfer uses the standard wrappers, which tell the race detector that a write happens before its read.
func invokeTransfer(number, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	invoke := syscall.Read
	if number == unix.SYS_SENDTO {
		invoke = syscall.Write
	}
	count, err := invoke(int(descriptor), buffer)
	errno, _ := errors.AsType[syscall.Errno](err)
	return count, errno
}
