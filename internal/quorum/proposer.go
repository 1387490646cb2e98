package quorum

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
)

const (
	// The random delay after a conflict starts below initialConflictDelay, and its limit doubles until a commit
	// succeeds.
	initialConflictDelay = 100 * time.Millisecond
	maxConflictDelay     = 3200 * time.Millisecond
)

// ProposerConfig configures [NewProposer].
type ProposerConfig struct {
	Swarm *index.Swarm
	// Key is the signing key that State certifies.
	Key ed25519.PrivateKey
	// State is the newest state that the origin knows. Its head, if any, must be committed.
	State *index.SignedState
	// OnState, if not nil, receives each state that a tracker sends. An error refuses that tracker's answer.
	OnState func(encodedState []byte) error
	// MajorityTimeout is DefaultMajorityTimeout if zero.
	MajorityTimeout time.Duration
	Logger          *slog.Logger
}

// Reservation is the exclusive right to sign one head.
type Reservation struct {
	Generation uint64
	// FirstPieceNumber and NextPieceNumber delimit the half-open range of reserved piece numbers.
	FirstPieceNumber uint64
	NextPieceNumber  uint64
}

// Recovery is the result of [Proposer.Recover].
type Recovery struct {
	// State holds the newest committed head, or none in a new swarm.
	State *index.SignedState
	// Objects is the list that was committed with the head.
	Objects []index.Blob
	// IsReplicated is false if the trackers have lost the head's index, or no head
	// exists. The origin must then commit a new head before it acknowledges a publish.
	IsReplicated bool
	// MayBeRestored is set if so many voters have started together that they may have lost a later head.
	MayBeRestored bool
	// accepted is the highest accepted proposal.
	accepted proposal
}

// Proposer is the origin's side of the protocol. Its methods are safe for
// concurrent use, but only the last reservation can be committed.
type Proposer struct {
	config ProposerConfig
	states *memoryState
	client *client
	clocks clockReadings
	// lastReservation outlives the disks of the voters that granted it.
	lastReservation atomic.Pointer[Reservation]
	// unusedReservation is nil after Commit has taken it.
	unusedReservation atomic.Pointer[Reservation]
	conflictCount     atomic.Uint32
}

// NewProposer returns a proposer without contacting a tracker. The caller must close it.
func NewProposer(config ProposerConfig) (*Proposer, error) {
	if config.State == nil {
		return nil, errors.New("ProposerConfig.State is nil")
	}
	identity, err := transport.NewIdentityFromKey(config.Key)
	if err != nil {
		return nil, err
	}
	config.MajorityTimeout = cmp.Or(config.MajorityTimeout, DefaultMajorityTimeout)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	states := &memoryState{swarm: config.Swarm, onState: config.OnState, state: config.State}
	states.recordRemovals(config.Swarm.Roster.Trackers)
	return &Proposer{
		config: config, states: states, client: newClient(config.Swarm, states, newDialFunc(identity)),
		clocks: clockReadings{byTracker: map[index.PublicKey]clockReading{}},
	}, nil
}

// Close ends all requests and closes all connections.
func (p *Proposer) Close() { p.client.Close() }

// State returns the newest released state that the proposer was given or a tracker sent.
func (p *Proposer) State() *index.SignedState { return p.states.State() }

// MergeState adopts the newer parts of state, whose head must be committed.
func (p *Proposer) MergeState(state *index.SignedState) { p.states.mergeState(state) }

// Recover returns a head at least as new as any committed before the call. It
// commits and releases a head that an interrupted publish left on the trackers,
// and signs a head of a previous signing key again.
func (p *Proposer) Recover(ctx context.Context) (Recovery, error) {
	return p.runRecovery(ctx, recoverGoal)
}

// RecoverAndFence is Recover, and also decides every failed commit: a head that the result
// does not include is never released. It invalidates the reservation of a concurrent publish.
func (p *Proposer) RecoverAndFence(ctx context.Context) (Recovery, error) {
	return p.runRecovery(ctx, fenceGoal)
}

func (p *Proposer) runRecovery(ctx context.Context, goal goal) (Recovery, error) {
	for {
		// Votes prove the loss of a head only if they were read after its release.
		knownGeneration := p.State().Version().Generation
		recovery, err := p.attemptRecovery(ctx, goal)
		if err != nil || recovery.IsReplicated || recovery.State.Version().Generation == knownGeneration {
			return recovery, err
		}
	}
}

