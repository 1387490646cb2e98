package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket reads and writes a non-blocking TCP socket with raw system calls, and waits in the
// runtime's poller. An ordinary call wakes the runtime's monitor thread in case it blocks,
// which costs more than the transfer of a small frame (journal/session-goroutines.md).
type rawSocket struct {
	*net.TCPConn
	rawConn syscall.RawConn
}

// newRawSocket returns socket itself unless it is a TCP socket whose TLS handshake is complete.
func newRawSocket(socket net.Conn) net.Conn {
	switch wrapper := socket.(type) {
	// After the handshake, neither wrapper holds data.
	case *markedSocket:
		return newRawSocket(wrapper.Conn)
	case upgradedSocket:
		return newRawSocket(wrapper.Conn)
	case *net.TCPConn:
		if rawConn, err := wrapper.SyscallConn(); err == nil {
			return &rawSocket{wrapper, rawConn}
		}
	}
	return socket
}

// NetConn returns the wrapped connection.
func (s *rawSocket) NetConn() net.Conn { return s.TCPConn }

func (s *rawSocket) Read(buffer []byte) (int, error) {
	byteCount, err := transferBytes(s.rawConn.Read, unix.SYS_READ, "read", buffer)
	if byteCount == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return byteCount, err
}

func (s *rawSocket) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var byteCount int
		byteCount, err = transferBytes(s.rawConn.Write, unix.SYS_WRITE, "write", data[writtenCount:])
		writtenCount += byteCount
	}
	return writtenCount, err
}

// transferBytes makes the system call trap through poll, which repeats it until the socket is ready.
func transferBytes(poll func(func(uintptr) bool) error, trap uintptr, name string, buffer []byte) (int, error) {
	var result struct {
		byteCount uintptr
		errno     syscall.Errno
	}
	err := poll(func(descriptor uintptr) bool {
		result.byteCount, _, result.errno = syscall.RawSyscall(
			trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		return result.errno != unix.EAGAIN
	})
	if err != nil {
		return 0, err
	}
	if result.errno != 0 {
		return 0, &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, result.errno)}
	}
	return int(result.byteCount), nil
}
