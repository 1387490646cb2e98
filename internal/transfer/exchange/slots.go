package exchange

import (
	"cmp"
	"context"
	"math"
	"slices"

	"pkgswarm/internal/transfer/demand"
	"pkgswarm/internal/transfer/scheduler"
)

const (
	// keptSlotCount slots are only for indexes and for the first leadingDownloadCount downloads of each client.
	keptSlotCount        = scheduler.MaxDownloads / 8
	sharedSlotCount      = scheduler.MaxDownloads - keptSlotCount
	leadingDownloadCount = 8
)

// waiter is one Fetch call.
type waiter struct {
	demand      scheduler.Demand
	isIndex     bool
	requiresTLS bool
	// cancelForMirror ends the call. It is nil without [demand.WithClientMirror].
	cancelForMirror context.CancelCauseFunc
}

func newWaiter(ctx context.Context) *waiter {
	return &waiter{demand: demand.FromContext(ctx), isIndex: demand.IsIndex(ctx), requiresTLS: demand.RequiresTLS(ctx)}
}

func (d *download) cancelWaitersWithMirror(cause error) {
	for _, w := range d.waiters {
		if w.cancelForMirror != nil {
			w.cancelForMirror(cause)
		}
	}
}

func (d *download) isIndex() bool {
	return !d.location.Key.IsNumbered() || slices.ContainsFunc(d.waiters, func(w *waiter) bool { return w.isIndex })
}

// slotTable decides which downloads the scheduler gets when there are more than it accepts.
type slotTable struct {
	usedCount int
	// queue holds the downloads without a slot, oldest first.
	queue []*download
	// positions holds the sorted positions of each client's waiters.
	positions map[uint64][]uint64
}

func (t *slotTable) addWaiter(w *waiter) {
	if client := w.demand.Client; client != 0 {
		t.positions[client] = slices.Insert(t.positions[client], t.rankDemand(w.demand), w.demand.Position)
	}
}

func (t *slotTable) removeWaiter(w *waiter) {
	client := w.demand.Client
	if len(t.positions[client]) <= 1 {
		delete(t.positions, client)
		return
	}
	rank := t.rankDemand(w.demand)
	t.positions[client] = slices.Delete(t.positions[client], rank, rank+1)
}

// rankDemand returns the number of files that the client reads earlier. A background download ranks last.
func (t *slotTable) rankDemand(ranked scheduler.Demand) int {
	if ranked.Client == 0 {
		return math.MaxInt
	}
	rank, _ := slices.BinarySearch(t.positions[ranked.Client], ranked.Position)
	return rank
}

// selectDemand returns the demand of the waiter that needs d soonest.
func (t *slotTable) selectDemand(d *download) (selected scheduler.Demand) {
	for _, w := range d.waiters {
		if t.rankDemand(w.demand) < t.rankDemand(selected) {
			selected = w.demand
		}
	}
	return selected
}

func (t *slotTable) rankDownload(d *download) int {
	if d.isIndex() {
		return -1
	}
	return t.rankDemand(t.selectDemand(d))
}

// requestSlot gives d a slot and returns true, or else leaves d in the queue.
func (t *slotTable) requestSlot(d *download) bool {
	limit := sharedSlotCount
	if d.isIndex() {
		limit = scheduler.MaxDownloads
	} else if selected := t.selectDemand(d); t.rankDemand(selected) < leadingDownloadCount {
		// The requests of one large upgrade may arrive in descending order, and must not take every slot.
		limit = scheduler.MaxDownloads - min(len(t.positions[selected.Client]), keptSlotCount/2)
	}
	t.dequeueDownload(d)
	if t.usedCount >= limit {
		t.queue = append(t.queue, d)
		return false
	}
	t.usedCount++
	d.hasSlot = true
	return true
}

func (t *slotTable) dequeueDownload(d *download) {
	t.queue = slices.DeleteFunc(t.queue, func(queued *download) bool { return queued == d })
}

// releaseDownload removes d and its waiters. It returns the download that takes over its slot, or nil.
func (t *slotTable) releaseDownload(d *download) *download {
	for _, w := range d.waiters {
		t.removeWaiter(w)
	}
	if d.hasSlot {
		t.usedCount--
	}
	t.dequeueDownload(d)
	if len(t.queue) == 0 {
		return nil
	}
	next := slices.MinFunc(t.queue, func(a, b *download) int {
		return cmp.Compare(t.rankDownload(a), t.rankDownload(b))
	})
	if !t.requestSlot(next) {
		return nil
	}
	return next
}
