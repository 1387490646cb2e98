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
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/withdrawal"
	"pkgswarm/internal/format/aptprotocol"
)

// method is the state of one process. Its goroutines end with the process.
type method struct {
	child.Fetcher
	settings aptconfig.Settings
	// firstMessage has apt's configuration.
	firstMessage child.Message
	// requestTemplate has the fields that all requests share.
	requestTemplate aptprotocol.Request
	toApt           *aptQueue
	stock           *child.Client
	gateway         *gatewayClient
	readOverrides   func() aptprotocol.Overrides

	// tlsStock is apt's https method, for a comparison with the mirror. It is stock in a process for https.
	tlsStock *child.Client
	// redirectStocks reach the hosts to which the mirror redirects a source package, and mirrors that need auth.conf.
	redirectStocks *child.Pool
	// originStocks reach the origin. After a failed connection, a stock method also fails requests to other hosts.
	originStocks *child.Pool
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

	withdrawals *withdrawal.Check
}

// download is a request of apt that goes to the peer. One goroutine owns it at a time.
type download struct {
	aptprotocol.Request
	acquire child.Message
	// connectionFailureCount counts the connections to the gateway that ended before the response.
	connectionFailureCount int
	// stockFailure is empty unless the stock method has failed, has delivered other content,
	// or has answered with a redirect that a request to the origin may precede.
	stockFailure child.Message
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
	firstMessage, err := child.ReadMessage(fromApt)
	if errors.Is(err, io.EOF) {
		return nil // apt starts each method once only to read its capabilities.
	}
	if err != nil || !firstMessage.HasStatus(child.StatusConfiguration) {
		return errors.Join(fmt.Errorf("first message: expected %q, actual %.40q", child.StatusConfiguration, firstMessage),
			err)
	}
	configuration := firstMessage.ParseConfiguration()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The stock methods start with this process's privileges, to open auth.conf before they drop them.
	stockMethod, err := child.StartProcess(configuration, scheme)
	if err != nil {
		return err
	}
	defer stockMethod.Stop()
	m := newMethod(scheme, configuration, output, stockMethod.Input)
	m.firstMessage, m.withdrawals = firstMessage, withdrawal.NewCheck(firstMessage)
	defer m.withdrawals.Close()
	m.originStocks = child.NewPool(firstMessage, cancel)
	defer m.originStocks.Stop()
	m.redirectStocks = child.NewPool(firstMessage, cancel)
	defer m.redirectStocks.Stop()
	m.originProbe.stocks = child.NewPool(firstMessage, cancel)
	defer m.originProbe.stocks.Stop()
	if err := errors.Join(m.startOriginMethods(), m.redirectStocks.LoadCredentials()); err != nil {
		return err
	}
	if scheme != "https" {
		tlsMethod, err := child.StartProcess(configuration, "https")
		if err != nil {
			return err
		}
		defer tlsMethod.Stop()
		m.tlsStock = tlsMethod.NewPrivateClient(firstMessage, cancel)
	}
	if err := configuration.RepairLists(); err != nil {
		fmt.Fprintln(os.Stderr, "pkgswarm:", err)
	}
	// fakeroot lets only the stock method change its user. Outside the sandbox, this process reads no network data.
	m.gateway.isDisabled = child.DropPrivileges(configuration.Lookup("APT::Sandbox::User")) != nil
	m.stock.WriteMessage(firstMessage)
	go m.gateway.runDownloads(ctx)
	go child.HandleMessages(fromApt, m.handleAptMessage, cancel)
	go child.HandleMessages(stockMethod.Output, m.handleStockMessage, cancel)
	<-ctx.Done()
	return nil
}

func newMethod(scheme string, configuration aptconfig.Configuration, toApt, toStockMethod io.Writer) *method {
	settings := configuration.Settings()
	m := &method{
		settings: settings,
		requestTemplate: aptprotocol.Request{
			RequiresTLS:   scheme == "https",
			MaxRate:       configuration.DownloadLimit(scheme),
			SourceTimeout: configuration.PeerTimeout() / aptprotocol.SourceTimeoutDivisor,
			CanCompare:    true,
		},
		toApt:         newAptQueue(toApt, configuration.ReadRetryPolicy(), configuration.HasStableQueues(scheme)),
		stock:         child.NewClient(toStockMethod),
		readOverrides: aptprotocol.NewOverridesReader(settings.StateDirectory),
	}
	m.tlsStock, m.retryPolicy = m.stock, configuration.ReadRetryPolicy()
	m.Proxies.Configuration, m.fetchOriginURL = configuration, sync.OnceValue(m.requestOriginURL)
	m.failover.listsDirectory, m.failover.attempts = configuration.ListsDirectory(), map[string]hostAttempts{}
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
			if m.gateway.isDisabled || !m.refuseWithdrawn(d, withdrawal.PeerSilent) {
				m.useStockMethod(d)
			}
			m.transfers.finishTransfer()
		},
		readOverrides: m.readOverrides,
		installation:  newInstallation(settings.StateDirectory, configuration.ListsDirectory()),
	}
	return m
}

