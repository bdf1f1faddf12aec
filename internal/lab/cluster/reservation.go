package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/lab/wan"
)

// The reservable ports are below the default of `sunreach dev` and below the random ones of
// every release, so a cluster uses them only if its FirstPort or its world names them.
const (
	minReservablePort = 2000
	maxReservablePort = 7000
	// maxReservedMachineCount omits the ports of the reservation's lock and of the cluster's.
	maxReservedMachineCount = (portsPerBlock - 2) / portsPerMember
)

// PortReservation is a block of loopback ports that stays its holder's while
// no process listens on them, such as between two runs of a world.
type PortReservation struct {
	block int
	// lock listens on the block's first port. A running cluster locks the last one.
	lock net.Listener
}

// ReservePorts waits until it has reserved a block against all processes of this machine.
func ReservePorts(ctx context.Context) (reservation *PortReservation, err error) {
	const blockCount = (maxReservablePort - minReservablePort) / portsPerBlock
	err = admin.PollUntil(ctx, func() (err error) {
		for _, index := range rand.Perm(blockCount) {
			if reservation, err = reserveBlock(minReservablePort + index*portsPerBlock); err == nil {
				return nil
			}
		}
		return fmt.Errorf("no free block of loopback ports from %d to %d: %w", minReservablePort, maxReservablePort, err)
	})
	return reservation, err
}

func reserveBlock(block int) (*PortReservation, error) {
	lock, err := net.Listen("tcp", formatLoopbackAddress(block))
	if err != nil {
		return nil, err
	}
	if !arePortsFree(block+1, portsPerBlock-1) {
		wan.CloseListener(lock)
		return nil, fmt.Errorf("a port from %d to %d is in use", block+1, block+portsPerBlock-1)
	}
	return &PortReservation{block: block, lock: lock}, nil
}

// GetFirstPort returns the Config.FirstPort of a world of at most 19 nodes.
// The port below it is reserved too, for the console of `sunreach dev`.
func (r *PortReservation) GetFirstPort() int { return r.block + 2 }

// ListMachines returns the block's first count machines, for a world that the caller initializes.
func (r *PortReservation) ListMachines(count int) ([]topology.Machine, error) {
	if count > maxReservedMachineCount {
		return nil, fmt.Errorf("count=%d exceeds the %d machines of a reservation", count, maxReservedMachineCount)
	}
	machines := make([]topology.Machine, count)
	for index := range machines {
		machines[index] = topology.Machine{Host: loopbackHost, Port: r.GetFirstPort() + index*portsPerMember}
	}
	return machines, nil
}

// Release ends the reservation.
func (r *PortReservation) Release() { wan.CloseListener(r.lock) }
