package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/cli/doctor"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// observationTime is the time for which a test watches for an event that must not occur.
const observationTime = 3 * time.Second

// runDoctor returns the finding of one check. The exit code is ignored, because apt is not enabled.
func (s *swarm) runDoctor(node *testbed.Node, check string) doctor.Finding {
	s.t.Helper()
	output, _ := testbed.NewCommand(s.ctx, node.Binary,
		"doctor", "--json", "--state-directory", node.StateDirectory, "--apt-root", s.t.TempDir()).Output()
	var findings []doctor.Finding
	s.requireNoError(json.Unmarshal(output, &findings))
	findingIndex := slices.IndexFunc(findings, func(finding doctor.Finding) bool { return finding.Check == check })
	if findingIndex < 0 {
		s.t.Fatalf("expected the check %q in %s", check, output)
	}
	return findings[findingIndex]
}

// startCommand runs a command in the background until it ends, or the test does.
func (s *swarm) startCommand(node *testbed.Node, arguments ...string) {
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	running.Go(func() { _, _ = node.RunCommand(s.ctx, arguments...) })
}

// addLANNeighbors returns two stopped peers of one LAN that show generation 1. The first one has every file.
func (s *swarm) addLANNeighbors() []*testbed.Node {
	lan := s.addLAN(testbed.PortPreservingNAT)
	peers := []*testbed.Node{s.startPeerOnNewHost(lan.AddHost), s.startPeerOnNewHost(lan.AddHost)}
	s.runCommand(peers[0], "import", s.ArchiveDirectory)
	for _, peer := range peers {
		s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
		s.requireNoError(peer.Stop())
	}
	return peers
}

// startNeighbors starts two peers, of which only the first polls, and waits until they have a session.
func (s *swarm) startNeighbors(peers []*testbed.Node) {
	peers[0].Flags = append(peers[0].Flags, "--poll-interval", "500ms")
	peers[1].Flags = append(peers[1].Flags, "--poll-interval", "24h")
	for _, peer := range peers {
		s.requireNoError(peer.Start(s.ctx))
	}
	s.waitUntil("the peers have a session", func() bool { return s.fetchPeerStatus(peers[1]).NeighborCount > 0 })
}

func TestNewHeadCrossesASessionThatIsAlreadyOpen(t *testing.T) {
	s := startSwarm(t, newNamespaceConfig(t))
	s.publishTree(map[string]string{sharedPath: "shared"})
	peers := s.addLANNeighbors()
	firstState := s.readFile(s.Mirrors[0].Directory, index.StatePath)
	s.publishTree(map[string]string{sharedPath: "shared", "new": "new"})
	s.killOriginAndTrackers()

	var isMirrorCurrent atomic.Bool
	s.Mirrors[0].SetMiddleware(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.HasSuffix(request.URL.Path, index.StatePath) && !isMirrorCurrent.Load() {
			_, _ = io.WriteString(writer, firstState)
			return
		}
		next.ServeHTTP(writer, request)
	})
	s.startNeighbors(peers)
	time.Sleep(observationTime) // The new session exchanges its first state versions.
	isMirrorCurrent.Store(true)
	s.requireNoError(peers[1].WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
}

func TestTwoReturningPeersDoNotEnableEachOthersUploads(t *testing.T) {
	const withdrawnPath = "pool/malicious_1_all.deb"
	s := startSwarm(t, newNamespaceConfig(t))
	s.publishTree(map[string]string{sharedPath: "shared", withdrawnPath: "malicious"})
	peers := s.addLANNeighbors()
	s.runCommand(s.Origin, "withdraw", withdrawnPath)
	s.killOriginAndTrackers()
	s.Mirrors[0].Stop()

	s.startNeighbors(peers)
	time.Sleep(observationTime) // The new session exchanges its first state versions.
	s.startCommand(peers[1], "get", withdrawnPath)
	time.Sleep(observationTime)
	requireEqual(t, "bytes_uploaded", 0, s.fetchStatus(peers[0]).BytesUploaded)
}

