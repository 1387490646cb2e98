// Package aptmethod is the program that apt starts instead of its http and https methods.
//
// It runs apt's own method, the stock method, as a child process and relays every message, except
// that it first asks the peer for the files of the swarm's archive. Whatever the peer does not
// deliver goes to the stock method unchanged, with apt's mirror, proxy, credentials and limits.
// docs/reference/apt.md describes the behavior.
package aptmethod

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/user"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"pkgswarm/internal/aptconfig"
)

// sourceTimeoutDivisor derives [Request.SourceTimeout] from the peer timeout: 0.8 s from the default of 4 s.
const sourceTimeoutDivisor = 5

// method is the state of one process. Its goroutines end with the process.
type method struct {
	stockFetcher
	settings aptconfig.Settings
	// firstMessage has apt's configuration.
	firstMessage message
	// requestTemplate has the fields that all requests share.
	requestTemplate Request
	toApt           *aptQueue
	stock           *stockClient
	gateway         *gatewayClient
	readOverrides   func() Overrides

	// tlsStock is apt's https method, for a comparison with the mirror. It is stock in a process for https.
	tlsStock *stockClient
	// redirectStocks reach the hosts to which the mirror redirects a source package, and mirrors that need auth.conf.
	redirectStocks *stockPool
	// queryStocks is nil, or replaces redirectStocks in the query for withdrawals, which interrupts it.
	queryStocks *stockPool
	// originStocks reach the origin. After a failed connection, a stock method also fails requests to other hosts.
	originStocks *stockPool
	originProbe  originProbe
	failover     failoverTracker
	transfers    transferScheduler
	outage       outageTimer
	// fetchOriginURL asks the peer for the origin's URL at its first call.
	fetchOriginURL func() string
	// transientFailureCounts maps the URI of a release file to an *atomic.Int64.
	transientFailureCounts sync.Map
	retryPolicy            aptconfig.RetryPolicy

	// uncompressedSize is the total size of the uncompressed indexes that apt has received from this process.
	uncompressedSize atomic.Int64

	// servedReleases maps the path of each release file that the peer has delivered to its detached signature.
	servedReleases sync.Map

	// isPeerIsolated asks the peer at its first call.
	isPeerIsolated func() bool
	// withdrawalFetch sets missedWithdrawals, which has the format of [Overrides.Withdrawals].
	withdrawalFetch   sync.Once
	missedWithdrawals map[string]string
}

// download is a request of apt that goes to the peer. One goroutine owns it at a time.
type download struct {
	Request
	acquire message
	// connectionFailureCount counts the connections to the gateway that ended before the response.
	connectionFailureCount int
	// stockFailure is empty unless the stock method has failed, has delivered other content,
	// or has answered with a redirect that a request to the origin may precede.
	stockFailure message
	// isAbsentFromRedirectTarget is set if this process has followed that redirect to a host that lacks the file.
	isAbsentFromRedirectTarget bool
	// isRetryable is set if the peer gets the download again after a failure of the stock method.
	isRetryable bool
	// lacksIndexSpace is set if the method has declined the peer's uncompressed index. The peer then gets the download
	// again also if the mirror has other content.
	lacksIndexSpace bool
	// asksMirrorFirst is set until the peer gets the download, which it does only if the stock method fails.
	asksMirrorFirst bool
	// isAbsentFromSwarm is set if the peer has answered that the swarm lacks the file.
	isAbsentFromSwarm bool
	// isAbsenceUnconfirmed is set instead if that answer has [UnconfirmedHeader].
	isAbsenceUnconfirmed bool
	// lacksPackageServer is set if the peer has answered with [NoPackageServerHeader].
	lacksPackageServer bool
	// isSuiteDetached is set if the peer has answered with [DetachedSuiteHeader].
	isSuiteDetached bool
	// isPeerCutOff is set if the peer's last answer had [CutOffHeader].
	isPeerCutOff bool
	// hasPeerPrefix is set if an aborted response has left a partial file for the stock method to resume.
	hasPeerPrefix bool
	// usesPlainPath is set for a peer of release 0.1, which serves the archive only as an ordinary mirror.
	usesPlainPath bool
}

