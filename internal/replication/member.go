package replication

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/progress"
	"pkgswarm/internal/format/index"
)

const (
	heartbeatInterval = time.Second
	heartbeatTimeout  = 10 * time.Second
	// stallTimeout ends a pass or another request without progress.
	stallTimeout = 15 * time.Second
	// maxProgressingFailureCount is the number of consecutive failed passes and restarts after which a replica's
	// progress no longer extends a wait, because it may be repeating its work.
	maxProgressingFailureCount = 1
)

var passRetries = backoff.Policy{Initial: 200 * time.Millisecond, Max: 4 * time.Second}

var errNotContacted = errors.New("not contacted yet")

// member is the origin's state for one replica. One goroutine sends heartbeats, and another runs the passes that
// complete the replica.
type member struct {
	// Immutable.
	set                             *Set
	address                         string
	publicKey                       index.PublicKey
	client                          client
	heartbeatRequests, passRequests chan struct{}

	remainingBytes atomic.Int64
	// passMeter counts the bytes of the passes' requests, and the progress that the replica reports for them.
	passMeter progress.Meter

	// Guarded by set.mutex.
	stop context.CancelFunc
	// waiterCount is the number of callers that need the member even if the roster does not list it.
	waiterCount int
	// status is the last answer to a heartbeat.
	status       receiverStatus
	heartbeatErr error
	// heartbeatTime is when the request for the last result began.
	heartbeatTime time.Time
	passErr       error
	failureCount  int
	// cancelPass is nil between passes.
	cancelPass context.CancelCauseFunc
	// progressTime is when a pass last advanced or succeeded, unless the passes keep failing.
	progressTime time.Time
	// earlyBlobs holds the contents to copy before their generation is known.
	earlyBlobs map[index.Hash]bool
	// releases maps each content to unpin to the generation in which it was garbage.
	releases map[index.Hash]uint64
	verifiedState
}

// verifiedState is what the passes have established about one instance of the replica.
type verifiedState struct {
	// completeVersions holds the versions whose contents are pinned, and were stored at checkedLossCount.
	completeVersions map[CatalogVersion]bool
	checkedLossCount uint64
	// excusedHashes holds the pinned contents that both the replica and the origin lacked.
	excusedHashes map[index.Hash]bool
	// These are the set's serials at the start of the last successful pass.
	checkedSerial, sweptSerial, savedRecordSerial uint64
}

func newMember(set *Set, replica index.Replica) *member {
	return &member{
		set: set, address: replica.Address, publicKey: replica.PublicKey,
		client: newClient(set.identity, replica), heartbeatErr: errNotContacted,
		heartbeatRequests: make(chan struct{}, 1), passRequests: make(chan struct{}, 1),
		earlyBlobs: map[index.Hash]bool{}, releases: map[index.Hash]uint64{},
	}
}

// isComplete reports whether the replica answers and has the contents of version. The caller holds set.mutex.
func (m *member) isComplete(version CatalogVersion) bool {
	return m.heartbeatErr == nil && m.completeVersions[version] && m.status.LossCount <= m.checkedLossCount
}

// isChecked is isComplete by a pass that began after the check with serial was requested.
func (m *member) isChecked(serial uint64, version CatalogVersion) bool {
	return m.checkedSerial >= serial && m.isComplete(version)
}

func (m *member) readHeartbeatError() error {
	m.set.mutex.Lock()
	defer m.set.mutex.Unlock()
	return m.heartbeatErr
}

// lastError returns nil if the last heartbeat and the last pass succeeded. The caller holds set.mutex.
func (m *member) lastError() error { return cmp.Or(m.heartbeatErr, m.passErr) }

// updateState runs update while it holds set.mutex, and then wakes the set's waiters.
func (m *member) updateState(update func()) {
	m.set.mutex.Lock()
	defer m.set.changes.NotifyAll()
	defer m.set.mutex.Unlock()
	update()
}

func (m *member) run(ctx context.Context) {
	defer m.client.transport.CloseIdleConnections()
	var passes sync.WaitGroup
	defer passes.Wait()
	passes.Go(func() { m.runPasses(ctx) })
	passes.Go(func() { m.runAccountCopies(ctx) })
	var exchanged stateExchange
	for {
		startTime := time.Now()
		status, err := m.sendHeartbeat(ctx, &exchanged)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			m.client.transport.CloseIdleConnections()
		}
		m.updateState(func() { m.recordHeartbeat(status, err); m.heartbeatTime = startTime })
		notify.SendSignal(m.passRequests)
		select {
		case <-ctx.Done():
			return
		case <-m.heartbeatRequests:
		case <-time.After(heartbeatInterval):
		}
	}
}

// stateExchange identifies the states that an exchange has left, so that it is not repeated if they cannot be merged.
type stateExchange struct {
	instance      string
	local, remote index.StateVersion
}

