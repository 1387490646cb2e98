package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"sync"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestTryFlushReturnsOnAFullSocketAndFlushSendsTheRest(t *testing.T) {
	poller, sender, receiver := startPolledSession(t)
	var polling sync.WaitGroup
	defer polling.Wait()
	defer poller.Interrupt()
	polling.Go(func() {
		for err := error(nil); err == nil; {
			_, err = poller.Wait(true)
		}
	})

	var err error
	var expected []byte
	chunk := make([]byte, 100_000)
	for isFlushed := true; isFlushed; {
		rand.Read(chunk)
		expected = append(expected, chunk...)
		testcheck.RequireNoError(t, sender.Buffer(chunk))
		isFlushed, err = sender.TryFlush()
		testcheck.RequireNoError(t, err)
	}
	actual := make([]byte, len(expected))
	_, err = io.ReadFull(receiver, actual[:1])
	testcheck.RequireNoError(t, err)
	flushResult := make(chan error, 1)
	go func() { flushResult <- sender.Flush() }()
	_, err = io.ReadFull(receiver, actual[1:])
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, <-flushResult)
	if !bytes.Equal(actual, expected) {
		t.Errorf("the %d received bytes differ from the buffered ones", len(actual))
	}
}

func TestUnsentControlRecordsAreLimited(t *testing.T) {
	socket := &bufferedSocket{isBuffering: true}
	_, err := socket.Write(make([]byte, maxUnrequestedBytes))
	testcheck.RequireNoError(t, err)
	if _, err := socket.Write([]byte{0}); err == nil {
		t.Errorf("expected an error after %d bytes", maxUnrequestedBytes)
	}
}