func (p *Proposer) attemptRecovery(ctx context.Context, goal goal) (Recovery, error) {
	knownGeneration := p.State().Version().Generation
	driver := p.client.newDriver(p.config.MajorityTimeout)
	result, err := driver.runOperation(ctx, operation{goal: goal})
	if err != nil {
		return Recovery{}, fmt.Errorf("recover head: %w", err)
	}
	if result.proposal.generation > knownGeneration {
		p.config.Logger.Info("recovered unreleased head", "generation", result.proposal.generation)
		state, err := p.signState(&driver.payloads[result.proposal.generation].state.Head.Head)
		if err != nil {
			return Recovery{}, err
		}
		if err := p.AnnounceState(ctx, state); err != nil {
			return Recovery{}, err
		}
	}
	state := p.State()
	content := driver.payloads[state.Version().Generation]
	return Recovery{
		State: state, Objects: content.objects, IsReplicated: content.state != nil,
		MayBeRestored: !p.findRestoreTime(ctx, driver).IsZero(),
		accepted:      result.observed.accepted,
	}, nil
}

// ErrFetchFailed reports that a voter which may hold an object has not sent it.
var ErrFetchFailed = errors.New("a voting tracker has not answered")

// FetchObject writes a committed index object from any voter to destination.
// After an error, destination may hold partial or unverified content. The error
// wraps [ErrConflict] if a newer commit has replaced the object.
func (p *Proposer) FetchObject(ctx context.Context, object index.Blob, destination io.Writer) error {
	err := p.client.fetchObject(ctx, object, destination)
	if err == nil {
		return nil
	}
	if !errors.Is(err, ErrObjectLost) {
		err = fmt.Errorf("%w: %w", ErrFetchFailed, err)
	}
	recovery, recoverErr := p.Recover(ctx)
	isListed := slices.ContainsFunc(recovery.Objects, func(listed index.Blob) bool {
		return listed.SHA256 == object.SHA256
	})
	if recoverErr == nil && recovery.IsReplicated && !isListed {
		return fmt.Errorf("%w: generation %d does not use index object %s",
			ErrConflict, recovery.State.Head.Generation, object.SHA256)
	}
	return errors.Join(err, recoverErr)
}

// Reserve durably reserves a generation and pieceCount piece numbers for a child
// of parentGeneration, which is zero for the first head. It returns an error
// wrapping [ErrConflict] if that is not the newest head.
func (p *Proposer) Reserve(ctx context.Context, parentGeneration, pieceCount uint64) (Reservation, error) {
	reservation, _, err := p.ReserveAbove(ctx, parentGeneration, pieceCount, index.Numbers{})
	return reservation, err
}

// ReserveAbove is Reserve with a generation above floor.Generation and piece numbers from floor.PieceNumber on.
// If restoreTime is not zero, the granting voters may have lost heads that were signed before it. The caller must
// then use the reservation only if floor covers their numbers.
func (p *Proposer) ReserveAbove(
	ctx context.Context, parentGeneration, pieceCount uint64, floor index.Numbers,
) (_ Reservation, restoreTime time.Time, _ error) {
	initial := operation{goal: reserveGoal, parentGeneration: parentGeneration, pieceCount: pieceCount}
	epoch := p.State().Certificate.Epoch
	initial.floor = highWaterMark{epoch.FirstGeneration() - 1, epoch.FirstPieceNumber()}
	initial.floor.raiseTo(highWaterMark{floor.Generation, floor.PieceNumber})
	if last := p.lastReservation.Load(); last != nil {
		initial.floor.raiseTo(highWaterMark{last.Generation, last.NextPieceNumber})
	}
	driver := p.client.newDriver(p.config.MajorityTimeout)
	driver.grants = make(chan grant, maxGrantCount)
	result, err := p.runContendedOperation(ctx, driver, initial)
	if err != nil {
		return Reservation{}, time.Time{}, fmt.Errorf(
			"reserve the successor of generation %d: %w", parentGeneration, err)
	}
	reservation := result.phase.request.reservation
	p.lastReservation.Store(&reservation)
	p.unusedReservation.Store(&reservation)
	restoreTime = p.findRestoreTime(ctx, driver)
	if !restoreTime.IsZero() && restoreTime.Before(driver.restoreTime) {
		restoreTime = driver.confirmRestoreTime(ctx, reservation, restoreTime, p.states.Roster().Voters())
	}
	return reservation, restoreTime, nil
}

