package deltabuild

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/delta/deltaworker"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

const (
	// bytesPerThread is the compressed size of about two xz blocks, which the codec processes independently.
	bytesPerThread = 12 << 20
	// resultRetention is the time for which a result waits for the publish of its target.
	resultRetention = 7 * 24 * time.Hour
	// maxAttemptCount limits the consecutive builds of one pair. The OOM killer may end every one of them.
	maxAttemptCount = 3
	// buildTimeout ends a worker that hangs.
	buildTimeout = 2 * time.Hour
	// checksumSuffix turns the name of a result into that of the file with its SHA-256 hash.
	checksumSuffix = ".sha256"
)

// ErrCorruptResult reports a result that has changed on the disk since its verification.
var ErrCorruptResult = errors.New("the built delta is corrupt")

// Config configures a [Builder].
type Config struct {
	// Directory holds a file named TARGET_HASH-BASE_HASH for each verified delta that is not yet published.
	// An empty file marks a pair whose delta saves too little. Each delta has a checksum file, unless release 0.2.0
	// built it.
	Directory string
	// ThreadCount limits the threads of all workers. It must be positive.
	ThreadCount int
	// FormatPath returns the path of a stored package, which may not exist.
	FormatPath func(index.Hash) string
	// OnBuildEnd is called after each queued build.
	OnBuildEnd func()
	Logger     *slog.Logger
}

// Builder builds deltas in the background. Its methods are safe for concurrent use.
type Builder struct {
	config  Config
	threads *semaphore.Weighted
	// ListsPlainForms tells whether the archive signs plain forms. Otherwise no machine can use a delta that yields
	// only that form.
	ListsPlainForms atomic.Bool

	// mutex guards the fields below. changed is closed and replaced when one of them changes.
	mutex    sync.Mutex
	changed  chan struct{}
	queue    []Pair
	running  map[PairID]bool
	failures map[PairID]buildFailure
}

// buildFailure counts the consecutive failures of one pair. err is that of the last one.
type buildFailure struct {
	count int
	err   error
}

// NewBuilder creates config.Directory, and deletes the temporary files that a crash left there.
func NewBuilder(config Config) (*Builder, error) {
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(config.Directory)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), ".") {
			err = errors.Join(err, os.Remove(filepath.Join(config.Directory, file.Name())))
		}
	}
	return &Builder{
		config: config, threads: semaphore.NewWeighted(int64(config.ThreadCount)),
		changed: make(chan struct{}), running: map[PairID]bool{}, failures: map[PairID]buildFailure{},
	}, err
}

func (p Pair) formatResultName() string {
	return p.Target.SHA256.String() + "-" + p.Base.SHA256.String()
}

func (b *Builder) formatResultPath(pair Pair) string {
	return filepath.Join(b.config.Directory, pair.formatResultName())
}

func (b *Builder) updateState(update func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	update()
	close(b.changed)
	b.changed = make(chan struct{})
}

