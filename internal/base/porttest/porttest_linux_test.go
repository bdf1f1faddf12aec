package porttest

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestPortStaysBoundAfterItsListenerCloses(t *testing.T) {
	listener := Listen(t)
	address := listener.Addr().(*net.TCPAddr)
	if err := listener.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := net.DialTCP("tcp", nil, address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a connection to the closed port got error=%v, expected a refusal", err)
	}
	other := Listen(t)
	defer other.Close()
	if _, err := net.DialTCP("tcp", address, other.Addr().(*net.TCPAddr)); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a connection from the closed port got error=%v, expected the address to be in use", err)
	}
	reopened, err := net.ListenTCP("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	_ = reopened.Close()
}
