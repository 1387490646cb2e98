package aptmethod

import (
	"io"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/aptconfig"
)

const maxRedirectCount = 10

// stockClient sends requests to the stock method, and routes its answers. It is safe for concurrent use.
type stockClient struct {
	messageWriter
	handlerMutex sync.Mutex
	// handlers has one function for each unanswered request of a URI, oldest first.
	handlers map[string][]func(message)
}

func newStockClient(output io.Writer) *stockClient {
	return &stockClient{messageWriter: messageWriter{output: output}, handlers: map[string][]func(message){}}
}

// sendRequest sends acquire. handleMessage receives each message about it, and must not block.
func (c *stockClient) sendRequest(acquire message, handleMessage func(message)) {
	uri := acquire.lookupValue("URI")
	c.handlerMutex.Lock()
	c.handlers[uri] = append(c.handlers[uri], handleMessage)
	c.handlerMutex.Unlock()
	c.writeMessage(acquire)
}

// dispatchMessage passes received to the handler of its request, and reports whether there is one.
func (c *stockClient) dispatchMessage(received message) bool {
	uri := received.lookupValue("URI")
	c.handlerMutex.Lock()
	handlers := c.handlers[uri]
	if len(handlers) > 0 && received.isResult() {
		c.handlers[uri] = handlers[1:]
	}
	c.handlerMutex.Unlock()
	if len(handlers) > 0 {
		handlers[0](received)
	}
	return len(handlers) > 0
}

// waitForResult returns the result for acquire, or "" if no response begins within a responseTimeout other than 0.
func (c *stockClient) waitForResult(acquire message, responseTimeout time.Duration) message {
	results := make(chan message, 1)
	timer := time.NewTimer(responseTimeout)
	if responseTimeout == 0 {
		timer.Stop()
	}
	c.sendRequest(acquire, func(received message) {
		if received.isResult() {
			results <- received
		} else if received.hasStatus(statusStart) {
			timer.Stop()
		}
	})
	select {
	case result := <-results:
		return result
	case <-timer.C:
		return ""
	}
}

// stockFetcher makes the requests that apt has not asked for, under apt's configuration.
type stockFetcher struct {
	proxies aptconfig.ProxySelector
}

func canFetchFile(uri string) bool {
	scheme, _, _ := strings.Cut(uri, ":")
	return scheme == "http" || scheme == "https" || scheme == "file"
}

// fetchFile is like fetchWithRedirects, but also accepts a file: URI. It reports whether parseFile accepts the file.
// If stocks gets a refusal, credentialStocks, which has opened auth.conf or is nil, repeats the request.
// It does not get the first one, because it cannot be interrupted if the server is silent.
func (f *stockFetcher) fetchFile(
	acquire message, responseTimeout time.Duration, stocks, credentialStocks *stockPool,
	parseFile func(path string) bool,
) bool {
	uri, outputPath := acquire.lookupValue("URI"), acquire.lookupValue("Filename")
	if target, err := url.Parse(uri); err == nil && target.Scheme == "file" {
		return parseFile(target.Path)
	}
	for ; ; stocks = credentialStocks {
		os.Remove(outputPath) // The stock method would resume it.
		result := f.fetchWithRedirects(f.replaceURI(acquire, uri), responseTimeout, stocks.selectClient)
		if result.hasStatus(statusDone) && parseFile(outputPath) {
			return true
		}
		if credentialStocks == nil || stocks == credentialStocks || !mayNeedCredentials(result) ||
			!f.proxies.Configuration.HasCredentialFiles() {
			return false
		}
		stocks.interruptProcesses() // The server may allow one connection for each client.
	}
}

// mayNeedCredentials reports whether result can be a refusal or a login page. For a proxy's refusal of an https
// tunnel, and for that of a SOCKS proxy, the stock method reports no FailReason. It does not translate the latter.
func mayNeedCredentials(result message) bool {
	text := result.lookupValue("Message")
	return result.hasStatus(statusDone) || result.hasStatus(statusRedirect) ||
		strings.HasPrefix(result.lookupValue("FailReason"), "HttpError4") ||
		strings.Contains(text, " 407 ") || strings.Contains(text, "SOCKS proxy ") && strings.Contains(text, " auth")
}

// fetchWithRedirects makes a request of this process's own. Like apt, it follows redirects except from https
// to http, and uses the method of each URI's scheme, which has that scheme's settings. It returns "" for a
// disabled scheme.
func (f *stockFetcher) fetchWithRedirects(
	acquire message, responseTimeout time.Duration, selectStock func(usesTLS bool) (*stockClient, error),
) (result message) {
	for range maxRedirectCount {
		if f.proxies.Configuration.IsSchemeDisabled(acquire.lookupValue("URI")) {
			return ""
		}
		usesTLS := strings.HasPrefix(acquire.lookupValue("URI"), "https:")
		stock, err := selectStock(usesTLS)
		if err != nil {
			return ""
		}
		result = stock.waitForResult(acquire, responseTimeout)
		uri := result.lookupValue("New-URI")
		if !isRedirectAllowed(acquire.lookupValue("URI"), uri) {
			break
		}
		acquire = f.replaceURI(acquire, uri)
	}
	return result
}

// replaceURI returns acquire for uri. apt's Proxy header applies only to the scheme and host of the previous URI.
func (f *stockFetcher) replaceURI(acquire message, uri string) message {
	var proxy string
	if target, err := url.Parse(uri); err == nil {
		proxy = f.proxies.SelectProxy(target)
	}
	return acquire.replaceHeader("URI", uri).replaceHeader("Proxy", proxy)
}

