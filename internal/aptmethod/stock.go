package aptmethod

import (
	"io"
	"net/url"
	"strings"
	"sync"
)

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

// useStockMethod gives apt the stock method's result for d. Every download that the peer does not deliver passes
// here, so the hold and the withdrawals apply. The latter cover every repository that has the same package.
func (m *method) useStockMethod(d *download) {
	overrides := m.readOverrides()
	// An index of the archive without an expected hash selects the generation.
	selectsGeneration := d.isIndex() && d.SHA256 == "" && d.acquire.lookupValue("Expected-SHA512") == "" &&
		(d.Path != "" || m.settings.ArchiveURLs.ContainsSource(d.acquire.lookupValue("Target-Repo-URI")))
	switch reason, isWithdrawn := overrides.Withdrawals[d.SHA256]; {
	case isWithdrawn:
		m.reportWithdrawal(d, reason)
	case selectsGeneration && (overrides.IsOnHold || m.gateway.isPeerOnHold.Load()):
		m.reportHold(d)
	case d.stockFailure != "":
		m.useOrigin(d)
	default:
		m.stock.sendRequest(d.acquire, func(received message) { m.handleMirrorMessage(d, received) })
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

func (m *method) handleMirrorMessage(d *download, received message) {
	switch {
	case received.hasStatus(statusDone):
		m.reportDone(d, received)
	case !received.hasStatus(statusFailure):
		m.toApt.writeMessage(received)
	case d.isRetryable:
		d.stockFailure, d.SourceTimeout = received, 0
		m.gateway.repeatDownload(d)
	default:
		d.stockFailure = received
		m.useOrigin(d)
	}
}

// useOrigin asks the origin for a file that apt's mirror lacks, because lists from the peer can be ahead of
// that mirror. In every other case, and if the origin fails too, apt gets the mirror's failure.
func (m *method) useOrigin(d *download) {
	origin, err := url.Parse(m.readOverrides().OriginURL)
	isAllowed := err == nil && (origin.Scheme == "https" || origin.Scheme == "http" && !d.RequiresTLS)
	isMissing := d.stockFailure.lookupValue("FailReason") == "HttpError404"
	if !isAllowed || !isMissing || d.Path == "" || d.SHA256 == "" || d.isAbsentFromSwarm {
		m.toApt.writeMessage(d.stockFailure)
		return
	}
	origin.Path = strings.TrimSuffix(origin.Path, "/") + "/" + d.Path
	go m.stock.sendRequest(d.acquire.replaceHeader("URI", origin.String()), func(received message) {
		switch received = received.replaceHeader("URI", d.uri()); {
		case received.hasStatus(statusDone):
			m.reportDone(d, received)
		case received.isResult():
			m.toApt.writeMessage(d.stockFailure)
		default:
			m.toApt.writeMessage(received)
		}
	})
}
