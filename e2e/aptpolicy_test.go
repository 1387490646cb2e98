package e2e

import (
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/testing/testbed"
)

// runWithEachApt calls test for each version of apt, with its own swarm and a stopped peer.
func runWithEachApt(t *testing.T, test func(c *aptComparison, suite string)) {
	t.Parallel()
	for _, suite := range testbed.DebianSuites {
		t.Run(suite, func(t *testing.T) { test(startAptComparison(t, false), suite) })
	}
}

// startReadablePeer starts the peer with a state directory that the user _apt can enter, whatever the umask.
func (c *aptComparison) startReadablePeer() {
	c.requireNoError(c.peer.Start(c.ctx))
	c.runOnPeerHost("chmod", "755", c.Config.Directory, c.peer.StateDirectory)
}

func TestAptRefusesAWithdrawnPackageThatItsMirrorsHave(t *testing.T) {
	const packagePath, reason = "pool/stable/held_1_all.deb", "deletes /home; see LSA-7 (ü)"
	const download = "apt-get clean; apt-get --yes --allow-change-held-packages --download-only install held"
	runWithEachApt(t, func(c *aptComparison, suite string) {
		c.startReadablePeer()
		withGatewayOnly := c.newMachine("pkgswarm", suite, useLocalMirrorList+"\n"+enableApt+"; apt-get update")
		withSecondSource := c.newMachine("pkgswarm", suite,
			`echo "deb [$KEY] $UNLISTED_MIRROR stable main" >>sources.list
			`+enableApt+" --state-directory $STATE; apt-get update")
		requireRefusal := func(m *aptMachine) {
			c.t.Helper()
			output, exitCode := m.runScript(download)
			c.requireSubstring(output, "the publisher has withdrawn this file: "+reason)
			requireEqual(c.t, "exit code", 100, exitCode)
		}
		waitForWithdrawalCount := func(expected int) {
			c.waitUntil("the peer has the current withdrawals", func() bool {
				return len(aptprotocol.ReadOverrides(c.peer.StateDirectory).Withdrawals) == expected
			})
		}
		withGatewayOnly.requireSuccess(download)

		c.runCommand(c.Origin, "withdraw", "--reason", reason, packagePath)
		waitForWithdrawalCount(1)
		requireRefusal(withGatewayOnly)
		requireRefusal(withSecondSource)
		c.requireNoError(c.peer.Stop())
		requireRefusal(withSecondSource)

		c.requireNoError(c.peer.Start(c.ctx))
		c.runCommand(c.Origin, "withdraw", "--undo", packagePath)
		waitForWithdrawalCount(0)
		withGatewayOnly.requireSuccess(download)
		withSecondSource.requireSuccess(download)
	})
}

func TestAptStaysOnTheHeldGeneration(t *testing.T) {
	runWithEachApt(t, func(c *aptComparison, suite string) {
		c.startReadablePeer()
		m := c.newMachine("pkgswarm", suite, addOtherSuites+enableApt+" --state-directory $STATE; apt-get update")
		const showPolicy = "apt-get -qq update; apt-cache policy tool"
		expected := m.requireSuccess(showPolicy)
		c.runCommand(c.peer, "hold")
		c.waitUntil("the hold is saved", func() bool {
			return aptprotocol.ReadOverrides(c.peer.StateDirectory).IsOnHold
		})
		c.copyGeneration("2")
		c.publishDirectory()
		requireEqual(c.t, "policy on hold", expected, m.requireSuccess(showPolicy))
		m.requireSuccess("apt-get --yes --download-only dist-upgrade")

		c.requireNoError(c.peer.Stop())
		output := m.requireSuccess(showPolicy)
		c.requireSubstring(output, expected)
		c.requireSubstring(output, "the pkgswarm peer is on hold")

		c.requireNoError(c.peer.Start(c.ctx))
		c.runCommand(c.peer, "unhold")
		c.requireSubstring(m.requireSuccess(showPolicy), "Candidate: 22")
	})
}

func TestAptMethodRunsInTheSandboxAndEndsWithApt(t *testing.T) {
	runWithEachApt(t, func(c *aptComparison, suite string) {
		c.requireNoError(c.peer.Start(c.ctx))
		m := c.newMachine("pkgswarm", suite, enableApt+"; rm sources.list.d/*")
		c.peer.Pause()
		// The script's output ends only when apt's methods have closed their standard error.
		m.requireSuccess(`apt-get update & apt_pid=$!
			until grep -sqzP "\nPPid:\t$apt_pid\n(.*\n)*Uid:(\t$(id -u _apt)){4}\n" /proc/[0-9]*/status; do
				sleep 0.1
			done
			kill -KILL $apt_pid`)
	})
}

func TestMachineWithHTTPSMakesNoClearTextRequestForAPackage(t *testing.T) {
	runWithEachApt(t, func(c *aptComparison, suite string) {
		m := c.newMachine("pkgswarm", suite, useTLSMirror+"\n"+enableApt+" --archive-url $TLS_MIRROR")
		c.peer.Environment = append(c.peer.Environment, "SSL_CERT_FILE="+filepath.Join(m.Directory, "etc/apt/ca.pem"))
		statusPath := filepath.Join(m.Directory, "var/lib/dpkg/status")
		c.peer.Flags = append(c.peer.Flags, "--prefetch=installed", "--dpkg-status", statusPath)
		c.requireNoError(c.peer.Start(c.ctx))
		const upgrade = "apt-get update; apt-get --yes --download-only dist-upgrade; cd /tmp; apt-get download held"
		m.requireSuccess(upgrade)

		// Once the roster has an https mirror, the peer delivers every file.
		c.runCommand(c.Origin, "roster", "add-mirror", m.requireSuccess("printf %s $TLS_MIRROR"))
		c.copyGeneration("2")
		c.publishDirectory()
		m.takeRequests()
		m.requireSuccess(upgrade)
		requests, _ := m.takeRequests()
		for request := range strings.Lines(requests) {
			if !strings.Contains(request, "/InRelease ") {
				c.t.Errorf("expected only apt's request for InRelease at its mirror, actual %s", request)
			}
		}

		c.mu.Lock()
		defer c.mu.Unlock()
		for _, request := range c.peerPaths {
			if strings.HasPrefix(request, "MIRROR /pool/") {
				c.t.Errorf("expected no clear-text request for a package, actual %s", request)
			}
		}
	})
}

