// Package exchange moves pieces between the store, sessions and servers as the
// scheduler directs. One goroutine, the event loop, owns the scheduler and never
// waits for the disk or the network. Each session has a reader, which verifies and
// stores pieces, and a writer, which reads them from the store. Workers make server
// requests, commit files and release them. All of them report to the loop with events.
// On a busy node the loop pauses all input between iterations, to save wake-ups.
package exchange

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/mirror"
	"pkgswarm/internal/transfer/ratelimit"
	"pkgswarm/internal/transfer/scheduler"
)

var (
	// ErrUnavailable reports a blob that the mirrors and the origin lack, and for which the tracker knows no holder.
	ErrUnavailable = scheduler.ErrUnavailable
	// ErrUnreachable reports a blob that does not arrive, although a server or a peer may have it.
	ErrUnreachable = scheduler.ErrUnreachable
	// ErrNoOriginSession ends only a fetch with [demand.WithClientMirror]. Other fetches keep waiting for the session.
	ErrNoOriginSession = errors.New("no permitted mirror delivers the file, and the session with the origin fails")
	// ErrStopped reports a call that was interrupted by the end of Run.
	ErrStopped = errors.New("exchange stopped")
)

// Gossip is the signed state that neighbors pass to each other. Its methods are called concurrently.
type Gossip interface {
	// Version returns the encoded version of the local state.
	Version() []byte
	// EncodeNewer returns the parts of the local state that are newer than remoteVersion, or nil.
	EncodeNewer(remoteVersion []byte) []byte
	// Receive verifies and adopts a neighbor's state.
	Receive(encodedState []byte) error
}

// Config holds an exchange's dependencies. The origin needs only ID, Store and Logger.
type Config struct {
	ID     discovery.PeerID
	Store  *store.Store
	Logger *slog.Logger
	// IsOrigin selects the policy of a content server, which sends each piece into the swarm once.
	IsOrigin bool
	// IsMirror is set on an exporting peer and on a replica. Neighbors count its uploads as those of a mirror.
	IsMirror bool
	// HasSite and HasSiteCache are those of [scheduler.Config].
	HasSite, HasSiteCache bool
	// OnFetch, if not nil, is called before a download starts. It must not block.
	OnFetch func()
	Servers *mirror.Pool
	// Announce and Connect must not block.
	Announce          func(discovery.Announce)
	Connect           func(discovery.Contact)
	DialContentServer func(context.Context, index.ContentServer) (*transport.Conn, error)
	// LimitsOriginSession is that of [scheduler.Config].
	LimitsOriginSession bool
	// ResolveKey looks up a blob that a neighbor asks this node to relay.
	ResolveKey func(index.BlobKey) (index.Location, bool)
	// IsRefused, if not nil, selects the stored blobs that no neighbor gets. It may read the disk.
	IsRefused func(index.Blob) bool
	// OnMissing, if not nil, is told of a blob that a neighbor needs and the store lacks. It must not block.
	OnMissing func(index.BlobKey)
	// OnContact, if not nil, is told of each neighbor that accepts connections. It must not block.
	OnContact func(discovery.Contact)
	// Gossip may be nil.
	Gossip Gossip
	// IsStateCurrent, which may be nil, reports whether the node has caught up since its start.
	// Until then, OnCurrentNeighbor receives the state version of each neighbor that has.
	IsStateCurrent    func() bool
	OnCurrentNeighbor func(id discovery.PeerID, isOnLAN bool, version index.StateVersion)
}

// UploadPolicy restricts uploads and relays.
type UploadPolicy = scheduler.UploadPolicy

// MirrorPolicy is the operator's rule for the spare capacity of mirrors.
type MirrorPolicy = scheduler.MirrorPolicy

// Exchange is one node's side of all piece transfers. Its methods are safe for
// concurrent use, also before Run, and only Run and Fetch block.
type Exchange struct {
	// Immutable.
	config    Config
	startTime time.Time
	// wake starts an iteration at once, and frameArrived when the wakeLimiter allows.
	wake, frameArrived chan struct{}
	downloadLimit      *ratelimit.Bucket
	uploadFiles        *fileCache
	// hasherCount is the number of large pieces that are hashed in parallel, in each direction.
	hasherCount int
	// verifierSlots limits the received pieces that workers verify.
	verifierSlots *semaphore.Weighted
	bans          *banList
	// ctx ends with Run. It bounds the goroutines in workers.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	bytesUploaded, bytesFromSessions atomic.Int64
	sessionBytesByServer             mirror.ByteCounts
	// unreadableKeys holds the keys whose offers resume after readRetryDelay.
	unreadableKeys sync.Map
	// cacheMutex makes the test of a cached copy's size and its reservation atomic.
	cacheMutex sync.Mutex

	// Guarded by mutex. Only the event loop modifies downloads.
	mutex          sync.Mutex
	events         []event
	downloads      map[index.BlobKey]*download
	publishedStats Stats

	// Owned by the event loop. now is the scheduler's time.
	now         time.Duration
	spareEvents []event
	wakeLimiter wakeLimiter
	poller      *transport.Poller
	// sessionsWithOutput holds the sessions whose writer the current iteration must wake.
	sessionsWithOutput  []*session
	scheduler           *scheduler.Scheduler
	sessions            map[discovery.PeerID]*session
	contentServers      map[scheduler.ContentServerID]index.ContentServer
	stats               Stats
	gossip              gossipState
	slots               slotTable
	reservations        map[index.BlobKey]*bitset.BitSet
	startingRelays      map[index.BlobKey]bool
	reportedServerBytes int64
	diskCheckAt         time.Duration
	stallCheckAt        time.Duration
	// lookup belongs to the message that the scheduler is handling.
	lookup      *storeLookup
	completions *lru.Cache[index.BlobKey, completion]
}

