package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// machine is a peer with its own apt and dpkg.
type machine struct {
	*swarm
	peer *testbed.Node
	apt  *testbed.AptRoot
}

// newMachine configures apt with peer first and then fallbackMirrors.
func (s *swarm) newMachine(peer *testbed.Node, fallbackMirrors ...*testbed.Mirror) machine {
	s.t.Helper()
	root, err := peer.NewAptRoot(s.archive.ExportKeyring(), fallbackMirrors...)
	s.requireNoError(err)
	return machine{s, peer, root}
}

func (m machine) updateLists(expectedGeneration int) {
	m.t.Helper()
	actual, err := m.apt.Refresh(m.ctx, m.archive)
	m.requireNoError(err)
	requireEqual(m.t, "generation of apt's lists", expectedGeneration, actual)
}

// installAll installs or upgrades every package, and checks that dpkg unpacked those of expectedGeneration.
func (m machine) installAll(expectedGeneration int) {
	m.t.Helper()
	arguments := []string{"install"}
	for _, archivePackage := range m.archive.Packages {
		arguments = append(arguments, archivePackage.Name)
	}
	m.runAndVerify(expectedGeneration, arguments...)
}

func (m machine) upgradeAll(expectedGeneration int) {
	m.t.Helper()
	m.updateLists(expectedGeneration)
	m.runAndVerify(expectedGeneration, "upgrade")
}

func (m machine) runAndVerify(expectedGeneration int, arguments ...string) {
	m.t.Helper()
	_, err := m.apt.RunAptGet(m.ctx, append(arguments, "--option=DPkg::Options::=--force-unsafe-io")...)
	m.requireNoError(err)
	for packageIndex := range m.archive.Packages {
		payloadPath := m.archive.FormatPayloadPath(packageIndex)
		expected := m.archive.GeneratePayload(m.archive.FileAt(packageIndex, expectedGeneration))
		if m.readFile(m.apt.Directory, payloadPath) != string(expected) {
			m.t.Fatalf("%s differs from its content in generation %d", payloadPath, expectedGeneration)
		}
	}
}

func TestAptUpgradesOverThreeGenerationsAndPeersTradeAcrossThem(t *testing.T) {
	s := startSwarm(t, testbed.Config{TrackerCount: 3, MirrorCount: 1, HasBusyMirrors: true, UseNginx: true})
	s.publishGeneration()
	upgrading := []machine{s.newMachine(s.startPeer(), s.Mirrors...), s.newMachine(s.startPeer(), s.Mirrors...)}
	// A starved peer's delay slows its holder down, and the tracker then grants server bytes.
	// So the second machine has servers only on an idle host.
	runOnBothMachines := func(run func(machine)) {
		run(upgrading[0])
		if *isHostIdle {
			run(upgrading[1])
			return
		}
		s.requireIndexes(upgrading[1].peer, s.generation)
		s.stopOriginAndMirrors()
		run(upgrading[1])
		s.requireNoError(s.Origin.Start(s.ctx))
		s.requireNoError(s.Mirrors[0].Start(s.ctx))
	}
	runOnBothMachines(func(m machine) {
		m.updateLists(1)
		m.installAll(1)
	})
	held, current := s.startPeer(), s.startPeer()
	s.requireIndexes(held, 1)
	s.runCommand(held, "hold")

	for generation := 2; generation <= 3; generation++ {
		s.publishGeneration()
		runOnBothMachines(func(m machine) { m.upgradeAll(generation) })
	}
	for request := range strings.Lines(s.readFile(s.Mirrors[0].Directory+"-nginx", "access.log")) {
		if strings.Contains(request, "APT-HTTP") && !strings.Contains(request, "/InRelease ") {
			t.Errorf("expected only apt's requests for InRelease at the mirror, actual %s", request)
		}
	}
	status := s.fetchStatus(upgrading[1].peer)
	if status.BytesFromPeers < 9*(status.BytesFromMirrors+status.BytesFromOrigin) {
		t.Errorf("expected at least 90%% of the second machine's bytes from the first, actual %+v", status)
	}

	var unchanged workload.File
	for packageIndex := range s.archive.Packages {
		if file := s.archive.FileAt(packageIndex, 3); file.Generation == 1 && file.Size > unchanged.Size {
			unchanged = file
		}
	}
	s.downloadFiles(held, unchanged)
	s.requireIndexes(current, 3)
	s.stopOriginAndMirrors()

	// Only peers that have moved on hold the retired file. Then only the held peer holds the unchanged one.
	s.downloadFiles(held, s.commonFile(1))
	for _, m := range upgrading {
		s.requireNoError(m.peer.Stop())
	}
	uploadedBefore := s.fetchStatus(held).BytesUploaded
	s.downloadFiles(current, unchanged)
	if uploaded := s.fetchStatus(held).BytesUploaded - uploadedBefore; uploaded < unchanged.Size {
		t.Errorf("bytes that the held peer uploaded: expected at least %d, actual %d", unchanged.Size, uploaded)
	}
	s.requireIndexes(held, 1)
}

