package trackerwire

import (
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/testing/testcheck"
)

// runWithStream runs test on a simulated clock, with a stream and the other end of its connection.
func runWithStream(t *testing.T, test func(t *testing.T, stream *Stream, remote net.Conn)) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		local, remote := net.Pipe()
		stream := NewStream(local, 1000)
		defer stream.Close()
		test(t, stream, remote)
	})
}

func TestMessagesAreBatchedUntilTheEarliestDeadline(t *testing.T) {
	runWithStream(t, func(t *testing.T, stream *Stream, remote net.Conn) {
		start := time.Now()
		for _, maxDelay := range []time.Duration{time.Second, time.Millisecond, time.Minute} {
			stream.Send(&trackerpb.ServerMessage{Pong: true}, maxDelay)
		}
		if length, err := remote.Read(make([]byte, 100)); length != 9 || time.Since(start) != time.Millisecond {
			t.Errorf("expected 9 bytes after 1ms, actual %d after %v, error %v", length, time.Since(start), err)
		}
	})
}

func TestReceiveTimesOutSoonOnlyWhileResponseIsExpected(t *testing.T) {
	runWithStream(t, func(t *testing.T, stream *Stream, remote net.Conn) {
		stream.ExpectResponse()
		NewStream(remote, 1000).Send(&trackerpb.ServerMessage{}, ResponseTimeout/2)
		if err := stream.Receive(&trackerpb.ServerMessage{}, 100); err != nil {
			t.Fatal(err)
		}
		start := time.Now()
		time.AfterFunc(time.Minute, func() { stream.ExpectResponse() })
		time.AfterFunc(time.Minute+ResponseTimeout/2, func() { stream.ExpectResponse() })
		err := stream.Receive(&trackerpb.ServerMessage{}, 100)
		expected := time.Minute + ResponseTimeout
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) != expected {
			t.Errorf("expected a timeout after %v, actual %v after %v", expected, err, time.Since(start))
		}
	})
}

func TestStreamFailsWhenRemoteEndDoesNotRead(t *testing.T) {
	runWithStream(t, func(t *testing.T, stream *Stream, _ net.Conn) {
		for range 1000 {
			stream.Send(&trackerpb.ServerMessage{Pong: true}, 0)
		}
		err := stream.Receive(&trackerpb.ServerMessage{}, 100)
		if err == nil || !strings.Contains(err.Error(), "send queue") {
			t.Errorf("expected a send queue error, actual %v", err)
		}
	})
}

func TestStreamWithoutAReaderIsClosedOnlyAfterTheIdleTimeout(t *testing.T) {
	runWithStream(t, func(t *testing.T, stream *Stream, remote net.Conn) {
		NewStream(remote, 1000).Send(&trackerpb.ServerMessage{}, 0)
		testcheck.RequireNoError(t, stream.Receive(&trackerpb.ServerMessage{}, 100))
		for _, silence := range []time.Duration{idleTimeout, idleTimeout + 1} {
			stream.CloseIfSilent(time.Now().Add(silence))
			if isClosed := remote.SetDeadline(time.Time{}) != nil; isClosed != (silence > idleTimeout) {
				t.Errorf("closed after %v of silence: expected %t, actual %t", silence, !isClosed, isClosed)
			}
		}
	})
}

func TestPartialFrameDoesNotExtendTheIdleTimeout(t *testing.T) {
	runWithStream(t, func(t *testing.T, stream *Stream, remote net.Conn) {
		go func() { _, _ = remote.Write([]byte{10, 0}) }()
		start := time.Now()
		err := stream.Receive(&trackerpb.ServerMessage{}, 100)
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(start) != idleTimeout {
			t.Errorf("expected a timeout after %v, actual %v after %v", idleTimeout, err, time.Since(start))
		}
	})
}
