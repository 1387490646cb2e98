// Package generation moves a peer from one generation to the next. It alone decides that a
// generation is complete: its index is verified, its required files are stored, and on an
// exporting replica the export directory shows it.
package generation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/export"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

const (
	// WaitForTarget repeats a failed switch every awaitedRetryInterval, until awaitedRetryTimeout
	// after the call. If the switch had failed before the call, it waits for one interval only.
	awaitedRetryInterval = 500 * time.Millisecond
	awaitedRetryTimeout  = 3 * time.Second
)

// Fetcher stores published content.
type Fetcher interface {
	// FetchEntry returns when a file is complete and durable.
	FetchEntry(context.Context, index.Entry) error
	// FetchObject returns when an index object or patch is complete and durable.
	FetchObject(context.Context, index.Location) error
	// OpenObject is a [catalog.FetchFunc].
	OpenObject(context.Context, index.Location) (io.ReadCloser, error)
}

// Config holds the dependencies of a [Switcher]. Only Exporter may be nil.
type Config struct {
	Swarm    *index.Swarm
	States   *index.StateHolder
	Local    *localstate.File
	Catalog  *catalog.Catalog
	Store    *store.Store
	Exporter *export.Exporter
	Fetcher  Fetcher
	Logger   *slog.Logger

	// ExportStatePath is the file that has a copy of the exported signed state.
	ExportStatePath string
	// IsReplica loads every section, and makes every file of those in Selection required.
	IsReplica bool
	Selection export.Selection
	// Architectures lists the sections to load before a client asks for them.
	Architectures []string
	// MaxRetryDelay limits the backoff after a failed switch.
	MaxRetryDelay time.Duration

	// A change of States, IsInRollout or IsFirstQueryDone must be followed by [Switcher.NotifyChange].
	IsInRollout      func() bool
	IsFirstQueryDone func() bool
	// IsStateCurrent reports whether a tracker or the origin has confirmed the head in States since the start.
	IsStateCurrent func() bool
	// ListRequiredFiles returns the files without which a peer that is no replica does not show a generation.
	ListRequiredFiles func(catalog.Reader) ([]index.Entry, error)
	// ListExpectedIndexes returns the paths of the apt indexes that clients will probably request.
	ListExpectedIndexes func() []string
	// ApplyWithdrawals returns once Store has the withdrawals of the newest roster.
	ApplyWithdrawals func()
	// ReadProgress returns the number of running downloads, and the bytes received since the start.
	ReadProgress func() (downloadCount int, receivedBytes int64)
	// OnAbort receives the generation that a failed switch has staged, or else the current one.
	OnAbort func(catalog.Reader)
	// OnSwitch is called after each commit.
	OnSwitch func()
}

// Switcher is the only writer of a peer's current generation, hold and export. It is safe for concurrent use.
type Switcher struct {
	config Config
	// initialExport is the state that the export showed at the start, or nil. It is immutable.
	initialExport *index.SignedState
	// changes is notified when an input of the target or any field below changes.
	changes notify.Broadcast

	// incoming is the staged generation, or nil.
	incoming atomic.Pointer[catalog.Incoming]
	// lastFailure is that of the last finished attempt, or nil. Each failure has its own pointer.
	lastFailure      atomic.Pointer[failure]
	isRetryRequested atomic.Bool
	// waiterCount is the number of clients that wait for a switch.
	waiterCount  atomic.Int64
	replica      replicaState
	earlyFetches earlyFetchState

	// commitMutex orders commits, exports and holds. It guards cancelAttempt.
	commitMutex   sync.Mutex
	cancelAttempt context.CancelCauseFunc
}

// failure is a failed attempt to complete generation.
type failure struct {
	generation uint64
	err        error
}

// New returns a switcher, which does nothing until it runs.
func New(config Config) *Switcher {
	switcher := &Switcher{config: config}
	switcher.migrateCatalog(context.Background())
	switcher.initialExport = switcher.readExportedState()
	return switcher
}

// Run switches to each target, and keeps a replica complete, until ctx is canceled.
func (s *Switcher) Run(ctx context.Context) {
	var refreshes sync.WaitGroup
	defer refreshes.Wait()
	if s.config.IsReplica {
		refreshes.Go(func() { s.runRefreshes(ctx) })
		refreshes.Go(func() { s.retryOptionalFiles(ctx) })
	}
	if s.config.Exporter != nil {
		refreshes.Go(func() {
			notify.RunForEachInput(ctx, &s.changes, s.readUnrefreshedRoster, s.removeWithdrawnFromOtherExport)
		})
		refreshes.Go(func() {
			notify.RunForEachInput(ctx, &s.changes, s.readWithdrawalVersion, s.removeWithdrawnFromPreserved)
		})
		refreshes.Go(func() {
			for notify.WaitForDelay(ctx, exportCheckInterval) {
				s.detectDeletedExport()
			}
		})
	}
	s.runSwitches(ctx)
}

