package e2e

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/testing/testbed"
)

// One peer gets the lease of a new index object. If it asked a mirror first, its switch would wait for that mirror.
func TestHangingMirrorDelaysNoGenerationSwitch(t *testing.T) {
	const mirrorTimeout = 10 * time.Second
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	peers, err := s.StartPeers(s.ctx, 4)
	s.requireNoError(err)
	for _, peer := range peers {
		s.requireIndexes(peer, 1)
	}
	var timeoutCount atomic.Int64
	var pendingCount atomic.Int64
	s.Mirrors[0].SetMiddleware(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		pendingCount.Add(1)
		defer pendingCount.Add(-1)
		if notify.WaitForDelay(request.Context(), mirrorTimeout-time.Second) {
			timeoutCount.Add(1)
		}
		<-request.Context().Done()
	})
	s.publishGeneration()
	startTime := time.Now()
	for _, peer := range peers {
		s.requireIndexes(peer, 2)
	}
	if elapsed := time.Since(startTime); elapsed >= mirrorTimeout {
		t.Errorf("time until all peers have switched: expected less than %v, actual %v", mirrorTimeout, elapsed)
	}
	s.waitUntil("the mirror has no request", func() bool { return pendingCount.Load() == 0 })
	requireEqual(t, "requests that a peer kept until the mirror's timeout", 0, timeoutCount.Load())
}
