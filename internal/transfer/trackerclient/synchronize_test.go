package trackerclient

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testcheck"
)

func TestSynchronizeIgnoresThePongOfAnEarlierPing(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		local, remote := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		conn := &connection{stream: trackerwire.NewStream(local, maxQueueSize), pongs: make(chan struct{}, 1)}
		defer conn.stream.Close()
		client := New(Config{Logger: slog.New(slog.DiscardHandler)})
		client.current = conn
		conn.sendPing(&trackerpb.ClientMessage{})

		result := make(chan error)
		go func() { result <- client.Synchronize(t.Context()) }()
		for _, mayBeBehind := range []bool{false, true} {
			synctest.Wait()
			client.handlePong(conn, mayBeBehind)
		}
		testcheck.RequireError(t, <-result, ErrMayBeBehind)
	})
}

func TestConcurrentCallsOfSynchronizeShareTheirPings(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		local, remote := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		conn := &connection{stream: trackerwire.NewStream(local, maxQueueSize), pongs: make(chan struct{}, 1)}
		defer conn.stream.Close()
		client := New(Config{Logger: slog.New(slog.DiscardHandler)})
		client.current = conn

		const callCount = 1000
		results := make(chan error, callCount)
		for range callCount {
			go func() { results <- client.Synchronize(t.Context()) }()
		}
		synctest.Wait()
		for range pingBurst {
			client.handlePong(conn, false)
		}
		// The other calls arrived after those pings were sent.
		if synctest.Wait(); len(results) != pingBurst {
			t.Errorf("answered calls after %d pongs: expected as many, actual %d", pingBurst, len(results))
		}
		time.Sleep(10 * pingInterval)
		client.handlePong(conn, false)
		if synctest.Wait(); len(results) != callCount || conn.pingCount != pingBurst+1 {
			t.Errorf("expected %d answered calls and %d pings, actual %d and %d",
				callCount, pingBurst+1, len(results), conn.pingCount)
		}
		if actual := client.pingLimiter.Tokens(); actual < 1 {
			t.Errorf("tokens for the next ping: expected at least 1, actual %v", actual)
		}
	})
}

// A download recovers from an outage at the next tracker connection, within the 10 s of docs/guides/networks.md.
func TestDisconnectedClientDialsEveryFiveSecondsAndOnRequest(t *testing.T) {
	const maxDialInterval = 5 * time.Second
	testcheck.RunInBubble(t, func(t *testing.T) {
		identity, err := transport.NewIdentity()
		testcheck.RequireNoError(t, err)
		dialTimes := make(chan time.Time, 100)
		client := New(Config{
			Identity: identity, Logger: slog.New(slog.DiscardHandler), OnDisconnect: func() {},
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				dialTimes <- time.Now()
				return nil, net.ErrClosed
			},
		})
		client.SetTrackers([]index.Tracker{{Address: "127.0.0.1:1"}})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { _ = client.Run(t.Context()) })

		for range 20 {
			startTime := time.Now()
			if interval := (<-dialTimes).Sub(startTime); interval > maxDialInterval {
				t.Fatalf("time between dials: expected at most %v, actual %v", maxDialInterval, interval)
			}
		}
		synctest.Wait()
		startTime := time.Now()
		testcheck.RequireError(t, client.Synchronize(t.Context()), ErrDisconnected)
		if delay := (<-dialTimes).Sub(startTime); delay != 0 {
			t.Errorf("delay of the requested dial: expected 0, actual %v", delay)
		}
	})
}
