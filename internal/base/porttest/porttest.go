// Package porttest has listeners for tests that use a port after they have closed its listener.
package porttest

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"syscall"
	"testing"
)

// Listen listens on a free loopback port. On Linux the port stays bound until the test ends,
// so that after Close it refuses connections, and the kernel gives it to no other socket.
// The test can listen on its address again.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	port := 0
	if runtime.GOOS == "linux" {
		port = bindFreePort(t)
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

// bindFreePort binds a socket that never listens. With SO_REUSEADDR a listener can share its port.
func bindFreePort(t testing.TB) int {
	t.Helper()
	syscall.ForkLock.RLock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	syscall.CloseOnExec(socket)
	if syscall.ForkLock.RUnlock(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Close(socket) })
	optionErr := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	bindErr := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	address, err := syscall.Getsockname(socket)
	if err := errors.Join(optionErr, bindErr, err); err != nil {
		t.Fatal(err)
	}
	return address.(*syscall.SockaddrInet4).Port
}
