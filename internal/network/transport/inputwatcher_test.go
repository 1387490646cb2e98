package transport

import (
	"bufio"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

type watchedReader struct {
	*bufio.Reader
	conn, remote *Conn
	watch        *InputWatch
	resumed      chan struct{}
}

func startWatchedReader(t *testing.T) *watchedReader {
	server := startServer(t, ServerConfig{})
	remote, err := server.dialServer(t, newTestIdentity(t))
	testcheck.RequireNoError(t, err)
	watcher, err := NewInputWatcher()
	testcheck.RequireNoError(t, err)
	t.Cleanup(watcher.Close)
	conn := receiveConn(t, server.conns)
	r := &watchedReader{Reader: bufio.NewReader(conn), conn: conn, remote: remote, resumed: make(chan struct{}, 8)}
	r.watch = watcher.Watch(conn, func() { r.resumed <- struct{}{} })
	return r
}

func (r *watchedReader) requireSuspension(t *testing.T, expected bool) {
	t.Helper()
	actual := r.watch.Suspend(func() bool {
		_, err := r.Peek(1)
		return !errors.Is(err, syscall.EAGAIN)
	})
	if actual != expected || (!actual && len(r.resumed) > 0) {
		t.Fatalf("Suspend: expected %t, actual %t with %d resumptions", expected, actual, len(r.resumed))
	}
}

func (r *watchedReader) requireResumption(t *testing.T, expectedError error) {
	t.Helper()
	select {
	case <-r.resumed:
	case <-time.After(testTimeout):
		t.Fatalf("no resumption within %v", testTimeout)
	}
	if _, err := r.ReadByte(); !errors.Is(err, expectedError) {
		t.Fatalf("read after a resumption: expected error %v, actual %v", expectedError, err)
	}
}

func TestSuspendedReaderResumesAtEachInputAndAtItsEnd(t *testing.T) {
	r := startWatchedReader(t)
	for range 3 {
		r.requireSuspension(t, true)
		testcheck.RequireNoError(t, r.remote.WriteBatch([]byte("a")))
		r.requireResumption(t, nil)
	}
	r.requireSuspension(t, true)
	r.remote.Close()
	r.requireResumption(t, io.EOF)
}

func TestReaderIsNotSuspendedWhileTLSBuffersARecord(t *testing.T) {
	r := startWatchedReader(t)
	r.remote.sendBuffer.startBatch()
	_, firstErr := io.WriteString(r.remote, "a")
	_, secondErr := io.WriteString(r.remote, "b")
	testcheck.RequireNoError(t, errors.Join(firstErr, secondErr, r.remote.sendBuffer.sendBatch()))
	_, err := r.ReadByte()
	testcheck.RequireNoError(t, err)
	r.requireSuspension(t, false)
}

func TestCloseResumesAReaderAndPreventsItsSuspension(t *testing.T) {
	r := startWatchedReader(t)
	r.requireSuspension(t, true)
	r.conn.Close()
	r.requireResumption(t, net.ErrClosed)
	if r.watch.Suspend(func() bool { return false }) {
		t.Error("Suspend after Close: expected false, actual true")
	}
}
