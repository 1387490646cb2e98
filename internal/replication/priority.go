package replication

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
)

// A majority needs only half of the replicas. While the uploads compete for the origin's link, those that will end
// first get all of it, and the others yield. They yield only while that makes the first ones faster, and a replica
// that has failed does not lead again before it has stored a batch.

const (
	// rateInterval is the length of one sample of the uploads' rates.
	rateInterval = 300 * time.Millisecond
	// meanSampleCount is the number of samples in a mean rate. After a loss, acknowledgements arrive in bursts.
	meanSampleCount = 6
	// maxUnsentSize limits what a connection still sends from its socket's buffer after it has begun to yield.
	maxUnsentSize = 64 << 10
	// maxSteadyGrowth is the factor between two samples below which an upload has left TCP's slow start.
	maxSteadyGrowth = 1.4
	// minYieldGain is the factor by which the leading uploads must be faster than they were beside the others.
	minYieldGain = 1.2
	// maxConcurrentSampleCount limits the samples between two attempts to yield.
	maxConcurrentSampleCount = 100
	// A yielding request sends yieldSize bytes in each yieldInterval, so that neither end times out.
	yieldSize     = 1 << 10
	yieldInterval = time.Second
)

// upload is one round of copies to one replica.
type upload struct {
	member     *member
	priorities *uploadPriorities
	// hasFailed is set if the replica has restarted, or a pass has failed, since it last stored a batch.
	hasFailed bool
	// endCount is the count of the member's meter at which the origin will have sent every blob.
	endCount int64
	// hasCompeted is set once this upload has led or yielded.
	hasCompeted atomic.Bool
	isYielding  atomic.Bool
	// fetchContext ends when the replica's fetches are found to cost more than they gain.
	fetchContext  context.Context
	cancelFetches context.CancelFunc
	// hasStartedFetch and hasCompletedFetch are set by the first such fetch.
	hasStartedFetch, hasCompletedFetch atomic.Bool

	// Guarded by priorities.mutex.
	lastCount int64
	// rates holds the bytes of the last meanSampleCount samples, the newest last.
	rates []int64
	// pendingHashes holds the contents that the replica still lacks.
	pendingHashes map[index.Hash]bool
}

// uploadPriorities decides which uploads yield. The zero value is ready for use.
type uploadPriorities struct {
	// changes is notified when an upload begins, ends, completes a batch, or begins or ceases to yield.
	changes notify.Broadcast

	mutex   sync.Mutex
	uploads []*upload
	// concurrentRate is the leading uploads' rate before the others began to yield, or zero while none does.
	concurrentRate int64
	// sampleCount is the number of samples since the uploads last began or ceased to yield.
	sampleCount int
	// minConcurrentSampleCount grows with each attempt that gained nothing.
	minConcurrentSampleCount int
}

// beginUpload adds started, whose caller must call endUpload.
func (p *uploadPriorities) beginUpload(started *upload) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	started.priorities, started.lastCount = p, started.member.passMeter.Count()
	started.endCount = started.lastCount + started.member.remainingBytes.Load()
	p.uploads = append(p.uploads, started)
	p.resumeUploads(0)
}

func (p *uploadPriorities) endUpload(ended *upload) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.uploads = slices.DeleteFunc(p.uploads, func(other *upload) bool { return other == ended })
	p.resumeUploads(0)
}

// resumeUploads ends all yielding for at least minSampleCount samples. The caller holds mutex.
func (p *uploadPriorities) resumeUploads(minSampleCount int) {
	for _, resumed := range p.uploads {
		resumed.isYielding.Store(false)
	}
	p.concurrentRate, p.sampleCount, p.minConcurrentSampleCount = 0, 0, minSampleCount
	p.changes.NotifyAll()
}

// run samples the rates while there are several uploads, until ctx is canceled.
func (p *uploadPriorities) run(ctx context.Context, countRequiredReplicas func() int) {
	hasSeveralUploads := func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return len(p.uploads) > 1
	}
	for p.changes.WaitUntil(ctx, hasSeveralUploads) == nil && notify.WaitForDelay(ctx, rateInterval) {
		p.recordSample(countRequiredReplicas())
	}
}