// Run is the method for scheme, until input ends or ctx is canceled. The capabilities have been
// sent already. Run drops the process's privileges, and the process must exit when it returns.
func Run(ctx context.Context, scheme string, input io.Reader, output io.Writer) error {
	fromApt := bufio.NewReader(input)
	firstMessage, err := readMessage(fromApt)
	if errors.Is(err, io.EOF) {
		return nil // apt starts each method once only to read its capabilities.
	}
	if err != nil || !firstMessage.hasStatus(statusConfiguration) {
		return errors.Join(fmt.Errorf("first message: expected %q, actual %.40q", statusConfiguration, firstMessage),
			err)
	}
	configuration := firstMessage.parseConfiguration()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The stock methods start with this process's privileges, to open auth.conf before they drop them.
	stockMethod, err := startStockMethod(configuration, scheme)
	if err != nil {
		return err
	}
	defer stockMethod.stop()
	m := newMethod(scheme, configuration, output, stockMethod.input)
	m.firstMessage = firstMessage
	m.originStocks = &stockPool{configuration: configuration, firstMessage: firstMessage, onExit: cancel}
	defer m.originStocks.stop()
	m.redirectStocks = &stockPool{configuration: configuration, firstMessage: firstMessage, onExit: cancel}
	defer m.redirectStocks.stop()
	m.originProbe.stocks = &stockPool{configuration: configuration, firstMessage: firstMessage, onExit: cancel}
	defer m.originProbe.stocks.stop()
	if err := errors.Join(m.startOriginMethods(), m.redirectStocks.loadCredentials()); err != nil {
		return err
	}
	if scheme != "https" {
		tlsMethod, err := startStockMethod(configuration, "https")
		if err != nil {
			return err
		}
		defer tlsMethod.stop()
		m.tlsStock = tlsMethod.newPrivateClient(firstMessage, cancel)
	}
	if configuration.IsDownloadCommand() {
		m.queryStocks = newTemporaryPool(firstMessage)
		_ = m.queryStocks.loadCredentials() // The downloads do not depend on these processes.
		defer m.queryStocks.stop()
	}
	if err := configuration.RepairLists(); err != nil {
		fmt.Fprintln(os.Stderr, "pkgswarm:", err)
	}
	// fakeroot lets only the stock method change its user. Outside the sandbox, this process reads no network data.
	m.gateway.isDisabled = dropPrivileges(configuration.Lookup("APT::Sandbox::User")) != nil
	m.stock.writeMessage(firstMessage)
	go m.gateway.runDownloads(ctx)
	go handleMessages(fromApt, m.handleAptMessage, cancel)
	go handleMessages(stockMethod.output, m.handleStockMessage, cancel)
	<-ctx.Done()
	return nil
}

func newMethod(scheme string, configuration aptconfig.Configuration, toApt, toStockMethod io.Writer) *method {
	settings := configuration.Settings()
	m := &method{
		settings: settings,
		requestTemplate: Request{
			RequiresTLS:   scheme == "https",
			MaxRate:       configuration.DownloadLimit(scheme),
			SourceTimeout: configuration.PeerTimeout() / sourceTimeoutDivisor,
			CanCompare:    true,
		},
		toApt:         newAptQueue(toApt, configuration.ReadRetryPolicy(), configuration.HasStableQueues(scheme)),
		stock:         newStockClient(toStockMethod),
		readOverrides: newOverridesReader(settings.StateDirectory),
	}
	m.tlsStock, m.retryPolicy = m.stock, configuration.ReadRetryPolicy()
	m.proxies.Configuration, m.fetchOriginURL = configuration, sync.OnceValue(m.requestOriginURL)
	m.failover.listsDirectory, m.failover.attempts = configuration.ListsDirectory(), map[string]hostAttempts{}
	m.isPeerIsolated = sync.OnceValue(m.requestPeerIsolation)
	m.failover.archiveURLs = settings.ArchiveURLs
	m.outage.timeout = configuration.ReadTransferTimeout(scheme)
	m.transfers.isEnabled = m.requestTemplate.MaxRate > 0
	m.gateway = &gatewayClient{
		address:   settings.GatewayAddress,
		timeout:   configuration.PeerTimeout(),
		downloads: make(chan *download, aptconfig.MaxPipelineDepth),
		handleResponse: func(d *download, response *http.Response) error {
			err := m.handleResponse(d, response)
			if err == nil {
				m.transfers.finishTransfer()
			}
			return err
		},
		handleFailure: func(d *download) {
			m.handlePeerFailure(d)
			m.transfers.finishTransfer()
		},
		readOverrides: m.readOverrides,
		installation:  newInstallation(settings.StateDirectory, configuration.ListsDirectory()),
	}
	return m
}

// dropPrivileges switches a root process to userName, which apt leaves empty to disable its sandbox.
func dropPrivileges(userName string) error {
	if userName == "" || userName == "root" || os.Getuid() != 0 {
		return nil
	}
	account, err := user.Lookup(userName)
	if err != nil {
		return err
	}
	userID, userError := strconv.Atoi(account.Uid)
	groupID, groupError := strconv.Atoi(account.Gid)
	if err := errors.Join(userError, groupError); err != nil {
		return err
	}
	if err := syscall.Setgroups([]int{groupID}); err != nil {
		return err
	}
	if err := syscall.Setgid(groupID); err != nil {
		return err
	}
	return syscall.Setuid(userID)
}

// handleMessages calls handleMessage for each message of input, and then onEnd.
func handleMessages(input *bufio.Reader, handleMessage func(message), onEnd func()) {
	defer onEnd()
	for {
		received, err := readMessage(input)
		if err != nil {
			return
		}
		handleMessage(received)
	}
}

