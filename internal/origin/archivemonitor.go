package origin

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// archiveStallTimeout is how long a roster change or a shutdown waits for an archive access without progress.
const archiveStallTimeout = 10 * time.Second

var errArchiveStalled = fmt.Errorf("the archive's file system has not answered for %s", archiveStallTimeout)

// archiveMonitor limits the waits for the archive's file system. No context cancels a system call on a hung mount.
type archiveMonitor struct {
	// accessCount is the number of running accesses.
	accessCount atomic.Int32
	// progressCount increases with each step of an access whose duration grows with the archive.
	progressCount atomic.Uint64
}

// beginAccess counts a running access until endAccess is called.
func (m *archiveMonitor) beginAccess() (endAccess func()) {
	m.accessCount.Add(1)
	return func() { m.accessCount.Add(-1) }
}

func (m *archiveMonitor) recordProgress() { m.progressCount.Add(1) }

// monitoredReader records each completed read as progress.
type monitoredReader struct {
	io.Reader
	monitor *archiveMonitor
}

func (r monitoredReader) Read(buffer []byte) (int, error) {
	defer r.monitor.recordProgress()
	return r.Reader.Read(buffer)
}

// runAccess returns the result of access, or errArchiveStalled. access then continues in the background.
func (m *archiveMonitor) runAccess(access func() error) error {
	result := make(chan error, 1)
	go func() { result <- access() }()
	return m.waitForResult(result)
}

// runDaemon is runAccess, but returns errArchiveStalled only after ctx has ended.
func (m *archiveMonitor) runDaemon(ctx context.Context, run func(context.Context) error) error {
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return m.waitForResult(result)
	}
}

// waitForResult counts polls instead of reading the clock, so that a pause of this process is no stall.
func (m *archiveMonitor) waitForResult(result <-chan error) error {
	const pollInterval = 500 * time.Millisecond
	for stallDuration := time.Duration(0); stallDuration < archiveStallTimeout; {
		previousCount := m.progressCount.Load()
		select {
		case err := <-result:
			return err
		case <-time.After(pollInterval):
			stallDuration += pollInterval
		}
		if m.accessCount.Load() == 0 || m.progressCount.Load() != previousCount {
			stallDuration = 0
		}
	}
	return errArchiveStalled
}
