package trackerclient

import (
	"context"
	"iter"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testcheck"
)

// measurePauses returns the sorted durations of wait in many clients of a tracker with peerCount peers.
// Each client sends announce at once. The second result counts the clients that reported a retry time.
func measurePauses(
	t *testing.T, peerCount int, announce discovery.Announce, wait func(*Client, context.Context),
) (pauses []time.Duration, reportCount int) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		for range 200 {
			c := New(Config{OnReply: func(discovery.Reply) { reportCount++ }})
			c.trackerPeerCount = peerCount
			c.Announce(announce)
			start := time.Now()
			wait(c, t.Context())
			pauses = append(pauses, time.Since(start))
		}
	})
	slices.Sort(pauses)
	return pauses, reportCount
}

var (
	awaitedAnnounce    = discovery.Announce{Requests: []discovery.FileRequest{{Key: 1}}}
	backgroundAnnounce = discovery.Announce{Requests: awaitedAnnounce.Requests, IsBackground: true}
)

func TestFailoverWindowGrowsWithTrackerPeerCountUnlessAClientWaits(t *testing.T) {
	for _, test := range []struct {
		peerCount int
		announce  discovery.Announce
		expected  time.Duration
	}{
		{0, discovery.Announce{}, 4 * time.Second},
		{8000, discovery.Announce{}, 4 * time.Second},
		{66_000, discovery.Announce{}, 33 * time.Second},
		{maxTrackerPeerCount, discovery.Announce{}, time.Minute},
		{100, backgroundAnnounce, minFailoverJitter},
		{66_000, backgroundAnnounce, 33 * time.Second},
		{66_000, awaitedAnnounce, minFailoverJitter},
	} {
		pauses, _ := measurePauses(t, test.peerCount, test.announce, (*Client).waitForFailover)
		if first, last := pauses[0], pauses[len(pauses)-1]; first > test.expected/4 || last < test.expected*3/4 ||
			last > test.expected {
			t.Errorf("%d peers, %+v: expected pauses spread over %v, actual %v to %v",
				test.peerCount, test.announce, test.expected, first, last)
		}
	}
}

func TestAwaitedRequestEndsTheWaitForAFailover(t *testing.T) {
	pauses, _ := measurePauses(t, 66_000, discovery.Announce{}, func(c *Client, ctx context.Context) {
		defer synctest.Wait()
		defer time.AfterFunc(time.Second, func() { c.Announce(awaitedAnnounce) }).Stop()
		c.waitForFailover(ctx)
	})
	if longest := pauses[len(pauses)-1]; longest != time.Second {
		t.Errorf("longest pause with a request after 1 s: expected 1s, actual %v", longest)
	}
}

func TestPauseBetweenRoundsFollowsTheSwarmSizeUnlessAClientWaits(t *testing.T) {
	wait := func(c *Client, ctx context.Context) { c.waitForNextRound(ctx, time.Second) }
	for _, test := range []struct {
		peerCount                int
		announce                 discovery.Announce
		expectedMin, expectedMax time.Duration
		isReported               bool
	}{
		{100, discovery.Announce{}, time.Second, time.Second, false},
		{60_000, backgroundAnnounce, 15 * time.Second, 30 * time.Second, true},
		{60_000, awaitedAnnounce, time.Second, time.Second, true},
	} {
		pauses, reportCount := measurePauses(t, test.peerCount, test.announce, wait)
		if first, last := pauses[0], pauses[len(pauses)-1]; first < test.expectedMin || last > test.expectedMax ||
			(reportCount > 0) != test.isReported {
			t.Errorf("%+v: actual pauses of %v to %v, and %d reports", test, first, last, reportCount)
		}
	}
}

func TestLostConnectionIsDemandedOnlyIfAClientAwaitsAReply(t *testing.T) {
	for _, announce := range []discovery.Announce{awaitedAnnounce, backgroundAnnounce} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			identity, err := transport.NewIdentity()
			testcheck.RequireNoError(t, err)
			local, remote := net.Pipe()
			c := New(Config{
				Identity: identity, Logger: slog.New(slog.DiscardHandler),
				StateVersion: func() (version index.StateVersion) { return version },
				Generation:   func() uint64 { return 0 },
				HeldKeys:     func() iter.Seq[index.BlobKey] { return slices.Values([]index.BlobKey(nil)) },
			})
			c.SetTrackers([]index.Tracker{{}})
			time.AfterFunc(time.Second, func() {
				c.Announce(announce)
				remote.Close()
			})
			c.serveConnection(t.Context(), &connection{stream: trackerwire.NewStream(local, maxQueueSize)}, false)
			if c.isDemanded == announce.IsBackground {
				t.Errorf("%+v: expected isDemanded %t, actual %t", announce, !c.isDemanded, c.isDemanded)
			}
		})
	}
}

func TestSecondTrackerIsDialedLaterInALargeSwarm(t *testing.T) {
	for peerCount, expected := range map[int]time.Duration{
		100: dialStagger, 32_000: 2 * time.Second, 1e6: maxDialStagger,
	} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			dialTimes := make(chan time.Time, 2)
			c := New(Config{
				Logger: slog.New(slog.DiscardHandler), OnDisconnect: func() {},
				DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
					dialTimes <- time.Now()
					<-ctx.Done()
					return nil, ctx.Err()
				},
			})
			c.trackerPeerCount = peerCount
			_, err := c.connectToFirst(t.Context(), []index.Tracker{{Address: "127.0.0.1:1"}, {Address: "127.0.0.1:2"}})
			testcheck.RequireError(t, err, context.DeadlineExceeded)
			if first, second := <-dialTimes, <-dialTimes; second.Sub(first) != expected {
				t.Errorf("%d peers: expected %v between the dials, actual %v", peerCount, expected, second.Sub(first))
			}
		})
	}
}
