package e2e

import (
	"cmp"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// stateRequestPattern matches a request for the signed state, except one for the vendor at 127.0.0.4.
var stateRequestPattern = regexp.MustCompile(
	`(?m)^(\w*MIRROR |PROXY http://127\.0\.0\.[1-3]:\d+)/\.pkgswarm/state .*\n`)

// mirrorUse is what the archive's mirrors must receive from the apt that uses pkgswarm.
type mirrorUse int

const (
	// releaseRequests are those of stock apt's that are for a release file.
	releaseRequests mirrorUse = iota
	stockRequests
	anyRequests
)

// aptScenario is one configuration of apt and one state of the peer. Its strings are shell scripts.
type aptScenario struct {
	// setup runs before enable, and edit after the first update.
	setup, edit string
	// enable defaults to enableApt.
	enable        string
	extraCommands []string
	// expectsFailure is set if some command fails with stock apt.
	expectsFailure bool
	isIPv6Only     bool
	peerFlags      []string
	// roots defaults to [testbed.DebianSuites].
	roots []string
	// publish defaults to publishing generation 2, which is in the archive directory.
	publish   func(*aptComparison)
	mirrorUse mirrorUse
}

const (
	enableApt          = "pkgswarm apt enable --swarm $SWARM --gateway $GATEWAY"
	addOtherSuites     = "printf \"deb [$KEY] $MIRROR %s main\\n\" backports detached >>sources.list\n"
	useTLSMirror       = `echo "deb [$KEY] $TLS_MIRROR stable main" >sources.list`
	useFixedProxy      = `echo "Acquire::http::Proxy \"$PROXY\";" >apt.conf`
	definePinFunction  = "add_pin() { printf 'Package: %s\\nPin: %s\\nPin-Priority: %s\\n\\n' \"$@\" >>preferences; }\n"
	useLocalMirrorList = `printf '%s\tpriority:%d\n' $UNLISTED_MIRROR 1 $MIRROR 2 >mirrors.txt
		echo "deb [$KEY] mirror+file:///etc/apt/mirrors.txt stable main" >sources.list`
	useAuthConf = `echo "deb [$KEY] $PRIVATE_MIRROR stable main" >sources.list
		echo "deb [$KEY] $VENDOR/private stable main" >sources.list.d/vendor.list
		printf 'machine %s login user password secret\n' $PRIVATE_MIRROR $VENDOR >auth.conf; chmod 600 auth.conf`
	useDetectedProxy = `printf '#!/bin/sh\necho %s\n' $PROXY >detect; chmod +x detect
		echo 'Acquire::http::Proxy-Auto-Detect "/etc/apt/detect";' >apt.conf`
)

// comparedCommands run after generation 2 has reached the mirrors.
var comparedCommands = []string{
	"apt-get update --error-on=any",
	"for path in /var/lib/apt/lists/*_*; do echo $path; /usr/lib/apt/apt-helper cat-file $path | sha256sum; done",
	"apt-cache policy; apt-cache policy $(apt-cache pkgnames | sort); apt-get -s upgrade; apt-get -s dist-upgrade",
	"apt-get --yes --allow-downgrades --download-only dist-upgrade",
	"find /var/cache/apt/archives /var/lib/apt/lists/partial -type f -size +0 | sort | xargs sha256sum",
	"apt-get update",
}

var aptScenarios = map[string]aptScenario{
	"one-line source": {extraCommands: []string{"cd /tmp; apt-get -qq download held; sha256sum *.deb"}},
	"deb822 source with several suites": {setup: `rm sources.list
		printf '%s\n' 'Types: deb deb-src' "URIs: $MIRROR" 'Suites: stable backports detached' 'Components: main' \
			'Signed-By: /etc/apt/key.gpg' >sources.list.d/lanthorn.sources`},
	"one-line deb-src": {
		setup:         `echo "deb-src [$KEY] $MIRROR stable main" >>sources.list`,
		extraCommands: []string{"cd /tmp; apt-get -qq --download-only source tool; sha256sum tool_*"},
	},
	"mirror list": {setup: useLocalMirrorList},
	"https": {
		setup: useTLSMirror, enable: enableApt + " --archive-url $TLS_MIRROR", mirrorUse: anyRequests,
	},
	"credentials in the URI": {
		setup:  `echo "deb [$KEY] http://user:secret@$PRIVATE_MIRROR_ADDRESS stable main" >sources.list`,
		enable: enableApt + " --archive-url http://user:secret@$PRIVATE_MIRROR_ADDRESS; ! grep -r secret apt.conf.d",
	},
	"credentials in auth.conf": {setup: useAuthConf, enable: enableApt + " --archive-url $PRIVATE_MIRROR"},
	"fixed proxy":              {setup: useFixedProxy},
	"detected proxy":           {setup: useDetectedProxy},
	"pins by origin": {
		setup: definePinFunction + `add_pin '*' 'origin ""' 1001; add_pin '*' 'origin 127.0.0.1' 400`,
	},
	"pins by release and version": {setup: addOtherSuites + definePinFunction + `add_pin pinned 'version 1.*' 990
		add_pin patched 'release o=Lanthorn,a=stable' 1001; add_pin '*' 'release l=Testing' -1
		add_pin '/^to/' 'release n=backports-codename,c=main' 600`},
	"Default-Release": {setup: addOtherSuites + `echo 'APT::Default-Release "stable";' >apt.conf`},
	"several architectures": {
		setup:         `echo 'APT::Architectures { "i386"; };' >apt.conf`,
		extraCommands: []string{"apt-get -qq --download-only install library:i386; sha256sum /var/cache/apt/*/*.deb"},
	},
	"compressed lists": {setup: `echo 'Acquire::GzipIndexes "true";' >apt.conf`},
	"no by-hash":       {setup: `echo 'Acquire::By-Hash "no"; Acquire::PDiffs "false";' >apt.conf`},
	"umask 077":        {enable: "umask 077; " + enableApt},
	"IPv6 only":        {isIPv6Only: true},
	"sources edited":   {edit: `echo "deb [$KEY] $MIRROR stable main" >sources.list;` + addOtherSuites},
	"sources modernized": {
		edit: "grep ^12 ../debian_version || { apt -y modernize-sources; ls sources.list.bak; }",
	},
	"suite that does not exist": {
		edit: `echo "deb [$KEY] $MIRROR absent main" >>sources.list`, expectsFailure: true, mirrorUse: anyRequests,
	},
	"misbehaving third parties": {
		edit: `printf "deb [$KEY] $VENDOR/%s stable main\n" ` +
			`redirect unavailable portal absent >>sources.list`,
		expectsFailure: true,
	},
	"http disabled by the administrator": {
		edit: `echo 'Dir::Bin::Methods::http "false";' >apt.conf.d/01tor`, expectsFailure: true,
	},
	"unattended-upgrades": {
		setup: addOtherSuites + `echo 'Unattended-Upgrade::Origins-Pattern { "site=127.0.0.1,a=stable"; };
			Unattended-Upgrade { OnlyOnACPower "false"; Skip-Updates-On-Metered-Connections "false"; };' >apt.conf`,
		extraCommands: []string{"apt-get clean; unattended-upgrade --download-only; sha256sum /var/cache/apt/*/*.deb"},
	},
	"redirector": {
		setup:  `echo "deb [$KEY] $REDIRECTOR stable main" >sources.list`,
		enable: enableApt + " --archive-url $REDIRECTOR", mirrorUse: anyRequests,
	},
	"other transport": {
		setup: `echo 'Dir::Bin::Methods::other+http "/usr/lib/apt/methods/http";' >apt.conf
			echo "deb [$KEY] other+$MIRROR backports main" >>sources.list`,
		mirrorUse: anyRequests,
	},
	"file and copy sources": {
		setup: `printf "deb [$KEY] %s:$ARCHIVES/2 %s main\n" file backports copy detached >>sources.list`,
	},
	"nala": {
		roots: []string{"nala"}, mirrorUse: anyRequests,
		extraCommands: []string{`apt-get clean; mkdir -p /run/lock
			nala upgrade --assume-yes --download-only --raw-dpkg >/tmp/output || { cat /tmp/output; exit 1; }
			sha256sum /var/cache/apt/*/*.deb`},
	},
	"concurrent query": {extraCommands: []string{`rm /var/lib/apt/lists/*_*
		until [ -e /tmp/is-updated ]; do apt-cache policy tool && apt-get indextargets || true; done >/dev/null 2>&1 &
		apt-get update --error-on=any || echo failed; touch /tmp/is-updated; wait`, "apt-cache policy tool"}},
	"swarm without some suites": {
		setup: addOtherSuites, mirrorUse: anyRequests, publish: publishOnlyStable,
	},

	"disabled": {
		edit: "pkgswarm apt disable", extraCommands: []string{"find . | sort"}, mirrorUse: stockRequests,
	},
	"binary deleted": {edit: "rm /usr/local/bin/pkgswarm", publish: stopPeerAndPublish, mirrorUse: stockRequests},
	"stopped":        {publish: stopPeerAndPublish, mirrorUse: stockRequests},
	"stopped, with credentials and a proxy": {
		setup: useAuthConf + "\n" + useDetectedProxy, enable: enableApt + " --archive-url $PRIVATE_MIRROR",
		publish: stopPeerAndPublish, mirrorUse: stockRequests,
	},
	"stopped, with https": {
		setup: useTLSMirror, enable: enableApt + " --archive-url $TLS_MIRROR",
		publish: stopPeerAndPublish, mirrorUse: stockRequests,
	},
	"hung": {
		setup: useLocalMirrorList, mirrorUse: stockRequests, publish: func(c *aptComparison) {
			c.peer.Pause()
			c.publishDirectory()
		},
	},
	"cut off": {setup: useFixedProxy, publish: cutOffPeer, mirrorUse: stockRequests},
	"cut off, and the mirror is down": {
		expectsFailure: true, mirrorUse: stockRequests, publish: func(c *aptComparison) {
			cutOffPeer(c)
			c.Mirrors[0].SetMiddleware(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
				c.recordRequest("MIRROR", request)
				writer.WriteHeader(http.StatusBadGateway)
			})
		},
	},
	"reaches only a tracker": {
		setup: useFixedProxy, mirrorUse: anyRequests, publish: func(c *aptComparison) {
			stopPeerAndPublish(c)
			cutOffPeer(c)
			c.Trackers[0].Resume()
			c.requireNoError(c.peer.Start(c.ctx))
		},
	},
	"behind": {
		peerFlags: []string{"--mirror-check-interval=100ms"}, mirrorUse: stockRequests,
		publish: func(c *aptComparison) {
			c.requireNoError(c.SyncMirrors(c.ctx))
			c.waitForStatusCode(c.peer, workload.InReleasePath, http.StatusServiceUnavailable)
		},
	},
	"outside the rollout": {mirrorUse: stockRequests, publish: func(c *aptComparison) {
		c.runCommand(c.Origin, "roster", "set-rollout", "0")
		c.waitForStatusCode(c.peer, workload.InReleasePath, http.StatusServiceUnavailable)
		c.publishDirectory()
	}},
	"full": {peerFlags: []string{"--max-store-size=300kB"}, mirrorUse: anyRequests},
}

