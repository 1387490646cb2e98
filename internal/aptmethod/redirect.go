package aptmethod

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// needsOwnRedirect reports whether this process must follow a redirect of d. apt names no source for a source
// package, so the method of the redirect's host would not know that the origin has the file.
func (d *download) needsOwnRedirect() bool {
	return d.Path != "" && d.hasExpectedHash() && !d.isAbsentFromSwarm &&
		d.acquire.lookupValue("Target-Repo-URI") == ""
}

// followRedirect downloads d from the target of redirect, or from the origin if the target lacks it.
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
	switch {
	case isDone && !d.isMismatch(result):
		m.reportDone(d, result)
	case isDone || slices.Contains(missingFileReasons, result.lookupValue("FailReason")):
		os.Remove(d.acquire.lookupValue("Filename")) // The next request would resume another version.
		d.stockFailure, d.isAbsentFromRedirectTarget = redirect, true
		m.useOrigin(d)
	default:
		m.toApt.writeMessage(redirect)
	}
}

// fetchRedirectTarget returns the result for d at targetURI, or "". It passes the progress messages to apt.
func (m *method) fetchRedirectTarget(d *download, targetURI string) message {
	scheme, _, _ := strings.Cut(targetURI, ":")
	if filepath.Base(m.redirectStocks.configuration.Lookup("Dir::Bin::Methods::"+scheme)) == "false" {
		return "" // apt reports that the administrator has disabled scheme.
	}
	stock, err := m.redirectStocks.selectClient(scheme == "https")
	if err != nil {
		return ""
	}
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
