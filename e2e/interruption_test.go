package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
)

const (
	outageDuration = 15 * time.Second
	// maxRecoveryTime is the limit in docs/guides/networks.md.
	maxRecoveryTime = 10 * time.Second

	// outageRules make a router drop all traffic, and answer new connections from its port 8080.
	outageRules = `table inet outage {
		chain forward { type filter hook forward priority 0; drop; }
		chain prerouting { type nat hook prerouting priority -101; meta l4proto tcp redirect to :8080; }
	}`
	// restorationRules end outageRules. The router then silently drops the packets of earlier connections.
	restorationRules = `delete table inet outage
	table inet restored {
		chain forward { type filter hook forward priority 0; ` +
		`tcp flags & (syn | ack) == syn ct mark set 1; ct mark 0 drop; }
	}`
)

func (s *swarm) runOutage(router *testbed.Host) {
	s.t.Helper()
	s.requireNoError(router.ApplyFirewall(s.ctx, outageRules))
	time.Sleep(outageDuration)
	s.requireNoError(router.ApplyFirewall(s.ctx, restorationRules))
}

func TestDownloadResumesAfterInterruptionWithoutBans(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(s *swarm, node *testbed.Node, router *testbed.Host){
		"suspension": func(s *swarm, node *testbed.Node, router *testbed.Host) {
			node.Pause()
			defer node.Resume()
			s.runOutage(router)
		},
		"new address of the host": func(s *swarm, node *testbed.Node, _ *testbed.Host) {
			s.runOnHost(node.Host, "ip -4 address flush eth0; ip address add 192.168.1.99/24 dev eth0; "+
				"ip route replace default via 192.168.1.1")
		},
		"new address of the router": func(s *swarm, _ *testbed.Node, router *testbed.Host) {
			s.requireNoError(router.AddAddress(netip.MustParseAddr("198.19.200.200")))
			s.runOnHost(router, fmt.Sprintf("ip route add blackhole %[1]s; ip address delete %[1]s/32 dev eth0",
				router.Address))
		},
		"captive portal": func(s *swarm, _ *testbed.Node, router *testbed.Host) {
			s.serveHTTP(router, ":8080", func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = io.WriteString(writer, "<h1>Log in</h1>")
			})
			s.runOutage(router)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSwarm(t, newNamespaceConfig(t))
			s.publishTree(map[string]string{sharedPath: generateRandomContent(16 << 20), "mirrored": "content"})
			lan := s.addLAN(testbed.PortPreservingNAT)
			holder := s.startPeerOnNewHost(s.Router.AddHost, "--max-upload-rate=400kB/s")
			node := s.startPeerOnNewHost(lan.AddHost)
			s.runCommand(holder, "get", sharedPath)
			s.requireNoError(s.Origin.Stop())
			s.requireNoError(os.Remove(filepath.Join(s.Mirrors[0].Directory, sharedPath)))

			var downloading sync.WaitGroup
			defer downloading.Wait()
			ctx, cancel := context.WithCancel(s.ctx)
			defer cancel()
			downloading.Go(func() {
				for ctx.Err() == nil {
					_, _ = node.RunCommand(ctx, "get", sharedPath) // The download may fail during an outage.
				}
			})
			waitForProgress := func() {
				// The amount exceeds what the socket buffers may still hold.
				expectedBytes := s.fetchStatus(holder).BytesUploaded + 128<<10
				receivedBytes := s.fetchStatus(node).BytesFromPeers
				s.waitUntil("the download progresses", func() bool {
					status := s.fetchPeerStatus(node)
					return status.TrackerConnected && status.BytesFromPeers >= receivedBytes+128<<10 &&
						s.fetchStatus(holder).BytesUploaded >= expectedBytes
				})
			}
			waitForProgress()
			countDetections := func() int { return strings.Count(s.readFile(node.LogPath), "reconnecting after") }
			detectionCount := countDetections()
			interrupt(s, node, lan.Router)
			start := time.Now()
			waitForProgress()
			recoveryTime := time.Since(start)
			t.Logf("recovery time: %s", recoveryTime)
			// Without this detection a download recovers only through the timeouts of its sessions.
			s.waitUntil("the peer detects the interruption", func() bool { return countDetections() > detectionCount })
			if *isHostIdle && recoveryTime > maxRecoveryTime {
				t.Errorf("recovery time: expected at most %s, actual %s", maxRecoveryTime, recoveryTime)
			}
			s.runCommand(node, "get", "mirrored")
			requireEqual(t, "ban count", 0, s.fetchPeerStatus(node).BannedCount+s.fetchPeerStatus(holder).BannedCount)
		})
	}
}
