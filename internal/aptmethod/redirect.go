package aptmethod

import (
	"net/url"
	"os"
	"slices"
	"strings"

	"pkgswarm/internal/aptmethod/child"
)

// needsOwnRedirect reports whether this process must follow a redirect of d. apt names no source for a source
// package, so the method of the redirect's host would not know that the origin has the file.
// Nor could that method repeat a request to the peer, because it knows no archive path.
func (m *method) needsOwnRedirect(d *download) bool {
	if d.Path == "" || !d.hasExpectedHash() || d.isAbsentFromSwarm {
		return false
	}
	return d.acquire.LookupValue("Target-Repo-URI") == "" ||
		d.isRetryable && !m.failover.queryState(d).hasNextMethodRequest
}

// followRedirect downloads d from the target of redirect, or else from the peer or the origin.
// After any failure apt gets redirect, so that its own credentials, retries and error messages apply.
func (m *method) followRedirect(d *download, redirect child.Message) {
	uri, result := d.uri(), redirect
	for range child.MaxRedirectCount {
		targetURI := result.LookupValue("New-URI")
		if !child.IsRedirectAllowed(uri, targetURI) {
			break
		}
		uri, result = targetURI, m.fetchRedirectTarget(d, targetURI)
	}
	isDone := result.HasStatus(child.StatusDone)
	if isDone && !d.isMismatch(result) {
		m.reportDone(d, result)
		return
	}
	if isDone || slices.Contains(missingFileReasons, result.LookupValue("FailReason")) {
		os.Remove(d.acquire.LookupValue("Filename")) // The next request would resume another version.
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
func (m *method) fetchRedirectTarget(d *download, targetURI string) child.Message {
	if m.Proxies.Configuration.IsSchemeDisabled(targetURI) {
		return "" // apt reports that the administrator has disabled scheme.
	}
	stock, err := m.selectRedirectPool(targetURI).SelectClient(strings.HasPrefix(targetURI, "https:"))
	if err != nil {
		return ""
	}
	m.transfers.waitForTransfer(redirectSource)
	defer m.transfers.finishTransfer()
	results := make(chan child.Message, 1)
	stock.SendRequest(m.ReplaceURI(d.acquire, targetURI), func(received child.Message) {
		if received = received.ReplaceHeader("URI", d.uri()); received.IsResult() {
			results <- received
		} else {
			m.toApt.WriteMessage(received)
		}
	})
	return <-results
}

// selectRedirectPool returns the pool for the host of targetURI. All hosts share one if apt would use one queue,
// or if credential files exist: only redirectStocks has started with the privileges to open them.
func (m *method) selectRedirectPool(targetURI string) *child.Pool {
	configuration := m.Proxies.Configuration
	target, err := url.Parse(targetURI)
	if err != nil || strings.EqualFold(configuration.Lookup("Acquire::Queue-Mode"), "access") ||
		configuration.HasCredentialFiles() {
		return m.redirectStocks
	}
	poolCount := child.MaxHostPoolCount
	if configuration.DownloadLimit(target.Scheme) > 0 {
		// Each stock method gets the whole limit, so there must not be more of them than apt would start.
		poolCount = min(poolCount, max(1, configuration.ReadHostQueueLimit()))
	}
	return m.redirectStocks.SelectHostPool(target.Hostname(), poolCount)
}