// Commit makes head and objects durable on a majority, and returns the state to
// release with AnnounceState. head must match the last reservation, which the call
// consumes. After an error the outcome is unknown until the next RecoverAndFence.
//
// objects lists everything needed to rebuild the index. openObject is called
// concurrently and, for slow voters, also after Commit has returned.
func (p *Proposer) Commit(
	ctx context.Context, head *index.SignedHead, objects []index.Blob,
	openObject func(index.Blob) (io.ReadCloser, error),
) (*index.SignedState, error) {
	reservation := p.unusedReservation.Swap(nil)
	if reservation == nil || head.Generation != reservation.Generation ||
		head.NextPieceNumber != reservation.NextPieceNumber {
		return nil, fmt.Errorf("generation %d with next piece number %d does not match the unused reservation %+v",
			head.Generation, head.NextPieceNumber, reservation)
	}
	if err := checkObjectLimits(objects); err != nil {
		return nil, err
	}
	state, err := p.signState(&head.Head)
	if err != nil {
		return nil, err
	}
	content := payload{state: state, objects: slices.Clone(objects), isNew: true}
	if err := p.commitProposal(ctx, head.Generation, content, openObject); err != nil {
		return nil, err
	}
	if released := p.State().Head; released != nil && released.Generation == head.Generation {
		if released.Hash() != head.Hash() {
			return nil, fmt.Errorf("%w: another head of generation %d is released", ErrConflict, head.Generation)
		}
	}
	p.conflictCount.Store(0)
	return state, nil
}

// RepeatCommit sends the recovered head again, so that a majority verifies its index and replaces corrupt objects.
func (p *Proposer) RepeatCommit(
	ctx context.Context, recovery Recovery, openObject func(index.Blob) (io.ReadCloser, error),
) error {
	if !recovery.IsReplicated || recovery.accepted.generation != recovery.State.Version().Generation {
		return fmt.Errorf("%w: trackers accepted generation %d, expected %d",
			ErrConflict, recovery.accepted.generation, recovery.State.Version().Generation)
	}
	content := payload{state: recovery.State, objects: recovery.Objects}
	return p.commitProposal(ctx, recovery.accepted.ballot, content, openObject)
}

func (p *Proposer) commitProposal(
	ctx context.Context, ballot uint64, content payload, openObject func(index.Blob) (io.ReadCloser, error),
) error {
	driver := p.client.newDriver(p.config.MajorityTimeout)
	proposed := content.describeProposal(ballot)
	content.isFromOrigin = true
	driver.payloads[proposed.generation] = content
	driver.writeObject = func(_ context.Context, object index.Blob, destination io.Writer) error {
		source, err := openObject(object)
		if err != nil {
			return err
		}
		defer source.Close()
		return copyObject(destination, source, object)
	}
	if _, err := p.runContendedOperation(ctx, driver, operation{goal: commitGoal, proposal: proposed}); err != nil {
		return fmt.Errorf("commit generation %d: %w", proposed.generation, err)
	}
	return nil
}

// runContendedOperation delays the report of a conflict. Two origins that retried
// at once would keep invalidating each other's reservation.
func (p *Proposer) runContendedOperation(ctx context.Context, driver *driver, initial operation) (operation, error) {
	result, err := driver.runOperation(ctx, initial)
	if errors.Is(err, ErrConflict) {
		retryPolicy := backoff.Policy{Initial: initialConflictDelay, Max: maxConflictDelay}
		notify.WaitForDelay(ctx, retryPolicy.ComputeFullJitterDelay(int(p.conflictCount.Add(1))))
	}
	return result, err
}

// signState returns head together with the newest certificate and roster.
func (p *Proposer) signState(head *index.Head) (*index.SignedState, error) {
	current := p.State()
	return p.config.Swarm.SignState(p.config.Key, current.Certificate, current.Roster.Roster, head)
}