// New returns an exchange with uploads enabled and no tracker connection.
func New(config Config) *Exchange {
	// Sockets, TLS and the gateway occupy two cores.
	hasherCount := min(maxParallelPieces, max(runtime.GOMAXPROCS(0)-2, 0))
	e := &Exchange{
		config:         config,
		startTime:      time.Now(),
		wake:           make(chan struct{}, 1),
		frameArrived:   make(chan struct{}, 1),
		downloadLimit:  new(ratelimit.Bucket),
		slots:          slotTable{positions: make(map[uint64][]uint64)},
		reservations:   make(map[index.BlobKey]*bitset.BitSet),
		startingRelays: make(map[index.BlobKey]bool),
		hasherCount:    hasherCount,
		verifierSlots:  semaphore.NewWeighted(int64(hasherCount)),
		bans:           newBanList(),
		downloads:      make(map[index.BlobKey]*download),
		sessions:       make(map[discovery.PeerID]*session),
	}
	if config.Servers != nil {
		e.downloadLimit = config.Servers.DownloadLimit()
	}
	e.completions, _ = lru.New[index.BlobKey, completion](maxCompletionCount)
	e.uploadFiles = newFileCache(config.Store, &e.workers)
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	e.scheduler = scheduler.New(scheduler.Config{
		ID: config.ID, Effects: effects{e}, IsOrigin: config.IsOrigin, IsMirror: config.IsMirror,
		HasSite: config.HasSite, HasSiteCache: config.HasSiteCache, LimitsOriginSession: config.LimitsOriginSession,
		InboundLimit: e.downloadLimit.CountAvailableBytes,
		Random:       rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	return e
}

// HandleReply applies a message from the tracker.
func (e *Exchange) HandleReply(reply discovery.Reply) {
	e.postEvent(func() { e.scheduler.HandleReply(reply) })
}

// AddContacts offers contacts that were found without the tracker.
func (e *Exchange) AddContacts(contacts []discovery.Contact) {
	e.HandleReply(discovery.Reply{Contacts: contacts})
}

// SetContentServers replaces the servers that [Config.DialContentServer] is called for. servers must not be empty.
func (e *Exchange) SetContentServers(servers []index.ContentServer) {
	byID := map[scheduler.ContentServerID]index.ContentServer{}
	for _, server := range servers {
		hash := sha256.Sum256(append([]byte(server.SessionURL), server.PublicKey[:]...))
		byID[scheduler.ContentServerID(binary.BigEndian.Uint64(hash[:]))] = server
	}
	e.postEvent(func() {
		e.contentServers = byID
		e.scheduler.SetContentServers(slices.Sorted(maps.Keys(byID)))
	})
}

// SetTrackerConnected reports the state of the tracker connection.
func (e *Exchange) SetTrackerConnected(connected bool) {
	e.postEvent(func() {
		e.gossip.trackerConnected = connected
		e.scheduler.SetTrackerConnected(connected)
	})
}

// Forget stops offering a blob that was removed from the store or withdrawn.
func (e *Exchange) Forget(blob index.Blob) {
	e.postEvent(func() {
		e.uploadFiles.files.Remove(blob.Key)
		e.scheduler.Forget(blob.Key)
	})
}

// Prioritize makes the download of key fetch the piece at pieceIndex next, for a reader that waits for it.
func (e *Exchange) Prioritize(key index.BlobKey, pieceIndex int) {
	e.postEvent(func() { e.scheduler.Prioritize(key, pieceIndex) })
}

// SetUploadPolicy replaces the upload policy.
func (e *Exchange) SetUploadPolicy(policy UploadPolicy) {
	e.postEvent(func() { e.scheduler.SetUploadPolicy(policy) })
}

// SetNetwork is [scheduler.Scheduler.SetNetwork].
func (e *Exchange) SetNetwork(network netip.Prefix, rememberedRate int64) {
	e.postEvent(func() { e.scheduler.SetNetwork(network, rememberedRate) })
}

// SetMirrorPolicy replaces the mirror policy.
func (e *Exchange) SetMirrorPolicy(policy MirrorPolicy) {
	e.postEvent(func() { e.scheduler.SetMirrorPolicy(policy) })
}

// SetMaxDownloadRate limits the content bytes per second from all sessions and servers. Zero removes the limit.
func (e *Exchange) SetMaxDownloadRate(bytesPerSecond int64) { e.downloadLimit.SetRate(bytesPerSecond) }
