package e2e

import (
	"cmp"
	"context"
	"encoding/pem"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
)

var aptBinary = flag.String("apt-binary", "", "pkgswarm binary for the differential test, instead of this tree's")

// aptCommandTimeout ends a command that hangs.
const aptCommandTimeout = 5 * time.Minute

// baseAptSetup configures every machine.
const baseAptSetup = `
install -m 644 $ARCHIVES/key.gpg /etc/apt/key.gpg
install -m 644 $ARCHIVES/status /var/lib/dpkg/status
echo "$CERTIFICATE" >/etc/apt/ca.pem
cat >/etc/apt/apt.conf.d/10test <<END
APT::Architecture "amd64"; APT::Architectures { "amd64"; };
Acquire::EnableSrvRecords "false"; Acquire::Connect::AddrConfig "false"; Acquire::Retries::Delay "false";
Acquire::http { User-Agent "$MACHINE"; }; Acquire::https::CaInfo "/etc/apt/ca.pem";
END
echo "deb [$KEY] $MIRROR stable main" >/etc/apt/sources.list
echo "deb [$KEY] $VENDOR stable main" >/etc/apt/sources.list.d/vendor.list
`

var (
	// progressPattern matches the parts of apt's output that depend on timing and on the transferred form of a file.
	progressPattern = regexp.MustCompile(`(?m)^(?:(?:Get|Hit|Ign):\d+|Fetched) .*\n|^Err:\d+`)
	machinePattern  = regexp.MustCompile(`^(?:stock|pkgswarm)-`)
)

// aptComparison is a swarm with one peer, further HTTP servers, and machines that run real apt in a chroot.
type aptComparison struct {
	*swarm
	peer *testbed.Node
	// archivesDirectory is the result of buildAptArchives.
	archivesDirectory string
	// environment holds the variables of the machines' scripts.
	environment []string

	mu sync.Mutex
	// requests maps a machine's name to the requests of its apt, each preceded by the server's name.
	requests map[string][]string
	// peerPaths lists the paths that the peer requested, each preceded by the server's name.
	peerPaths []string
	// blocksPeer makes the swarm's mirror ignore requests that are not apt's.
	blocksPeer bool
}

// aptMachine is a chroot on the peer's host. Its name is its apt's User-Agent.
type aptMachine struct {
	*testbed.DebianRoot
	comparison *aptComparison
	name       string
}

// startAptComparison publishes generation 1. The peer is not started yet.
func startAptComparison(t *testing.T, isIPv6Only bool) *aptComparison {
	t.Helper()
	if err := testbed.CheckDebianRootSupport(); err != nil {
		t.Skip(err)
	}
	config := testbed.Config{MirrorCount: 1}
	var adjustments []func(*testbed.Cluster) error
	if isIPv6Only {
		config = newNamespaceConfig(t)
		adjustments = append(adjustments, moveServersToIPv6)
	}
	c := &aptComparison{swarm: startSwarm(t, config, adjustments...), requests: map[string][]string{}}
	var err error
	c.archivesDirectory, err = buildAptArchives()
	c.requireNoError(err)
	c.peer, err = c.AddPeer("--architecture=amd64")
	c.requireNoError(err)
	c.peer.Binary = cmp.Or(*aptBinary, c.peer.Binary)
	if isIPv6Only {
		c.peer.Address = wildcardAddress
		_, err = c.peer.Host.EnableIPv6()
		c.requireNoError(err)
		c.runOnPeerHost("ip", "-4", "address", "flush", "dev", testbed.InterfaceName)
	}
	c.environment = []string{
		"KEY=signed-by=/etc/apt/key.gpg", "ARCHIVES=" + c.archivesDirectory, "MIRROR=" + c.Mirrors[0].URL(),
		"SWARM=" + c.SwarmPath, "GATEWAY=" + c.peer.GatewayAddress, "STATE=" + c.peer.StateDirectory,
	}
	c.startServers()
	c.copyGeneration("1")
	c.publishDirectory()
	return c
}

func (c *aptComparison) runOnPeerHost(program string, arguments ...string) {
	c.t.Helper()
	_, err := c.peer.Host.RunCommand(testbed.NewCommand(c.ctx, program, arguments...))
	c.requireNoError(err)
}

func (c *aptComparison) copyGeneration(name string) {
	// The origin may still be writing .pkgswarm there.
	c.waitUntil("the archive is removed", func() bool { return os.RemoveAll(c.ArchiveDirectory) == nil })
	c.runOnPeerHost("cp", "-a", filepath.Join(c.archivesDirectory, name), c.ArchiveDirectory)
}

func (c *aptComparison) startServers() {
	c.Mirrors[0].SetMiddleware(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if isBlocked := c.recordRequest("MIRROR", request); isBlocked {
			<-request.Context().Done()
			return
		}
		next.ServeHTTP(writer, request)
	})
	mirrorFiles := http.FileServer(http.Dir(c.Mirrors[0].Directory))
	vendorFiles := http.FileServer(http.Dir(filepath.Join(c.archivesDirectory, "vendor")))
	c.startServer("TLS_MIRROR", "127.0.0.1", mirrorFiles)
	c.startServer("UNLISTED_MIRROR", "127.0.0.2", mirrorFiles)
	c.startServer("PRIVATE_MIRROR", "127.0.0.3", requirePassword(mirrorFiles))
	c.startServer("VENDOR", "127.0.0.4", newVendorHandler(vendorFiles))
	c.startServer("REDIRECTOR", "127.0.0.6", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, c.Mirrors[0].URL()+request.RequestURI, http.StatusFound)
	}))
	transport := c.Router.NewHTTPClient().Transport
	c.startServer("PROXY", "127.0.0.5",
		&httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, Transport: transport})
}

