// Package latedelta learns from the tracker what has become of the package deltas that the index lists as pending.
// It is the peer's one lookup of late deltas: by pending entry, by key, and for their protection.
package latedelta

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/transfer/demand"
)

// answerTimeout limits the time for which a download waits for one round trip to the tracker.
const answerTimeout = 500 * time.Millisecond

// Config holds the dependencies of a [Resolver]. All are required.
type Config struct {
	Swarm   *index.Swarm
	Catalog catalog.Reader
	Logger  *slog.Logger
	// Path names the file of the saved results.
	Path string
	// IsStored reports whether the store has complete content.
	IsStored func(index.Hash) bool
	// ReadState returns the newest signed state, or nil.
	ReadState func() *index.SignedState
	// SendQuery replaces the deltas for which the tracker sends results. It reports whether there is a tracker.
	SendQuery func(ids []index.DeltaID, serial uint64) (isConnected bool)
}

// pendingDelta is the state of one pending entry.
type pendingDelta struct {
	id   index.DeltaID
	path string
	// result is nil until the tracker has sent one.
	result *index.LateDelta
	// lookupSerial is that of the query that has looked up the delta on the current connection, or zero if one must.
	// lastSerial is that of the last query that named it.
	lookupSerial, lastSerial uint64
	// waiterCount is the number of calls that wait for the result, and clientCount the part of those with a client.
	waiterCount, clientCount int
}

// Resolver is safe for concurrent use.
type Resolver struct {
	config Config
	// changes is notified when a result or the answered serial changes.
	changes notify.Broadcast

	segments segmentTable
	// saveMutex precedes mutex, and guards savedResultCount, the resultCount of the last write of the file.
	saveMutex        sync.Mutex
	savedResultCount uint64

	// mutex guards the fields below. It may be taken inside a catalog transaction, so none starts while it is held.
	mutex  sync.Mutex
	deltas map[index.DeltaID]*pendingDelta
	// resultCount counts the received results.
	resultCount uint64
	query       queryState
	limiter     *rate.Limiter
}

// New returns a resolver with the saved results.
func New(config Config) *Resolver {
	r := &Resolver{
		config: config, deltas: map[index.DeltaID]*pendingDelta{},
		limiter: rate.NewLimiter(queryTokenRate, queryTokenBurst),
	}
	r.segments.replaceResults(nil)
	r.loadResults()
	return r
}

// Resolve returns the segments of the delta that the origin has built for the pending entry, as files that only peers
// and content servers have. An absent segment is zero. isKnown is false if the delta may still come.
func (r *Resolver) Resolve(pending index.Entry) (segments [index.MaxDeltaSegmentCount]index.Entry, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delta := r.deltas[index.DeriveDeltaID(pending.Path)]
	if delta == nil || delta.result == nil {
		return segments, false
	}
	for segment, blob := range delta.result.Segments {
		if blob.Size > 0 {
			segments[segment] = r.describeSegment(blob)
		}
	}
	return segments, true
}

// describeSegment gives the entry a generation that no mirror has, unless it is ahead of this peer.
func (r *Resolver) describeSegment(blob index.Blob) index.Entry {
	return index.Entry{
		Path: index.FormatObjectPath(blob.SHA256), Blob: blob, Generation: r.config.Catalog.Generation() + 1,
	}
}

// FetchResults returns once Resolve knows what the tracker knows about the pending entries, or after answerTimeout.
func (r *Resolver) FetchResults(ctx context.Context, pending []index.Entry) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	r.waitForDeltas(ctx, pending, true, func(deltas []*pendingDelta) bool {
		for _, delta := range deltas {
			if delta.result == nil && (delta.lookupSerial == 0 || delta.lookupSerial > r.query.answeredSerial) {
				return false
			}
		}
		return true
	})
}

// WaitForAny returns once Resolve knows one of the pending entries, or ctx ends.
func (r *Resolver) WaitForAny(ctx context.Context, pending []index.Entry) {
	r.waitForDeltas(ctx, pending, false, func(deltas []*pendingDelta) bool {
		for _, delta := range deltas {
			if delta.result != nil {
				return true
			}
		}
		return false
	})
}

