package gateway

import (
	"context"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

func TestExcessClientWaitsForAConnectionSlot(t *testing.T) {
	available := make(chan struct{})
	archive := &fakeArchive{
		contents: map[string][]byte{"file": {1}},
		onRead:   func(ctx context.Context, _ string, _ int64) error { return waitForSignal(ctx, available) },
	}
	address := startGateway(t, archive, Config{connectionLimit: 1})
	first := dialGateway(t, address)
	first.sendRequest("GET /file", "Connection: close")
	testcheck.WaitUntil(t, "the first request", func() bool { return archive.openFileCount.Load() == 1 })
	second := dialGateway(t, address)
	second.sendRequest("GET /file")
	time.Sleep(50 * time.Millisecond)
	if count := archive.openFileCount.Load(); count != 1 {
		t.Errorf("open files at the connection limit: expected 1, actual %d", count)
	}
	close(available)
	first.expectResponse(200, []byte{1})
	second.expectResponse(200, []byte{1})
}

func TestClientsThatNeverReadCannotLockOthersOut(t *testing.T) {
	t.Parallel()
	const blockedClientCount = 2 * maxReadAheadCount / maxQueuedRequestCount
	archive := &fakeArchive{contents: map[string][]byte{"large": make([]byte, 1<<20), "small": {1}}}
	address := startGateway(t, archive, Config{connectionLimit: blockedClientCount})
	for range blockedClientCount {
		client := dialGateway(t, address)
		for range maxQueuedRequestCount {
			client.sendRequest("GET /large")
		}
	}
	client := dialGateway(t, address)
	client.setTimeout(DefaultStallTimeout / 2)
	for range 3 * minQueuedRequestCount {
		client.sendRequest("GET /small")
	}
	for range 3 * minQueuedRequestCount {
		client.expectResponse(200, []byte{1})
	}
}

// Serve must return nil, which the cleanup of startGateway checks. Only some attempts reach the race.
func TestGatewayStopsWithoutErrorWhileAClientWaitsForASlot(t *testing.T) {
	for range 50 {
		t.Run("", func(t *testing.T) {
			address := startGateway(t, &fakeArchive{}, Config{connectionLimit: 1})
			dialGateway(t, address)
			dialGateway(t, address)
			time.Sleep(5 * time.Millisecond)
		})
	}
}
