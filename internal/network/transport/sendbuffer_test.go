package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

type writeCountingConn struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *writeCountingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestBatchOfSeveralRecordsTakesOneWrite(t *testing.T) {
	identity, err := NewIdentity()
	testcheck.RequireNoError(t, err)
	clientEnd, serverEnd := net.Pipe()
	var actual []byte
	var receiver sync.WaitGroup
	receiver.Go(func() {
		if conn, err := identity.Server(t.Context(), serverEnd, SessionProtocol); err == nil {
			actual, _ = io.ReadAll(conn)
		}
	})
	socket := &writeCountingConn{Conn: clientEnd}
	sender, err := identity.Client(t.Context(), socket, SessionProtocol)
	testcheck.RequireNoError(t, err)
	expected := make([]byte, 100_000)
	rand.Read(expected)
	socket.writeCount.Store(0)
	testcheck.RequireNoError(t, sender.WriteBatch(expected))
	sender.Close()
	receiver.Wait()
	if writeCount := socket.writeCount.Load(); writeCount != 1 || !bytes.Equal(actual, expected) {
		t.Errorf("expected %d equal bytes in 1 write, actual %d bytes in %d", len(expected), len(actual), writeCount)
	}
}
