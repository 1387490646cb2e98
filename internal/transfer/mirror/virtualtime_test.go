package mirror

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

// runInVirtualTime runs body in a synctest bubble, with a fixture whose connections are pipes.
func runInVirtualTime(t *testing.T, options Options, body func(*testing.T, *fixture)) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		// A handler may still sleep when its client has left.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		f := newFixture(t, options)
		f.network = new(pipeNetwork)
		for _, scoped := range f.pool.client.transports {
			scoped.DialContext = f.network.dialListener
		}
		body(t, f)
	})
}

type pipeNetwork struct {
	lastPort  atomic.Int64
	listeners sync.Map // address to *pipeListener
}

func (n *pipeNetwork) addListener() net.Listener {
	listener := &pipeListener{
		address:     &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(n.lastPort.Add(1))},
		connections: make(chan net.Conn),
	}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	n.listeners.Store(listener.address.String(), listener)
	return listener
}

func (n *pipeNetwork) dialListener(_ context.Context, _, address string) (net.Conn, error) {
	stored, _ := n.listeners.Load(address)
	listener := stored.(*pipeListener)
	clientEnd, serverEnd := net.Pipe()
	select {
	case listener.connections <- serverEnd:
		return pipeConn{clientEnd, listener.address}, nil
	case <-listener.ctx.Done():
		return nil, syscall.ECONNREFUSED
	}
}

type pipeListener struct {
	address     net.Addr
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *pipeListener) Addr() net.Addr { return l.address }

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

type pipeConn struct {
	net.Conn
	remoteAddress net.Addr
}

func (c pipeConn) RemoteAddr() net.Addr { return c.remoteAddress }

// Write reports a closed connection as a socket does.
func (c pipeConn) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	if err != nil {
		err = syscall.EPIPE
	}
	return byteCount, err
}
