package aptmethod

import (
	"encoding/json"
	"maps"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"pkgswarm/internal/durable"
)

const (
	// PathPrefix precedes the archive path in the method's requests to the gateway.
	PathPrefix = "/-/apt/"
	// UncompressedHeader marks a response that has the uncompressed form of the requested index.
	UncompressedHeader = "Pkgswarm-Uncompressed"
	// ReasonHeader holds the publisher's reason in a response with status 410.
	ReasonHeader = "Pkgswarm-Withdrawal-Reason"

	minSourceTimeout = 100 * time.Millisecond
	// maxSourceTimeout is below the gateway's stall timeout.
	maxSourceTimeout = time.Minute
	// overridesName is a file in the peer's state directory.
	overridesName = "apt-overrides.json"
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
}

// formatTarget returns the target of the HTTP request.
func (r Request) formatTarget() string {
	query := url.Values{
		"sha256":  {r.SHA256},
		"tls":     {strconv.FormatBool(r.RequiresTLS)},
		"rate":    {strconv.FormatInt(r.MaxRate, 10)},
		"timeout": {r.SourceTimeout.String()},
	}
	return (&url.URL{Path: PathPrefix + r.Path, RawQuery: query.Encode()}).RequestURI()
}

// ParseRequest decodes a target whose path starts with [PathPrefix]. An absent or invalid parameter is zero.
func ParseRequest(target *url.URL) Request {
	query := target.Query()
	request := Request{
		Path:        path.Clean("/" + strings.TrimPrefix(target.Path, PathPrefix))[1:],
		SHA256:      query.Get("sha256"),
		RequiresTLS: query.Get("tls") == "true",
	}
	if rate, err := strconv.ParseInt(query.Get("rate"), 10, 64); err == nil && rate > 0 {
		request.MaxRate = rate
	}
	if timeout, err := time.ParseDuration(query.Get("timeout")); err == nil && timeout > 0 {
		request.SourceTimeout = min(max(timeout, minSourceTimeout), maxSourceTimeout)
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

// Overrides holds the cases in which apt must not do what it would without pkgswarm.
// The peer keeps a copy on disk, so that they also apply while it does not answer.
type Overrides struct {
	IsOnHold bool `json:"on_hold,omitempty"`
	// Withdrawals maps the hexadecimal SHA-256 hash of each withdrawn file to the publisher's reason.
	Withdrawals map[string]string `json:"withdrawals,omitempty"`
}

// ReadOverrides returns the overrides saved in stateDirectory, or none if they are unreadable.
func ReadOverrides(stateDirectory string) (overrides Overrides) {
	content, err := os.ReadFile(filepath.Join(stateDirectory, overridesName))
	if err != nil || json.Unmarshal(content, &overrides) != nil {
		return Overrides{}
	}
	return overrides
}

// Save durably replaces the overrides in stateDirectory, unless they equal o.
func (o Overrides) Save(stateDirectory string) error {
	saved := ReadOverrides(stateDirectory)
	if saved.IsOnHold == o.IsOnHold && maps.Equal(saved.Withdrawals, o.Withdrawals) {
		return nil
	}
	content, err := json.Marshal(o)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(stateDirectory, overridesName), content, 0o644)
}
