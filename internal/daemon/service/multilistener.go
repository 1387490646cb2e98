package service

import (
	"errors"
	"net"
	"sync"
)

type acceptResult struct {
	connection net.Conn
	err        error
}

// multiListener accepts the connections of several listeners. Its address is that of the first.
type multiListener struct {
	listeners []net.Listener
	results   chan acceptResult
	closed    chan struct{}
	closeOnce sync.Once
}

func mergeListeners(listeners []net.Listener) net.Listener {
	if len(listeners) == 1 {
		return listeners[0]
	}
	merged := &multiListener{listeners: listeners, results: make(chan acceptResult), closed: make(chan struct{})}
	for _, listener := range listeners {
		go merged.forwardConnections(listener)
	}
	return merged
}

// forwardConnections also forwards errors, so the caller of Accept decides when to retry. It ends with Close.
func (m *multiListener) forwardConnections(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		select {
		case m.results <- acceptResult{connection, err}:
		case <-m.closed:
			if err == nil {
				connection.Close()
			}
			return
		}
	}
}

func (m *multiListener) Accept() (net.Conn, error) {
	select {
	case result := <-m.results:
		return result.connection, result.err
	case <-m.closed:
		return nil, net.ErrClosed
	}
}

func (m *multiListener) Addr() net.Addr { return m.listeners[0].Addr() }

func (m *multiListener) Close() (err error) {
	m.closeOnce.Do(func() { close(m.closed) })
	for _, listener := range m.listeners {
		err = errors.Join(err, listener.Close())
	}
	return err
}