// useStockMethod gives apt the stock method's result for d. Every download that the peer does not deliver passes
// here, so the hold and the withdrawals apply. The latter cover every repository that has the same package.
func (m *method) useStockMethod(d *download) {
	overrides := m.readOverrides()
	rosterURLs := append([]string{overrides.OriginURL}, overrides.MirrorURLs...)
	// An index of the archive without an expected hash selects the generation. The roster's mirrors count only here,
	// because the roster must not make the peer supply another repository.
	selectsGeneration := d.isIndex() && !d.hasExpectedHash() &&
		(d.belongsTo(m.settings.ArchiveURLs) || d.belongsTo(rosterURLs))
	switch reason, isWithdrawn := overrides.Withdrawals[d.SHA256]; {
	case isWithdrawn:
		m.reportWithdrawal(d, reason)
	case selectsGeneration && (overrides.IsOnHold || m.gateway.isPeerOnHold.Load()):
		m.reportHold(d)
	case d.stockFailure != "":
		m.handleMirrorFailure(d)
	default:
		m.transfers.scheduleTransfer(mirrorSource, func() {
			m.stock.sendRequest(d.acquire, func(received message) {
				m.handleMirrorMessage(d, received)
				if received.isResult() {
					m.transfers.finishTransfer()
				}
			})
		})
	}
}

// reportHold makes apt keep its version of the file. If apt has none, the download fails.
func (m *method) reportHold(d *download) {
	const text = "not updated, because the pkgswarm peer is on hold and does not deliver this file"
	if d.acquire.lookupValue("Last-Modified") == "" {
		m.toApt.writeMessage(newMessage(statusFailure, d.uri()).withHeader("Message", text))
		return
	}
	m.toApt.writeMessage(newMessage(statusWarning, d.uri()).withHeader("Message", text))
	done := newMessage(statusDone, d.uri()).withHeader("Filename", d.acquire.lookupValue("Filename"))
	m.toApt.writeMessage(done.withHeader("IMS-Hit", "true"))
}

// consumeRetry reports whether to repeat the request for the release file d after result, and after which delay.
// Each URI has one budget in this process, so apt's own retries do not multiply it.
func (m *method) consumeRetry(d *download, result message) (delay time.Duration, isAllowed bool) {
	if result.lookupValue("Transient-Failure") != "true" {
		return 0, false
	}
	failureCount, _ := m.transientFailureCounts.LoadOrStore(d.uri(), new(atomic.Int64))
	return m.retryPolicy.ComputeDelay(failureCount.(*atomic.Int64).Add(1))
}

func (m *method) handleMirrorMessage(d *download, received message) {
	// A suite need not have every kind of release file.
	isAbsentReleaseFile := !d.hasExpectedHash() && received.lookupValue("FailReason") == "HttpError404"
	switch {
	case received.hasStatus(statusDone) && !d.isMismatch(received):
		m.reportDone(d, received)
	case received.hasStatus(statusDone) && d.hasPeerPrefix:
		// Only a download from offset 0 shows that the mirror has other content.
		d.removePeerPrefix()
		go m.useStockMethod(d)
	case m.isOutageFailure(d, received):
		m.scheduleOutageRetry(d)
	case received.hasStatus(statusRedirect) && m.needsOwnRedirect(d):
		go m.followRedirect(d, received)
	case received.hasStatus(statusRedirect) && d.usesMirrorList() && d.hasExpectedHash():
		// apt may reject the redirect, as in a loop, so a deferred request to the origin must precede it.
		d.stockFailure = received
		m.useOrigin(d)
	case received.hasStatus(statusFailure) && (d.asksMirrorFirst || d.lacksPackageServer && !isAbsentReleaseFile):
		if m.failover.queryState(d).hasNextPeerRequest {
			m.toApt.writeMessage(received)
			return
		}
		// After the last of its own retries, apt would not ask again.
		if delay, isAllowed := m.consumeRetry(d, received); isAllowed {
			time.AfterFunc(delay, func() { m.useStockMethod(d) })
			return
		}
		d.stockFailure, d.asksMirrorFirst = received, false
		m.repeatAtPeer(d)
	case !received.hasStatus(statusFailure) && !received.hasStatus(statusDone), isAbsentReleaseFile:
		m.toApt.writeMessage(received)
	case d.isRetryable && received.hasStatus(statusFailure), d.lacksIndexSpace:
		d.stockFailure = received
		m.retryAfterMirrorFailure(d)
	default:
		d.stockFailure = received
		m.handleMirrorFailure(d)
	}
}

// retryAfterMirrorFailure repeats d at the peer, without a source timeout. If d.lacksIndexSpace is set, it first asks
// the origin for the compressed index. It does not block.
func (m *method) retryAfterMirrorFailure(d *download) {
	d.SourceTimeout = 0
	if !d.lacksIndexSpace {
		m.repeatAtPeer(d)
		return
	}
	go func() {
		uri := m.findOriginURI(d, true)
		if uri == "" || !m.probeOrigin() || !m.deliverOriginFile(d, m.downloadOriginFile(d, uri, false)) {
			m.repeatAtPeer(d)
		}
	}()
}

// handleMirrorFailure finishes a download that neither the peer nor apt's mirror has delivered.
func (m *method) handleMirrorFailure(d *download) {
	if !d.isSuiteDetached || d.stockFailure.lookupValue("FailReason") == "HttpError404" {
		m.useOrigin(d)
		return
	}
	// After a transient failure of InRelease, apt would not request the Release file, which the peer has.
	failure := newMessage(statusFailure, d.uri()).withHeader("Message", "404  Not Found")
	m.toApt.writeMessage(failure.withHeader("FailReason", "HttpError404"))
}
