package latedelta

import (
	"cmp"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
)

// A query replaces the previous one, so it must repeat every delta whose result the tracker is to send later.
// It shares the tracker's token bucket with the requests of waiting clients, which must never queue behind it.

const (
	// queryDelay batches the deltas of one upgrade.
	queryDelay = 5 * time.Millisecond
	// The queries use at most this share of the tracker's token bucket.
	queryTokenRate  = trackerwire.TokenRate * 2 / 5
	queryTokenBurst = trackerwire.TokenBurst * 2 / 5
	// Repeated deltas leave lookupTokenReserve tokens for lookups.
	lookupTokenReserve = queryTokenBurst * 3 / 4
	// rotationInterval separates the queries for awaited deltas that exceed one query, unless results make room.
	rotationInterval = 30 * time.Second
)

// queryState describes the queries on the current connection.
type queryState struct {
	// sentSerial is that of the last query. answeredSerial is that of the last one that needs no further wait.
	sentSerial, answeredSerial uint64
	sentAt                     time.Time
	// subscribedCount is the number of deltas that the last query named, and that have no result yet.
	subscribedCount int
	// isPartial is set if the last query omitted the repeated deltas for lack of tokens.
	isPartial bool
	timer     *time.Timer
	// dueAt is zero unless timer is set.
	dueAt time.Time
}

func computeQueryCost(deltaCount int) int {
	return trackerwire.MessageCost + trackerwire.RequestCost*min(deltaCount, trackerwire.MaxLateDeltaCount)
}

// isSubscribed reports whether the tracker will send the result of delta. It needs mutex.
func (r *Resolver) isSubscribed(delta *pendingDelta) bool {
	return delta.lookupSerial != 0 && delta.lastSerial == r.query.sentSerial
}

// scheduleQuery calls sendQuery after at most delay. It needs mutex.
func (r *Resolver) scheduleQuery(delay time.Duration) {
	q, dueAt := &r.query, time.Now().Add(delay)
	if !q.dueAt.IsZero() && !dueAt.Before(q.dueAt) {
		return
	}
	if q.dueAt = dueAt; q.timer == nil {
		q.timer = time.AfterFunc(delay, r.sendQuery)
	} else {
		q.timer.Reset(delay)
	}
}

// computeTokenDelay returns the time until the limiter has tokenCount tokens.
func (r *Resolver) computeTokenDelay(tokenCount int) time.Duration {
	return time.Duration(max(float64(tokenCount)-r.limiter.Tokens(), 0) / queryTokenRate * float64(time.Second))
}

// listUnresolved returns the deltas that need a lookup, and those that have had one. It needs mutex.
func (r *Resolver) listUnresolved() (lookups, repeats []*pendingDelta) {
	for _, delta := range r.deltas {
		switch {
		case delta.result != nil:
		case delta.lookupSerial != 0:
			repeats = append(repeats, delta)
		case delta.waiterCount > 0:
			lookups = append(lookups, delta)
		}
	}
	return lookups, repeats
}

// compareUrgency orders the deltas that a client awaits first, then other awaited ones, and each class in rotation.
func compareUrgency(left, right *pendingDelta) int {
	return cmp.Or(cmp.Compare(min(right.clientCount, 1), min(left.clientCount, 1)),
		cmp.Compare(min(right.waiterCount, 1), min(left.waiterCount, 1)),
		cmp.Compare(left.lastSerial, right.lastSerial))
}

// sendQuery names the deltas that need a lookup, and repeats as many others as fit if the tokens permit that.
func (r *Resolver) sendQuery() {
	defer r.changes.NotifyAll()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	q := &r.query
	q.dueAt = time.Time{}
	lookups, repeats := r.listUnresolved()
	repeatDelay := r.computeTokenDelay(lookupTokenReserve + computeQueryCost(len(lookups)+len(repeats)))
	delay := r.computeTokenDelay(computeQueryCost(len(lookups)))
	if len(lookups) == 0 {
		repeatTime, needsRepeat := r.computeRepeatTime(repeats)
		if !needsRepeat {
			return
		}
		delay = max(repeatDelay, time.Until(repeatTime))
	}
	if delay > 0 {
		r.scheduleQuery(delay)
		return
	}
	slices.SortFunc(lookups, compareUrgency)
	if q.isPartial = repeatDelay > 0; !q.isPartial {
		slices.SortFunc(repeats, compareUrgency)
		lookups = append(lookups, repeats...)
	}
	r.nameDeltas(lookups[:min(len(lookups), trackerwire.MaxLateDeltaCount)])
	if q.isPartial || len(lookups) > trackerwire.MaxLateDeltaCount {
		r.scheduleQuery(queryDelay)
	}
}

// computeRepeatTime returns the time of the next query without a lookup, if one is needed. It needs mutex.
func (r *Resolver) computeRepeatTime(repeats []*pendingDelta) (repeatTime time.Time, needsRepeat bool) {
	q := &r.query
	hasRoom := q.isPartial || q.subscribedCount <= trackerwire.MaxLateDeltaCount/2
	for _, delta := range repeats {
		if r.isSubscribed(delta) {
			continue
		}
		if hasRoom {
			return q.sentAt, true
		}
		needsRepeat = needsRepeat || delta.waiterCount > 0
	}
	return q.sentAt.Add(rotationInterval), needsRepeat
}

// nameDeltas sends the query for deltas. It needs mutex.
func (r *Resolver) nameDeltas(deltas []*pendingDelta) {
	q := &r.query
	q.sentSerial, q.sentAt, q.subscribedCount = q.sentSerial+1, time.Now(), len(deltas)
	r.limiter.ReserveN(q.sentAt, computeQueryCost(len(deltas)))
	ids := make([]index.DeltaID, len(deltas))
	for deltaIndex, delta := range deltas {
		ids[deltaIndex] = delta.id
		delta.lookupSerial, delta.lastSerial = cmp.Or(delta.lookupSerial, q.sentSerial), q.sentSerial
	}
	if !r.config.SendQuery(ids, q.sentSerial) {
		q.answeredSerial = q.sentSerial
	}
}
