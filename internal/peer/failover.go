package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/headsource"
	"pkgswarm/internal/transfer/mirror"
)

const (
	// A check waits longer for the first mirror, so that a slow link cannot hide its Date.
	firstMirrorTimeout  = 10 * time.Second
	randomMirrorTimeout = 2 * time.Second
	// randomMirrorCount is the number of mirrors that a check asks besides the first, which is apt's fail-over.
	randomMirrorCount = 2
	// suiteRefusalDuration covers the index requests of one "apt update".
	suiteRefusalDuration = 10 * time.Minute
	maxSuiteCount        = 256
)

// failoverState records when apt must take, or has taken, a suite from a mirror instead of the peer.
type failoverState struct {
	// mirrorChecks is keyed by the path of a Release file.
	mirrorChecks *lru.Cache[string, mirrorCheckResult]
	// refusalTimes is keyed by the directory of a suite whose Release file was refused last.
	refusalTimes *lru.Cache[string, time.Time]
}

type mirrorCheckResult struct {
	// checkTime has no monotonic reading, so that a suspend counts toward its age.
	checkTime  time.Time
	newestDate time.Time
}

func newFailoverState() (state failoverState) {
	// lru.New fails only for a size below 1.
	state.mirrorChecks, _ = lru.New[string, mirrorCheckResult](maxSuiteCount)
	state.refusalTimes, _ = lru.New[string, time.Time](maxSuiteCount)
	return state
}

func (p *peer) recordReleaseResult(releasePath string, err error) {
	if err == nil {
		p.failover.refusalTimes.Remove(path.Dir(releasePath))
	} else if !errors.Is(err, gateway.ErrNotFound) {
		p.failover.refusalTimes.Add(path.Dir(releasePath), time.Now())
	}
}

// checkSuiteNotRefused returns an error for a mutable path of a suite whose Release
// file apt has just taken from a mirror. The peer's version of that path may not
// match it, and apt does not fail over after a hash mismatch.
func (p *peer) checkSuiteNotRefused(archivePath string) error {
	for _, directory := range p.failover.refusalTimes.Keys() {
		refusalTime, _ := p.failover.refusalTimes.Peek(directory)
		isInSuite := directory == "." || strings.HasPrefix(archivePath, directory+"/")
		if isInSuite && time.Since(refusalTime) < suiteRefusalDuration && !debian.IsImmutablePath(archivePath) {
			return fmt.Errorf("the Release file of %s was refused, so its indexes must come from the same mirror",
				directory)
		}
	}
	return nil
}

// checkReleaseDate fetches release, and returns an error if mirrorDate is after its
// Date. The swarm is then frozen, and must not hide the newer archive from apt.
func (p *peer) checkReleaseDate(ctx context.Context, release index.Entry, mirrorDate time.Time) error {
	return p.fetcher.ReadEntry(ctx, release, func(content io.Reader) error {
		header, err := debian.ReadReleaseHeader(content)
		if err == nil && !header.Date.IsZero() && mirrorDate.After(header.Date) {
			return fmt.Errorf("the swarm is behind the mirrors: its Date is %s, and a mirror's is %s",
				header.Date.Format(time.RFC3339), mirrorDate.Format(time.RFC3339))
		}
		return err
	})
}

func (p *peer) isRecent(eventTime time.Time) bool {
	return time.Since(eventTime).Abs() < time.Duration(p.config.MirrorCheckInterval)
}

func (p *peer) isHeadRecent() bool {
	state := p.states.State()
	return state != nil && state.Head != nil && p.isRecent(state.Head.Time)
}

// fetchMirrorDate returns the newest Date of the requested release file on a few mirrors. It
// returns zero without a request if the head is recent, so a publish storm sends none.
func (p *peer) fetchMirrorDate(ctx context.Context, request aptprotocol.Request) time.Time {
	releasePath, mirrorURLs := request.Path, p.states.Roster().Mirrors
	if len(mirrorURLs) == 0 || p.isHeadRecent() {
		return time.Time{}
	}
	if result, isCached := p.failover.mirrorChecks.Get(releasePath); isCached && p.isRecent(result.checkTime) {
		return result.newestDate
	}
	maxTimeout := firstMirrorTimeout
	if request.CanCompare && request.SourceTimeout > 0 {
		// The method waits for the only mirror that apt would use.
		maxTimeout = min(maxTimeout, request.SourceTimeout/2)
	}
	result := mirrorCheckResult{checkTime: time.Now().Round(0)}
	randomDate := make(chan time.Time)
	go func() {
		randomURLs := headsource.SampleItems(mirrorURLs[1:], randomMirrorCount)
		randomDate <- p.fetchNewestDate(ctx, randomURLs, releasePath, min(randomMirrorTimeout, maxTimeout))
	}()
	result.newestDate = p.fetchNewestDate(ctx, mirrorURLs[:1], releasePath, maxTimeout)
	if date := <-randomDate; date.After(result.newestDate) {
		result.newestDate = date
	}
	isShortened := maxTimeout < firstMirrorTimeout && time.Since(result.checkTime) >= maxTimeout
	if ctx.Err() == nil && !isShortened && !result.newestDate.IsZero() {
		p.failover.mirrorChecks.Add(releasePath, result)
	}
	return result.newestDate
}

// fetchNewestDate returns the newest plausible Date that mirrorURLs send within timeout, or zero.
func (p *peer) fetchNewestDate(
	ctx context.Context, mirrorURLs []string, releasePath string, timeout time.Duration,
) (newestDate time.Time) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pool := p.newTemporaryPool(mirrorURLs)
	defer pool.Close()
	pool.FetchPrefix(ctx, mirror.Mirrors, releasePath, debian.ReleaseHeaderSize, func(prefix []byte) {
		header, _ := debian.ReadReleaseHeader(bytes.NewReader(prefix))
		if header.Date.After(newestDate) && time.Until(header.Date) < aptprotocol.MaxFutureDate {
			newestDate = header.Date
		}
	})
	return newestDate
}

// checkPackageServers returns [gateway.ErrNoPackageServer] if the origin does not answer within timeout, and
// the mirrors that do lack the peer's head. It asks no mirror if the origin answers soon, as in a publish storm.
func (p *peer) checkPackageServers(ctx context.Context, timeout time.Duration) error {
	state, roster := p.states.State(), p.states.Roster()
	if timeout == 0 || len(roster.Mirrors) == 0 || p.isOnHold() || p.config.Prefetch == PrefetchAll {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var hasServer, hasLaggingMirror atomic.Bool
	recordServer := func() {
		hasServer.Store(true)
		cancel()
	}
	mirrorDelay, endMirrorDelay := context.WithTimeout(ctx, timeout/2)
	var originQuery sync.WaitGroup
	originQuery.Go(func() {
		defer endMirrorDelay()
		pool := p.newTemporaryPool([]string{roster.OriginURL})
		defer pool.Close()
		pool.FetchPrefix(ctx, mirror.Mirrors, index.StatePath, 1, func([]byte) { recordServer() })
	})
	if <-mirrorDelay.Done(); ctx.Err() == nil {
		pool := p.newTemporaryPool(roster.Mirrors)
		defer pool.Close()
		pool.FetchStates(ctx, func(encodedState []byte) {
			if state.HasHeadOf(encodedState) {
				recordServer()
			} else {
				hasLaggingMirror.Store(true)
			}
		})
	}
	if originQuery.Wait(); hasLaggingMirror.Load() && !hasServer.Load() {
		return gateway.ErrNoPackageServer
	}
	return nil
}