func (m *method) handleAptMessage(received child.Message) {
	if !received.HasStatus(child.StatusAcquire) {
		m.stock.WriteMessage(received)
		return
	}
	if !m.toApt.acceptRequest(received) {
		return
	}
	d := &download{Request: m.requestTemplate, acquire: received}
	d.SHA256 = strings.ToLower(received.LookupValue("Expected-SHA256"))
	archivePath, isInArchive := m.settings.ArchiveURLs.FindPath(received.LookupValue("Target-Repo-URI"), d.uri())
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

func (m *method) handleStockMessage(received child.Message) {
	if !received.HasStatus(child.StatusCapabilities) && !m.stock.DispatchMessage(received) {
		m.toApt.WriteMessage(received)
	}
}

// reportDone passes done to apt, unless the file is withdrawn by now.
func (m *method) reportDone(d *download, done child.Message) {
	file := d.describeFile()
	file.ContentPath = done.LookupValue("Filename")
	if reason, isWithdrawn := m.withdrawals.FindWithdrawal(file, withdrawal.PeerNotAsked); isWithdrawn {
		os.Remove(file.ContentPath)
		m.reportWithdrawal(d, reason)
		return
	}
	m.toApt.WriteMessage(done)
}

// refuseWithdrawn fails d if it is withdrawn, and reports whether it did. It can block for the peer timeout.
func (m *method) refuseWithdrawn(d *download, peerStatus withdrawal.PeerStatus) bool {
	reason, isWithdrawn := m.withdrawals.FindWithdrawal(d.describeFile(), peerStatus)
	if isWithdrawn {
		m.reportWithdrawal(d, reason)
	}
	return isWithdrawn
}

func (d *download) describeFile() withdrawal.File {
	return withdrawal.File{Acquire: d.acquire, Path: d.Path, SHA256: d.SHA256}
}

func (m *method) reportWithdrawal(d *download, reason string) {
	d.removePeerPrefix()
	text := "pkgswarm: " + aptprotocol.WithdrawnError{Reason: reason}.Error()
	m.toApt.WriteMessage(child.NewMessage(child.StatusFailure, d.uri()).WithHeader("Message", text))
}

func (d *download) uri() string { return d.acquire.LookupValue("URI") }

// belongsTo reports whether the file or its source is at one of archiveURLs.
func (d *download) belongsTo(archiveURLs aptconfig.ArchiveURLs) bool {
	repositoryURI := d.acquire.LookupValue("Target-Repo-URI")
	if archiveURLs.ContainsSource(repositoryURI) {
		return true
	}
	if d.usesMirrorList() && d.isIndex() && !d.hasExpectedHash() {
		// The list may name another repository in a subdirectory of one of archiveURLs.
		archiveURLs = archiveURLs.SelectSuiteRoots(repositoryURI, d.acquire.LookupValue("Target-Base-URI"), d.uri())
	}
	_, isFound := archiveURLs.FindPath(repositoryURI, d.uri())
	return isFound
}

func (d *download) usesMirrorList() bool {
	return strings.HasPrefix(d.acquire.LookupValue("Target-Repo-URI"), "mirror")
}

func (d *download) hasExpectedHash() bool {
	return d.SHA256 != "" || d.acquire.LookupValue("Expected-SHA512") != ""
}

// isMismatch reports whether done, a message of the stock method, has another hash than apt expects.
func (d *download) isMismatch(done child.Message) bool {
	return slices.ContainsFunc([]string{"SHA256", "SHA512"}, func(algorithm string) bool {
		expected, actual := d.acquire.LookupValue("Expected-"+algorithm), done.LookupValue(algorithm+"-Hash")
		return expected != "" && actual != "" && !strings.EqualFold(expected, actual)
	})
}

// isIndex reports whether the file is a release file, its signature or an index.
func (d *download) isIndex() bool {
	return d.acquire.LookupValue("Index-File") == "true" || path.Base(d.uri()) == "Release.gpg"
}

// packageSize returns the size that apt expects, or 0 for an index.
func (d *download) packageSize() int64 {
	if d.isIndex() {
		return 0
	}
	size, _ := strconv.ParseInt(d.acquire.LookupValue("Expected-Checksum-FileSize"), 10, 64)
	return size
}
