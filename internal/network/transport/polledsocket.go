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

// maxReadSize limits the bytes read from one connection between two polls, so that it cannot starve the others.
const maxReadSize = 512 << 10

// ErrNoInput reports that a connection of a [Poller] has no more input until the
// poller reports it again. It is a temporary net.Error, which TLS does not treat as fatal.
var ErrNoInput error = unix.EAGAIN

// polledSocket is a TCP socket that a [Poller] watches instead of the runtime. It uses raw system
// calls, because an ordinary one wakes the runtime's monitor thread in case it blocks, which
// costs more than the transfer of a small frame (journal/peer-cpu.md).
type polledSocket struct {
	// Conn is closed, and supplies only the addresses.
	net.Conn
	descriptor, socketSet int
	onClose               func()
	closeOnce             sync.Once
	// writable is signaled when a write may succeed or fail.
	writable chan struct{}

	// mutex guards the fields below and each use of descriptor. No such use blocks.
	mutex    sync.Mutex
	isClosed bool
	// interest holds the epoll events. While it is zero, the socket is not in socketSet.
	interest      uint32
	readAllowance int
	arrivalTime   unix.Timespec
}

// newPolledSocket replaces the descriptor of socket with a duplicate that the
// runtime does not know. It returns nil, and leaves socket open, if that is impossible.
func newPolledSocket(socket net.Conn, socketSet int) *polledSocket {
	switch wrapper := socket.(type) {
	// After the handshake, none of these wrappers holds data.
	case *markedSocket:
		return newPolledSocket(wrapper.Conn, socketSet)
	case upgradedSocket:
		return newPolledSocket(wrapper.Conn, socketSet)
	case *net.TCPConn:
	default:
		return nil
	}
	s := &polledSocket{Conn: socket, socketSet: socketSet, writable: make(chan struct{}, 1)}
	if controlSocket(socket, func(descriptor int) (err error) {
		s.descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return err
	}) != nil {
		return nil
	}
	_ = socket.Close()
	// Without timestamps, input counts as arriving when it is read.
	_ = setRawOption(s.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	return s
}

// useDescriptor calls use unless the socket is closed.
func (s *polledSocket) useDescriptor(use func(descriptor int) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	return use(s.descriptor)
}

// setInterest requires that the caller holds mutex.
func (s *polledSocket) setInterest(interest uint32) error {
	operation := unix.EPOLL_CTL_MOD
	switch {
	case interest == s.interest:
		return nil
	case s.interest == 0:
		operation = unix.EPOLL_CTL_ADD
	case interest == 0:
		// epoll would report a reset connection even without any interest.
		operation = unix.EPOLL_CTL_DEL
	}
	s.interest = interest
	return controlEpoll(s.socketSet, operation, s.descriptor, interest)
}

// handleEvents wakes a waiting writer, and reports whether the socket is to be read.
func (s *polledSocket) handleEvents(events uint32) (isReadable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if events&^unix.EPOLLIN != 0 {
		_ = s.setInterest(s.interest &^ unix.EPOLLOUT) // Only an addition can fail.
		notify.SendSignal(s.writable)
	}
	s.readAllowance = maxReadSize
	return events&^unix.EPOLLOUT != 0 && s.interest&unix.EPOLLIN != 0
}

func (s *polledSocket) Read(buffer []byte) (readCount int, err error) {
	err = s.useDescriptor(func(descriptor int) error {
		if s.readAllowance <= 0 {
			return ErrNoInput
		}
		var control struct {
			header unix.Cmsghdr
			time   unix.Timespec
		}
		vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
		vector.SetLen(len(buffer))
		message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
		message.SetControllen(int(unsafe.Sizeof(control)))
		byteCount, _, errno := syscall.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT)
		switch {
		case errno == unix.EAGAIN:
			return ErrNoInput
		case errno != 0:
			return newSocketError("read", errno)
		case byteCount == 0 && len(buffer) > 0:
			return io.EOF
		}
		readCount, s.arrivalTime = int(byteCount), control.time
		// A short read has emptied the receive buffer, so another system call would fail.
		if s.readAllowance -= readCount; readCount < len(buffer) {
			s.readAllowance = 0
		}
		return nil
	})
	return readCount, err
}

// tryWrite writes the part of data that fits the send buffer.
func (s *polledSocket) tryWrite(data []byte) (writtenCount int, err error) {
	err = s.useDescriptor(func(descriptor int) error {
		byteCount, _, errno := syscall.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor),
			uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			writtenCount = int(byteCount)
			// The reply to a message then carries its acknowledgement. The kernel resets this option by itself.
			_ = setRawOption(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
		} else if errno != unix.EAGAIN {
			return newSocketError("write", errno)
		}
		return nil
	})
	return writtenCount, err
}

func (s *polledSocket) Write(data []byte) (writtenCount int, err error) {
	for {
		byteCount, err := s.tryWrite(data[writtenCount:])
		if writtenCount += byteCount; err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
		if err := s.useDescriptor(func(int) error { return s.setInterest(s.interest | unix.EPOLLOUT) }); err != nil {
			return writtenCount, err
		}
		<-s.writable
	}
}

func (s *polledSocket) Close() error {
	// The poller forgets the descriptor before another socket can get its number.
	s.closeOnce.Do(s.onClose)
	defer notify.SendSignal(s.writable)
	return s.useDescriptor(func(descriptor int) error {
		s.isClosed = true
		return errors.Join(s.setInterest(0), unix.Close(descriptor))
	})
}

func newSocketError(operation string, errno syscall.Errno) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, errno)}
}

// SetPolling sets whether the [Poller] of c reports its input. It requires that Read has returned [ErrNoInput].
func (c *Conn) SetPolling(isEnabled bool) error {
	s := c.polled
	return s.useDescriptor(func(int) error {
		if isEnabled {
			return s.setInterest(s.interest | unix.EPOLLIN)
		}
		return s.setInterest(s.interest &^ unix.EPOLLIN)
	})
}

// MeasureInputAge returns the time since the kernel received the data that was read last, or zero if that is unknown.
func (c *Conn) MeasureInputAge() time.Duration {
	s := c.polled
	if s == nil {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.arrivalTime.Sec == 0 {
		return 0
	}
	return max(time.Since(time.Unix(s.arrivalTime.Unix())), 0)
}