func stopPeerAndPublish(c *aptComparison) {
	c.requireNoError(c.peer.Stop())
	c.publishDirectory()
}

// publishOnlyStable gives the mirrors the whole archive, and the swarm one of its suites.
func publishOnlyStable(c *aptComparison) {
	c.requireNoError(c.SyncMirrors(c.ctx))
	for _, suite := range []string{"backports", "detached"} {
		c.requireNoError(os.RemoveAll(filepath.Join(c.ArchiveDirectory, "dists", suite)))
	}
	_, err := c.Publish(c.ctx)
	c.requireNoError(err)
}

// cutOffPeer updates the mirrors while no server answers the peer or closes its connections.
func cutOffPeer(c *aptComparison) {
	c.Origin.Pause()
	c.Trackers[0].Pause()
	c.mu.Lock()
	c.blocksPeer = true
	c.mu.Unlock()
	c.requireNoError(c.SyncMirrors(c.ctx))
}

func TestAptBehavesAsWithoutPkgswarm(t *testing.T) {
	t.Parallel()
	for name, scenario := range aptScenarios {
		t.Run(name, scenario.compareMachines)
	}
}

// compareMachines runs the same commands with and without pkgswarm, on each version of apt.
func (scenario aptScenario) compareMachines(t *testing.T) {
	c := startAptComparison(t, scenario.isIPv6Only)
	c.peer.Flags = append(c.peer.Flags, scenario.peerFlags...)
	c.requireNoError(c.peer.Start(c.ctx))
	var pairs [][2]*aptMachine
	roots := testbed.DebianSuites
	if scenario.roots != nil {
		roots = scenario.roots
	}
	for _, suite := range roots {
		stock := c.newMachine("stock", suite, scenario.setup)
		enabled := c.newMachine("pkgswarm", suite, scenario.setup+"\n"+cmp.Or(scenario.enable, enableApt))
		for _, m := range []*aptMachine{stock, enabled} {
			m.requireSuccess("apt-get update --error-on=any\n" + scenario.edit)
			m.takeRequests()
		}
		pairs = append(pairs, [2]*aptMachine{stock, enabled})
	}
	c.copyGeneration("2")
	if scenario.publish == nil {
		c.publishDirectory()
	} else {
		scenario.publish(c)
	}
	var comparisons sync.WaitGroup
	for _, pair := range pairs {
		comparisons.Go(func() { scenario.comparePair(t, pair[0], pair[1]) })
	}
	comparisons.Wait()
}

