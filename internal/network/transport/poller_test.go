package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

// startPolledSession returns a connection of poller, and its other end.
func startPolledSession(t *testing.T) (poller *Poller, polled, remote *Conn) {
	t.Helper()
	server := startServer(t, ServerConfig{acceptsHolePunch: true})
	remote, err := server.dialServer(t, newTestIdentity(t))
	testcheck.RequireNoError(t, err)
	polled = receiveConn(t, server.conns)
	poller, err = NewPoller()
	testcheck.RequireNoError(t, err)
	poller.Add(polled)
	t.Cleanup(func() {
		polled.Close()
		poller.Close()
	})
	return poller, polled, remote
}

func TestPausedInputWaitsForTheTimerAndKeepsItsArrivalTime(t *testing.T) {
	const pause = 50 * time.Millisecond
	poller, polled, remote := startPolledSession(t)
	// The kernel enables timestamps asynchronously.
	testcheck.WaitUntil(t, "input that is at least as old as the pause", func() bool {
		poller.SetTimer(time.Hour, true)
		for len(polled.polled.readable) > 0 {
			<-polled.polled.readable
		}
		testcheck.RequireNoError(t, remote.WriteBatch([]byte("a")))
		time.Sleep(2 * pause)
		wasWokenEarly := len(polled.polled.readable) > 0
		poller.SetTimer(0, true)
		// No reader drains the socket, as if it waited for the disk.
		<-poller.Polled
		_, err := io.ReadFull(polled, make([]byte, 1))
		testcheck.RequireNoError(t, err)
		return !wasWokenEarly && polled.MeasureInputAge() >= pause
	})
	poller.SetTimer(time.Hour, false)
	remote.Close()
	_, err := polled.Read(make([]byte, 1))
	testcheck.RequireError(t, err, io.EOF)
}

func TestBlockedCallsOfAPolledConnectionResumeOrEndWithClose(t *testing.T) {
	_, polled, remote := startPolledSession(t)
	expected := make([]byte, 16<<20)
	rand.Read(expected)
	results := make(chan error, 2)
	go func() {
		var err error
		for err == nil {
			err = polled.WriteBatch(expected)
		}
		results <- err
	}()
	go func() {
		_, err := polled.Read(make([]byte, 1))
		results <- err
	}()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(remote, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the received bytes differ from the sent ones, error %v", err)
	}
	polled.Close()
	testcheck.RequireError(t, <-results, net.ErrClosed)
	testcheck.RequireError(t, <-results, net.ErrClosed)
}
