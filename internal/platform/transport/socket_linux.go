package transport

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// setCongestionControl fails if the kernel has not loaded the algorithm, or does not allow it to this process.
func setCongestionControl(socket net.Conn, algorithm string) error {
	return controlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	})
}

// limitUnsentBytes makes a write block while the kernel holds sizeBytes that it has not yet transmitted.
func limitUnsentBytes(socket net.Conn, sizeBytes int) error {
	return controlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, sizeBytes)
	})
}

// countRetransmissions returns the segments that the socket has sent again.
func countRetransmissions(socket net.Conn) (count uint32, err error) {
	err = controlSocket(socket, func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		count = info.Total_retrans
		return err
	})
	return count, err
}

func controlSocket(socket net.Conn, control func(descriptor int) error) error {
	withDescriptor, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return errors.ErrUnsupported
	}
	raw, err := withDescriptor.SyscallConn()
	if err != nil {
		return err
	}
	var controlErr error
	err = raw.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, controlErr)
}
