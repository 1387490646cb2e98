package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
)

const (
	minBackoff = 250 * time.Millisecond
	// penaltyDuration is how long a server ranks last after a failure, unless it succeeds.
	penaltyDuration = 2 * time.Minute
	// staleDuration is how long a mirror is assumed to lack a generation.
	staleDuration = 8 * time.Second
)

// maxBackoff is shorter for content servers, because nothing replaces them.
var maxBackoff = [sourceCount]time.Duration{Mirrors: 8 * time.Second, ContentServers: 2 * time.Second}

var errBackoff = errors.New("in backoff after a failure")

// server is one mirror or content server, with its recent history.
type server struct {
	// Immutable.
	source        Source
	configuredURL string
	baseURL       *url.URL

	// Guarded by Pool.mutex.
	window              transferWindow
	isUnreachable       bool      // its last request got no response
	isBusy              bool      // the last failure was a busy status
	slowAt              time.Time // when it last missed the preferred rate
	wasSlow             bool      // in its last complete transfer
	failureCount        int
	retryTime           time.Time // no transfer starts before it
	penaltyEnd          time.Time
	confirmedGeneration uint64 // highest generation of which it delivered a piece
	staleGeneration     uint64 // assumed missing until staleEnd
	staleEnd            time.Time
	retired             retiredHistory
	// synchronizedGeneration is the highest generation whose paths it may be asked for.
	synchronizedGeneration uint64
	// silenceDuration is the time up to silenceCountedAt for which canceled transfers have waited without data.
	silenceDuration  time.Duration
	silenceCountedAt time.Time
	// At most one of stalledAt and deliveredAt is set.
	stalledAt, deliveredAt time.Time
}

func newServer(source Source, serverURL string) (*server, error) {
	baseURL, err := url.Parse(serverURL)
	if err != nil || baseURL.Host == "" || baseURL.Scheme != "http" && baseURL.Scheme != "https" {
		return nil, fmt.Errorf("server URL %q is not an absolute http or https URL", serverURL)
	}
	window := transferWindow{limit: maxServerTransferCount}
	return &server{source: source, configuredURL: serverURL, baseURL: baseURL, window: window}, nil
}

// String returns the base URL without a password.
func (s *server) String() string { return s.baseURL.Redacted() }

func (s *server) formatURL(path string) string {
	fileURL := *s.baseURL
	fileURL.Path = strings.TrimSuffix(fileURL.Path, "/") + "/" + path
	// Like apt, escape "+", which S3 reads as a space.
	fileURL.RawPath = strings.ReplaceAll(fileURL.EscapedPath(), "+", "%2B")
	return fileURL.String()
}

func (p *Pool) listServers(source Source) []*server {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.servers[source])
}

// rankServers orders the servers of source: those without a recent failure first,
// then by load, with a preference for fast ones that have generation. Ties are
// random, which spreads the peers of a swarm over the mirrors.
func (p *Pool) rankServers(source Source, generation uint64) []*server {
	servers, now := p.listServers(source), time.Now()
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	computeCost := func(s *server) int {
		cost := s.window.computeLoad()
		if s.source == Mirrors && s.confirmedGeneration < generation || s.wasSlow {
			cost += maxServerTransferCount / 4
		}
		if now.Before(s.penaltyEnd) {
			cost += 2 * maxTransferCount * maxServerTransferCount
		}
		return cost
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slices.SortStableFunc(
		servers,
		func(left, right *server) int { return cmp.Compare(computeCost(left), computeCost(right)) },
	)
	return servers
}

// checkUsable returns the reason not to send request to target now.
func (p *Pool) checkUsable(target *server, request *Request) error {
	if err := checkScheme(target.baseURL, request.RequiresTLS); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch now := time.Now(); {
	case target.isAssumedToLack(request.selectMissLocation(), now) && p.hasWorkingContentServer(request.RequiresTLS):
		return fmt.Errorf("generation %d: %w", request.Location.Generation, ErrNotFound)
	case now.Before(target.retryTime) && target.isBusy:
		return ErrBusy
	case now.Before(target.retryTime):
		return errBackoff
	case p.isBypassed(target, request):
		return errBypassed
	}
	return nil
}

// isAssumedToLack reports whether a recent miss applies to location. The caller holds Pool.mutex.
func (s *server) isAssumedToLack(location index.Location, now time.Time) bool {
	if usesRetiredHistory(location) {
		return s.retired.isAssumedEmpty(now)
	}
	generation := location.Generation
	return generation == s.staleGeneration && generation > s.confirmedGeneration && now.Before(s.staleEnd)
}

// isConfirmed reports whether a mirror has delivered content of location.Generation or a later one.
// For a retired location, the recent delivery of any retired file counts instead.
func (p *Pool) isConfirmed(location index.Location) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.servers[Mirrors], func(s *server) bool {
		if usesRetiredHistory(location) {
			return s.retired.hasRecentDelivery()
		}
		return s.confirmedGeneration >= location.Generation
	})
}

