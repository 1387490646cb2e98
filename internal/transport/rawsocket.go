package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket reads and writes a non-blocking TCP socket with raw system calls. An
// ordinary call wakes the Go runtime's monitor thread in case it blocks, which
// costs more than the transfer of a small frame (journal/peer-cpu.md).
type rawSocket struct {
	net.Conn
	reader, writer rawCall
}

// rawCall is the state of one direction, kept between calls so that they allocate nothing.
type rawCall struct {
	name    string
	number  uintptr
	poll    func(attempt func(descriptor uintptr) bool) error
	attempt func(descriptor uintptr) bool

	// Guarded by mutex.
	mutex     sync.Mutex
	buffer    []byte
	mayWait   bool
	byteCount uintptr
	errno     syscall.Errno
}

// newRawSocket returns conn itself unless it is a TCP socket.
func newRawSocket(conn net.Conn) net.Conn {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	rawConn, err := tcpConn.SyscallConn()
	if err != nil {
		return conn
	}
	s := &rawSocket{
		Conn:   conn,
		reader: rawCall{name: "read", number: unix.SYS_RECVFROM, poll: rawConn.Read},
		writer: rawCall{name: "write", number: unix.SYS_SENDTO, poll: rawConn.Write},
	}
	s.reader.attempt, s.writer.attempt = s.reader.invokeSystemCall, s.writer.invokeSystemCall
	return s
}

// NetConn returns the wrapped connection.
func (s *rawSocket) NetConn() net.Conn { return s.Conn }

func (s *rawSocket) Read(buffer []byte) (int, error) {
	readCount, err := s.reader.transferBytes(buffer, true)
	if err == nil && readCount == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return readCount, err
}

func (s *rawSocket) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var byteCount int
		byteCount, err = s.writer.transferBytes(data[writtenCount:], true)
		writtenCount += byteCount
	}
	return writtenCount, err
}

// tryWrite writes the part of data that socket is known to accept without blocking.
func tryWrite(socket net.Conn, data []byte) (int, error) {
	switch socket := socket.(type) {
	case *rawSocket:
		return socket.writer.transferBytes(data, false)
	case *polledSocket:
		return socket.tryWrite(data)
	case *markedSocket:
		return tryWrite(socket.Conn, data)
	}
	return 0, nil
}

// setRawOption sets an integer socket option.
func setRawOption(descriptor int, level, option uintptr, value int32) error {
	_, _, errno := syscall.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), level, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	if errno != 0 {
		return os.NewSyscallError("setsockopt", errno)
	}
	return nil
}

// transferBytes moves a part of buffer. If mayWait is set, it waits until the socket is ready.
func (c *rawCall) transferBytes(buffer []byte, mayWait bool) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer, c.mayWait = buffer, mayWait
	err := c.poll(c.attempt)
	c.buffer = nil
	if err == nil && c.errno == unix.EAGAIN {
		return 0, nil
	}
	if err == nil && c.errno != 0 {
		err = newSocketError(c.name, c.errno)
	}
	if err != nil {
		return 0, err
	}
	return int(c.byteCount), nil
}

// invokeSystemCall makes the system call. It returns false to wait until the socket is ready.
func (c *rawCall) invokeSystemCall(descriptor uintptr) bool {
	c.byteCount, c.errno = transferRaw(c.number, descriptor, c.buffer)
	return c.errno != unix.EAGAIN || !c.mayWait
}

// transferRaw calls sendto or recvfrom, as number selects, without blocking.
func transferRaw(number, descriptor uintptr, buffer []byte) (byteCount uintptr, errno syscall.Errno) {
	byteCount, _, errno = syscall.RawSyscall6(number, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return byteCount, errno
}

func newSocketError(operation string, errno syscall.Errno) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, errno)}
}