func TestPeerThatReachesOnlyAStaticMirrorFollowsGenerations(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1, UseNginx: true})
	s.publishGeneration()
	s.killOriginAndTrackers()
	m := s.newMachine(s.startPeer("--poll-interval", "1s"))
	m.updateLists(1)
	m.installAll(1)

	publishUnseen := func() {
		s.startOriginAndTrackers()
		s.publishGeneration()
		s.killOriginAndTrackers()
	}
	m.peer.Kill()
	publishUnseen()
	s.requireNoError(m.peer.Start(s.ctx))
	m.upgradeAll(2)

	// Without any request, polling finds the next generation.
	m.peer.Pause()
	publishUnseen()
	m.peer.Resume()
	s.requireNoError(m.peer.WaitForGeneration(s.ctx, s.ComputeGeneration(3)))
	m.upgradeAll(3)
	requireEqual(t, "bytes from sources other than the mirror", 0,
		s.countReceivedBytes(m.peer)-s.fetchStatus(m.peer).BytesFromMirrors)
}

func TestNewPeerInstallsFromOtherPeersAlone(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	seed := s.startPeer()
	s.requireIndexes(seed, 1)
	s.publishGeneration()
	s.requireIndexes(seed, 2)
	s.downloadFiles(seed, s.listChangedFiles(0)...)
	s.stopOriginAndMirrors()

	m := s.newMachine(s.startPeer())
	m.updateLists(2)
	m.installAll(2)
}

func TestAptInstallsFromListsOfAnEarlierGeneration(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	m := s.newMachine(s.startPeer())
	m.updateLists(1)
	for range 5 {
		s.publishGeneration()
	}
	s.requireNoError(m.peer.WaitForGeneration(s.ctx, s.ComputeGeneration(6)))
	m.installAll(1)
}

func TestFrozenSwarmDoesNotHideANewerMirror(t *testing.T) {
	for name, freezeSwarm := range map[string]func(*swarm){
		"publish fails":                func(*swarm) {},
		"origin and trackers are dead": (*swarm).killOriginAndTrackers,
		"the mirror is slow": func(s *swarm) {
			s.Mirrors[0].SetMiddleware(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if strings.HasSuffix(request.URL.Path, "/InRelease") {
					time.Sleep(3 * time.Second)
				}
				next.ServeHTTP(writer, request)
			})
		},
		"the mirror has no by-hash files": func(s *swarm) {
			s.Mirrors[0].SetMiddleware(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if strings.Contains(request.URL.Path, "/by-hash/") {
					next = http.NotFoundHandler()
				}
				next.ServeHTTP(writer, request)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSwarm(t, testbed.Config{MirrorCount: 1, PeerFlags: []string{"--mirror-check-interval", "1s"}})
			s.publishGeneration()
			m, held := s.newMachine(s.startPeer(), s.Mirrors...), s.startPeer()
			m.updateLists(1)
			m.installAll(1)
			s.requireIndexes(held, 1)
			s.runCommand(held, "hold")

			freezeSwarm(s)
			s.writeGeneration()
			s.requireNoError(s.SyncMirrors(s.ctx))
			s.waitForStatusCode(m.peer, workload.InReleasePath, http.StatusServiceUnavailable)
			m.upgradeAll(2)
			s.requireIndexes(held, 1)
		})
	}
}