// waitForDeltas asks for the results of pending, and calls isDone with mutex held after each change.
// With needsLookup or a client, it asks at once for each one that the last query did not name.
func (r *Resolver) waitForDeltas(
	ctx context.Context, pending []index.Entry, needsLookup bool, isDone func([]*pendingDelta) bool,
) {
	var deltas []*pendingDelta
	clientCount := int(min(demand.FromContext(ctx).Client, 1))
	r.mutex.Lock()
	for _, entry := range pending {
		id := index.DeriveDeltaID(entry.Path)
		if r.deltas[id] == nil {
			r.deltas[id] = &pendingDelta{id: id, path: entry.Path}
		}
		delta := r.deltas[id]
		deltas = append(deltas, delta)
		delta.waiterCount, delta.clientCount = delta.waiterCount+1, delta.clientCount+clientCount
		if delta.result == nil && !r.isSubscribed(delta) {
			if needsLookup || clientCount > 0 {
				delta.lookupSerial = 0
			}
			r.scheduleQuery(queryDelay)
		}
	}
	r.mutex.Unlock()
	_ = r.changes.WaitUntil(ctx, func() bool { // The caller finds out from Resolve.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return isDone(deltas)
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, delta := range deltas {
		delta.waiterCount, delta.clientCount = delta.waiterCount-1, delta.clientCount-clientCount
	}
}

// HandleConnect repeats the query on a new connection to a tracker.
func (r *Resolver) HandleConnect() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, delta := range r.deltas {
		if delta.lookupSerial = 0; delta.result == nil && delta.waiterCount > 0 {
			r.scheduleQuery(queryDelay)
		}
	}
}

// HandleResults takes the signed results that a tracker has sent, in answer to the query of answeredSerial or zero.
func (r *Resolver) HandleResults(documents [][]byte, answeredSerial uint64) {
	defer r.changes.NotifyAll()
	var results []index.LateDelta
	if state := r.config.ReadState(); state != nil {
		for _, document := range documents {
			if result, err := r.config.Swarm.VerifyLateDelta(state.Certificate.SigningKey, document); err != nil {
				r.config.Logger.Debug("late delta ignored", "error", err)
			} else {
				results = append(results, result)
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	q := &r.query
	q.answeredSerial = max(q.answeredSerial, min(answeredSerial, q.sentSerial))
	for _, result := range results {
		if delta := r.deltas[result.ID]; delta != nil {
			if delta.result == nil && r.isSubscribed(delta) {
				if q.subscribedCount--; q.subscribedCount == trackerwire.MaxLateDeltaCount/2 {
					r.scheduleQuery(queryDelay) // The results have made room for omitted deltas.
				}
			}
			r.resultCount++
			delta.result = &result
			r.segments.addResult(&result)
		}
	}
}

// HandleSwitch forgets the deltas that the new generation does not list as pending, and the results that the origin
// did not have, because each publish repeats the failed builds.
func (r *Resolver) HandleSwitch() {
	// The catalog is read without mutex, because readers call Resolve inside their transactions.
	r.mutex.Lock()
	deltas := maps.Clone(r.deltas)
	r.mutex.Unlock()
	maps.DeleteFunc(deltas, func(_ index.DeltaID, delta *pendingDelta) bool { return r.mayBePending(delta.path) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, delta := range r.deltas {
		isEmpty := delta.result != nil && delta.result.Segments.SumSizes() == 0
		switch isObsolete := deltas[id] == delta; {
		case delta.waiterCount == 0 && (isObsolete || isEmpty):
			delete(r.deltas, id)
		case isEmpty && !isObsolete:
			delta.result, delta.lookupSerial = nil, 0
			r.scheduleQuery(queryDelay)
		}
	}
	r.segments.replaceResults(r.deltas)
}

// mayBePending is false if the catalog shows that its generation has no pending entry at path.
func (r *Resolver) mayBePending(path string) bool {
	record, isFound, err := r.config.Catalog.Lookup(path)
	return err != nil || r.config.Catalog.Generation() == 0 ||
		isFound && !record.Retired && deltapath.IsPending(record.Entry)
}
