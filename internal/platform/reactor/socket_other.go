//go:build !linux

package reactor

import (
	"errors"
	"net"
)

// rawSocket has no value outside Linux, so its methods are never called.
type rawSocket struct{}

func newRawSocket(net.Conn) *rawSocket             { return nil }
func (*rawSocket) read([]byte, bool) (int, error)  { return 0, errors.ErrUnsupported }
func (*rawSocket) write([]byte, bool) (int, error) { return 0, errors.ErrUnsupported }
func (*rawSocket) setLowWatermark(int) error       { return errors.ErrUnsupported }
func (*rawSocket) countUnreadBytes() (int, error)  { return 0, errors.ErrUnsupported }