func TestPeerLearnsTheHeadFromAPastNeighborThatHasRestarted(t *testing.T) {
	s := startSwarm(t, testbed.Config{PeerFlags: []string{"--poll-interval", "1s"}})
	s.publishTree(map[string]string{sharedPath: "shared"})
	ahead, behind := s.startPeer(), s.startPeer()
	for _, peer := range []*testbed.Node{ahead, behind} {
		s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
		s.waitUntil(peer.Name+" is reachable", func() bool { return s.fetchPeerStatus(peer).Reachable })
	}
	s.makeOnlySource(ahead)
	s.runCommand(behind, "get", sharedPath)
	s.requireNoError(behind.Stop())
	s.requireNoError(s.Origin.Start(s.ctx))
	s.publishTree(map[string]string{"new": "new"})
	s.requireNoError(ahead.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	s.killOriginAndTrackers()

	s.requireNoError(ahead.Restart(s.ctx))
	s.requireNoError(behind.Start(s.ctx))
	s.waitUntil("the peer knows generation 2", func() bool {
		return *s.fetchPeerStatus(behind).LatestGeneration == s.ComputeGeneration(2)
	})
}

func TestPeerOfATrackerWithAHungDiskServesTheNewRelease(t *testing.T) {
	requireCrashDisk(t)
	s := startSwarm(t, testbed.Config{TrackerCount: 3})
	s.publishGeneration()
	disk := s.moveToCrashDisk(s.Trackers[0])
	s.publishGeneration()
	for _, tracker := range s.Trackers[1:] {
		s.requireNoError(tracker.Stop())
	}
	peer := s.startPeer()
	s.waitUntil("the peer is connected", func() bool { return s.fetchPeerStatus(peer).TrackerConnected })
	s.requireNoError(testbed.StartNodes(s.ctx, s.Trackers[1:]))
	s.requireIndexes(peer, 2)

	defer disk.Hang()()
	s.publishGeneration()
	s.requireIndexes(peer, 3)
}

func TestInReleaseDoesNotWaitForAnotherAttemptOfAFailedSwitch(t *testing.T) {
	// Each attempt takes 20 s or more to fail, so requests that waited for one would exceed conditionTimeout.
	const requestCount = 5
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	peer.Kill()
	s.publishGeneration()
	s.Origin.Kill()
	s.requireNoError(peer.Start(s.ctx))
	s.requireStatusCode(peer, workload.InReleasePath, http.StatusServiceUnavailable)

	var cancel context.CancelFunc
	s.ctx, cancel = context.WithTimeout(s.ctx, conditionTimeout)
	defer cancel()
	for range requestCount {
		s.requireStatusCode(peer, workload.InReleasePath, http.StatusServiceUnavailable)
	}
}

func TestLoweredStoreLimitEvictsLiveFilesAndThePeerStillFollows(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	s.downloadFiles(peer, s.listChangedFiles(0)...)

	peer.Flags = append(peer.Flags, "--max-store-size", "1MB")
	s.requireNoError(peer.Restart(s.ctx))
	s.waitUntil("the store is within its limit", func() bool { return s.fetchPeerStatus(peer).StoreBytes <= 1e6 })
	s.publishGeneration()
	s.requireIndexes(peer, 2)

	// Not even the indexes fit this limit.
	peer.Flags = append(peer.Flags, "--max-store-size", "1kB")
	s.requireNoError(peer.Restart(s.ctx))
	s.publishGeneration()
	s.requireIndexes(peer, 3)
	s.requireStatusCode(peer, s.archive.FormatPath(s.commonFile(3)), http.StatusServiceUnavailable)
	const fix = "raise max-store-size"
	s.requireSubstring(s.readFile(peer.LogPath), fix)
	s.requireSubstring(s.fetchPeerStatus(peer).StoreFullReason, fix)
	s.requireSubstring(s.runDoctor(peer, "store").Fix, fix)
	_, metrics := s.requestPath(peer.GatewayAddress, "-/metrics")
	s.requireSubstring(metrics, "pkgswarm_peer_store_full 1")
}

func TestStalledDownloadIsReportedWithItsCauseAndFix(t *testing.T) {
	const path = "pool/tool_1_all.deb"
	s := startSwarm(t, testbed.Config{})
	s.publishTree(map[string]string{path: "content"})
	peer := s.startPeer()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.Origin.Pause()
	defer s.Origin.Resume()
	var downloading sync.WaitGroup
	t.Cleanup(downloading.Wait)
	downloading.Go(func() {
		for s.ctx.Err() == nil {
			if _, err := peer.RunCommand(s.ctx, "get", path); err == nil {
				return
			}
		}
	})
	// The download fails and starts again, so each report has its own wait.
	s.waitUntil("status names the stall", func() bool {
		stall := s.fetchPeerStatus(peer).LongestStall
		return stall != nil && stall.Path == path && strings.Contains(s.readFile(peer.LogPath), stall.Fix)
	})
	s.waitUntil("doctor names the stall", func() bool {
		return strings.Contains(s.runDoctor(peer, "downloads").Message, path)
	})
	s.waitUntil("the metrics count the stall", func() bool {
		_, metrics := s.requestPath(peer.GatewayAddress, "-/metrics")
		return strings.Contains(metrics, "pkgswarm_peer_stalls{cause=")
	})
}

func TestDoctorWaitsForTheFirstGenerationAfterAnInstallation(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	s.killOriginAndTrackers()
	s.Mirrors[0].SetMiddleware(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if !strings.HasSuffix(request.URL.Path, index.StatePath) {
			time.Sleep(time.Second)
		}
		next.ServeHTTP(writer, request)
	})
	finding := s.runDoctor(s.startPeer(), "daemon")
	requireEqual(t, fmt.Sprintf("%+v is a failure", finding), false, finding.Severity == doctor.Failure)
}