// startServer sets the variable name to the server's URL, and name_ADDRESS to its HOST:PORT.
func (c *aptComparison) startServer(name, loopbackAddress string, handler http.Handler) {
	host := loopbackAddress
	if c.Config.Network != nil {
		host, _, _ = net.SplitHostPort(c.Mirrors[0].Address)
	}
	listener, err := c.Mirrors[0].Host.Listen(net.JoinHostPort(host, "0"))
	c.requireNoError(err)
	recordAndServe := func(writer http.ResponseWriter, request *http.Request) {
		c.recordRequest(name, request)
		handler.ServeHTTP(writer, request)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(recordAndServe)}}
	if strings.HasPrefix(name, "TLS_") {
		server.StartTLS()
		certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
		c.environment = append(c.environment, "CERTIFICATE="+string(certificate))
	} else {
		server.Start()
	}
	c.t.Cleanup(server.Close)
	c.environment = append(c.environment, name+"="+server.URL, name+"_ADDRESS="+listener.Addr().String())
}

func requirePassword(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if user, password, _ := request.BasicAuth(); user != "user" || password != "secret" {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	}
}

// newVendorHandler serves files at "/", and misbehaving repositories below other paths.
func newVendorHandler(files http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", files)
	mux.Handle("/private/", requirePassword(http.StripPrefix("/private", files)))
	mux.Handle("/target/", http.StripPrefix("/target", files))
	mux.HandleFunc("/redirect/{path...}", func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, "/target/"+request.PathValue("path"), http.StatusFound)
	})
	mux.HandleFunc("/unavailable/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "unavailable", http.StatusServiceUnavailable)
	})
	mux.HandleFunc("/portal/", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "<html>") })
	return mux
}

func (c *aptComparison) recordRequest(serverName string, request *http.Request) (isBlocked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	machineName := request.UserAgent()
	if !machinePattern.MatchString(machineName) {
		c.peerPaths = append(c.peerPaths, serverName+" "+request.URL.Path)
		return c.blocksPeer
	}
	header := request.Header.Clone()
	header.Del("User-Agent")
	c.requests[machineName] = append(c.requests[machineName], fmt.Sprintln(serverName, request.RequestURI, header))
	return false
}

// newMachine runs baseAptSetup and setup in a new root of suite. role is "stock" or "pkgswarm".
func (c *aptComparison) newMachine(role, suite, setup string) *aptMachine {
	c.t.Helper()
	root, err := testbed.NewDebianRoot(c.ctx, suite, c.t.TempDir(), c.Config.Directory, c.archivesDirectory)
	c.requireNoError(err)
	c.requireNoError(os.Link(c.peer.Binary, filepath.Join(root.Directory, "usr/local/bin/pkgswarm")))
	m := &aptMachine{DebianRoot: root, comparison: c, name: role + "-" + suite}
	m.requireSuccess(baseAptSetup + setup)
	return m
}

// runScript returns the combined output and the exit code of script, which starts in /etc/apt.
func (m *aptMachine) runScript(script string) (output string, exitCode int) {
	c := m.comparison
	ctx, cancel := context.WithTimeout(c.ctx, aptCommandTimeout)
	defer cancel()
	command := m.NewShellCommand(ctx, "exec 2>&1; cd /etc/apt\n"+script)
	command.Env = slices.Concat(command.Env, c.environment, []string{"MACHINE=" + m.name})
	outputBytes, err := c.peer.Host.RunCommand(command)
	if command.ProcessState.ExitCode() < 0 {
		c.t.Errorf("%s: %v", m.name, err)
	}
	return string(outputBytes), command.ProcessState.ExitCode()
}

func (m *aptMachine) requireSuccess(script string) string {
	m.comparison.t.Helper()
	output, exitCode := m.runScript(script)
	if exitCode != 0 {
		m.comparison.t.Fatalf("%s: %s: expected exit code 0, actual %d:\n%s", m.name, script, exitCode, output)
	}
	return output
}

// recordTranscript returns each of scripts with its exit code and its output, except for progress lines.
func (m *aptMachine) recordTranscript(scripts []string) []string {
	var transcript []string
	for _, script := range scripts {
		output, exitCode := m.runScript(script)
		if progressPattern.MatchString(output) {
			// The errors of concurrent downloads come in any order.
			output = strings.Join(slices.Sorted(strings.Lines(progressPattern.ReplaceAllString(output, ""))), "")
		}
		transcript = append(transcript, fmt.Sprintf("$ %s\n%sexit code %d", script, output, exitCode))
	}
	return transcript
}

// takeRequests returns and forgets the distinct requests of the machine's apt.
func (m *aptMachine) takeRequests() (forArchive, forOtherRepositories string) {
	c := m.comparison
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, request := range slices.Compact(slices.Sorted(slices.Values(c.requests[m.name]))) {
		if strings.Contains(request, "MIRROR /") || strings.HasPrefix(request, "REDIRECTOR /") ||
			strings.Contains(request, c.Mirrors[0].URL()) {
			forArchive += request
		} else {
			forOtherRepositories += request
		}
	}
	delete(c.requests, m.name)
	return forArchive, forOtherRepositories
}