func (scenario aptScenario) comparePair(t *testing.T, stock, enabled *aptMachine) {
	expectEqual := func(name, expected, actual string) {
		if expected != actual {
			t.Errorf("%s: %s: expected\n%s\nactual\n%s", enabled.name, name, expected, actual)
		}
	}
	commands := slices.Concat(comparedCommands, scenario.extraCommands)
	expectedTranscript := stock.recordTranscript(commands)
	for commandIndex, actual := range enabled.recordTranscript(commands) {
		expectEqual("command", expectedTranscript[commandIndex], actual)
	}
	isFailure := func(entry string) bool {
		return !strings.HasSuffix(entry, "exit code 0") || strings.Contains(entry, "unsandboxed")
	}
	if slices.ContainsFunc(expectedTranscript, isFailure) != scenario.expectsFailure {
		t.Errorf("%s: expected failure: %t, actual\n%s",
			stock.name, scenario.expectsFailure, strings.Join(expectedTranscript, "\n"))
	}

	expectedForArchive, expectedForOthers := stock.takeRequests()
	actualForArchive, actualForOthers := enabled.takeRequests()
	if scenario.mirrorUse == stockRequests {
		// Without a current peer, the withdrawal check asks the archive's servers for the signed state.
		actualForArchive = stateRequestPattern.ReplaceAllString(actualForArchive, "")
		actualForOthers = stateRequestPattern.ReplaceAllString(actualForOthers, "")
	}
	expectEqual("requests for other repositories", expectedForOthers, actualForOthers)
	switch scenario.mirrorUse {
	case releaseRequests:
		var expected string
		for request := range strings.Lines(expectedForArchive) {
			if strings.Contains(request, "Release ") || strings.Contains(request, "/Release.gpg ") {
				expected += request
			}
		}
		expectEqual("requests for the archive", expected, actualForArchive)
	case stockRequests:
		expectEqual("requests for the archive", expectedForArchive, actualForArchive)
	}
}
