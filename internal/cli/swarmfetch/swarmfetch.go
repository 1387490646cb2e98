// Package swarmfetch gets a swarm file from its origin, for "pkgswarm join".
package swarmfetch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/format/index"
)

const (
	requestTimeout   = 30 * time.Second
	maxRedirectCount = 10
	maxSwarmFileSize = 1 << 20
)

var errNotFound = errors.New("HTTP status 404")

// FetchSwarm returns the swarm of the origin at originURL, with the servers of its signed roster. Those of the swarm
// file may be outdated, and the root key does not authenticate them. expectedKey may be nil.
// The state that has that roster is nil only for an https URL.
func FetchSwarm(
	ctx context.Context, originURL *url.URL, expectedKey *index.PublicKey,
) (*index.Swarm, *index.SignedState, error) {
	content, err := fetchFile(ctx, originURL.JoinPath(index.SwarmPath), maxSwarmFileSize)
	if errors.Is(err, errNotFound) {
		return nil, nil, fmt.Errorf("%w; expected the URL of the swarm's origin, not of a mirror", err)
	} else if err != nil {
		return nil, nil, err
	}
	swarm, err := index.ParseSwarm(config.DecodeText(content))
	if err != nil {
		return nil, nil, fmt.Errorf("%s of %s: %w", index.SwarmPath, originURL, err)
	}
	if expectedKey != nil && swarm.RootKey != *expectedKey {
		return nil, nil, fmt.Errorf("root key of %s: expected %s, actual %s", originURL, *expectedKey, swarm.RootKey)
	}
	content, err = fetchFile(ctx, originURL.JoinPath(index.StatePath), index.MaxStateSize)
	if errors.Is(err, errNotFound) && originURL.Scheme == "https" {
		return swarm, nil, nil // A web server has only the swarm file, which TLS authenticates.
	} else if err != nil {
		return nil, nil, err
	}
	state, err := swarm.VerifyState(content)
	if err != nil {
		return nil, nil, fmt.Errorf("%s of %s does not match its swarm file: %w", index.StatePath, originURL, err)
	}
	setServers(swarm, state.Roster.Roster)
	return swarm, state, nil
}

func setServers(swarm *index.Swarm, signed index.Roster) {
	swarm.Roster = index.Roster{
		Sequence:  swarm.Roster.Sequence, // It encodes the swarm's creation time.
		OriginURL: signed.OriginURL, Mirrors: signed.Mirrors, Trackers: signed.Trackers,
		RolloutPercent: signed.RolloutPercent,
	}
}

func fetchFile(ctx context.Context, fileURL *url.URL, maxSize int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fileURL.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Timeout: requestTimeout, CheckRedirect: checkRedirect}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("%s: %w", fileURL, errNotFound)
	} else if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: HTTP status %d", fileURL, response.StatusCode)
	}
	content, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxSize))
	if err != nil {
		return nil, fmt.Errorf("%s: read at most %d bytes: %w", fileURL, maxSize, err)
	}
	return content, nil
}

func checkRedirect(request *http.Request, previous []*http.Request) error {
	if request.URL.Scheme != "https" {
		return errors.New("a redirect to http is refused")
	}
	if len(previous) >= maxRedirectCount {
		return fmt.Errorf("more than %d redirects", maxRedirectCount)
	}
	return nil
}