// recordSample measures each upload's rate, and lets all but leaderCount of them yield if that helps those.
func (p *uploadPriorities) recordSample(leaderCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isSteady := true
	for _, sampled := range p.uploads {
		count := sampled.member.passMeter.Count()
		rate, previousCount := count-sampled.lastCount, len(sampled.rates)
		isSteady = isSteady && previousCount > 0 &&
			float64(rate) <= maxSteadyGrowth*float64(sampled.rates[previousCount-1])
		sampled.rates, sampled.lastCount = append(sampled.rates[max(0, previousCount+1-meanSampleCount):], rate), count
	}
	p.sampleCount++
	switch {
	case len(p.uploads) <= leaderCount:
	case p.concurrentRate > 0:
		// The sum includes the yielding uploads, whose socket buffers drain first.
		if p.sampleCount >= meanSampleCount && float64(sumRates(p.uploads)) < minYieldGain*float64(p.concurrentRate) {
			p.cancelSlowFetches()
			p.resumeUploads(p.computeRetrySampleCount())
		}
	case isSteady && p.sampleCount >= p.minConcurrentSampleCount:
		p.selectLeaders(leaderCount)
	}
}

// cancelSlowFetches follows a loss of the leaders' rate. Fetches that fill a leader's slow uplink cause one, because
// they delay its acknowledgements. The caller holds mutex.
func (p *uploadPriorities) cancelSlowFetches() {
	for _, follower := range p.uploads {
		if follower.hasStartedFetch.Load() && !follower.hasCompletedFetch.Load() {
			follower.cancelFetches()
		}
	}
}

// computeRetrySampleCount doubles the pause after each attempt that has failed at once.
func (p *uploadPriorities) computeRetrySampleCount() int {
	if p.sampleCount >= 2*meanSampleCount {
		return meanSampleCount
	}
	return min(max(2*p.minConcurrentSampleCount, meanSampleCount), maxConcurrentSampleCount)
}

// selectLeaders lets all uploads yield but the leaderCount that will end first. The caller holds mutex.
func (p *uploadPriorities) selectLeaders(leaderCount int) {
	estimateEnd := func(candidate *upload) float64 {
		if candidate.hasFailed {
			return float64(1 << 62)
		}
		remainingBytes := min(candidate.member.remainingBytes.Load(), max(candidate.endCount-candidate.lastCount, 1))
		return float64(remainingBytes) / float64(sumRates([]*upload{candidate})+1)
	}
	slices.SortStableFunc(p.uploads, func(left, right *upload) int {
		return cmp.Compare(estimateEnd(left), estimateEnd(right))
	})
	if p.concurrentRate = sumRates(p.uploads[:leaderCount]); p.concurrentRate == 0 {
		return
	}
	for rank, ranked := range p.uploads {
		ranked.hasCompeted.Store(true)
		ranked.isYielding.Store(rank >= leaderCount)
	}
	p.sampleCount = 0
	p.changes.NotifyAll()
}

// sumRates returns the sum of the mean rates, in bytes for each sample.
func sumRates(uploads []*upload) (rate int64) {
	for _, summed := range uploads {
		for _, sample := range summed.rates {
			rate += sample / int64(len(summed.rates))
		}
	}
	return rate
}

// waitWhileYielding reports whether the upload still yields after timeout.
func (u *upload) waitWhileYielding(ctx context.Context, timeout time.Duration) bool {
	return u.isYielding.Load() &&
		!u.priorities.changes.WaitWithTimeout(ctx, timeout, func() bool { return !u.isYielding.Load() })
}

// recordBatch follows the copy of batch.
func (u *upload) recordBatch(batch []index.Blob) {
	u.priorities.mutex.Lock()
	defer u.priorities.mutex.Unlock()
	for _, blob := range batch {
		delete(u.pendingHashes, blob.SHA256)
	}
	u.priorities.changes.NotifyAll()
}

// waitForSource returns a leading replica that has batch, once this upload yields to one. It returns nil if ctx ends.
func (u *upload) waitForSource(ctx context.Context, batch []index.Blob) (source *member) {
	_ = u.priorities.changes.WaitUntil(ctx, func() bool { // An error leaves source nil.
		u.priorities.mutex.Lock()
		defer u.priorities.mutex.Unlock()
		for _, leader := range u.priorities.uploads {
			isPending := func(blob index.Blob) bool { return leader.pendingHashes[blob.SHA256] }
			if u.isYielding.Load() && !leader.isYielding.Load() && !slices.ContainsFunc(batch, isPending) {
				source = leader.member
			}
		}
		return source != nil
	})
	return source
}

// limitBody returns a reader of body that is slow while the upload yields.
func (u *upload) limitBody(ctx context.Context, body io.Reader) io.Reader {
	return readerFunc(func(buffer []byte) (int, error) {
		if u.waitWhileYielding(ctx, yieldInterval) {
			buffer = buffer[:min(len(buffer), yieldSize)]
		}
		return body.Read(buffer)
	})
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
