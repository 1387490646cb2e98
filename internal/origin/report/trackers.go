package report

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/origin/account"
	"pkgswarm/internal/transfer/trackerclient"
)

const (
	// pollTimeout allows for the largest answer at 1 Mbit/s. A tracker is shown as silent after refreshTimeout.
	pollTimeout = 30 * time.Second
	// failedPollInterval applies to a tracker that has no usage connection, because each poll costs handshakes.
	failedPollInterval = 9 * time.Second
	// maxPublishCount is the number of publishes whose spread is kept.
	maxPublishCount = 8
)

var errSilent = fmt.Errorf("no answer within %v", refreshTimeout)

// Tracker describes one tracker of the roster.
type Tracker struct {
	Address   string `json:"address"`
	Voting    bool   `json:"voting"`
	Reachable bool   `json:"reachable"`
	// RelaysReports is false for a tracker of a release without the usage protocol.
	RelaysReports bool   `json:"relays_reports"`
	PeerCount     int    `json:"peer_count"`
	Error         string `json:"error,omitempty"`
}

// trackerLink is the origin's contact with one tracker.
type trackerLink struct {
	tracker index.Tracker
	// lock is held during a poll, and guards the next two fields. conn may be nil.
	lock         *semaphore.Weighted
	conn         *trackerclient.UsageConnection
	nextPollTime time.Time

	// result is guarded by Reporter.mutex. It is nil before the first poll has ended.
	result *pollResult
}

type pollResult struct {
	err               error
	relaysReports     bool
	peersByGeneration map[uint64]int
	uploads           usage.Histogram
	// roundTime is the start of the round of polls that has produced the result.
	roundTime time.Time
}

// closeIfIdle closes the connection and keeps the lock, so that no poll follows. It returns false during a poll.
func (l *trackerLink) closeIfIdle() bool {
	if !l.lock.TryAcquire(1) {
		return false
	}
	l.closeConnection()
	return true
}

func (l *trackerLink) closeConnection() {
	if l.conn != nil {
		l.conn.Close()
		l.conn = nil
	}
}

// updateLinks returns one link for each tracker of the roster, in its order.
func (r *Reporter) updateLinks() (links []*trackerLink) {
	trackers := r.config.States.Roster().Trackers
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for tracker, link := range r.links {
		if !slices.Contains(trackers, tracker) && link.closeIfIdle() {
			delete(r.links, tracker)
		}
	}
	for _, tracker := range trackers {
		if r.links[tracker] == nil {
			r.links[tracker] = &trackerLink{tracker: tracker, lock: semaphore.NewWeighted(1)}
		}
		links = append(links, r.links[tracker])
	}
	return links
}

// refreshTrackers polls every tracker now.
func (r *Reporter) refreshTrackers(ctx context.Context) {
	ctx, cancel := context.WithTimeoutCause(ctx, refreshTimeout, errSilent)
	defer cancel()
	var polls sync.WaitGroup
	roundTime := time.Now()
	for _, link := range r.updateLinks() {
		polls.Go(func() {
			if link.lock.Acquire(ctx, 1) == nil {
				defer link.lock.Release(1)
				r.pollTracker(ctx, link, roundTime)
			}
		})
	}
	polls.Wait()
}

// pollTracker counts the reports that wait at a tracker. The caller holds link.lock.
func (r *Reporter) pollTracker(ctx context.Context, link *trackerLink, roundTime time.Time) {
	ctx, cancel := context.WithTimeoutCause(ctx, pollTimeout, errSilent)
	defer cancel()
	answer, result := r.fetchAnswer(ctx, link)
	if errors.Is(context.Cause(ctx), context.Canceled) {
		link.closeConnection()
		return
	}
	result.roundTime = roundTime
	r.setResult(link, result)
	r.recordPeers(roundTime)
	if link.nextPollTime = (time.Time{}); link.conn == nil {
		link.nextPollTime = time.Now().Add(failedPollInterval)
	}
	if len(answer.GetReports()) == 0 {
		return
	}
	r.config.Account.AddReports(time.Now(), account.Swarm{
		ServerURLs: r.listServerURLs(), ArchiveBytes: r.config.ReadOrigin().StoreBytes,
		OnlinePeerCount: r.sumPeers().onlineCount,
	}, answer.Reports)
	if r.saveAccount() == nil {
		if _, err := link.conn.SendQuery(ctx, &trackerpb.UsageQuery{IsSaved: true}); err != nil {
			link.closeConnection()
		}
	}
}

func (r *Reporter) listServerURLs() []string {
	roster := r.config.States.Roster()
	return append(roster.ContentServerURLs(), roster.Mirrors...)
}

func (r *Reporter) setResult(link *trackerLink, result *pollResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	link.result = result
}

