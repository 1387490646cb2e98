package aptmethod

import (
	"net/url"
	"os"
	"slices"
	"strings"
)

// needsOwnRedirect reports whether this process must follow a redirect of d. apt names no source for a source
// package, so the method of the redirect's host would not know that the origin has the file.
// Nor could that method repeat a request to the peer, because it knows no archive path.
func (m *method) needsOwnRedirect(d *download) bool {
	if d.Path == "" || !d.hasExpectedHash() || d.isAbsentFromSwarm {
		return false
	}
	return d.acquire.lookupValue("Target-Repo-URI") == "" ||
		d.isRetryable && !m.failover.queryState(d).hasNextMethodRequest
}

// followRedirect downloads d from the target of redirect, or else from the peer or the origin.
// After any failure apt gets redirect, so that its own credentials, retries and error messages apply.
func (m *method) followRedirect(d *download, redirect message) {
	uri, result := d.uri(), redirect
	for range maxRedirectCount {
		targetURI := result.lookupValue("New-URI")
		if !isRedirectAllowed(uri, targetURI) {
			break
		}
		uri, result = targetURI, m.fetchRedirectTarget(d, targetURI)
	}
	isDone := result.hasStatus(statusDone)
	if isDone && !d.isMismatch(result) {
		m.reportDone(d, result)
		return
	}
	if isDone || slices.Contains(missingFileReasons, result.lookupValue("FailReason")) {
		os.Remove(d.acquire.lookupValue("Filename")) // The next request would resume another version.
		d.isAbsentFromRedirectTarget = true
	}
	d.stockFailure = redirect
	if d.isRetryable {
		m.retryAfterMirrorFailure(d)
		return
	}
	m.useOrigin(d)
}

// fetchRedirectTarget returns the result for d at targetURI, or "". It passes the progress messages to apt.
func (m *method) fetchRedirectTarget(d *download, targetURI string) message {
	if m.proxies.Configuration.IsSchemeDisabled(targetURI) {
		return "" // apt reports that the administrator has disabled scheme.
	}
	stock, err := m.selectRedirectPool(targetURI).selectClient(strings.HasPrefix(targetURI, "https:"))
	if err != nil {
		return ""
	}
	m.transfers.waitForTransfer(redirectSource)
	defer m.transfers.finishTransfer()
	results := make(chan message, 1)
	stock.sendRequest(m.replaceURI(d.acquire, targetURI), func(received message) {
		if received = received.replaceHeader("URI", d.uri()); received.isResult() {
			results <- received
		} else {
			m.toApt.writeMessage(received)
		}
	})
	return <-results
}

// isRedirectAllowed reports whether targetURI uses https, or uses http like uri.
func isRedirectAllowed(uri, targetURI string) bool {
	return strings.HasPrefix(targetURI, "https:") ||
		strings.HasPrefix(targetURI, "http:") && !strings.HasPrefix(uri, "https:")
}

// selectRedirectPool returns the pool for the host of targetURI. All hosts share one if apt would use one queue,
// or if credential files exist: only redirectStocks has started with the privileges to open them.
func (m *method) selectRedirectPool(targetURI string) *stockPool {
	configuration := m.proxies.Configuration
	target, err := url.Parse(targetURI)
	if err != nil || strings.EqualFold(configuration.Lookup("Acquire::Queue-Mode"), "access") ||
		configuration.HasCredentialFiles() {
		return m.redirectStocks
	}
	poolCount := maxHostPoolCount
	if configuration.DownloadLimit(target.Scheme) > 0 {
		// Each stock method gets the whole limit, so there must not be more of them than apt would start.
		poolCount = min(poolCount, max(1, configuration.ReadHostQueueLimit()))
	}
	return m.redirectStocks.selectHostPool(target.Hostname(), poolCount)
}
