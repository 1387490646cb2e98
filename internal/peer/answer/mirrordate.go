package answer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/headsource"
	"pkgswarm/internal/transfer/demand"
)

const (
	// A check waits longer for the first mirror, so that a slow link cannot hide its Date.
	firstMirrorTimeout  = 10 * time.Second
	randomMirrorTimeout = 2 * time.Second
	// randomMirrorCount is the number of mirrors that a check asks besides the first, which is apt's fail-over.
	randomMirrorCount = 2
)

type mirrorCheckResult struct {
	// checkTime has no monotonic reading, so that a suspend counts toward its age.
	checkTime  time.Time
	newestDate time.Time
}

// checkReleaseDate fetches release, and returns an error if mirrorDate is after its
// Date. The swarm is then frozen, and must not hide the newer archive from apt.
func (a *Archive) checkReleaseDate(ctx context.Context, release index.Entry, mirrorDate time.Time) error {
	return a.Fetcher.ReadEntry(ctx, release, func(content io.Reader) error {
		header, err := debian.ReadReleaseHeader(content)
		if err == nil && !header.Date.IsZero() && mirrorDate.After(header.Date) {
			return fmt.Errorf("the swarm is behind the mirrors: its Date is %s, and a mirror's is %s",
				header.Date.Format(time.RFC3339), mirrorDate.Format(time.RFC3339))
		}
		return err
	})
}

func (a *Archive) isRecent(eventTime time.Time) bool {
	return time.Since(eventTime).Abs() < a.MirrorCheckInterval
}

func (a *Archive) isHeadRecent() bool {
	state := a.States.State()
	return state != nil && state.Head != nil && a.isRecent(state.Head.Time)
}

// fetchMirrorDate returns the newest Date of the requested release file on a few mirrors. It
// returns zero without a request if the head is recent, so a publish storm sends none.
func (a *Archive) fetchMirrorDate(ctx context.Context, request aptprotocol.Request) time.Time {
	releasePath, mirrorURLs := request.Path, a.States.Roster().Mirrors
	if len(mirrorURLs) == 0 || a.isHeadRecent() {
		return time.Time{}
	}
	if result, isCached := a.mirrorChecks.Get(releasePath); isCached && a.isRecent(result.checkTime) {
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
		randomDate <- a.fetchNewestDate(ctx, randomURLs, releasePath, min(randomMirrorTimeout, maxTimeout))
	}()
	result.newestDate = a.fetchNewestDate(ctx, mirrorURLs[:1], releasePath, maxTimeout)
	if date := <-randomDate; date.After(result.newestDate) {
		result.newestDate = date
	}
	isShortened := maxTimeout < firstMirrorTimeout && time.Since(result.checkTime) >= maxTimeout
	if ctx.Err() == nil && !isShortened && !result.newestDate.IsZero() {
		a.mirrorChecks.Add(releasePath, result)
	}
	return result.newestDate
}

// fetchNewestDate returns the newest plausible Date that mirrorURLs send within timeout, or zero.
func (a *Archive) fetchNewestDate(
	ctx context.Context, mirrorURLs []string, releasePath string, timeout time.Duration,
) (newestDate time.Time) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pool := a.NewTemporaryPool(mirrorURLs)
	defer pool.Close()
	pool.FetchPrefix(ctx, releasePath, debian.ReleaseHeaderSize, demand.RequiresTLS(ctx), func(prefix []byte) {
		header, _ := debian.ReadReleaseHeader(bytes.NewReader(prefix))
		if header.Date.After(newestDate) && time.Until(header.Date) < aptprotocol.MaxFutureDate {
			newestDate = header.Date
		}
	})
	return newestDate
}
