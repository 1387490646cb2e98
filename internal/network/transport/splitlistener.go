package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tlsHandshakeRecordType is the first byte of a TLS connection. No HTTP method starts with it.
	tlsHandshakeRecordType = 0x16
	firstByteTimeout       = 10 * time.Second
	// At maxUnroutedCount connections that no server has accepted, a new one replaces one older than minUnroutedTime.
	// That limit is at most a 16th of the file descriptors.
	maxUnroutedCount = 4096
	minUnroutedTime  = time.Second
)

// routedListener accepts one of the two kinds of connections of [SplitListener].
type routedListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      <-chan struct{}
	cancel      context.CancelFunc
}

// SplitListener lets a TLS server and a plain HTTP server share the TCP listener. Each gets the unwrapped sockets
// whose first byte is of its protocol. Closing either result closes the other and listener.
func SplitListener(listener net.Listener) (tlsListener, httpListener net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() { listener.Close() })
	secure := &routedListener{listener.Addr(), make(chan net.Conn), ctx.Done(), cancel}
	plain := &routedListener{listener.Addr(), make(chan net.Conn), ctx.Done(), cancel}
	go func() {
		defer cancel()
		routeConnections(ctx, listener, secure.connections, plain.connections)
	}()
	return secure, plain
}

func routeConnections(ctx context.Context, listener net.Listener, tlsSockets, httpSockets chan<- net.Conn) {
	maxCount := min(ReadDescriptorLimit()/16, maxUnroutedCount)
	limiter := NewEvictingLimiter(maxCount, maxCount, minUnroutedTime)
	// The servers report the end of their listeners.
	_ = acceptSockets(listener, slog.Default(), func(socket net.Conn) {
		socketContext, cancel := context.WithCancel(ctx)
		slot, err := limiter.WaitForSlot(ctx, convertAddress(socket.RemoteAddr()).Addr(), cancel)
		if err != nil {
			cancel()
			socket.Close()
			return
		}
		go func() {
			defer cancel()
			defer slot.Release()
			firstByte, err := peekFirstByte(socketContext, socket)
			if err != nil {
				socket.Close()
				return
			}
			target := httpSockets
			if firstByte == tlsHandshakeRecordType {
				target = tlsSockets
			}
			select {
			case target <- socket:
			case <-socketContext.Done():
				socket.Close()
			}
		}()
	})
}

// peekFirstByte leaves the byte in the socket. It returns zero at the end of the stream.
func peekFirstByte(ctx context.Context, socket net.Conn) (byte, error) {
	ctx, cancel := context.WithTimeout(ctx, firstByteTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	rawConn, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var buffer [1]byte
	err = rawConn.Read(func(descriptor uintptr) bool {
		// The server's own read reports any other error.
		_, _, err := unix.Recvfrom(int(descriptor), buffer[:], unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN)
	})
	return buffer[0], err
}

func (l *routedListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.connections:
		return socket, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *routedListener) Addr() net.Addr { return l.address }

func (l *routedListener) Close() error {
	l.cancel()
	return nil
}
