package contentserver

import (
	"net"
	"net/http"
	"testing"
)

// fakeConnection has an address and no socket.
type fakeConnection struct {
	net.Conn
	lastOctet byte
	isClosed  bool
}

func (c *fakeConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.lastOctet)}
}

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestOneAddressCannotOccupyEveryConnection(t *testing.T) {
	setState := newConnectionLimit(nil)
	openConnection := func(lastOctet byte) *fakeConnection {
		connection := &fakeConnection{lastOctet: lastOctet}
		setState(connection, http.StateNew)
		return connection
	}
	var last *fakeConnection
	for range maxConnectionsPerSource {
		last = openConnection(1)
	}
	excess, other := openConnection(1), openConnection(2)
	setState(last, http.StateClosed)
	if next := openConnection(1); last.isClosed || !excess.isClosed || other.isClosed || next.isClosed {
		t.Errorf("expected only the excess connection to be closed, actual %+v, %+v, %+v, %+v",
			last, excess, other, next)
	}
}
