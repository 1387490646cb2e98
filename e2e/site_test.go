package e2e

import (
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
)

func TestLANPullsOneCopyAndStillSuppliesWhatOnlyItHas(t *testing.T) {
	const memberCount, fileSize = 8, 4 * sharedFileSize
	s := startSwarm(t, newNamespaceConfig(t))
	s.publishTree(map[string]string{
		sharedPath: generateRandomContent(fileSize), "rare": generateRandomContent(sharedFileSize),
	})
	lan := s.addLAN(testbed.PortPreservingNAT)
	outsider := s.startPeerOnNewHost(s.Router.AddHost, "--max-upload-rate=4MB/s")
	var members []*testbed.Node
	for range memberCount {
		members = append(members, s.startPeerOnNewHost(lan.AddHost))
	}
	s.runCommand(members[0], "get", "rare")
	s.makeOnlySource(outsider)
	getOnAllMembers := func(path string) {
		var downloads sync.WaitGroup
		for _, member := range members {
			downloads.Go(func() {
				if _, err := member.RunCommand(s.ctx, "get", path); err != nil {
					t.Error(err)
				}
			})
		}
		downloads.Wait()
	}
	getOnAllMembers("rare")

	initial, err := lan.Router.ReadCounters()
	s.requireNoError(err)
	startTime := time.Now()
	getOnAllMembers(sharedPath)
	duration := time.Since(startTime)
	final, err := lan.Router.ReadCounters()
	s.requireNoError(err)
	copyCount := float64(final.ReceivedBytes-initial.ReceivedBytes) / fileSize
	t.Logf("copies over the WAN link: %.3f in %v", copyCount, duration)
	// The source needs 2.1 s. A member whose LAN stalls for 2 s more correctly uses the WAN link.
	mayHaveStalled := duration > 4*time.Second && !*isHostIdle
	if copyCount > 1.2 && !mayHaveStalled {
		t.Errorf("copies over the WAN link: expected at most 1.2, actual %.3f", copyCount)
	}
	// The eight holders are at one site, and no server runs.
	s.runCommand(outsider, "get", "rare")
}