func TestDownloadLimitsApplyToThePeersLink(t *testing.T) {
	const maxRate, maxBurstSize = 100 << 10, 300 << 10
	t.Parallel()
	for name, test := range map[string]struct{ peerFlag, aptFlag string }{
		"Dl-Limit":          {"--max-download-rate=100MB/s", "-o Acquire::http::Dl-Limit=100"},
		"max-download-rate": {"--max-download-rate=100KiB/s", ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := startAptComparison(t, false)
			c.peer.Flags = append(c.peer.Flags, test.peerFlag)
			c.requireNoError(c.peer.Start(c.ctx))
			m := c.newMachine("pkgswarm", testbed.DebianSuites[0], enableApt+"; apt-get update")
			initialByteCount := c.countReceivedBytes(c.peer)
			startTime := time.Now()
			m.requireSuccess("cd /tmp; apt-get download held patched=1 library dependency1 tool " + test.aptFlag)
			byteCount := c.countReceivedBytes(c.peer) - initialByteCount
			maxByteCount := int64(time.Since(startTime).Seconds()*maxRate) + maxBurstSize
			if byteCount < 500e3 || byteCount > maxByteCount {
				t.Errorf("received bytes: expected 500000 to %d, actual %d", maxByteCount, byteCount)
			}
		})
	}
}

func TestCutOffPeerRefusesAPartlyStoredFileWithAStatusCode(t *testing.T) {
	const fileSize = 8 << 20
	s := startSwarm(t, testbed.Config{})
	s.publishTree(map[string]string{sharedPath: generateRandomContent(fileSize)})
	peer := s.startPeer("--max-download-rate=50kB/s")
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	url := "http://" + peer.GatewayAddress + "/" + sharedPath
	_, err := peer.Host.RunCommand(testbed.NewCommand(s.ctx, "curl", "--fail", "--range", "0-999", url))
	s.requireNoError(err)
	s.killOriginAndTrackers()
	// After a restart, no data remains in a socket's buffer.
	s.requireNoError(peer.Stop())
	s.requireNoError(peer.Start(s.ctx))
	query := "?timeout=100ms&sha256=" + s.listFiles(peer)[sharedPath].SHA256
	s.requireStatusCode(peer, aptprotocol.PathPrefix[1:]+sharedPath+query, http.StatusServiceUnavailable)
}

func TestPrefetchStoresWhatAptWouldDownload(t *testing.T) {
	runWithEachApt(t, func(c *aptComparison, suite string) {
		// apt has the lists of generation 1. It is enabled, but has never asked the peer.
		m := c.newMachine("pkgswarm", suite, addOtherSuites+definePinFunction+`add_pin pinned 'origin 127.0.0.4' 995
			echo 'APT::Default-Release "stable"; APT::Architectures { "i386"; };' >apt.conf
			printf '%s\n' 'Package: library' 'Version: 0' 'Architecture: i386' 'Multi-Arch: same' \
				'Status: install ok installed' >>/var/lib/dpkg/status
			apt-get update
			`+enableApt)
		// The peer runs in the chroot, so that it finds this version of apt.
		m.requireSuccess(`printf '#!/bin/sh\nexec %s /usr/local/bin/pkgswarm "$@"' ` + m.EnterPath + ` >/tmp/pkgswarm
			chmod +x /tmp/pkgswarm`)
		c.peer.Binary = filepath.Join(m.Directory, "tmp/pkgswarm")
		c.peer.Flags = append(c.peer.Flags, "--prefetch=installed")
		c.copyGeneration("2")
		c.publishDirectory()
		c.requireNoError(c.peer.Start(c.ctx))
		c.requireNoError(c.peer.WaitForGeneration(c.ctx, c.ComputeGeneration(2)))

		expected := []string{
			"backported_12_amd64.deb", "dependency2_1_all.deb", "library_2+a~b_amd64.deb", "library_2+a~b_i386.deb",
			"tool_2_amd64.deb",
		}
		c.requireStoredPackages(expected)
		downloads := m.requireSuccess(`apt-get -qq update; apt-get -qq --download-only dist-upgrade
			cd /var/cache/apt/archives; rm application_2_* pinned_1.5_*; echo *.deb`)
		requireEqual(c.t, "apt's downloads from the archive", strings.Join(expected, " ")+"\n", downloads)

		m.requireSuccess(definePinFunction + "add_pin tool 'version 22' 999")
		c.requireStoredPackages(slices.Insert(expected, 4, "tool_22_amd64.deb"))
	})
}

// requireStoredPackages waits until the peer has as many packages as the sorted expectedNames, and compares them.
func (c *aptComparison) requireStoredPackages(expectedNames []string) {
	c.t.Helper()
	var names []string
	c.waitUntil("the packages are prefetched", func() bool {
		names = nil
		for filePath, file := range c.listFiles(c.peer) {
			if file.Complete && path.Ext(filePath) == ".deb" {
				names = append(names, path.Base(filePath))
			}
		}
		return len(names) >= len(expectedNames)
	})
	slices.Sort(names)
	requireEqual(c.t, "stored packages", strings.Join(expectedNames, " "), strings.Join(names, " "))
}