// migrateCatalog revokes the entries that an earlier release has kept across the recovery from a key theft.
func (s *Switcher) migrateCatalog(ctx context.Context) {
	isMigrated, err := s.config.Catalog.RevokeEarlierEpoch(ctx)
	if isMigrated {
		err = s.config.Catalog.LoadRetired(ctx, content.NewStoredObjectOpener(s.config.Store))
	}
	if err != nil {
		s.config.Logger.Debug("the retired entries are loaded on request", "error", err)
	}
}

// NotifyChange makes the switcher read its inputs again.
func (s *Switcher) NotifyChange() { s.changes.NotifyAll() }

// RequestRetry ends the backoff after a failed switch.
func (s *Switcher) RequestRetry() {
	s.isRetryRequested.Store(true)
	s.changes.NotifyAll()
}

// Staged returns the generation whose files a switch is storing, if there is one.
func (s *Switcher) Staged() (catalog.Reader, bool) {
	if incoming := s.incoming.Load(); incoming != nil {
		return incoming.Reader, true
	}
	return catalog.Reader{}, false
}

// Newest returns the staged generation if there is one, and otherwise the current one.
func (s *Switcher) Newest() catalog.Reader {
	if staged, isStaged := s.Staged(); isStaged {
		return staged
	}
	return s.config.Catalog.Reader
}

// IsPending reports whether a switch is running or due.
func (s *Switcher) IsPending() bool {
	target := s.selectTarget(s.config.States.State())
	return target.Generation > 0 &&
		(s.config.Catalog.NeedsCatchUp(target, s.usesSection) || s.config.Catalog.HasUnappliedExpiry())
}

// LastError returns the error of the last attempt while a switch is pending.
func (s *Switcher) LastError() error {
	if last := s.lastFailure.Load(); last != nil && s.IsPending() {
		return last.err
	}
	return nil
}

// selectTarget returns the head that the peer should show, given state. Its generation is zero if there is none.
func (s *Switcher) selectTarget(state *index.SignedState) index.Head {
	current, _ := s.config.Catalog.Head()
	local := s.config.Local.State()
	target := current
	if local.HeldHead != nil {
		target = *local.HeldHead
	} else if state.Version().Generation > 0 && s.config.IsInRollout() {
		target = state.Head.Head
	}
	if exported := s.selectExportedTarget(); exported.Version().Generation > target.Generation {
		target = exported.Head.Head
	}
	// After the loss of the catalog and the signed state, only ServedGeneration identifies a stale head.
	if target.Generation <= current.Generation || target.Generation < local.ServedGeneration {
		return current
	}
	return target
}

// selectExportedTarget returns initialExport if the peer has yet to catch up with it, and otherwise nil.
// Its head counts even if a later certificate has replaced its key, because the export has already shown it.
func (s *Switcher) selectExportedTarget() *index.SignedState {
	generation, local := s.initialExport.Version().Generation, s.config.Local.State()
	if generation <= s.config.Catalog.Generation() || generation < local.ServedGeneration || local.HeldHead != nil {
		return nil
	}
	return s.initialExport
}

func (s *Switcher) usesSection(name string) bool {
	return s.config.IsReplica || slices.Contains(s.config.Architectures, name) ||
		slices.Contains(s.config.Local.State().RequestedSections, name)
}

