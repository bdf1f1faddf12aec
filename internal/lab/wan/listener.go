package wan

import (
	"net"
	"syscall"
)

// CloseListener frees a TCP port at once. After Close alone, a child process that is
// between its fork and its exec would keep the socket listening.
func CloseListener(listener net.Listener) {
	if raw, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) })
	}
	_ = listener.Close()
}
