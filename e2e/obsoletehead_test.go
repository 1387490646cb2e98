package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
)

func TestPeerThatStoppedDuringASwitchServesInReleaseAfterThatGenerationIsCollected(t *testing.T) {
	// originDelay makes the obsolete switch fail after the first head query (5 s) and the retries of a request (3 s).
	const lastGeneration, originDelay = 14, 10 * time.Second
	s := startSwarm(t, testbed.Config{OriginFlags: []string{"--retained-generations", "1"}})
	s.publishGeneration()
	returning := s.startPeer()
	s.requireIndexes(returning, 1)
	returning.Kill()
	s.publishGeneration()
	other := s.startPeer()
	s.requireIndexes(other, 2)
	s.requireNoError(other.Stop())
	s.writeFile(filepath.Join(returning.StateDirectory, "state"), s.readFile(other.StateDirectory, "state"))
	for s.generation < lastGeneration {
		s.publishGeneration()
	}

	s.Origin.Pause()
	s.requireNoError(returning.Start(s.ctx))
	time.AfterFunc(originDelay, s.Origin.Resume)
	s.requireIndexes(returning, lastGeneration)
}