// WaitForTarget returns nil once the peer serves the newest generation that it knew at the call, or
// the one on which it is held. Otherwise it returns the error of the switch.
func (s *Switcher) WaitForTarget(ctx context.Context) error {
	s.waiterCount.Add(1)
	defer s.waiterCount.Add(-1)
	target := s.selectTarget(s.config.States.State())
	isReached := func() bool {
		return !s.IsPending() || s.config.Catalog.Generation() >= target.Generation && !s.config.Catalog.IsCorrupt()
	}
	deadline := time.Now().Add(awaitedRetryTimeout)
	if s.findFailure(target) != nil {
		deadline = time.Now().Add(awaitedRetryInterval)
	}
	for !isReached() {
		if last := s.findFailure(target); last != nil && !time.Now().Before(deadline) {
			return last.err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		s.RequestRetry()
		s.changes.WaitWithTimeout(ctx, awaitedRetryInterval, isReached)
	}
	return nil
}

// findFailure returns the last failure, unless target has superseded its head.
func (s *Switcher) findFailure(target index.Head) *failure {
	if last := s.lastFailure.Load(); last != nil && last.generation >= target.Generation {
		return last
	}
	return nil
}

// WaitUntilIdle returns when no switch is pending, an attempt has failed, or ctx is done.
func (s *Switcher) WaitUntilIdle(ctx context.Context) {
	_ = s.changes.WaitUntil(ctx, func() bool {
		return s.config.IsFirstQueryDone() && (!s.IsPending() || s.lastFailure.Load() != nil)
	})
}

// WaitUntilStaged returns nil once Newest is the target generation.
func (s *Switcher) WaitUntilStaged(ctx context.Context) error {
	return s.waitForAttempt(ctx, func() bool { return s.incoming.Load() != nil })
}

// LoadSection adds the section name to the catalog, if the archive has it, and keeps following it.
func (s *Switcher) LoadSection(ctx context.Context, name string) error {
	isLoaded := func() bool { return slices.Contains(s.config.Catalog.LoadedSections(), name) }
	head, _ := s.config.Catalog.Head()
	if _, isFound := head.FindSection(name); !isFound || isLoaded() {
		return nil
	}
	s.requestSection(name)
	if err := s.waitForAttempt(ctx, isLoaded); err != nil || s.usesSection(name) {
		return err
	}
	return fmt.Errorf("section %q of the held generation %d is unavailable", name, head.Generation)
}

// RequestAllSections makes the peer follow every section of the current generation. It does not wait for them.
func (s *Switcher) RequestAllSections() {
	head, _ := s.config.Catalog.Head()
	for _, section := range head.Sections {
		if !slices.Contains(s.config.Catalog.LoadedSections(), section.Name) {
			s.RequestSection(section.Name)
		}
	}
}

// RequestSection makes the peer follow the section with name, also if only a later generation has it. It does not wait.
func (s *Switcher) RequestSection(name string) {
	if !s.usesSection(name) {
		s.requestSection(name)
		s.changes.NotifyAll()
	}
}

func (s *Switcher) requestSection(name string) {
	s.config.Local.UpdateOrLog(func(state *localstate.State) {
		if !slices.Contains(state.RequestedSections, name) {
			state.RequestedSections = append(state.RequestedSections, name)
		}
	})
}

// dropUnavailableSections ends the requests for those sections of a held head that are neither loaded nor
// stored. No other node may have them any more, and they must not prevent a rebuild of the catalog.
func (s *Switcher) dropUnavailableSections() {
	s.config.Local.UpdateOrLog(func(state *localstate.State) {
		if state.HeldHead == nil {
			return
		}
		state.RequestedSections = slices.DeleteFunc(state.RequestedSections, func(name string) bool {
			section, isFound := state.HeldHead.FindSection(name)
			return isFound && !s.config.Store.IsComplete(section.Snapshot.SHA256) &&
				!slices.Contains(s.config.Catalog.LoadedSections(), name)
		})
	})
}

// waitForAttempt waits until isReached holds or no switch is pending. It returns
// the error of an attempt that fails meanwhile, unless its head was already superseded.
func (s *Switcher) waitForAttempt(ctx context.Context, isReached func() bool) error {
	s.waiterCount.Add(1)
	defer s.waiterCount.Add(-1)
	isDone := func() bool { return isReached() || !s.IsPending() }
	if isDone() {
		return nil
	}
	earlierFailure := s.lastFailure.Load()
	target := s.selectTarget(s.config.States.State())
	s.RequestRetry()
	var switchErr error
	waitErr := s.changes.WaitUntil(ctx, func() bool {
		if isDone() {
			return true
		}
		if last := s.findFailure(target); last != nil && last != earlierFailure {
			switchErr = last.err
		}
		return switchErr != nil
	})
	return errors.Join(switchErr, waitErr)
}

// SetHold durably pins the peer to its current generation, or releases it. It returns that generation.
func (s *Switcher) SetHold(isOnHold bool) (uint64, error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	head, hasHead := s.config.Catalog.Head()
	if isOnHold && !hasHead && s.config.Local.State().HeldHead == nil {
		return 0, errors.New("the peer has no generation to hold yet; check 'pkgswarm status'")
	}
	err := s.config.Local.Update(func(state *localstate.State) {
		if !isOnHold {
			state.HeldHead = nil
		} else if state.HeldHead == nil {
			state.HeldHead = &head
		}
	})
	if err == nil && isOnHold && s.cancelAttempt != nil {
		s.cancelAttempt(errTargetChanged)
	}
	s.RequestRetry()
	return head.Generation, err
}