func (p *Pool) updateServers(update func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update()
}

// hasWorkingContentServer reports whether a content server with a permitted
// scheme has had no recent failure. The caller holds p.mutex.
func (p *Pool) hasWorkingContentServer(requiresTLS bool) bool {
	return slices.ContainsFunc(p.servers[ContentServers], func(s *server) bool {
		return time.Now().After(s.penaltyEnd) && checkScheme(s.baseURL, requiresTLS) == nil
	})
}

// recordSuccess updates the history of target after a transfer whose range is stored.
func (p *Pool) recordSuccess(target *server, result transferResult) {
	// A transfer is slow if it takes over a second, at less than slowTransferRate bytes per second.
	const slowTransferRate = 64 << 10
	p.updateServers(func() {
		target.recordProgress(result.ignoresRange)
		if seconds := time.Since(result.startTime).Seconds(); result.storedBytes > 0 {
			target.stalledAt, target.deliveredAt = time.Time{}, time.Now()
			target.wasSlow = seconds > 1 && float64(result.storedBytes) < seconds*slowTransferRate
		}
	})
}

// forgetMirrorMisses follows a fetch at which every content server has failed. One missing file does not prove
// that a mirror lacks a whole generation, so that assumption holds only while a content server delivers instead.
func (p *Pool) forgetMirrorMisses() {
	p.updateServers(func() {
		for _, mirror := range p.servers[Mirrors] {
			mirror.staleEnd, mirror.stalledAt, mirror.retired.missedAt = time.Time{}, time.Time{}, time.Time{}
		}
	})
}

// recordFailure updates the history of target after a request for location.
func (p *Pool) recordFailure(target *server, location index.Location, err error) {
	if errors.Is(err, errPlainHTTP) || errors.Is(err, errExceedsGrant) {
		return // Other fetches may use the same response.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, generation := time.Now(), location.Generation
	p.updateReachability(target, err)
	if !errors.Is(err, ErrNotFound) && !isFilePending(err) {
		target.penaltyEnd = now.Add(penaltyDuration)
	}
	if target.source == Mirrors && isAbsence(err) && p.hasWorkingContentServer(false) {
		if usesRetiredHistory(location) {
			target.retired.recordMiss(now)
		} else if generation > target.confirmedGeneration &&
			(generation >= target.staleGeneration || now.After(target.staleEnd)) {
			target.staleGeneration, target.staleEnd = generation, now.Add(staleDuration)
		}
	}
	// Concurrent requests that fail together count once.
	if isAbsence(err) || isFilePending(err) || now.Before(target.retryTime) {
		return
	}
	target.failureCount++
	target.isBusy = isBusyStatus(err)
	delay := backoff.Policy{Initial: minBackoff, Max: maxBackoff[target.source]}.ComputeDelay(target.failureCount)
	target.retryTime = now.Add(max(delay, min(readRetryAfter(err), transport.MaxRetryAfter)))
}

// isAbsence reports whether err shows a working server that lacks the content.
func isAbsence(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, errWrongContent) }

// recordProgress ends the backoff of a server that delivered pieces. isDegraded
// ranks it last nevertheless. The caller holds Pool.mutex.
func (s *server) recordProgress(isDegraded bool) {
	s.failureCount = 0
	s.penaltyEnd = time.Time{}
	if isDegraded {
		s.penaltyEnd = time.Now().Add(penaltyDuration)
	}
}
