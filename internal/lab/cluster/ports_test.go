package cluster

import (
	"net"
	"testing"

	"github.com/sulvane/sunreach/internal/lab/wan"
)

// A child process has a copy of every descriptor between its fork and its exec.
func TestClosedListenerFreesItsPortDespiteACopiedDescriptor(t *testing.T) {
	var allocator portAllocator
	defer allocator.close()
	machines, err := allocator.allocateMachines(1)
	if err != nil {
		t.Fatal(err)
	}
	address := formatLoopbackAddress(machines[0].Port)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	copied, err := listener.(*net.TCPListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer copied.Close()
	wan.CloseListener(listener)
	if listener, err = net.Listen("tcp", address); err != nil {
		t.Fatal(err)
	}
	wan.CloseListener(listener)
}

func TestPortsStartAtTheFirstPort(t *testing.T) {
	t.Parallel()
	for _, firstPort := range []int{14_010, maxPort - 10, maxPort + 1} {
		allocator := portAllocator{firstPort: firstPort}
		machines, err := allocator.allocateMachines(portsPerBlock / portsPerMember)
		if allocator.close(); err != nil {
			t.Fatal(err)
		}
		for _, machine := range machines {
			if machine.Port < firstPort {
				t.Errorf("first_port=%d: a machine has port %d", firstPort, machine.Port)
			}
		}
	}
}
