// Package mirror fetches blobs from untrusted static HTTP servers: the mirrors, and the
// content servers (the origin and its replicas).
// Every byte is verified by the store before it is kept.
// docs/internals/storage.md describes server selection, timeouts and backoff.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/transfer/ratelimit"
)

const (
	defaultStallTimeout = 10 * time.Second
	// maxTransferCount limits the concurrent transfers from each source, and maxServerTransferCount from each server.
	maxTransferCount       = 48
	maxServerTransferCount = 16
)

// Source selects a group of servers.
type Source int

const (
	// Mirrors are the static copies of the archive.
	Mirrors Source = iota
	// ContentServers are the origin and its replicas. Each has every retained blob at its object path.
	ContentServers
	sourceCount
)

// Options configures a Pool. The zero value is valid.
type Options struct {
	// StallTimeout limits the wait for response headers, and for each further
	// 16 KiB of a body. The default is 10 s.
	StallTimeout time.Duration
	// Logger defaults to [slog.Default].
	Logger *slog.Logger
	// OnMirrorReachability, unless it is nil, gets true when a mirror delivers verified content or ends
	// an outage with 404, and false when a fetch fails while no mirror responds. It must not block or call the Pool.
	OnMirrorReachability func(isReachable bool)
	// ListSuites returns the archive's suites, the newest first. A mirror is asked for a package
	// or an index only once it has synchronized that file. If ListSuites is nil, it is asked at once.
	ListSuites func() []Suite
	// ProbesLaggingMirrors sends the probe with a query to a mirror whose release file precedes the requested file,
	// instead of omitting that mirror. It is for a restore, in which that mirror may have the only copy.
	ProbesLaggingMirrors bool
}

// Pool is an HTTP client for the mirrors and the content servers. It is safe for concurrent use.
type Pool struct {
	// Immutable.
	options Options
	client  *client
	// A fetch holds one of the transferSlots of its source.
	transferSlots [sourceCount]*semaphore.Weighted

	receivedBytes [sourceCount]atomic.Int64
	bytesByServer ByteCounts
	spareBytes    atomic.Int64
	downloadLimit ratelimit.Bucket

	generationLocks keyedLock[uint64] // held while probing the mirrors for a generation
	// pieceHashesLocks are held while fetching the piece hash list of a blob, or the whole blob if no server has the
	// list. Each source has its own, so that a slow mirror does not block the content servers.
	pieceHashesLocks [sourceCount]keyedLock[index.Hash]
	wholeFileLocks   keyedLock[index.Hash] // held while reading from a server that ignores Range
	unverifiedBytes  sync.Map              // index.Hash to *byteCounter

	// mutex guards the fields below and the mutable fields of every server.
	mutex       sync.Mutex
	servers     [sourceCount][]*server
	mirrorRates map[string]int64
}

// NewPool returns a pool without servers. It uses the proxy named by the environment.
func NewPool(options Options) *Pool {
	return newPool(options, classifyServerAddress, http.ProxyFromEnvironment)
}

func newPool(
	options Options,
	classify func(netip.Addr) transport.Scope,
	selectProxy func(*http.Request) (*url.URL, error),
) *Pool {
	options.StallTimeout = cmp.Or(options.StallTimeout, defaultStallTimeout)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	pool := &Pool{options: options, client: newClient(options.StallTimeout, classify, selectProxy)}
	for source := range pool.transferSlots {
		pool.transferSlots[source] = semaphore.NewWeighted(maxTransferCount)
	}
	return pool
}

// Close closes the idle connections. Transfers end through their contexts.
func (p *Pool) Close() { p.client.closeIdleConnections() }

// DownloadLimit returns the bucket that limits the rate of blob content.
func (p *Pool) DownloadLimit() *ratelimit.Bucket { return &p.downloadLimit }

// ResetConnections closes the idle connections. Each request that has a broken connection, or none yet, fails as if
// it had stalled.
func (p *Pool) ResetConnections(isBroken func(net.Conn) bool) { p.client.resetConnections(isBroken) }

// SetServers replaces the server list. A server that stays keeps its history.
// An invalid URL is logged and skipped.
func (p *Pool) SetServers(mirrorURLs, contentServerURLs []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for source, serverURLs := range [sourceCount][]string{Mirrors: mirrorURLs, ContentServers: contentServerURLs} {
		var servers []*server
		for _, serverURL := range slices.Compact(slices.Sorted(slices.Values(serverURLs))) {
			serverIndex := slices.IndexFunc(p.servers[source], func(s *server) bool {
				return s.configuredURL == serverURL
			})
			if serverIndex >= 0 {
				servers = append(servers, p.servers[source][serverIndex])
			} else if added, err := newServer(Source(source), serverURL); err == nil {
				servers = append(servers, added)
			} else {
				p.options.Logger.Warn("skipping a server", "error", err)
			}
		}
		p.servers[source] = servers
	}
}

// BytesReceived returns the bytes of blob content received from source, including
// bytes that failed verification. States and piece hash lists are not counted.
func (p *Pool) BytesReceived(source Source) int64 { return p.receivedBytes[source].Load() }

// SpareBytesReceived returns the part of the mirrors' bytes that requests with UsesSpareCapacity received.
func (p *Pool) SpareBytesReceived() int64 { return p.spareBytes.Load() }

// FetchPrefix is like [Pool.FetchStates] for the first length bytes of path on every mirror.
// requiresTLS restricts the requests, redirects included, to https URLs.
func (p *Pool) FetchPrefix(
	ctx context.Context,
	path string,
	length int64,
	requiresTLS bool,
	onContent func(prefix []byte),
) {
	// A mirror may not have path yet, so the URL differs from apt's. It changes
	// each minute, because a cache that is purged of apt's URL keeps this one.
	minute := uint64(time.Now().Unix() / 60)
	p.fetchFromEach(p.listServers(Mirrors), onContent, func(target *server) ([]byte, error) {
		request := newPrefixRequest(formatDistinctURL(target.formatURL(path), minute), length, p.options.StallTimeout)
		request.requiresTLS = requiresTLS
		return p.client.fetchBody(ctx, request, length)
	})
}

// IsAbsentEverywhere reports whether every mirror says that it has no file at path.
func (p *Pool) IsAbsentEverywhere(ctx context.Context, path string) bool {
	return !slices.ContainsFunc(p.listServers(Mirrors), func(target *server) bool {
		_, err := p.client.fetchBody(ctx, newPrefixRequest(target.formatURL(path), 1, p.options.StallTimeout), 1)
		return !errors.Is(err, ErrNotFound) || errors.Is(err, errForbidden)
	})
}

func (p *Pool) fetchFromEach(servers []*server, onContent func([]byte), fetchFrom func(*server) ([]byte, error)) {
	var requests sync.WaitGroup
	var callbackMutex sync.Mutex
	for _, target := range servers {
		requests.Go(func() {
			content, err := fetchFrom(target)
			if err != nil {
				p.options.Logger.Debug("request failed", "server", target, "error", err)
				return
			}
			callbackMutex.Lock()
			defer callbackMutex.Unlock()
			onContent(content)
		})
	}
	requests.Wait()
}
