package transport

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

// startPolledSession returns a connection whose owner in poller is "polled", and its other end.
func startPolledSession(t *testing.T) (poller *Poller[string], polled, remote *Conn) {
	t.Helper()
	server := startServer(t, ServerConfig{acceptsHolePunch: true})
	remote, err := server.dialServer(t, newTestIdentity(t))
	testcheck.RequireNoError(t, err)
	polled = receiveConn(t, server.conns)
	poller, err = NewPoller[string]()
	testcheck.RequireNoError(t, err)
	poller.Add(polled, "polled")
	testcheck.RequireNoError(t, polled.SetPolling(true))
	t.Cleanup(func() {
		polled.Close()
		poller.Close()
	})
	return poller, polled, remote
}

func TestUnwatchedInputWaitsForTheTimerAndIsFollowedByItsEOF(t *testing.T) {
	const delay = 50 * time.Millisecond
	poller, polled, remote := startPolledSession(t)
	_, err := remote.Write([]byte("data"))
	testcheck.RequireNoError(t, errors.Join(err, remote.Close()))
	startTime := time.Now()
	poller.SetTimer(delay)
	owners, err := poller.Wait(false)
	if elapsed := time.Since(startTime); err != nil || len(owners) != 1 || elapsed < delay {
		t.Fatalf("expected one owner after %v, actual %v after %v and error %v", delay, owners, elapsed, err)
	}
	if data, err := io.ReadAll(polled); string(data) != "data" || !errors.Is(err, ErrNoInput) {
		t.Fatalf("expected the data and error %v, actual %q and %v", ErrNoInput, data, err)
	}
	_, err = poller.Wait(true)
	testcheck.RequireNoError(t, err)
	if _, err := polled.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("expected error %v, actual %v", io.EOF, err)
	}
}

func TestInputAgeIncludesTheWaitForThePoll(t *testing.T) {
	const delay = 20 * time.Millisecond
	poller, polled, remote := startPolledSession(t)
	// The kernel enables timestamps asynchronously.
	testcheck.WaitUntil(t, "input has an age", func() bool {
		_, writeErr := remote.Write([]byte{1})
		poller.SetTimer(delay)
		_, waitErr := poller.Wait(false)
		testcheck.RequireNoError(t, errors.Join(writeErr, waitErr))
		_, _ = io.ReadAll(polled)
		return polled.MeasureInputAge() >= delay
	})
}

// TLS sends alerts and key updates from within Read. That runs on the only goroutine that can end a wait for the socket.
func TestUnrequestedWriteOfAPolledConnectionNeverBlocks(t *testing.T) {
	_, polled, _ := startPolledSession(t)
	timer := time.AfterFunc(10*time.Second, func() { polled.Close() })
	if _, err := polled.Write(make([]byte, 64<<20)); !timer.Stop() || err == nil {
		t.Errorf("expected an error before the connection is closed, actual %v", err)
	}
}

func TestBlockedWriteOfAPolledConnectionResumesOrEndsWithClose(t *testing.T) {
	data := make([]byte, 64<<20)
	poller, polled, remote := startPolledSession(t)
	results := make(chan error)
	go func() {
		for range 2 {
			results <- errors.Join(polled.Buffer(data), polled.Flush())
		}
	}()
	go func() {
		var err error
		for err == nil {
			_, err = poller.Wait(true)
		}
		results <- err
	}()
	_, err := io.CopyN(io.Discard, remote, int64(len(data)))
	testcheck.RequireNoError(t, errors.Join(err, <-results))
	polled.Close()
	if err := <-results; !errors.Is(err, net.ErrClosed) {
		t.Errorf("second write: expected error %v, actual %v", net.ErrClosed, err)
	}
	poller.Interrupt()
	<-results
}
