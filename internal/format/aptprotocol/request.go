// Package aptprotocol defines what the peer and apt's method exchange: requests, response headers and saved files.
package aptprotocol

import (
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"pkgswarm/internal/format/plainlist"
)

const (
	// PathPrefix precedes the archive path in the method's requests to the gateway.
	PathPrefix = "/-/apt/"
	// UncompressedHeader marks a response that has the uncompressed form of the requested index.
	UncompressedHeader = "Pkgswarm-Uncompressed"
	// PlainHeader marks a response that has the plain form of the requested package.
	PlainHeader = "Pkgswarm-Plain"
	// ReasonHeader holds the publisher's reason in a response with status 410.
	ReasonHeader = "Pkgswarm-Withdrawal-Reason"
	// HoldHeader marks a response of a peer that is on hold.
	HoldHeader = "Pkgswarm-On-Hold"
	// CompareHeader marks a release file that is valid only if apt's mirror has none with a later Date.
	CompareHeader = "Pkgswarm-Compare"
	// DetachedSignatureHeader holds, in base64, the Release.gpg file that belongs to a Release file.
	DetachedSignatureHeader = "Pkgswarm-Release-Signature"
	// DetachedSuiteHeader marks a 404 for the InRelease file of a suite whose Release file the swarm has.
	DetachedSuiteHeader = "Pkgswarm-Detached-Suite"
	// UnconfirmedHeader marks a 404 from a generation that may not be the newest.
	UnconfirmedHeader = "Pkgswarm-Unconfirmed"
	// CutOffHeader marks a 503 of a peer that reaches no server.
	CutOffHeader = "Pkgswarm-Cut-Off"
	// InterruptedHeader accompanies CutOffHeader if the peer had a source earlier during the request.
	InterruptedHeader = "Pkgswarm-Interrupted"
	// ProgressHeader holds, in an interim response with status 102, the finished bytes of a package's rebuild.
	ProgressHeader = "Pkgswarm-Progress"
	// OverridesPath is where the gateway answers with its [Overrides].
	OverridesPath = "/-/apt-overrides.json"
	// ConfirmParameter makes the peer learn the withdrawals that it may have missed before it answers OverridesPath.
	ConfirmParameter = "confirm"

	// MaxFutureDate bounds the Date of a mirror's release file. apt would reject a later one.
	MaxFutureDate = time.Hour
	// SourceTimeoutDivisor derives [Request.SourceTimeout] from the peer timeout: 0.8 s from the default of 4 s.
	SourceTimeoutDivisor = 5

	// maxPlainSize is that of two members with the largest size that an ar header can state.
	maxPlainSize = 2e10

	minSourceTimeout = 100 * time.Millisecond
	// maxSourceTimeout is below the gateway's stall timeout.
	maxSourceTimeout = time.Minute
)

// Request is what the method asks of the peer. docs/reference/gateway.md lists the responses.
type Request struct {
	// Path is decoded, clean and relative to the archive's root.
	Path string
	// SHA256 is the hexadecimal hash that apt expects. It is empty for a release file.
	SHA256 string
	// RequiresTLS forbids clear-text requests for the file.
	RequiresTLS bool
	// MaxRate is apt's Dl-Limit in bytes per second, or 0.
	MaxRate int64
	// SourceTimeout is the time within which a peer without sources refuses the file, or 0 for no limit.
	SourceTimeout time.Duration
	// RequiredSpace is the free disk space in bytes without which the peer must not store the file.
	RequiredSpace int64
	// CanCompare is set if the method acts on [CompareHeader].
	CanCompare bool
	// AcceptsProgress is set if the method reads interim responses with [ProgressHeader].
	AcceptsProgress bool
	// Plain, unless it is zero, is the form that the method accepts instead of the package with SHA256.
	Plain plainlist.Form
}

// FormatTarget returns the target of the HTTP request.
func (r Request) FormatTarget() string {
	query := url.Values{
		"sha256":   {r.SHA256},
		"tls":      {strconv.FormatBool(r.RequiresTLS)},
		"rate":     {strconv.FormatInt(r.MaxRate, 10)},
		"timeout":  {r.SourceTimeout.String()},
		"space":    {strconv.FormatInt(r.RequiredSpace, 10)},
		"compare":  {strconv.FormatBool(r.CanCompare)},
		"progress": {strconv.FormatBool(r.AcceptsProgress)},
	}
	if r.Plain.Size > 0 {
		query.Set("plain-sha256", r.Plain.SHA256.String())
		query.Set("plain-size", strconv.FormatInt(r.Plain.Size, 10))
	}
	return (&url.URL{Path: PathPrefix + r.Path, RawQuery: query.Encode()}).RequestURI()
}

// ParseRequest decodes a target whose path starts with [PathPrefix]. An absent or invalid parameter is zero.
func ParseRequest(target *url.URL) Request {
	query := target.Query()
	request := Request{
		Path:            path.Clean("/" + strings.TrimPrefix(target.Path, PathPrefix))[1:],
		SHA256:          query.Get("sha256"),
		RequiresTLS:     query.Get("tls") == "true",
		CanCompare:      query.Get("compare") == "true",
		AcceptsProgress: query.Get("progress") == "true",
	}
	request.RequiredSpace, _ = strconv.ParseInt(query.Get("space"), 10, 64)
	if rate, err := strconv.ParseInt(query.Get("rate"), 10, 64); err == nil && rate > 0 {
		request.MaxRate = rate
	}
	if timeout, err := time.ParseDuration(query.Get("timeout")); err == nil && timeout > 0 {
		request.SourceTimeout = min(max(timeout, minSourceTimeout), maxSourceTimeout)
	}
	var plain plainlist.Form
	plain.Size, _ = strconv.ParseInt(query.Get("plain-size"), 10, 64)
	if plain.Size > 0 && plain.Size <= maxPlainSize &&
		plain.SHA256.UnmarshalText([]byte(query.Get("plain-sha256"))) == nil {
		request.Plain = plain
	}
	return request
}

// WithdrawnError reports that the publisher has withdrawn a file.
type WithdrawnError struct {
	// Reason may be empty.
	Reason string
}

func (e WithdrawnError) Error() string {
	return strings.TrimSuffix("the publisher has withdrawn this file: "+e.Reason, ": ")
}
