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
	table := newConnectionTable(nil)
	openConnection := func(lastOctet byte) *fakeConnection {
		connection := &fakeConnection{lastOctet: lastOctet}
		ctx := table.admitConnection(t.Context(), connection)
		if admitted, isAdmitted := ctx.Value(connectionContextKey{}).(admittedConnection); isAdmitted {
			admitted.slot.AddWork(1)
		}
		return connection
	}
	var last *fakeConnection
	for range maxConnectionsPerSource {
		last = openConnection(1)
	}
	excess, other := openConnection(1), openConnection(2)
	table.handleStateChange(last, http.StateClosed)
	if next := openConnection(1); last.isClosed || !excess.isClosed || other.isClosed || next.isClosed {
		t.Errorf("expected only the excess connection to be closed, actual %+v, %+v, %+v, %+v",
			last, excess, other, next)
	}
}