// waitUntil calls isDone with mutex held after each change. It returns false if ctx ends first.
func (b *Builder) waitUntil(ctx context.Context, isDone func() bool) bool {
	for ctx.Err() == nil {
		b.mutex.Lock()
		changed, hasEnded := b.changed, isDone()
		b.mutex.Unlock()
		if hasEnded {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

// CheckTarget returns the reason if the headers of a package of size bytes show that it can have no useful delta.
func (b *Builder) CheckTarget(target io.ReaderAt, size int64) error {
	deb := io.NewSectionReader(target, 0, size)
	err := delta.CheckPackage(deb, delta.FormPublished)
	switch {
	case err == nil || delta.CheckPackage(deb, delta.FormPlain) != nil:
		return err
	case b.ListsPlainForms.Load():
		return nil
	default:
		return fmt.Errorf("%w; it gets a delta for its plain form once the archive uses list-plain-hashes", err)
	}
}

// IsPlainOnly reports whether the headers of the target of pair show that no delta can yield its published form.
func (b *Builder) IsPlainOnly(pair Pair) bool {
	target, err := os.Open(b.config.FormatPath(pair.Target.SHA256))
	if err != nil {
		return false
	}
	defer target.Close()
	return delta.CheckPackage(io.NewSectionReader(target, 0, pair.Target.Size), delta.FormPublished) != nil
}

// ListUnbuilt returns the pairs that have no result, an attempt left, and a target that the codec may support.
func (b *Builder) ListUnbuilt(pairs []Pair) []Pair {
	return slices.DeleteFunc(slices.Clone(pairs), func(pair Pair) bool {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		_, err := os.Stat(b.formatResultPath(pair))
		if err == nil || b.failures[pair.ID()].count >= maxAttemptCount {
			return true
		}
		// A file that is missing now may be restored later.
		_, baseErr := os.Stat(b.config.FormatPath(pair.Base.SHA256))
		target, targetErr := os.Open(b.config.FormatPath(pair.Target.SHA256))
		if targetErr != nil {
			return true
		}
		defer target.Close()
		if b.CheckTarget(target, pair.Target.Size) != nil {
			b.failures[pair.ID()] = buildFailure{count: maxAttemptCount}
			return true
		}
		return baseErr != nil
	})
}

// AllowRetries gives each pair without an attempt left one more, because the cause of its failures may have ended.
func (b *Builder) AllowRetries() {
	b.updateState(func() {
		for id, failure := range b.failures {
			b.failures[id] = buildFailure{min(failure.count, maxAttemptCount-1), failure.err}
		}
	})
}

// SetQueue replaces the pairs that wait for a build, in the order of [Builder.SortQueue].
func (b *Builder) SetQueue(pairs []Pair, countDemand func(Pair) int) {
	b.updateState(func() {
		b.queue = slices.DeleteFunc(slices.Clone(pairs), func(pair Pair) bool { return b.running[pair.ID()] })
		sortPairs(b.queue, countDemand)
	})
}

// SortQueue moves the pairs with the highest countDemand to the front, but no alternative before another pair.
// It keeps the order of equal ones.
func (b *Builder) SortQueue(countDemand func(Pair) int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sortPairs(b.queue, countDemand)
}

func sortPairs(pairs []Pair, countDemand func(Pair) int) {
	slices.SortStableFunc(pairs, func(x, y Pair) int {
		if x.IsAlternative == y.IsAlternative {
			return cmp.Compare(countDemand(y), countDemand(x))
		} else if x.IsAlternative {
			return 1
		}
		return -1
	})
}

// ListPending returns the set of the queued and running builds.
func (b *Builder) ListPending() map[PairID]bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pending := maps.Clone(b.running)
	for _, pair := range b.queue {
		pending[pair.ID()] = true
	}
	return pending
}

// CountPending returns the number of queued and running builds.
func (b *Builder) CountPending() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.queue) + len(b.running)
}

// WaitUntilIdle returns when no build is pending or ctx ends. It passes each pending count to onProgress.
func (b *Builder) WaitUntilIdle(ctx context.Context, onProgress func(pendingCount int)) {
	for pendingCount := b.CountPending(); pendingCount > 0 && ctx.Err() == nil; pendingCount = b.CountPending() {
		onProgress(pendingCount)
		b.waitUntil(ctx, func() bool { return len(b.queue)+len(b.running) != pendingCount })
	}
}

// Run builds the queued pairs until ctx ends.
func (b *Builder) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for range b.config.ThreadCount {
		workers.Go(func() {
			for b.buildNext(ctx) {
			}
		})
	}
	workers.Wait()
}