func (s *swarm) waitForStatusCode(peer *testbed.Node, path string, expected int) {
	s.t.Helper()
	s.waitUntil(peer.Name+" answers "+path+" with "+http.StatusText(expected), func() bool {
		actual, _ := s.requestPath(peer.GatewayAddress, path)
		return actual == expected
	})
}

func TestRolloutOfZeroSendsAptToTheMirror(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	m := s.newMachine(s.startPeer(), s.Mirrors...)
	m.updateLists(1)
	s.runCommand(s.Origin, "roster", "set-rollout", "0")
	s.waitForStatusCode(m.peer, workload.InReleasePath, http.StatusServiceUnavailable)

	receivedBefore := s.countReceivedBytes(m.peer)
	s.publishGeneration()
	m.updateLists(2)
	m.installAll(2)
	requireEqual(t, "bytes that the excluded peer received", receivedBefore, s.countReceivedBytes(m.peer))

	s.runCommand(s.Origin, "roster", "set-rollout", "100")
	s.waitForStatusCode(m.peer, workload.InReleasePath, http.StatusOK)
	s.requireIndexes(m.peer, 2)
}

func TestPrefetchStoresExactlyTheUpgradesOfInstalledPackages(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer, err := s.AddPeer()
	s.requireNoError(err)
	m := s.newMachine(peer)
	peer.Flags = append(peer.Flags, "--prefetch", "installed", "--dpkg-status", m.apt.StatusPath())
	installed := []workload.File{s.commonFile(1)}
	s.requireNoError(m.apt.SetInstalled(s.archive, installed))
	s.requireNoError(peer.Start(s.ctx))
	s.publishGeneration()
	waitUntilComplete := func(file workload.File) {
		path := s.archive.FormatPath(file)
		s.waitUntil(path+" is prefetched", func() bool { return s.listFiles(peer)[path].Complete })
	}
	upgrades := []workload.File{s.commonFile(2)}
	waitUntilComplete(upgrades[0])

	// The peer also follows a change of dpkg's status within one generation.
	for _, file := range s.listChangedFiles(1) {
		if file.PackageIndex != workload.CommonPackage && len(upgrades) == 1 {
			installed, upgrades = append(installed, s.archive.FileAt(file.PackageIndex, 1)), append(upgrades, file)
		}
	}
	s.requireNoError(m.apt.SetInstalled(s.archive, installed))
	waitUntilComplete(upgrades[1])
	completeCount := 0
	for path, file := range s.listFiles(peer) {
		if file.Complete && strings.HasSuffix(path, ".deb") {
			completeCount++
		}
	}
	requireEqual(t, "prefetched packages", len(upgrades), completeCount)

	s.Origin.Kill() // The tracker confirms the head, and has no file.
	m.updateLists(2)
	s.killOriginAndTrackers()
	s.requireNoError(m.apt.Download(s.ctx, s.archive, upgrades))
}

func TestFullStoreRefusesNewFilesAndStillFollowsGenerations(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	m := s.newMachine(s.startPeer("--max-store-size", "2MB"), s.Mirrors...)
	m.updateLists(1)
	m.installAll(1)
	for generation := 2; generation <= 4; generation++ {
		before := s.listFiles(m.peer)
		s.publishGeneration()
		m.upgradeAll(generation)
		requireEqual(t, "generation of the peer", s.ComputeGeneration(generation), s.fetchStatus(m.peer).Generation)
		for path, file := range s.listFiles(m.peer) {
			if before[path].Complete && before[path].SHA256 == file.SHA256 && !file.Complete {
				t.Errorf("%s was evicted while it is in generation %d", path, generation)
			}
		}
	}
	status, err := testbed.RunJSONCommand[map[string]any](s.ctx, m.peer, "status")
	s.requireNoError(err)
	if storeBytes, _ := status["store_bytes"].(float64); storeBytes < 1e6 || storeBytes > 2e6 {
		t.Errorf("store_bytes: expected 1 MB to 2 MB, actual %v", storeBytes)
	}
}
