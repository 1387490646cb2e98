package e2e

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// Version 1 is live at its by-hash path until generation 4, and expires in generation 6.
func TestPublishesInQuickSuccessionLeaveNoExpiredVersionOfPackages(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	peer := s.startPeer()
	var hexHashes []string
	for generation := 1; generation <= 7; generation++ {
		s.publishGeneration()
		s.requireIndexes(peer, generation)
		hexHashes = append(hexHashes,
			fmt.Sprintf("%x", sha256.Sum256([]byte(s.readFile(s.ArchiveDirectory, workload.PackagesPath)))))
	}
	for versionIndex, hexHash := range hexHashes {
		requireEqual(t, fmt.Sprintf("version %d is stored", versionIndex+1), versionIndex > 0,
			len(s.findStoredFiles(peer, hexHash)) > 0)
	}
}
