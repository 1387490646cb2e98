// Package exchange moves pieces between the store, sessions and servers as the
// scheduler directs. One event loop owns the scheduler. The loop is a mutex, not a
// goroutine: whoever has events runs one iteration and then sends the output. That is
// mostly the polling goroutine, which reads all sessions, so that a batch of frames
// wakes only one thread. Hashing and piece reads happen outside the mutex, and disk
// writes on other goroutines. A session has a goroutine of its own only while it has a
// backlog or a message that must wait.
package exchange

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/mirror"
	"pkgswarm/internal/transfer/scheduler"
)

var (
	// ErrUnavailable reports a blob that no peer, mirror or origin delivers.
	ErrUnavailable = scheduler.ErrUnavailable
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

// Config holds an exchange's dependencies. A seed needs only ID, Store and Logger.
type Config struct {
	ID     discovery.PeerID
	Store  *store.Store
	Logger *slog.Logger
	// Seed selects the origin's policy, which sends each piece into the swarm once.
	Seed    bool
	Servers *mirror.Pool
	// Announce and Connect must not block.
	Announce   func(discovery.Announce)
	Connect    func(discovery.Contact)
	DialOrigin func(context.Context) (*transport.Conn, error)
	// ResolveKey looks up a blob that a neighbor asks this node to relay.
	ResolveKey func(index.BlobKey) (index.Location, bool)
	// OnMissing, if not nil, is told of a blob that a neighbor needs and the store lacks. It must not block.
	OnMissing func(index.BlobKey)
	// OnContact, if not nil, is told of each neighbor that accepts connections. It must not block.
	OnContact func(discovery.Contact)
	// Gossip may be nil.
	Gossip Gossip
}

// UploadPolicy restricts uploads and relays.
type UploadPolicy = scheduler.UploadPolicy

// Stats holds an exchange's counters since its start and its current sizes.
type Stats struct {
	BytesFromPeers   int64
	BytesFromMirrors int64
	BytesFromOrigin  int64
	BytesUploaded    int64
	// BytesRelayed were received only to be forwarded.
	BytesRelayed int64
	// BytesDuplicate were received when they were no longer needed.
	BytesDuplicate int64
	NeighborCount  int
	BannedCount    int
	DownloadCount  int
	RemainingBytes int64
}

// Exchange is one node's side of all piece transfers. Its methods are safe for
// concurrent use, also before Run, and only Run and Fetch block.
type Exchange struct {
	// Immutable.
	config        Config
	startTime     time.Time
	wake          chan struct{}
	downloadSlots chan struct{}
	uploadFiles   *fileCache
	bans          *banList
	// ctx ends with Run. It bounds the goroutines in workers.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	bytesUploaded atomic.Int64

	// Guarded by mutex. Only the event loop modifies downloads.
	mutex          sync.Mutex
	events         []func()
	downloads      map[index.BlobKey]*download
	publishedStats Stats

	// Owned by the event loop, which is the goroutine that holds loopMutex.
	loopMutex sync.Mutex
	poller    *transport.Poller[*session]
	// now is the scheduler's time, and advanceAt the time at which it must run without an event.
	now, advanceAt time.Duration
	// pollAt, if not zero, ends the pause that the wake limit imposes on polls and on advanceAt.
	pollAt         time.Duration
	timerExpiresAt time.Duration
	// claimedSessions have output that the current iteration must start to write.
	claimedSessions []*session
	scheduler       *scheduler.Scheduler
	sessions        map[discovery.PeerID]*session
	stats           Stats
	gossip          gossipState
}

// New returns an exchange with uploads enabled and no tracker connection.
func New(config Config) *Exchange {
	e := &Exchange{
		config:        config,
		startTime:     time.Now(),
		wake:          make(chan struct{}, 1),
		downloadSlots: make(chan struct{}, scheduler.MaxDownloads),
		bans:          newBanList(),
		downloads:     make(map[index.BlobKey]*download),
		sessions:      make(map[discovery.PeerID]*session),
	}
	e.uploadFiles = newFileCache(config.Store, &e.workers)
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	e.scheduler = scheduler.New(scheduler.Config{
		ID: config.ID, Effects: effects{e}, Seed: config.Seed,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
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

// AddComplete offers a blob that was stored without Fetch.
func (e *Exchange) AddComplete(blob index.Blob) {
	e.postEvent(func() { e.scheduler.AddComplete(blob) })
}

// Prioritize makes the download of key fetch its first missing pieces next, for a reader that would otherwise time out.
func (e *Exchange) Prioritize(key index.BlobKey) {
	e.postEvent(func() { e.scheduler.Prioritize(key) })
}

// SetUploadPolicy replaces the upload policy.
func (e *Exchange) SetUploadPolicy(policy UploadPolicy) {
	e.postEvent(func() { e.scheduler.SetUploadPolicy(policy) })
}

func (e *Exchange) publishStats() {
	e.stats.NeighborCount = e.scheduler.NeighborCount()
	e.stats.RemainingBytes = e.scheduler.RemainingBytes()
	e.stats.DownloadCount = len(e.downloads)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.publishedStats = e.stats
}

// Stats returns the current counters, including the bytes fetched from servers.
func (e *Exchange) Stats() Stats {
	e.mutex.Lock()
	stats := e.publishedStats
	e.mutex.Unlock()
	stats.BytesUploaded = e.bytesUploaded.Load()
	stats.BannedCount = e.bans.countBanned()
	if e.config.Servers != nil {
		stats.BytesFromMirrors += e.config.Servers.BytesReceived(mirror.Mirrors)
		stats.BytesFromOrigin += e.config.Servers.BytesReceived(mirror.Origin)
	}
	return stats
}
