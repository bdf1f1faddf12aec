package clustertest

import (
	"context"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/cluster"
)

const reservationTimeout = 10 * time.Minute

// ReservePorts reserves a block of ports until the test ends. A test needs one
// for each port on which it listens again, or which another process is to listen on.
func ReservePorts(t testing.TB) *cluster.PortReservation {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), reservationTimeout)
	defer cancel()
	reservation, err := cluster.ReservePorts(ctx)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reservation.Release)
	return reservation
}

// ReserveMachines reserves the ports of count nodes until the test ends.
func ReserveMachines(t testing.TB, count int) []topology.Machine {
	t.Helper()
	machines, err := ReservePorts(t).ListMachines(count)
	if err != nil {
		t.Fatal(err)
	}
	return machines
}
