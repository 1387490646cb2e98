package transport

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

func TestLimiterEvictsOnlyTheSlotThatIsBlockedLongest(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		limiter := NewEvictingLimiter(4, 2, time.Second)
		var evicted []string
		acquireSlot := func(name string, lastOctet byte) (*Slot, error) {
			source := netip.AddrFrom4([4]byte{192, 0, 2, lastOctet})
			return limiter.WaitForSlot(t.Context(), source, func() { evicted = append(evicted, name) })
		}
		working, _ := acquireSlot("working", 1)
		working.AddWork(1)
		progressing, _ := acquireSlot("progressing", 2)
		_, _ = acquireSlot("idle", 3)
		_, _ = acquireSlot("same source", 1)
		if _, err := acquireSlot("refused", 1); err == nil {
			t.Error("expected a refusal at the source's limit before minBlockedTime, actual a slot")
		}
		progressing.AddWork(0)
		startTime := time.Now()
		_, err := acquireSlot("beyond the total limit", 4)
		testcheck.RequireNoError(t, err)
		_, err = acquireSlot("beyond the source's limit", 1)
		testcheck.RequireNoError(t, err)
		expected := []string{"idle", "same source"}
		if elapsed := time.Since(startTime); !slices.Equal(evicted, expected) || elapsed != time.Second {
			t.Errorf("expected the eviction of %q after 1s, actual %q after %v", expected, evicted, elapsed)
		}
	})
}

func TestRetryTimeGrowsWithTheNumberOfRefusedRequests(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		var schedule RetrySchedule
		for requestCount, expected := range map[int]time.Duration{
			1: time.Second, 10 * retryRate: 10 * time.Second, 40 * retryRate: MaxRetryAfter,
		} {
			time.Sleep(MaxRetryAfter)
			writer := httptest.NewRecorder()
			for range requestCount {
				schedule.RefuseRequest(writer)
			}
			if actual := ParseRetryAfter(writer.Header().Get("Retry-After")); actual != expected {
				t.Errorf("retry time of request %d: expected %v, actual %v", requestCount, expected, actual)
			}
		}
	})
}

func TestUpgradeDialerObservesTheRetryTime(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 2 {
			writer.Header().Set("Retry-After", "30")
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	var dialer UpgradeDialer
	for range 4 {
		if _, err := dialer.Dial(t.Context(), nil, server.URL); err == nil {
			t.Fatal("expected an error for status 503, actual a session")
		}
	}
	if actual := requestCount.Load(); actual != 2 {
		t.Errorf("requests: expected 2, actual %d", actual)
	}
}

func TestSourceAtItsLimitEvictsOnlyItsOwnSlots(t *testing.T) {
	limiter := NewEvictingLimiter(4, 1, 0)
	var evicted []byte
	for _, lastOctet := range []byte{1, 2, 2} {
		source := netip.AddrFrom4([4]byte{192, 0, 2, lastOctet})
		_, err := limiter.AcquireSlot(source, func() { evicted = append(evicted, lastOctet) })
		testcheck.RequireNoError(t, err)
	}
	if !slices.Equal(evicted, []byte{2}) {
		t.Errorf("last octets of the evicted sources: expected [2], actual %v", evicted)
	}
}

func TestSlotIsKeptWhileTheKernelSendsItsData(t *testing.T) {
	server := startServer(t, ServerConfig{})
	conn, err := server.dialServer(t, newTestIdentity(t))
	testcheck.RequireNoError(t, err)
	receiveConn(t, server.conns)
	limiter := NewEvictingLimiter(1, 1, time.Hour)
	slot, err := limiter.AcquireSlot(netip.IPv6Loopback(), func() {})
	testcheck.RequireNoError(t, err)
	slot.WatchSocket(conn)
	// The remote end reads nothing, so data stays unsent.
	go func() { _, _ = conn.Write(make([]byte, 64<<20)) }()
	testcheck.WaitUntil(t, "unsent data behind a closed window", func() bool {
		info := readTCPInfo(conn)
		return info.Notsent_bytes > 0 && info.Last_data_sent > 100
	})
	for _, isSending := range []bool{true, false} {
		slot.blockedAt = time.Time{}
		if _, err := limiter.AcquireSlot(netip.IPv6Loopback(), func() {}); (err != nil) != isSending {
			t.Errorf("sending %t: actual error %v of the next slot", isSending, err)
		}
		conn.Close()
	}
}
