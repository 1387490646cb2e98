package tracker

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/trackerclient"
)

func TestBusyTrackerShedsOnlyBackgroundRequests(t *testing.T) {
	t.Parallel()
	_, trackers := startTrackers(t, 1)
	tracker := trackers[0]
	p := startPeer(t, tracker, trackerclient.Config{})
	background := discovery.Announce{
		Requests: []discovery.FileRequest{{Key: 50, Size: 1}}, Completed: []index.BlobKey{60}, IsBackground: true,
	}
	const longQueue = 1 << 30
	tracker.admission.queueLength.Add(longQueue)
	p.Announce(background)
	if reply := receiveValue(t, p.replies); reply.RetryAfter < minRetryDelay || len(reply.Files) > 0 {
		t.Errorf("background request at a busy tracker: expected only a retry time, actual %+v", reply)
	}
	if leaseCount, _ := p.requestFiles(t, 2); leaseCount != 2 {
		t.Errorf("leases for a waiting client: expected 2, actual %d", leaseCount)
	}
	if status := tracker.buildStatus(); status.ShedAnnouncesTotal != 1 || tracker.table.CountHolders(60) != 1 {
		t.Errorf("expected one shed announce whose completion counts, actual %+v", status)
	}
	tracker.admission.queueLength.Add(-longQueue)
	// Other tests may load this process.
	waitForStatus(t, func() discovery.Reply {
		p.Announce(background)
		return receiveValue(t, p.replies)
	}, func(reply discovery.Reply) bool { return len(reply.Files) == 1 })
}

func TestTrackerIsBusyWhileItUsesMostOfItsCores(t *testing.T) {
	const coreCount = 8
	var now, cpuTime time.Duration
	a := newAdmission(coreCount, func() time.Duration { return now }, func() time.Duration { return cpuTime })
	for _, step := range []struct {
		usedCoreCount        int
		expected             bool
		expectedConnectDelay time.Duration
	}{
		{5, false, maxConnectDelay}, {6, true, maxConnectDelay},
		{2, false, 125 * time.Millisecond}, {0, false, minConnectDelay},
	} {
		now, cpuTime = now+utilizationInterval, cpuTime+time.Duration(step.usedCoreCount)*utilizationInterval
		if actual := a.isBusy(); actual != step.expected {
			t.Errorf("%d busy cores: expected %t, actual %t", step.usedCoreCount, step.expected, actual)
		}
		if actual := a.computeConnectDelay(); actual != step.expectedConnectDelay {
			t.Errorf("%d busy cores: expected a delay of %v, actual %v",
				step.usedCoreCount, step.expectedConnectDelay, actual)
		}
	}
}

func TestShedWorkReturnsAtALimitedRate(t *testing.T) {
	const coreCount, secondCount = 2, 20
	readZero := func() time.Duration { return 0 }
	a := newAdmission(coreCount, readZero, readZero)
	countsBySecond := map[time.Duration]int{}
	for range secondCount * coreCount * retryRatePerCore {
		countsBySecond[a.reserveRetryDelay()/time.Second]++
	}
	for second := range time.Duration(secondCount) {
		if actual := countsBySecond[second+1]; actual != coreCount*retryRatePerCore {
			t.Errorf("retries in second %d: expected %d, actual %d", second+1, coreCount*retryRatePerCore, actual)
		}
	}
	for range 1_000_000 {
		if delay := a.reserveRetryDelay(); delay < minRetryDelay || delay > discovery.MaxRetryDelay {
			t.Fatalf("expected a delay of %v to %v, actual %v", minRetryDelay, discovery.MaxRetryDelay, delay)
		}
	}
}

func TestQueuedAnnounceIsAcknowledgedBeforeThePeerTimesOut(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		readZero := func() time.Duration { return 0 }
		a := newAdmission(1, readZero, readZero)
		var acknowledgementCount atomic.Int32
		acknowledge := func() { acknowledgementCount.Add(1) }
		testcheck.RequireNoError(t, a.acquireSlot(t.Context(), acknowledge))
		time.AfterFunc(2*trackerwire.ResponseTimeout+time.Millisecond, a.releaseSlot)
		time.AfterFunc(time.Second, func() {
			if actual := a.queueLength.Load(); actual != 1 {
				t.Errorf("queue length: expected 1, actual %d", actual)
			}
		})
		testcheck.RequireNoError(t, a.acquireSlot(t.Context(), acknowledge))
		time.Sleep(time.Minute)
		if actual := acknowledgementCount.Load(); actual != 4 {
			t.Errorf("acknowledgements of an announce that waits for two timeouts: expected 4, actual %d", actual)
		}
	})
}

func TestBusyTrackerHalvesLargeSourceCounts(t *testing.T) {
	for sourceCount, expected := range map[int]int{0: 0, 2: 2, 4: minBusySourceCount, 32: 16} {
		announce := discovery.Announce{Requests: []discovery.FileRequest{{SourceCount: sourceCount}}}
		new(server).reduceAnnounce(nil, &announce)
		if actual := announce.Requests[0].SourceCount; actual != expected {
			t.Errorf("source count %d: expected %d, actual %d", sourceCount, expected, actual)
		}
	}
}

func TestBusyTrackerDefersReachabilityTests(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		readZero := func() time.Duration { return 0 }
		s := &server{admission: newAdmission(1, readZero, readZero), probeSlots: make(chan struct{}, 1)}
		for _, expected := range []time.Duration{0, minRetryDelay} {
			start := time.Now()
			// The client is not registered, so nothing is dialed.
			s.probeClient(t.Context(), &client{}, netip.AddrPort{}, true)
			if actual := time.Since(start); actual != expected {
				t.Errorf("delay of the test: expected %v, actual %v", expected, actual)
			}
			s.admission.queueLength.Add(1 << 30)
		}
	})
}

func TestProfileTellsTheTableOfAReconnection(t *testing.T) {
	for _, expected := range []bool{false, true} {
		profile, _, err := decodeProfile(&trackerpb.Profile{IsReconnection: expected}, netip.AddrPort{})
		if err != nil || profile.IsReconnection != expected {
			t.Errorf("IsReconnection: expected %t, actual %t, error %v", expected, profile.IsReconnection, err)
		}
	}
}

func TestSilentClientWithoutAReaderIsClosed(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		local, remote := net.Pipe()
		stream := trackerwire.NewStream(local, maxClientQueueSize)
		trackerwire.NewStream(remote, maxClientQueueSize).Send(&trackerpb.ClientMessage{}, 0)
		testcheck.RequireNoError(t, stream.Receive(&trackerpb.ClientMessage{}, 1))
		s := &server{}
		s.clients.Swap(1, &client{stream: stream})
		go s.closeSilentClients(t.Context())
		start := time.Now()
		testcheck.RequireNoError(t, remote.SetReadDeadline(start.Add(3*trackerwire.KeepaliveInterval)))
		_, err := remote.Read(make([]byte, 1))
		if elapsed := time.Since(start); !errors.Is(err, io.EOF) || elapsed < 2*trackerwire.KeepaliveInterval {
			t.Errorf("expected EOF after two keepalive intervals, actual %v after %v", err, elapsed)
		}
	})
}
