package quorum

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
)

// The contents of VoterConfig.Directory.
const (
	voteFileName        = "votes"
	stateFileName       = "released-state"
	objectDirectoryName = "index-objects"

	fileMode      = 0o600
	directoryMode = 0o700
)

// VoterConfig configures [OpenVoter].
type VoterConfig struct {
	// Directory is created if necessary. The caller ensures that no other process uses it.
	Directory string
	Swarm     *index.Swarm
	// Key is the tracker's key. The voter votes while the roster lists it as voting.
	Key ed25519.PrivateKey
	// OnRelease, if not nil, receives the stored state and then each newer one, from one goroutine of Run.
	OnRelease func(*index.SignedState)
	// BeforeCatchUp, if not nil, is called once before the voter first votes. It may call MergeState.
	BeforeCatchUp func(context.Context, index.Roster)
	Logger        *slog.Logger
}

// VoterStatus describes a voter for operators.
type VoterStatus struct {
	Voting bool `json:"voting"`
	// CatchingUp is set while the roster lists the tracker as voting but it does not vote yet.
	CatchingUp         bool   `json:"catching_up"`
	ReservedGeneration uint64 `json:"reserved_generation"`
	AcceptedGeneration uint64 `json:"accepted_generation"`
	// ConflictingGeneration is not zero after two heads have contradicted each other.
	ConflictingGeneration uint64 `json:"conflicting_generation"`
}

// Voter is a tracker's side of the protocol. On a non-voting tracker it only follows released states.
type Voter struct {
	config    VoterConfig
	publicKey index.PublicKey
	states    *index.StateHolder
	objects   objectDirectory
	client    *client
	// acceptedSignal holds a token after the accepted proposal has changed.
	acceptedSignal     chan struct{}
	unknownClientSlots chan struct{}
	startTime          time.Time

	exchanges exchangeResults
	// hasAcceptedFromOrigin is set once an origin, which catches up first, has committed a new head.
	hasAcceptedFromOrigin atomic.Bool
	continuity            continuity
	// hasCaughtUpAlone is set if the roster of the last catch-up had no other voter.
	hasCaughtUpAlone atomic.Bool
	// visibleAcceptor is a copy of acceptor for the readers that must not wait for the disk.
	visibleAcceptor atomic.Pointer[acceptor]

	// mutex is held during writes of the vote file, so only durable votes are visible.
	mutex           sync.Mutex
	acceptor        acceptor
	acceptedContent payload
}

// OpenVoter loads a voter's state. It does not vote until Run has caught up.
func OpenVoter(config VoterConfig) (*Voter, error) {
	identity, err := transport.NewIdentityFromKey(config.Key)
	if err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	v := &Voter{
		config:             config,
		publicKey:          index.DerivePublicKey(config.Key),
		objects:            objectDirectory{path: filepath.Join(config.Directory, objectDirectoryName)},
		acceptedSignal:     make(chan struct{}, 1),
		unknownClientSlots: make(chan struct{}, maxUnknownClients),
		acceptor:           acceptor{bootID: rand.Uint64()},
		startTime:          time.Now(),
		continuity:         continuity{restoreTime: time.Now()},
	}
	v.exchanges.byTracker = map[index.PublicKey]*exchangeResult{}
	v.exchanges.changed = make(chan struct{})
	if err := durable.MkdirAll(v.objects.path, directoryMode); err != nil {
		return nil, err
	}
	// A vote relies on the stored objects, which may just have been copied from a backup.
	if err := durable.NewInitialSync(config.Directory, v.objects.path).Sync(context.Background()); err != nil {
		return nil, err
	}
	if err := v.loadVotes(); err != nil {
		return nil, err
	}
	v.visibleAcceptor.Store(new(v.acceptor))
	v.states, err = index.OpenStateHolder(config.Swarm, filepath.Join(config.Directory, stateFileName))
	if err != nil {
		return nil, err
	}
	dialRemote := newDialFunc(identity)
	v.client = newClient(config.Swarm, v.states, func(ctx context.Context, tracker index.Tracker) (net.Conn, error) {
		if tracker.PublicKey != v.publicKey {
			return dialRemote(ctx, tracker)
		}
		// A host behind NAT may be unable to reach its own public address.
		clientEnd, serverEnd := net.Pipe()
		v.client.startWorker(func() { v.serveStream(v.client.lifetime, newStream(serverEnd), v.publicKey) })
		return clientEnd, nil
	})
	return v, nil
}

