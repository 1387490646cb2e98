package e2e

import (
	"os"
	"testing"

	"pkgswarm/internal/testing/testbed"
)

func TestEachReleaseUsesTheDeltaFormatsThatItReads(t *testing.T) {
	const variableName = "PKGSWARM_0_2_1_BINARY" // It is the last release that writes format 1.
	s := &deltaSwarm{swarm: startSwarmWithBinary(t, variableName, os.Getenv(variableName))}
	s.Origin.Flags = append(s.Origin.Flags, "--delta-timeout=30m")
	s.requireNoError(s.Origin.Restart(s.ctx))
	s.publishVersion(0)
	s.publishVersion(1)
	released := s.startMachine()
	s.Config.Binary = binaryPath
	s.upgradeNode(s.Origin)
	current := s.startMachine()
	for _, peer := range []*testbed.Node{released, current} {
		s.requireRebuild(peer, 1)
	}

	before := s.fetchDeltaStatus(released)
	s.publishVersion(2)
	s.requireVersion(released, 2)
	// A delta that the released peer requested would fail its rebuild.
	requireEqual(t, "status of the released peer after a delta of format 2", before, s.fetchDeltaStatus(released))
	s.requireVersion(current, 2)
	s.requireRebuiltBytes(current, int64(len(s.contents[1])+len(s.contents[2])))
}
