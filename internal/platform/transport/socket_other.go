//go:build !linux

package transport

import (
	"errors"
	"net"
)

func setCongestionControl(net.Conn, string) error { return errors.ErrUnsupported }

func limitUnsentBytes(net.Conn, int) error { return errors.ErrUnsupported }

func countRetransmissions(net.Conn) (uint32, error) { return 0, errors.ErrUnsupported }
