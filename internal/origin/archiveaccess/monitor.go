// Package archiveaccess runs each access to an archive directory on a goroutine that its caller can abandon.
//
// No context cancels a system call on a hung mount. An access therefore holds no lock of its caller, and must be
// harmless if it continues later. Its context is canceled when the caller's is, or when [Monitor.Run] replaces it.
package archiveaccess

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// StallTimeout is the time without progress after which an access is stalled.
	StallTimeout = 10 * time.Second
	pollInterval = 250 * time.Millisecond
	// closeTimeout limits the wait of [Monitor.Close].
	closeTimeout = time.Second
	// Each stalled access occupies threads. No access starts while one of these limits is reached. The first one
	// counts only the accesses since the last change of the mounts, which may have repaired the directory.
	maxStalledPerDirectory = 16
	maxStalledTotal        = 128
)

// ErrStalled reports an access that was abandoned or not started, because its directory does not answer.
var ErrStalled = fmt.Errorf("the archive's file system has not answered for %s", StallTimeout)

// Monitor tracks the running accesses. The zero value is ready for use.
type Monitor struct {
	mutex    sync.Mutex
	accesses map[*access]bool
	// mountTablePath, unless empty, replaces /proc/self/mountinfo.
	mountTablePath string
}

type access struct {
	directory string
	cancel    context.CancelFunc
	// progressCount is shared by the accesses to directory, because one may wait for another's lock.
	progressCount *atomic.Uint64
	// suspensionCount is the number of calls of Suspend that have not ended.
	suspensionCount atomic.Int32
	isStalled       atomic.Bool
	// mountDigest identifies the mounts at the first stall. It is written before isStalled is first set.
	mountDigest [sha256.Size]byte
	// isReplaced is set once Run has canceled the stalled access.
	isReplaced atomic.Bool
	// err is set before ended is closed.
	err   error
	ended chan struct{}
}

type accessKey struct{}

// Try returns the result of run, unless ctx ends or the access stalls first. In the latter case it returns
// [ErrStalled], and run continues. Try starts no access while another one to directory is stalled.
func (m *Monitor) Try(ctx context.Context, directory string, run func(context.Context) error) error {
	started, err := m.startAccess(ctx, directory, false, run)
	if err != nil {
		return err
	}
	return started.waitForResult(ctx, func() bool { return true })
}

// Run is like [Monitor.Try], but replaces the stalled accesses to directory, which may belong to an earlier mount.
// It waits through a stall until mustYield returns true, and then cancels the access.
func (m *Monitor) Run(
	ctx context.Context, directory string, mustYield func() bool, run func(context.Context) error,
) error {
	started, err := m.startAccess(ctx, directory, true, run)
	if err != nil {
		return err
	}
	defer started.cancel()
	return started.waitForResult(ctx, mustYield)
}

// NeverYield makes [Monitor.Run] wait until its context ends or another call replaces its access.
func NeverYield() bool { return false }

// Close cancels every access, and waits up to closeTimeout for their ends.
func (m *Monitor) Close() {
	var endings []chan struct{}
	m.mutex.Lock()
	for running := range m.accesses {
		running.cancel()
		endings = append(endings, running.ended)
	}
	m.mutex.Unlock()
	deadline := time.After(closeTimeout)
	for _, ended := range endings {
		select {
		case <-ended:
		case <-deadline:
			return
		}
	}
}

func (m *Monitor) startAccess(
	ctx context.Context, directory string, replacesStalled bool, run func(context.Context) error,
) (*access, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.admitAccess(directory, replacesStalled); err != nil {
		return nil, err
	}
	started := &access{directory: directory, progressCount: new(atomic.Uint64), ended: make(chan struct{})}
	for running := range m.accesses {
		if running.directory == directory {
			started.progressCount = running.progressCount
		}
	}
	if m.accesses == nil {
		m.accesses = map[*access]bool{}
	}
	m.accesses[started] = true
	ctx, started.cancel = context.WithCancel(context.WithValue(ctx, accessKey{}, started))
	go started.watchProgress(m.hashMountTable)
	go func() {
		defer close(started.ended)
		defer started.cancel()
		started.err = run(ctx)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.accesses, started)
	}()
	return started, nil
}

// admitAccess returns an error wrapping ErrStalled if no access to directory may start. The caller holds m.mutex.
func (m *Monitor) admitAccess(directory string, replacesStalled bool) error {
	directoryCount, totalCount, hashMountTable := 0, 0, sync.OnceValue(m.hashMountTable)
	for running := range m.accesses {
		if !running.isReplaced.Load() && !running.isStalled.Load() {
			continue
		}
		totalCount++
		if running.directory != directory {
			continue
		}
		if running.mountDigest == hashMountTable() {
			directoryCount++
		}
		if !running.isReplaced.Load() && !replacesStalled {
			return fmt.Errorf("%s: %w", directory, ErrStalled)
		}
		running.isReplaced.Store(true)
		running.cancel()
	}
	if directoryCount >= maxStalledPerDirectory || totalCount >= maxStalledTotal {
		return fmt.Errorf("%s: %w, and %d accesses have not returned; repair the mount, or restart the origin",
			directory, ErrStalled, totalCount)
	}
	return nil
}

// hashMountTable accesses none of the mounted file systems. An unreadable table counts as unchanged.
func (m *Monitor) hashMountTable() [sha256.Size]byte {
	table, _ := os.ReadFile(cmp.Or(m.mountTablePath, "/proc/self/mountinfo"))
	return sha256.Sum256(table)
}

// watchProgress maintains isStalled. It counts polls instead of reading the clock, so that a pause of this process
// is no stall.
func (a *access) watchProgress(hashMountTable func() [sha256.Size]byte) {
	recordMounts := sync.OnceFunc(func() { a.mountDigest = hashMountTable() })
	for stallDuration := time.Duration(0); ; {
		previousCount := a.progressCount.Load()
		select {
		case <-a.ended:
			return
		case <-time.After(pollInterval):
			stallDuration += pollInterval
		}
		if a.suspensionCount.Load() > 0 || a.progressCount.Load() != previousCount {
			stallDuration = 0
		}
		if stallDuration >= StallTimeout {
			recordMounts()
		}
		a.isStalled.Store(stallDuration >= StallTimeout)
	}
}

func (a *access) waitForResult(ctx context.Context, mustYield func() bool) error {
	for {
		select {
		case <-a.ended:
			if a.err == nil || !a.isReplaced.Load() {
				return a.err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pollInterval):
		}
		if a.isReplaced.Load() || a.isStalled.Load() && mustYield() {
			return fmt.Errorf("%s: %w", a.directory, ErrStalled)
		}
	}
}

// RecordProgress reports one step of an access whose duration grows with the archive. Outside an access it does
// nothing.
func RecordProgress(ctx context.Context) {
	if current, found := ctx.Value(accessKey{}).(*access); found {
		current.progressCount.Add(1)
	}
}

// Suspend keeps the access of ctx from stalling until resume is called, during work that does not use the archive.
func Suspend(ctx context.Context) (resume func()) {
	current, found := ctx.Value(accessKey{}).(*access)
	if !found {
		return func() {}
	}
	current.suspensionCount.Add(1)
	return func() { current.suspensionCount.Add(-1) }
}

// NewReader returns a reader of source that records each read as progress, and fails once ctx has ended.
func NewReader(ctx context.Context, source io.Reader) io.Reader { return reader{ctx, source} }

type reader struct {
	ctx    context.Context
	source io.Reader
}

func (r reader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	defer RecordProgress(r.ctx)
	return r.source.Read(buffer)
}