// buildNext waits for a queued pair and builds it. It returns false if ctx has ended.
func (b *Builder) buildNext(ctx context.Context) bool {
	var pair Pair
	takePair := func() bool {
		if len(b.queue) == 0 {
			return false
		}
		pair, b.queue = b.queue[0], b.queue[1:]
		b.running[pair.ID()] = true
		return true
	}
	if !b.waitUntil(ctx, takePair) {
		return false
	}
	target, err := os.Open(b.config.FormatPath(pair.Target.SHA256))
	if err == nil {
		_, err = b.Build(ctx, pair, target)
		target.Close()
	}
	if err != nil && ctx.Err() == nil {
		b.config.Logger.Warn("a package has no delta", "path", pair.Target.Path, "error", err)
	}
	b.updateState(func() {
		delete(b.running, pair.ID())
		if err != nil {
			b.recordFailure(pair, err)
		}
	})
	b.config.OnBuildEnd()
	return true
}

// recordFailure queues another build of pair if it has an attempt left. The caller holds mutex.
func (b *Builder) recordFailure(pair Pair, err error) {
	id := pair.ID()
	b.failures[id] = buildFailure{b.failures[id].count + 1, err}
	if b.failures[id].count < maxAttemptCount && !b.running[id] {
		b.queue = append(b.queue, pair)
	}
}

// Build stores the result of pair, unless it exists. target has the content of pair.Target. Build returns the size
// of the delta, or zero if the package is to be downloaded whole.
func (b *Builder) Build(ctx context.Context, pair Pair, target *os.File) (int64, error) {
	return b.BuildFrom(ctx, pair, b.config.FormatPath(pair.Base.SHA256), target)
}

// BuildFrom is like Build for a base that is at basePath instead of in the store.
func (b *Builder) BuildFrom(ctx context.Context, pair Pair, basePath string, target *os.File) (int64, error) {
	if info, err := os.Stat(b.formatResultPath(pair)); err == nil {
		return info.Size(), nil
	}
	threadCount := min(1+pair.Target.Size/bytesPerThread, int64(b.config.ThreadCount))
	if err := b.threads.Acquire(ctx, threadCount); err != nil {
		return 0, err
	}
	defer b.threads.Release(threadCount)
	base, err := os.Open(basePath)
	if err != nil {
		return 0, err
	}
	defer base.Close()
	// The worker verifies the delta against the bytes that it read, so it would not notice a corrupt base.
	if err := verifyBase(base, pair.Base); err != nil {
		return 0, err
	}
	output, err := durable.CreateUnlinked(b.config.Directory)
	if err != nil {
		return 0, err
	}
	defer output.Close()
	ctx, cancel := context.WithTimeout(ctx, buildTimeout)
	defer cancel()
	result := deltaworker.Generation{
		Base: base, Target: target, TargetHash: pair.Target.SHA256, Output: output,
		ScratchDirectory: b.config.Directory, ThreadCount: int(threadCount),
	}.Run(ctx)
	if result.Error != "" && !result.IsUnsupported {
		return 0, errors.New(result.Error)
	}
	size, err := output.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	if result.IsUnsupported || !savesEnough(size, pair.Target.Size) {
		reason := cmp.Or(result.Error, describeSaving(size, pair.Target.Size))
		if err := os.WriteFile(b.formatResultPath(pair)+reasonSuffix, []byte(reason), 0o644); err != nil {
			return 0, err
		}
		size = 0
	}
	return size, durable.WriteStream(b.formatResultPath(pair), 0o644, func(file io.Writer) error {
		hasher := sha256.New()
		_, err := io.Copy(io.MultiWriter(file, hasher), io.NewSectionReader(output, 0, size))
		if err != nil || size == 0 {
			return err
		}
		return durable.WriteFile(b.formatResultPath(pair)+checksumSuffix, hasher.Sum(nil), 0o644)
	})
}

// verifyBase uses only the hash of base, because the path of a published delta does not give its size.
func verifyBase(content io.ReaderAt, base index.Entry) error {
	hasher := sha256.New()
	if _, err := io.Copy(hasher, io.NewSectionReader(content, 0, index.MaxBlobSize)); err != nil {
		return err
	}
	if actual := index.Hash(hasher.Sum(nil)); actual != base.SHA256 {
		return fmt.Errorf("hash of the base %s: expected %s, actual %s", base.Path, base.SHA256, actual)
	}
	return nil
}