func (m *method) handleAptMessage(received message) {
	if !received.hasStatus(statusAcquire) {
		m.stock.writeMessage(received)
		return
	}
	if !m.toApt.acceptRequest(received) {
		return
	}
	d := &download{Request: m.requestTemplate, acquire: received}
	d.SHA256 = strings.ToLower(received.lookupValue("Expected-SHA256"))
	archivePath, isInArchive := m.settings.ArchiveURLs.FindPath(received.lookupValue("Target-Repo-URI"), d.uri())
	d.Path = archivePath
	m.failover.recordRequest(d)
	needsRequeue := m.gateway.installation.recordRequest(d)
	switch {
	case needsRequeue:
		go m.requeueRequest(d)
	case m.deliverSignature(d):
	case !isInArchive || d.SHA256 == "" && !m.isReleaseFileOfPeer(d.Path):
		m.useStockMethod(d)
	case d.SHA256 == "" && path.Base(d.Path) != "Release.gpg" && m.mustFollowMirror(d):
		d.asksMirrorFirst = true
		m.useStockMethod(d)
	default:
		m.transfers.scheduleTransfer(peerSource, func() { m.gateway.downloads <- d })
	}
}

// repeatAtPeer queues d for the peer without blocking.
func (m *method) repeatAtPeer(d *download) {
	m.transfers.scheduleTransfer(peerSource, func() { m.gateway.repeatDownload(d) })
}

// isReleaseFileOfPeer reports whether to ask the peer for archivePath although apt expects no hash.
func (m *method) isReleaseFileOfPeer(archivePath string) bool {
	switch path.Base(archivePath) {
	case "InRelease", "Release":
		return true
	case "Release.gpg":
		// A detached signature must come from the same server as its Release file.
		_, isServed := m.servedReleases.Load(strings.TrimSuffix(archivePath, ".gpg"))
		return isServed
	default:
		return false
	}
}

func (m *method) handleStockMessage(received message) {
	if !received.hasStatus(statusCapabilities) && !m.stock.dispatchMessage(received) {
		m.toApt.writeMessage(received)
	}
}

// reportDone passes done to apt, unless the file is withdrawn by now.
func (m *method) reportDone(d *download, done message) {
	withdrawals, hash := m.readOverrides().Withdrawals, d.SHA256
	outputPath := done.lookupValue("Filename")
	if hash == "" && len(withdrawals) > 0 && !d.isIndex() {
		hash = hashFile(outputPath)
	}
	if reason, isWithdrawn := withdrawals[hash]; isWithdrawn {
		os.Remove(outputPath)
		m.reportWithdrawal(d, reason)
		return
	}
	m.toApt.writeMessage(done)
}

func (m *method) reportWithdrawal(d *download, reason string) {
	d.removePeerPrefix()
	text := "pkgswarm: " + WithdrawnError{reason}.Error()
	m.toApt.writeMessage(newMessage(statusFailure, d.uri()).withHeader("Message", text))
}

func (d *download) uri() string { return d.acquire.lookupValue("URI") }

// belongsTo reports whether the file or its source is at one of archiveURLs.
func (d *download) belongsTo(archiveURLs aptconfig.ArchiveURLs) bool {
	repositoryURI := d.acquire.lookupValue("Target-Repo-URI")
	if archiveURLs.ContainsSource(repositoryURI) {
		return true
	}
	if d.usesMirrorList() && d.isIndex() && !d.hasExpectedHash() {
		// The list may name another repository in a subdirectory of one of archiveURLs.
		archiveURLs = archiveURLs.SelectSuiteRoots(repositoryURI, d.acquire.lookupValue("Target-Base-URI"), d.uri())
	}
	_, isFound := archiveURLs.FindPath(repositoryURI, d.uri())
	return isFound
}

func (d *download) usesMirrorList() bool {
	return strings.HasPrefix(d.acquire.lookupValue("Target-Repo-URI"), "mirror")
}

func (d *download) hasExpectedHash() bool {
	return d.SHA256 != "" || d.acquire.lookupValue("Expected-SHA512") != ""
}

// isMismatch reports whether done, a message of the stock method, has another hash than apt expects.
func (d *download) isMismatch(done message) bool {
	return slices.ContainsFunc([]string{"SHA256", "SHA512"}, func(algorithm string) bool {
		expected, actual := d.acquire.lookupValue("Expected-"+algorithm), done.lookupValue(algorithm+"-Hash")
		return expected != "" && actual != "" && !strings.EqualFold(expected, actual)
	})
}

// isIndex reports whether the file is a release file, its signature or an index.
func (d *download) isIndex() bool {
	return d.acquire.lookupValue("Index-File") == "true" || path.Base(d.uri()) == "Release.gpg"
}

// packageSize returns the size that apt expects, or 0 for an index.
func (d *download) packageSize() int64 {
	if d.isIndex() {
		return 0
	}
	size, _ := strconv.ParseInt(d.acquire.lookupValue("Expected-Checksum-FileSize"), 10, 64)
	return size
}