// Run catches up, exchanges released states with the other trackers and
// completes abandoned commits, until ctx is canceled. It then returns nil.
func (v *Voter) Run(ctx context.Context) error {
	defer v.states.Close()
	defer v.client.Close()
	var tasks sync.WaitGroup
	tasks.Go(func() { v.followStates(ctx, v.reportRelease) })
	tasks.Go(func() { v.followStates(ctx, v.replicateState) })
	tasks.Go(func() { v.maintainMembership(ctx) })
	tasks.Go(func() { v.completeAbandonedCommits(ctx) })
	tasks.Wait()
	return nil
}

// State returns the newest released state, or nil if there is none.
func (v *Voter) State() *index.SignedState { return v.states.State() }

// MergeState verifies and adopts a complete or partial state that the tracker learned elsewhere.
func (v *Voter) MergeState(encodedState []byte) error { return v.states.Receive(encodedState) }

// Status returns the voter's current status.
func (v *Voter) Status() VoterStatus {
	current, _ := v.readAcceptor()
	return VoterStatus{
		Voting:                current.voting,
		CatchingUp:            !current.voting && findTracker(v.states.Roster().Voters(), v.publicKey) >= 0,
		ReservedGeneration:    current.reserved.ballot,
		AcceptedGeneration:    current.accepted.generation,
		ConflictingGeneration: v.states.ConflictingGeneration(),
	}
}

func (v *Voter) readAcceptor() (acceptor, payload) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.acceptor, v.acceptedContent
}

// loadVotes treats a missing or corrupt vote file as an empty disk.
func (v *Voter) loadVotes() error {
	path := filepath.Join(v.config.Directory, voteFileName)
	data, err := os.ReadFile(path)
	if err == nil {
		v.acceptor.votes, v.acceptedContent, err = decodeVoteFile(v.config.Swarm, data)
	}
	switch {
	case err == nil:
		v.acceptor.initialized = true
	case errors.Is(err, errVoteFileChecksum):
		v.config.Logger.Warn("vote file is corrupt; recovering it from the other trackers", "path", path)
	case !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("vote file %s: %w", path, err)
	}
	return nil
}

// updateAcceptor applies update and makes the result durable, or changes nothing.
// content belongs to the proposal that update may accept. The result is the
// content of the accepted proposal after the update.
func (v *Voter) updateAcceptor(content payload, update func(*acceptor)) (payload, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	next := v.acceptor
	update(&next)
	isNewProposal := next.accepted != v.acceptor.accepted
	if !isNewProposal {
		content = v.acceptedContent
	}
	if next != v.acceptor {
		data, err := encodeVoteFile(v.config.Swarm, next.votes, content)
		if err != nil {
			return payload{}, err
		}
		if err := durable.WriteFile(filepath.Join(v.config.Directory, voteFileName), data, fileMode); err != nil {
			return payload{}, err
		}
	}
	v.acceptor, v.acceptedContent = next, content
	v.visibleAcceptor.Store(&next)
	if isNewProposal {
		notify.SendSignal(v.acceptedSignal)
	}
	return content, nil
}

// pinObjects suspends garbage collection. The result resumes it, and collects once.
func (v *Voter) pinObjects() (unpinObjects func()) {
	v.objects.collectionLock.RLock()
	return func() {
		v.objects.collectionLock.RUnlock()
		err := v.objects.collectGarbage(func() []index.Blob {
			_, content := v.readAcceptor()
			return content.objects
		})
		if err != nil {
			v.config.Logger.Warn("cannot remove unused index objects", "error", err)
		}
	}
}
