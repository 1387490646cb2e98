package e2e

import (
	"net/http"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
)

// One peer gets the lease of a new index object. If it asked a mirror first, its switch would wait for that mirror.
func TestHangingMirrorDelaysNoGenerationSwitch(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	peers, err := s.StartPeers(s.ctx, 4)
	s.requireNoError(err)
	for _, peer := range peers {
		s.requireIndexes(peer, 1)
	}
	s.Mirrors[0].SetMiddleware(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		<-request.Context().Done()
	})
	s.publishGeneration()
	startTime := time.Now()
	for _, peer := range peers {
		s.requireIndexes(peer, 2)
	}
	if elapsed, mirrorTimeout := time.Since(startTime), 10*time.Second; elapsed >= mirrorTimeout {
		t.Errorf("time until all peers have switched: expected less than %v, actual %v", mirrorTimeout, elapsed)
	}
}