// fetchAnswer returns no answer for a tracker that fails or lacks the usage protocol. link.conn is then nil.
func (r *Reporter) fetchAnswer(ctx context.Context, link *trackerLink) (*trackerpb.UsageAnswer, *pollResult) {
	markedSilent := make(chan struct{})
	timer := time.AfterFunc(refreshTimeout-time.Second/2, func() {
		defer close(markedSilent)
		r.setResult(link, &pollResult{err: errSilent})
	})
	defer func() {
		if !timer.Stop() {
			<-markedSilent
		}
	}()
	// An established connection may be that of the tracker's previous process.
	for isNew := false; !isNew; link.closeConnection() {
		if isNew = link.conn == nil; isNew {
			if link.conn, _ = trackerclient.DialUsage(ctx, r.config.Identity, link.tracker); link.conn == nil {
				break
			}
		}
		if answer, err := link.conn.SendQuery(ctx, &trackerpb.UsageQuery{SourceSalt: r.sourceSalt}); err == nil {
			return answer, decodeAnswer(answer)
		}
	}
	// Every release answers this protocol, so its error describes the tracker.
	peersByGeneration, err := trackerclient.FetchGenerationCounts(ctx, r.config.Identity, link.tracker)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		err = errSilent
	}
	return nil, &pollResult{err: err, peersByGeneration: peersByGeneration}
}

func decodeAnswer(answer *trackerpb.UsageAnswer) *pollResult {
	result := &pollResult{relaysReports: true, peersByGeneration: map[uint64]int{}}
	for generation, peerCount := range answer.PeersByGeneration {
		result.peersByGeneration[generation] = int(peerCount)
	}
	for bucket, peerCount := range answer.UploadCounts {
		result.uploads.AddSamples(uint32(bucket), uint64(peerCount))
	}
	return result
}

// peerSums combines the last results of all trackers.
type peerSums struct {
	// trackers omits those whose first poll has not ended. isComplete is set if there are none.
	trackers   []Tracker
	isComplete bool
	peerCounts
	// The round times are those of the results of the trackers that relay reports, or zero without one.
	// Other trackers are not polled in every round.
	oldestRoundTime, newestRoundTime time.Time
}

type peerCounts struct {
	onlineCount       int
	peersByGeneration map[uint64]int
	uploads           usage.Histogram
}

// sumPeersOfOneRound returns the counts of the last complete round while the results are from several rounds,
// because those count a peer twice if it has changed its tracker.
func (r *Reporter) sumPeersOfOneRound() peerSums {
	sums := r.sumPeers()
	if counts := r.lastRoundCounts.Load(); counts != nil && sums.oldestRoundTime.Before(sums.newestRoundTime) {
		sums.peerCounts = *counts
	}
	return sums
}

func (r *Reporter) sumPeers() peerSums {
	links := r.updateLinks()
	sums := peerSums{trackers: []Tracker{}, peerCounts: peerCounts{peersByGeneration: map[uint64]int{}}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, link := range links {
		result := link.result
		if result == nil {
			continue
		}
		tracker := Tracker{
			Address: link.tracker.Address, Voting: link.tracker.Voting,
			Reachable: result.err == nil, RelaysReports: result.relaysReports,
		}
		if result.err != nil {
			tracker.Error = result.err.Error()
		}
		for generation, peerCount := range result.peersByGeneration {
			sums.peersByGeneration[generation] += peerCount
			tracker.PeerCount += peerCount
		}
		sums.trackers, sums.onlineCount = append(sums.trackers, tracker), sums.onlineCount+tracker.PeerCount
		sums.uploads.AddHistogram(result.uploads)
		if result.relaysReports && (sums.oldestRoundTime.IsZero() || result.roundTime.Before(sums.oldestRoundTime)) {
			sums.oldestRoundTime = result.roundTime
		}
		if result.relaysReports && result.roundTime.After(sums.newestRoundTime) {
			sums.newestRoundTime = result.roundTime
		}
	}
	sums.isComplete = len(sums.trackers) == len(links)
	return sums
}

// countPeersAt returns the number of online peers that show generation or a later one.
func (s peerSums) countPeersAt(generation uint64) (peerCount int) {
	for shownGeneration, count := range s.peersByGeneration {
		if shownGeneration >= generation {
			peerCount += count
		}
	}
	return peerCount
}

// recordPeers adds the online peers, and the spread of the latest publishes, to the account.
// It waits for the last result of the round, because an earlier one may count peers that have changed their tracker.
func (r *Reporter) recordPeers(roundTime time.Time) {
	sums, now := r.sumPeers(), time.Now()
	hasEarlierResult := !sums.oldestRoundTime.IsZero() && sums.oldestRoundTime.Before(roundTime)
	if !sums.isComplete || hasEarlierResult {
		return
	}
	if r.lastRoundCounts.Store(&sums.peerCounts); sums.onlineCount == 0 {
		return
	}
	r.config.Account.RecordOnlinePeers(now, sums.onlineCount, sums.uploads)
	publishes, ages := r.listPublishes(), map[uint64]time.Duration{}
	for _, publish := range publishes[:min(len(publishes), maxPublishCount)] {
		ages[publish.Generation] = now.Sub(publish.Time)
	}
	r.config.Account.RecordSpreads(ages, func(generation uint64) float64 {
		return float64(sums.countPeersAt(generation)) / float64(sums.onlineCount)
	})
}
