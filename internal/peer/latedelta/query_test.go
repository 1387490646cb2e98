package latedelta

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/demand"
)

const massRebuildSize = 2000

// queryRecord describes the queries as a tracker reads them.
type queryRecord struct {
	// lastIDs are those of the last query.
	lastIDs []index.DeltaID
	// maxQueueTime is the longest wait of a query for half of the tracker's token bucket.
	maxQueueTime time.Duration
}

func (f *fixture) recordQueries() *queryRecord {
	record, sendQuery := &queryRecord{}, f.config.SendQuery
	limiter := rate.NewLimiter(trackerwire.TokenRate/2, trackerwire.TokenBurst/2)
	f.config.SendQuery = func(ids []index.DeltaID, serial uint64) (isConnected bool) {
		reservation := limiter.ReserveN(time.Now(), trackerwire.MessageCost+trackerwire.RequestCost*len(ids))
		record.lastIDs, record.maxQueueTime = ids, max(record.maxQueueTime, reservation.Delay())
		return sendQuery(ids, serial)
	}
	return record
}

// buildDelta plays a build at the origin. The tracker sends the result if the last query named entry.
func (f *fixture) buildDelta(record *queryRecord, entry index.Entry) {
	id := index.DeriveDeltaID(entry.Path)
	f.mutex.Lock() // SendQuery runs with mutex held.
	f.addResult(f.key, entry)
	document, isSubscribed := f.documents[id], slices.Contains(record.lastIDs, id)
	f.mutex.Unlock()
	if isSubscribed {
		f.HandleResults([][]byte{document}, 0)
	}
}

func generateEntries(prefix string, entryCount int) []index.Entry {
	entries := make([]index.Entry, entryCount)
	for entryIndex := range entries {
		entries[entryIndex].Path = fmt.Sprint(prefix, entryIndex)
	}
	return entries
}

// startPrefetch waits for the results of entries as a prefetch does. The returned function ends that.
func (f *fixture) startPrefetch(ctx context.Context, entries []index.Entry) (stopPrefetch func()) {
	ctx, cancel := context.WithCancel(ctx)
	var prefetch sync.WaitGroup
	f.FetchResults(ctx, entries)
	prefetch.Go(func() {
		for pending := slices.Clone(entries); len(pending) > 0 && ctx.Err() == nil; {
			f.WaitForAny(ctx, pending)
			pending = slices.DeleteFunc(pending, f.isResolved)
		}
	})
	return func() {
		cancel()
		prefetch.Wait()
	}
}

func (f *fixture) isResolved(entry index.Entry) bool {
	_, isKnown := f.Resolve(entry)
	return isKnown
}

func TestMassUpgradeLeavesHalfOfTheTrackersTokensToRequests(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f, entries := newFixture(t), generateEntries("delta", massRebuildSize)
		record, startTime := f.recordQueries(), time.Now()
		var lookups sync.WaitGroup
		for _, entry := range entries {
			lookups.Go(func() {
				lookupTime := time.Now()
				f.FetchResults(demand.WithClient(t.Context(), 1, 0), []index.Entry{entry})
				if actual := time.Since(lookupTime); actual > 2*roundTripTime {
					t.Errorf("lookup at %v: expected at most %v, actual %v",
						lookupTime.Sub(startTime), 2*roundTripTime, actual)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		lookups.Wait()
		time.Sleep(time.Minute)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if record.maxQueueTime > 0 || len(record.lastIDs) != trackerwire.MaxLateDeltaCount {
			t.Errorf("expected no queue and a full last query, actual %v and %d IDs",
				record.maxQueueTime, len(record.lastIDs))
		}
	})
}

func TestLargePrefetchGetsEveryResultWithoutAQueue(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f, entries := newFixture(t), generateEntries("delta", 2*trackerwire.MaxLateDeltaCount)
		record := f.recordQueries()
		defer f.startPrefetch(t.Context(), entries)()
		for _, entry := range entries {
			f.buildDelta(record, entry)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(rotationInterval + time.Second)
		unresolvedCount := len(slices.DeleteFunc(entries, f.isResolved))
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if record.maxQueueTime > 0 || f.queryCount > 10 || unresolvedCount > 0 {
			t.Errorf("expected no queue, at most 10 queries and every result, actual %v, %d and %d without a result",
				record.maxQueueTime, f.queryCount, unresolvedCount)
		}
	})
}

func TestDeltaOfAClientStaysInTheQueriesOfALargePrefetch(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f, entry := newFixture(t), index.Entry{Path: "awaited"}
		record := f.recordQueries()
		defer f.startPrefetch(t.Context(), generateEntries("delta", massRebuildSize))()
		const buildTime = 2*rotationInterval + rotationInterval/2
		time.AfterFunc(buildTime, func() { f.buildDelta(record, entry) })
		ctx, cancel := context.WithTimeout(demand.WithClient(t.Context(), 1, 0), time.Hour)
		defer cancel()
		startTime := time.Now()
		if f.WaitForAny(ctx, []index.Entry{entry}); time.Since(startTime) != buildTime {
			t.Errorf("wait: expected %v, actual %v", buildTime, time.Since(startTime))
		}
	})
}

func TestPrefetchFindsABuiltDeltaAmongManyPendingOnes(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f, entries := newFixture(t), generateEntries("delta", massRebuildSize)
		record := f.recordQueries()
		defer f.startPrefetch(t.Context(), entries)()
		time.Sleep(time.Second)
		f.mutex.Lock()
		omitted := entries[slices.IndexFunc(entries, func(entry index.Entry) bool {
			return !slices.Contains(record.lastIDs, index.DeriveDeltaID(entry.Path))
		})]
		f.mutex.Unlock()
		f.buildDelta(record, omitted)
		time.Sleep(massRebuildSize / trackerwire.MaxLateDeltaCount * rotationInterval)
		if !f.isResolved(omitted) {
			t.Errorf("delta %s: expected a result, actual none", omitted.Path)
		}
	})
}
