package aptmethod

import (
	"path"
	"slices"
	"strconv"
	"strings"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
)

// download is one request of apt. One goroutine owns it at a time.
type download struct {
	// Request has an empty Path unless the URI is in the archive.
	aptprotocol.Request
	// aptURI is the URI that apt has requested. That of acquire lacks marker.
	aptURI   string
	marker   uriMarker
	acquire  child.Message
	position position

	state state
	// childResult is the last result of apt's own method, and peerResult the "URI Done" for the peer's file.
	childResult, peerResult child.Message
	// connectionFailureCount counts the connections to the gateway that ended before the response.
	connectionFailureCount int
	// busyCount counts the responses with status 503.
	busyCount int64
	// hasPeerPrefix is set if an aborted response has left a partial file for apt's own method to resume.
	hasPeerPrefix bool
	// hasReportedStart is set once apt has received "URI Start" for the peer's file.
	hasReportedStart bool
	// release is nil unless the file is a suite's release file that the peer may deliver.
	release *releaseRequest
}

func newDownload(template aptprotocol.Request, acquire child.Message) *download {
	d := &download{Request: template, aptURI: acquire.LookupValue("URI"), acquire: acquire}
	d.SHA256 = strings.ToLower(acquire.LookupValue("Expected-SHA256"))
	var uri string
	if uri, d.marker, d.Path = cutMarker(d.aptURI); d.marker != "" {
		d.acquire = acquire.ReplaceHeader("URI", uri)
	}
	return d
}

func (d *download) uri() string { return d.acquire.LookupValue("URI") }

func (d *download) isAtServer() bool { return d.marker == markerServer || d.marker == markerLastServer }

func (d *download) outputPath() string { return d.acquire.LookupValue("Filename") }

// repositoryURI is empty for a source package.
func (d *download) repositoryURI() string { return d.acquire.LookupValue("Target-Repo-URI") }

func (d *download) usesMirrorList() bool { return strings.HasPrefix(d.repositoryURI(), "mirror") }

func (d *download) hasExpectedHash() bool { return d.acquire.HasExpectedHash() }

// isReleaseFile reports whether apt wants a release file, and the URI has the name of that kind.
func (d *download) isReleaseFile() bool {
	name := path.Base(d.uri())
	return (name == "InRelease" || name == "Release") && d.acquire.IsRequestFor(name)
}

func (d *download) isIndex() bool { return d.acquire.IsIndexRequest() }

// packageSize returns the size that apt expects, or 0 for an index.
func (d *download) packageSize() int64 {
	if d.isIndex() {
		return 0
	}
	size, _ := strconv.ParseInt(d.acquire.LookupValue("Expected-Checksum-FileSize"), 10, 64)
	return size
}

// isMismatch reports whether done, a message of apt's own method, has another hash than apt expects.
func (d *download) isMismatch(done child.Message) bool {
	return slices.ContainsFunc([]string{"SHA256", "SHA512"}, func(algorithm string) bool {
		expected, actual := d.acquire.LookupValue("Expected-"+algorithm), done.LookupValue(algorithm+"-Hash")
		return expected != "" && actual != "" && !strings.EqualFold(expected, actual)
	})
}

// classifyResult returns the event for result, a message of apt's own method.
func (d *download) classifyResult(result child.Message) event {
	switch reason := result.LookupValue("FailReason"); {
	case result.HasStatus(child.StatusRedirect):
		return eventRedirect
	case result.HasStatus(child.StatusDone) && !d.isMismatch(result):
		return eventDelivered
	case result.HasStatus(child.StatusDone) && d.hasPeerPrefix:
		return eventPrefixMismatch
	case result.HasStatus(child.StatusDone), reason == "MaximumSizeExceeded":
		return eventMismatch
	case reason == "HttpError404", reason == "HttpError410":
		return eventMissing
	case reason == "HttpError403":
		return eventForbidden
	default:
		return eventFailed
	}
}

func newFailure(uri, text string) child.Message {
	return child.NewMessage(child.StatusFailure, uri).WithHeader("Message", text)
}
