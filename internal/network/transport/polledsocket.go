package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/concurrency/notify"
)

// polledSocket is a non-blocking TCP socket that a [Poller] watches instead of the runtime. It uses raw
// system calls, because an ordinary one wakes the runtime's monitor thread in case it blocks, which
// costs more than the transfer of a small frame (journal/peer-cpu.md).
type polledSocket struct {
	// Conn is closed, and supplies only the addresses.
	net.Conn
	poller     *Poller
	descriptor int
	// readable and writable are signaled when the call may succeed or fail.
	readable, writable chan struct{}

	// mutex is held for reading during each use of descriptor, which never blocks, and for writing to close it.
	mutex    sync.RWMutex
	isClosed bool

	// arrivalTime is owned by the reader.
	arrivalTime unix.Timespec
}

// moveSocket replaces the descriptor of socket with a duplicate that the runtime
// does not know. It returns nil, and leaves socket open, if that is impossible.
func (p *Poller) moveSocket(socket net.Conn) *polledSocket {
	switch wrapper := socket.(type) {
	// After the handshake, none of these wrappers holds data.
	case *markedSocket:
		return p.moveSocket(wrapper.Conn)
	case upgradedSocket:
		return p.moveSocket(wrapper.Conn)
	case *net.TCPConn:
	default:
		return nil
	}
	s := &polledSocket{Conn: socket, poller: p, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	err := controlSocket(socket, func(descriptor int) (err error) {
		s.descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil
	}
	if controlEpoll(p.socketSet, unix.EPOLL_CTL_ADD, s.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLET) != nil {
		_ = unix.Close(s.descriptor)
		return nil
	}
	_ = socket.Close()
	// Without timestamps, input counts as arriving when it is read.
	_ = setRawOption(s.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets[int32(s.descriptor)] = s
	return s
}

// handleEvents wakes the reader and the writer as events require, and reports whether it woke the reader.
func (s *polledSocket) handleEvents(events uint32) (isReadable bool) {
	if events&^unix.EPOLLIN != 0 {
		notify.SendSignal(s.writable)
	}
	isReadable = events&^unix.EPOLLOUT != 0
	if isReadable {
		notify.SendSignal(s.readable)
	}
	return isReadable
}

// useDescriptor calls use unless the socket is closed.
func (s *polledSocket) useDescriptor(use func(descriptor int) error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return net.ErrClosed
	}
	return use(s.descriptor)
}

// timestampMessage is the control message of SO_TIMESTAMPNS.
type timestampMessage struct {
	_    unix.Cmsghdr
	time unix.Timespec
}

// transferMessage calls recvmsg or sendmsg, as trap selects, once. timestamp may be nil.
func (s *polledSocket) transferMessage(trap uintptr, data []byte, timestamp *timestampMessage) (int, error) {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(timestamp))}
	if timestamp != nil {
		message.SetControllen(int(unsafe.Sizeof(*timestamp)))
	}
	byteCount := 0
	err := s.useDescriptor(func(descriptor int) error {
		result, _, errno := syscall.RawSyscall(
			trap, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if errno != 0 {
			return errno
		}
		byteCount = int(result)
		return nil
	})
	return byteCount, err
}

func (s *polledSocket) Read(buffer []byte) (int, error) {
	for {
		var timestamp timestampMessage
		readCount, err := s.transferMessage(unix.SYS_RECVMSG, buffer, &timestamp)
		switch {
		case errors.Is(err, unix.EAGAIN):
			s.poller.recordDrained(s)
			<-s.readable
		case err != nil:
			return 0, newSocketError("read", err)
		case readCount == 0 && len(buffer) > 0:
			return 0, io.EOF
		default:
			s.arrivalTime = timestamp.time
			return readCount, nil
		}
	}
}

func (s *polledSocket) Write(data []byte) (int, error) {
	for writtenCount := 0; writtenCount < len(data); {
		byteCount, err := s.transferMessage(unix.SYS_SENDMSG, data[writtenCount:], nil)
		writtenCount += byteCount
		if errors.Is(err, unix.EAGAIN) {
			<-s.writable
		} else if err != nil {
			return writtenCount, newSocketError("write", err)
		}
	}
	return len(data), nil
}

func (s *polledSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed = true
	s.handleEvents(unix.EPOLLHUP)
	// The poller forgets the descriptor before another socket can get its number.
	p := s.poller
	p.mutex.Lock()
	delete(p.sockets, int32(s.descriptor))
	p.mutex.Unlock()
	// A child process between fork and exec would keep a closed descriptor in the set.
	removeErr := controlEpoll(p.socketSet, unix.EPOLL_CTL_DEL, s.descriptor, 0)
	return errors.Join(removeErr, unix.Close(s.descriptor))
}

func newSocketError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, err)}
}

// MeasureInputAge returns the time since the kernel received the data that was
// read last, or zero if that is unknown. Only the goroutine that reads c may call it.
func (c *Conn) MeasureInputAge() time.Duration {
	if c.polled == nil || c.polled.arrivalTime.Sec == 0 {
		return 0
	}
	return max(time.Since(time.Unix(c.polled.arrivalTime.Unix())), 0)
}
