package aptmethod

import (
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
)

// listMethod relays the messages of apt's method for mirror lists, which redirects each request to the list's entries.
// For the archive, it appends one alternate URI with markerAfterMirrors. It is safe for concurrent use.
type listMethod struct {
	configuration aptconfig.Configuration
	child         *child.Client

	mutex sync.Mutex
	toApt io.Writer
	// batch has the messages that apt has not received yet. flushTimer is nil while it is empty.
	batch      strings.Builder
	flushTimer *time.Timer
}

func (l *listMethod) handleAptMessage(received child.Message) {
	// apt also uses this status to report that it has downloaded the list, under a URI of another scheme.
	if !received.HasStatus(child.StatusAcquire) || !strings.HasPrefix(received.LookupValue("URI"), "mirror") {
		l.child.WriteMessage(received)
		return
	}
	l.child.SendRequest(received, func(answer child.Message) {
		if answer.HasStatus(child.StatusRedirect) {
			answer = appendReturn(l.configuration, newDownload(aptprotocol.Request{}, received), answer)
		}
		l.queueMessage(answer)
	})
}

func (l *listMethod) handleChildMessage(received child.Message) {
	if !received.HasStatus(child.StatusCapabilities) && !l.child.DispatchMessage(escapeMarkers(received)) {
		l.queueMessage(received)
	}
}

// queueMessage sends message once no other has followed for requestBatchInterval. apt thus distributes a whole upgrade
// among the hosts before it reads a message from one of their methods, which [method.requeueRequest] relies on.
func (l *listMethod) queueMessage(message child.Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.batch.WriteString(string(message) + "\n")
	if l.flushTimer != nil {
		l.flushTimer.Stop()
	}
	l.flushTimer = time.AfterFunc(requestBatchInterval, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		_, _ = io.WriteString(l.toApt, l.batch.String()) // apt has exited, so the method's input ends too.
		l.batch.Reset()
	})
}

// appendReturn returns redirect with an alternate URI at the last entry that is in the archive. It prefers an http
// entry, because a list with one permits clear-text servers.
func appendReturn(configuration aptconfig.Configuration, d *download, redirect child.Message) child.Message {
	if !d.usesMirrorList() || !d.hasExpectedHash() && !d.isReleaseFile() {
		return redirect
	}
	var returnURI string
	archives := configuration.ListArchives()
	for _, uri := range append(redirect.ListValues("New-URI"), redirect.LookupLines("Alternate-URIs")...) {
		scheme, _, _ := strings.Cut(uri, ":")
		isPreferred := scheme == "http" || scheme == "https" && !strings.HasPrefix(returnURI, "http:")
		isInArchive := slices.ContainsFunc(archives, func(archive aptconfig.Settings) bool {
			_, isFound := archive.ArchiveURLs.FindPath(d.repositoryURI(), uri)
			return isFound
		})
		if isInArchive && isPreferred && configuration.StartsPkgswarm(scheme) {
			returnURI = uri
		}
	}
	if returnURI == "" {
		return redirect
	}
	return appendAlternates(redirect, appendMarker(returnURI, markerAfterMirrors, ""))
}