// sendHeartbeat returns the replica's status, after the origin and the replica have merged each other's states.
func (m *member) sendHeartbeat(ctx context.Context, last *stateExchange) (status receiverStatus, err error) {
	// The answer may be queued behind the bytes of a pass.
	var meter progress.Meter
	ctx, cancel := progress.WithMeter(ctx, &meter, heartbeatTimeout, func() int64 {
		return meter.Count() + m.passMeter.Count()
	})
	defer cancel(nil)
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = fmt.Errorf("no answer within %v", heartbeatTimeout)
		}
	}()
	state := m.set.config.States.State()
	status, err = m.client.fetchStatus(ctx)
	isCurrent := status.StateVersion == state.Version() ||
		*last == stateExchange{status.Instance, state.Version(), status.StateVersion}
	if !errors.Is(err, errForbidden) && (err != nil || isCurrent) {
		return status, err
	}
	encoded, err := m.client.sendRequest(ctx, statePath, nil, bytes.NewReader(state.Encode()))
	if err != nil {
		return status, err
	}
	if err := m.set.config.Source.ReceiveState(encoded); err != nil {
		m.set.config.Logger.Warn("state of a replica rejected", "replica", m.address, "error", err)
	}
	status, err = m.client.fetchStatus(ctx)
	*last = stateExchange{status.Instance, state.Version(), status.StateVersion}
	return status, err
}

// recordHeartbeat applies the result of a heartbeat. The caller holds set.mutex.
func (m *member) recordHeartbeat(status receiverStatus, err error) {
	if logger := m.set.config.Logger; err == nil && m.heartbeatErr != nil {
		logger.Info("replica answers", "replica", m.address)
		if m.set.config.OnAvailable != nil {
			m.set.config.OnAvailable()
		}
	} else if err != nil && (m.heartbeatErr == nil || errors.Is(m.heartbeatErr, errNotContacted)) {
		logger.Warn("replica is unavailable", "replica", m.address, "error", err)
	}
	m.heartbeatErr = err
	switch {
	case err != nil:
		m.abortPass(err)
		return
	case status.Instance != m.status.Instance:
		m.abortPass(errors.New("the replica has restarted"))
		if m.status.Instance != "" {
			m.failureCount++
		}
		m.verifiedState, m.passErr = verifiedState{}, nil
		m.recordProgress()
	case status.IsWriting, status.ReceivedBytes > m.status.ReceivedBytes:
		// A proxy acknowledges bytes long before the replica receives them.
		m.passMeter.AddStep()
	}
	m.status = status
}

// recordProgress extends the waits for the replica. The caller holds set.mutex.
func (m *member) recordProgress() {
	if m.failureCount <= maxProgressingFailureCount && !errors.Is(m.passErr, progress.ErrStalled) {
		m.progressTime = time.Now()
	}
}

// startPass returns a context that ends when the pass stalls. Its progress extends the waits for the replica.
func (m *member) startPass(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	lastCount := m.passMeter.Count()
	return progress.WithMeter(ctx, &m.passMeter, stallTimeout, func() int64 {
		count := m.passMeter.Count()
		if count != lastCount {
			lastCount = count
			m.updateState(m.recordProgress)
		}
		return count
	})
}

// abortPass cancels the running pass, if there is one. The caller holds set.mutex.
func (m *member) abortPass(cause error) {
	if m.cancelPass != nil {
		m.cancelPass(cause)
	}
}

// runPasses runs a pass after each heartbeat and each request, while the replica answers.
func (m *member) runPasses(ctx context.Context) {
	var current *synchronizer
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.passRequests:
		}
		passContext, cancel := m.startPass(ctx)
		var input *passInput
		m.updateState(func() {
			if m.heartbeatErr == nil {
				input, m.cancelPass = m.takePassInput(), cancel
			}
		})
		var failureCount int
		if input != nil {
			if current == nil || current.client.instance != input.status.Instance {
				current = newSynchronizer(m, input.status.Instance)
			}
			verified, err := current.runPass(passContext, input)
			if err != nil {
				err = cmp.Or(context.Cause(passContext), err)
			}
			m.updateState(func() { failureCount = m.recordPass(input, verified, err) })
		}
		cancel(nil)
		if failureCount > 0 && notify.WaitForDelay(ctx, passRetries.ComputeDelay(failureCount)) {
			notify.SendSignal(m.passRequests)
		}
	}
}

// recordPass applies the result of a pass, and returns the number of consecutive failures. The caller holds set.mutex.
func (m *member) recordPass(input *passInput, verified verifiedState, err error) int {
	m.cancelPass = nil
	m.remainingBytes.Store(0)
	switch {
	case input.status.Instance != m.status.Instance, errors.Is(err, context.Canceled):
	case err == nil:
		m.verifiedState, m.passErr, m.failureCount = verified, nil, 0
		m.recordProgress()
	case m.heartbeatErr == nil:
		if m.passErr == nil {
			m.set.config.Logger.Warn("copy to a replica failed", "replica", m.address, "error", err)
		}
		m.passErr = err
		m.failureCount++
	}
	return m.failureCount
}
