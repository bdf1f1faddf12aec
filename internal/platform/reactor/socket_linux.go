package reactor

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket uses a non-blocking descriptor without telling the scheduler. An ordinary system
// call in an idle process wakes the runtime's monitor thread, which then polls every 20 µs.
type rawSocket struct {
	connection     syscall.RawConn
	reader, writer transfer
	writerMutex    sync.Mutex

	// queryUnreadBytes sets unreadBytes. Like transfer.attempt, it is bound once, so that a call allocates nothing.
	queryUnreadBytes func(descriptor uintptr)
	unreadBytes      int32
}

// transfer is a read or write in progress.
type transfer struct {
	attempt func(descriptor uintptr) (isDone bool)
	buffer  []byte
	mayWait bool
	count   int
	err     error
}

func newRawSocket(connection net.Conn) *rawSocket {
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	raw, err := tcpConnection.SyscallConn()
	if err != nil {
		return nil
	}
	s := &rawSocket{connection: raw}
	s.reader.attempt, s.writer.attempt = s.reader.attemptRead, s.writer.attemptWrite
	s.queryUnreadBytes = func(descriptor uintptr) {
		_, _, _ = syscall.RawSyscall(unix.SYS_IOCTL, descriptor, unix.SIOCINQ, uintptr(unsafe.Pointer(&s.unreadBytes))) // It fails only for a listener.
	}
	return s
}

// transferBytes repeats an interrupted system call.
func transferBytes(number, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, errno := invokeTransfer(number, descriptor, buffer)
		if errno == 0 {
			return count, 0
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (t *transfer) attemptRead(descriptor uintptr) (isDone bool) {
	count, errno := transferBytes(unix.SYS_RECVFROM, descriptor, t.buffer)
	switch t.count = count; {
	case errno == syscall.EAGAIN:
		return !t.mayWait
	case errno != 0:
		t.err = os.NewSyscallError("read", errno)
	case count == 0:
		t.err = io.EOF
	}
	return true
}

func (t *transfer) attemptWrite(descriptor uintptr) (isDone bool) {
	for t.count < len(t.buffer) && t.err == nil {
		count, errno := transferBytes(unix.SYS_SENDTO, descriptor, t.buffer[t.count:])
		if t.count += count; errno == syscall.EAGAIN {
			return !t.mayWait
		} else if errno != 0 {
			t.err = os.NewSyscallError("write", errno)
		}
	}
	return true
}

func (t *transfer) begin(buffer []byte, mayWait bool) func(uintptr) bool {
	t.buffer, t.mayWait, t.count, t.err = buffer, mayWait, 0, nil
	return t.attempt
}

func (t *transfer) finish(err error) (int, error) {
	t.buffer = nil
	return t.count, cmp.Or(err, t.err)
}

// read returns zero and no error if there is no input, unless mayWait.
func (s *rawSocket) read(buffer []byte, mayWait bool) (int, error) {
	return s.reader.finish(s.connection.Read(s.reader.begin(buffer, mayWait)))
}

func (s *rawSocket) write(data []byte, mayWait bool) (int, error) {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	return s.writer.finish(s.connection.Write(s.writer.begin(data, mayWait)))
}

// setLowWatermark makes the kernel report input only once there are sizeBytes. A read still returns less.
func (s *rawSocket) setLowWatermark(sizeBytes int) error {
	value, errno := int32(sizeBytes), syscall.Errno(0)
	err := s.connection.Control(func(descriptor uintptr) {
		_, _, errno = syscall.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	})
	if errno != 0 {
		return os.NewSyscallError("setsockopt", errno)
	}
	return err
}

func (s *rawSocket) countUnreadBytes() (int, error) {
	err := s.connection.Control(s.queryUnreadBytes)
	return int(s.unreadBytes), err
}
