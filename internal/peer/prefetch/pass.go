package prefetch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
)

// minDeferredSize is the size of the less urgent packages from which they wait for the most urgent ones. Fewer bytes
// delay those by seconds, which is not worth a second announce.
const minDeferredSize = 16 << 20

// PendingDeltas is the source of the deltas that follow their publish.
type PendingDeltas interface {
	// FetchResults returns once the deltas that are already built are no longer pending.
	FetchResults(ctx context.Context, pending []index.Entry)
	// WaitForAny returns once one of pending is no longer pending, or ctx ends.
	WaitForAny(ctx context.Context, pending []index.Entry)
}

// Pass stores the packages of one upgrade. All its fields are required.
type Pass struct {
	FetchEntry func(context.Context, index.Entry) error
	// ListPendingDeltas returns the pending deltas that may let this machine rebuild a package that it cannot yet.
	ListPendingDeltas func(index.Entry) []index.Entry
	Deltas            PendingDeltas
	// HeadTime is the Time of the generation's head, and SwitchTime is when the peer began to show it.
	HeadTime, SwitchTime time.Time
	// Delay is the result of [DrawDelay]. All peers learn of a delta, or reach its limit, at the same time, so half of
	// Delay follows each wait for one.
	Delay time.Duration
	// ReadUrgencies is [ReadUrgencies] for the peer's suites.
	ReadUrgencies func(context.Context, []index.Entry) map[string]Urgency
}

// Run fetches each of entries once its deltas are built, or have reached their time limit. A failure does not stop
// the other fetches; the first one is returned.
func (p Pass) Run(ctx context.Context, entries []index.Entry) error {
	var urgencies map[string]Urgency
	if len(entries) > 1 && sumSizes(entries) >= minDeferredSize {
		urgencies = p.ReadUrgencies(ctx, entries)
	}
	entries = slices.SortedStableFunc(slices.Values(entries), func(a, b index.Entry) int {
		return cmp.Compare(urgencies[b.Path], urgencies[a.Path])
	})
	var fetches errgroup.Group
	for isFirstRound := true; len(entries) > 0 && ctx.Err() == nil; isFirstRound = false {
		ready, waiting, pending, deadline := p.divideEntries(entries)
		if isFirstRound && len(pending) > 0 {
			p.Deltas.FetchResults(ctx, pending)
			continue
		}
		fetches.Go(func() error { return p.fetchInOrder(ctx, ready, urgencies) })
		if entries = waiting; len(entries) > 0 {
			waitContext, cancel := context.WithDeadline(ctx, deadline)
			p.Deltas.WaitForAny(waitContext, pending)
			cancel()
			notify.WaitForDelay(ctx, p.Delay/2)
		}
	}
	return cmp.Or(fetches.Wait(), ctx.Err())
}

// fetchInOrder fetches the most urgent of entries, which are sorted by urgency, and then the others.
func (p Pass) fetchInOrder(ctx context.Context, entries []index.Entry, urgencies map[string]Urgency) error {
	urgentCount := slices.IndexFunc(entries, func(entry index.Entry) bool {
		return urgencies[entry.Path] < urgencies[entries[0].Path]
	})
	if urgentCount < 0 || sumSizes(entries[urgentCount:]) < minDeferredSize {
		urgentCount = len(entries)
	}
	urgentErr := content.FetchEach(ctx, entries[:urgentCount], p.FetchEntry)
	return cmp.Or(urgentErr, content.FetchEach(ctx, entries[urgentCount:], p.FetchEntry))
}

func sumSizes(entries []index.Entry) (size int64) {
	for _, entry := range entries {
		size += entry.Size
	}
	return size
}

// divideEntries separates the entries that wait for one of pending. deadline is the earliest limit of those.
func (p Pass) divideEntries(entries []index.Entry) (ready, waiting, pending []index.Entry, deadline time.Time) {
	now := time.Now()
	for _, entry := range entries {
		deltas := slices.DeleteFunc(p.ListPendingDeltas(entry), func(delta index.Entry) bool {
			return !p.computeDeadline(delta).After(now)
		})
		if len(deltas) == 0 {
			ready = append(ready, entry)
			continue
		}
		waiting, pending = append(waiting, entry), append(pending, deltas...)
	}
	if len(pending) > 0 {
		deadline = p.computeDeadline(slices.MinFunc(pending, func(a, b index.Entry) int {
			return a.ModTime.Compare(b.ModTime)
		}))
	}
	return ready, waiting, pending, deadline
}

// computeDeadline uses only a difference of the origin's times, so the two clocks need not agree.
func (p Pass) computeDeadline(pending index.Entry) time.Time {
	return p.SwitchTime.Add(pending.ModTime.Sub(p.HeadTime))
}
