package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/concurrency/notify"
)

const (
	// maxBacklogDelay is the wait in the kernel's backlog from which a connection is deferred.
	maxBacklogDelay = 250 * time.Millisecond
	// maxDeferredCount applies unless an eighth of the file descriptors is less.
	maxDeferredCount = 4096
	// departureCheckInterval separates the searches for deferred connections whose clients have left.
	departureCheckInterval = 500 * time.Millisecond
	// responsePrefix starts every HTTP response.
	responsePrefix = "H"
	refusalFormat  = "HTTP/1.1 503 Service Unavailable\r\nRetry-After: %d\r\n" +
		"Content-Length: 0\r\nConnection: close\r\n\r\n"
)

// deferringListener is the result of [DeferLateConnections].
type deferringListener struct {
	routedListener
	isUrgent         func(requestPrefix []byte) bool
	maxDeferredCount int
	retries          RetrySchedule
	// deferredSignal follows each addition to deferred.
	deferredSignal chan struct{}

	mutex sync.Mutex
	// deferred is in the order of arrival.
	deferred []*deferredSocket
}

// DeferLateConnections keeps an HTTP server that lacks processor time from spending all of it on clients that are
// about to time out. A connection that has waited for maxBacklogDelay is accepted only in the time that newer ones
// leave, unless isUrgent, which may be nil, accepts the start of its request. It is closed if its client has left,
// and gets a 503 if it is the oldest of too many. Closing the result closes listener. See journal/http-overload.md.
func DeferLateConnections(listener net.Listener, logger *slog.Logger, isUrgent func([]byte) bool) net.Listener {
	return newDeferringListener(listener, logger, isUrgent, min(ReadDescriptorLimit()/8, maxDeferredCount))
}

func newDeferringListener(
	listener net.Listener, logger *slog.Logger, isUrgent func([]byte) bool, maxCount int,
) *deferringListener {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	l := &deferringListener{isUrgent: isUrgent, maxDeferredCount: maxCount, deferredSignal: make(chan struct{}, 1)}
	l.routedListener = routedListener{listener.Addr(), make(chan net.Conn), ctx.Done(), func() {
		cancel()
		listener.Close()
		workers.Wait()
		for socket := l.popSocket(0); socket != nil; socket = l.popSocket(0) {
			socket.Close()
		}
	}}
	workers.Go(func() {
		defer cancel()
		_ = acceptSockets(listener, logger, l.admitSocket) // Accept then returns net.ErrClosed.
	})
	workers.Go(l.deliverDeferredSockets)
	return l
}

func (l *deferringListener) admitSocket(socket net.Conn) {
	if time.Duration(readTCPInfo(socket).Last_data_recv)*time.Millisecond < maxBacklogDelay ||
		l.isUrgent != nil && l.isUrgent(receiveAvailable(socket, make([]byte, 64), unix.MSG_PEEK)) {
		l.deliverSocket(socket)
		return
	}
	l.mutex.Lock()
	l.deferred = append(l.deferred, &deferredSocket{Conn: socket})
	l.mutex.Unlock()
	notify.SendSignal(l.deferredSignal)
	if oldest := l.popSocket(l.maxDeferredCount); oldest != nil {
		// Closing a socket with unread data would reset it. The short response fits into the empty send buffer.
		receiveAvailable(oldest.Conn, make([]byte, 4096), 0)
		fmt.Fprintf(oldest, refusalFormat, l.retries.reserveDelaySeconds())
		oldest.Close()
	}
}

func (l *deferringListener) deliverSocket(socket net.Conn) {
	select {
	case l.connections <- socket:
	case <-l.closed:
		socket.Close()
	}
}

// popSocket removes the oldest deferred socket, or returns nil if there are at most keptCount.
func (l *deferringListener) popSocket(keptCount int) *deferredSocket {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.deferred) <= keptCount {
		return nil
	}
	oldest := l.deferred[0]
	l.deferred[0], l.deferred = nil, l.deferred[1:]
	return oldest
}

// deliverDeferredSockets lets the runnable goroutines run before each delivery, until l is closed.
func (l *deferringListener) deliverDeferredSockets() {
	for checkedAt := time.Now(); ; {
		runtime.Gosched()
		if time.Since(checkedAt) >= departureCheckInterval {
			l.mutex.Lock()
			l.deferred, checkedAt = slices.DeleteFunc(l.deferred, (*deferredSocket).closeIfDeparted), time.Now()
			l.mutex.Unlock()
		}
		socket := l.popSocket(0)
		if socket == nil {
			select {
			case <-l.deferredSignal:
			case <-l.closed:
				return
			}
		} else if !socket.closeIfDeparted() {
			l.deliverSocket(socket)
		}
	}
}

// deferredSocket omits from its output the responsePrefix that closeIfDeparted has sent.
type deferredSocket struct {
	net.Conn
	hasSentPrefix bool
}

// closeIfDeparted reports whether the client has reset the connection. TCP does not tell a client that has left from
// one that has only ended its input, so either gets responsePrefix, which only the first answers with a reset.
func (s *deferredSocket) closeIfDeparted() bool {
	state := readTCPInfo(s).State
	if state == unix.BPF_TCP_CLOSE_WAIT && !s.hasSentPrefix {
		_, err := s.Conn.Write([]byte(responsePrefix))
		s.hasSentPrefix, state = err == nil, readTCPInfo(s).State
	}
	if state == unix.BPF_TCP_CLOSE {
		s.Close()
	}
	return state == unix.BPF_TCP_CLOSE
}

func (s *deferredSocket) Write(data []byte) (int, error) {
	if !s.hasSentPrefix || len(data) == 0 {
		return s.Conn.Write(data)
	}
	s.hasSentPrefix = false
	length, err := s.Conn.Write(data[len(responsePrefix):])
	return len(responsePrefix) + length, err
}

func (s *deferredSocket) NetConn() net.Conn { return s.Conn }

// CloseWrite lets net/http end its output before it closes a socket with unread data.
func (s *deferredSocket) CloseWrite() error {
	if socket, isTCP := s.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

// receiveAvailable returns the part of buffer that it has filled from socket without waiting.
func receiveAvailable(socket net.Conn, buffer []byte, flags int) (data []byte) {
	// An error leaves data empty, and the next operation on socket reports it.
	_ = controlSocket(socket, func(descriptor int) error {
		length, _, err := unix.Recvfrom(descriptor, buffer, flags|unix.MSG_DONTWAIT)
		data = buffer[:max(length, 0)]
		return err
	})
	return data
}
