package connectivity

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/network/transport"
)

// The site cache is dialed again after siteCacheRetryInterval during a download, and after
// minSiteCacheDialInterval for a new one. An idle peer repeats a failed dial after idleSiteCacheRetryInterval.
const (
	siteCacheRetryInterval     = time.Second
	idleSiteCacheRetryInterval = 30 * time.Second
	minSiteCacheDialInterval   = 50 * time.Millisecond
)

// SiteCache keeps a session with the site's cache while the peer downloads. Idle sessions may close, so
// that a cache serves more machines than it has sessions. Set the exported fields before Run.
type SiteCache struct {
	// Address is the cache's HOST:PORT.
	Address  string
	Endpoint *transport.Endpoint
	Logger   *slog.Logger
	// IsNeeded reports whether the peer has a download, and IsAllowed whether it may use other peers.
	IsNeeded, IsAllowed func() bool
	OnContact           func(discovery.Contact)

	requests  notify.Broadcast
	lastError atomic.Pointer[string]
}

// RequestSession dials the cache unless it has a session. It does not block.
func (c *SiteCache) RequestSession() { c.requests.NotifyAll() }

// LastError returns why the last dial failed, or the empty string.
func (c *SiteCache) LastError() string {
	if text := c.lastError.Load(); text != nil {
		return *text
	}
	return ""
}

// Run dials the cache at once, and then on demand until ctx is canceled. It returns at once without an Address.
func (c *SiteCache) Run(ctx context.Context) {
	var cacheID discovery.PeerID
	// The cache may have the same settings as the other machines.
	for c.Address != "" && cacheID != c.Endpoint.ID() && ctx.Err() == nil {
		requested := c.requests.Changed()
		if c.IsAllowed() && !c.Endpoint.HasSession(cacheID) {
			cacheID = c.connectCache(ctx)
		}
		var retry <-chan time.Time
		if notify.WaitForDelay(ctx, minSiteCacheDialInterval) && c.IsNeeded() {
			retry = time.After(siteCacheRetryInterval)
		} else if c.LastError() != "" {
			retry = time.After(idleSiteCacheRetryInterval)
		}
		select {
		case <-ctx.Done():
		case <-requested:
		case <-retry:
		}
	}
}

// connectCache returns the cache's ID, or zero after a failure.
func (c *SiteCache) connectCache(ctx context.Context) discovery.PeerID {
	contact, err := c.Endpoint.FindSiteCache(ctx, c.Address)
	if err != nil {
		if c.lastError.Swap(new(err.Error())) == nil && ctx.Err() == nil {
			c.Logger.Warn("cannot reach the site cache", "address", c.Address, "error", err)
		}
		return 0
	}
	if c.lastError.Swap(nil) != nil {
		c.Logger.Info("the site cache answers again", "address", c.Address)
	}
	c.OnContact(contact)
	return contact.ID
}
