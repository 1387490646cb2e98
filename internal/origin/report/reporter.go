// Package report watches the trackers and the mirrors for the origin, feeds its [account.Account], and describes the
// swarm to `pkgswarm report`, `mirrors`, `doctor`, the status page and the metrics.
package report

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/origin/account"
	"pkgswarm/internal/origin/publishlog"
	"pkgswarm/internal/replication"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/transfer/mirror"
)

const (
	trackerPollInterval = 3 * time.Second
	// mirrorPollInterval also separates the saves of changes that no receipt waits for.
	mirrorPollInterval = time.Minute
	// firstMirrorPollDelay keeps the polls out of the origin's start.
	firstMirrorPollDelay = 10 * time.Second
	// refreshTimeout limits the time for which a command waits for a silent tracker or mirror.
	refreshTimeout = 5 * time.Second
)

// Origin is the part of the origin's status that a report judges.
type Origin struct {
	IsSynchronized bool
	// HasLostIndex is set instead if a majority has answered with a head whose index no server has.
	HasLostIndex bool
	// SigningKeyErr is set if the origin's key is revoked.
	SigningKeyErr         error
	ConflictingGeneration uint64
	LostFileCount         int
	StoreBytes            int64
	Copies                replication.Status
	// UpstreamFindings is empty unless the origin follows an upstream.
	UpstreamFindings []monitoring.Finding
}

// Config holds the dependencies of a [Reporter].
type Config struct {
	Account *account.Account
	Swarm   *index.Swarm
	States  *index.StateHolder
	Catalog catalog.Reader
	// Identity has the signing key.
	Identity *transport.Identity
	// ListPublishes returns the recent publishes, newest first.
	ListPublishes func() []publishlog.Generation
	ReadOrigin    func() Origin
	// CheckMajority returns nil if a majority of the voters votes.
	CheckMajority func(context.Context) error
	Logger        *slog.Logger
}

// Reporter is safe for concurrent use.
type Reporter struct {
	config     Config
	sourceSalt uint64
	suites     mirror.SuiteCache
	saveLog    rate.Sometimes
	// lastRoundCounts is nil until every tracker has answered or failed in one round of polls.
	lastRoundCounts atomic.Pointer[peerCounts]

	// mutex guards the fields below, and the results in each link.
	mutex sync.Mutex
	links map[index.Tracker]*trackerLink
	// mirrors holds the last observation of each mirror that has been asked.
	mirrors map[string]mirrorObservation
	saveErr error
	// publishes is the last result of Config.ListPublishes, so that the status never waits for the disk.
	publishes []publishlog.Generation
}

// New returns a reporter that has asked no server yet.
func New(config Config) *Reporter {
	return &Reporter{
		config: config, sourceSalt: rand.Uint64(), saveLog: rate.Sometimes{Interval: time.Hour},
		links: map[index.Tracker]*trackerLink{}, mirrors: map[string]mirrorObservation{},
	}
}

// Run polls the servers until ctx is canceled.
func (r *Reporter) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for delay := firstMirrorPollDelay; notify.WaitForDelay(ctx, delay); delay = mirrorPollInterval {
			r.pollMirrors(ctx)
			_ = r.saveAccount() // It records the error.
		}
	})
	for isRunning := true; isRunning; isRunning = notify.WaitForDelay(ctx, trackerPollInterval) {
		r.reloadPublishes()
		roundTime := time.Now()
		for _, link := range r.updateLinks() {
			if link.lock.TryAcquire(1) {
				tasks.Go(func() {
					defer link.lock.Release(1)
					if time.Now().After(link.nextPollTime) {
						r.pollTracker(ctx, link, roundTime)
					}
				})
			}
		}
	}
	tasks.Wait()
	r.mutex.Lock()
	for _, link := range r.links {
		link.closeIfIdle()
	}
	r.mutex.Unlock()
	_ = r.saveAccount()
}

func (r *Reporter) saveAccount() error {
	err := r.config.Account.Save()
	if err != nil {
		r.saveLog.Do(func() { r.config.Logger.Warn("cannot save the account of the swarm", "error", err) })
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.saveErr = err
	return err
}

func (r *Reporter) reloadPublishes() {
	publishes := r.config.ListPublishes()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.publishes = publishes
}

// listPublishes returns the recent publishes, newest first. It begins with the current generation, if there is one.
func (r *Reporter) listPublishes() []publishlog.Generation {
	head, hasHead := r.config.Catalog.Head()
	if !hasHead {
		return nil
	}
	r.mutex.Lock()
	publishes := r.publishes
	r.mutex.Unlock()
	for len(publishes) > 0 && publishes[0].Generation > head.Generation {
		publishes = publishes[1:]
	}
	if len(publishes) == 0 || publishes[0].Generation < head.Generation {
		publishes = append([]publishlog.Generation{{Generation: head.Generation, Time: head.Time}}, publishes...)
	}
	return publishes
}
