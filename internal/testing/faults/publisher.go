package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// Publishes start at multiples of publishInterval, so that concurrent publishers collide.
	publishInterval = 2 * time.Second
	// A publisher kills its command after minPublishTimeout. Each kill doubles
	// the timeout of the next attempt, so that publishes finish on a slow host too.
	// During the faults of a dense schedule the timeout is fixed.
	minPublishTimeout = 4 * time.Second
)

// publisher publishes one directory. All publishers take archive versions from one counter.
type publisher struct {
	*run
	*testbed.Publisher
	origin *daemon
}

func (r *run) newPublisher(origin *daemon, directory string) *publisher {
	p := &publisher{run: r, origin: origin, Publisher: origin.node().NewPublisher(r.archive, directory)}
	p.OnEvent, p.OnArchive = r.recorder.RecordEvent, r.recordArchive
	return p
}

// writeNextVersion holds versionMutex, so that all earlier versions are recorded before this one is published.
func (p *publisher) writeNextVersion() error {
	p.versionMutex.Lock()
	defer p.versionMutex.Unlock()
	return p.WriteGeneration(int(p.versionCount.Add(1)))
}

func (r *run) recordArchive(version int, archive checker.Archive) {
	r.recorder.RecordArchive(version, archive)
	for path, content := range archive {
		if strings.HasPrefix(path, "pool/") {
			r.packageContents.Store(path, content)
		}
	}
}

func (r *run) lookupPackage(path string) (checker.Content, bool) {
	value, _ := r.packageContents.Load(path)
	content, exists := value.(checker.Content)
	return content, exists
}

func (p *publisher) runPublish(ctx context.Context) (generation uint64, err error) {
	p.Origin = p.origin.node()
	result, err := p.Publish(ctx)
	if err == nil {
		p.acknowledgementCount.Add(1)
	}
	p.logger.Info("publish ended",
		"node", p.Origin.Name, "version", p.Generation, "generation", result.Generation, "error", err)
	return result.Generation, err
}

// publishNextVersion repeats the publish of a new version until it is acknowledged, and synchronizes the mirrors.
func (p *publisher) publishNextVersion(ctx context.Context) (generation uint64, err error) {
	if err := p.writeNextVersion(); err != nil {
		return 0, err
	}
	if err := testbed.WaitUntil(ctx, recoveryTimeout, func(ctx context.Context) (err error) {
		generation, err = p.runPublish(ctx)
		return err
	}); err != nil {
		return 0, err
	}
	// A synchronization fails if the origin changes the metadata directory meanwhile.
	return generation, testbed.WaitUntil(ctx, recoveryTimeout, p.cluster.SyncMirrors)
}

// publishContinuously calls afterPublish after each attempt, until ctx is canceled.
func (p *publisher) publishContinuously(ctx context.Context, afterPublish func() error) error {
	interval := publishInterval
	if p.schedule.IsDense {
		interval = densePublishInterval
	}
	for timeout := minPublishTimeout; ctx.Err() == nil; {
		if err := p.writeNextVersion(); err != nil {
			return err
		}
		_ = testbed.SleepUntil(ctx, time.Now().Add(interval).Truncate(interval))
		if p.schedule.IsDense && p.isRoundActive.Load() {
			timeout = minPublishTimeout
		}
		publishContext, cancel := context.WithTimeout(ctx, timeout)
		_, _ = p.runPublish(publishContext) // The history has the result.
		if publishContext.Err() != nil {
			timeout *= 2
		} else {
			timeout = max(minPublishTimeout, timeout*3/4)
		}
		cancel()
		if err := afterPublish(); err != nil {
			return err
		}
	}
	return nil
}

// syncMirrorsPartially leaves each mirror current, half-synchronized or stale. After a failed publish, current means
// ahead.
func (r *run) syncMirrorsPartially(random *rand.Rand) (err error) {
	for _, mirror := range r.cluster.Mirrors {
		fraction, seed := drawItem(random, []float64{0, 0.5, 1, 1}), random.Uint64()
		err = errors.Join(err, ignoreNotExist(mirror.SyncPaths(func(path string) bool {
			return workload.NewRandom(seed, path).Float64() < fraction
		})))
	}
	return err
}

// startPublisher publishes a new directory through origin until the result is called.
func (r *run) startPublisher(ctx context.Context, origin *daemon) revertFaultFunc {
	directory := filepath.Join(r.cluster.Config.Directory, fmt.Sprintf("archive-%d", r.nameCount.Add(1)))
	return r.startBackgroundTask(ctx, func(ctx context.Context) error {
		return r.newPublisher(origin, directory).publishContinuously(ctx, func() error { return nil })
	})
}

func publishConcurrently(ctx context.Context, r *run, _ Fault) (revertFaultFunc, error) {
	return r.startPublisher(ctx, r.publisher.origin), nil
}
