package replication

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
)

// maxQueuedHashCount limits each queue of a replica that does not answer. Its next manifest replaces the queue.
const maxQueuedHashCount = 1 << 20

// CatalogVersion changes whenever the origin's catalog gains a live or retained file.
type CatalogVersion struct {
	Generation uint64
	// LacksRetired is set until the catalog has loaded the retired entries of the generations that it skipped.
	LacksRetired bool
}

// Manifest lists the live and retained files of a generation, with their patches and the index objects.
type Manifest struct {
	CatalogVersion
	Blobs []index.Blob
	// IsExhaustive is set if no other content of this or an earlier generation needs to be kept.
	IsExhaustive bool
}

// Source is the origin as a [Set] needs it. Its methods are called concurrently.
type Source interface {
	ReadCatalogVersion() CatalogVersion
	ReadManifest(context.Context) (Manifest, error)
	// ReadRecord returns nil if the origin has no such record.
	ReadRecord(RecordName) ([]byte, error)
	// MergeRecord adds what a replica's copy has to the origin's record.
	MergeRecord(RecordName, []byte) error
	// ReceiveState verifies and merges a replica's encoded state.
	ReceiveState([]byte) error
}

// Config holds the dependencies of a [Set].
type Config struct {
	// Key is the signing key.
	Key                 ed25519.PrivateKey
	Source              Source
	Store               *store.Store
	States              *index.StateHolder
	RetainedGenerations uint64
	// MajorityTimeout is the time after which a replica that is neither complete nor progressing counts as failed.
	// Zero selects 20 s.
	MajorityTimeout time.Duration
	// OnAvailable, if not nil, is called when a replica starts to answer. It must not block or call the set.
	OnAvailable func()
	Logger      *slog.Logger
}

// Set keeps the roster's replicas complete, and tells a publish when a majority has its files.
// It is safe for concurrent use.
type Set struct {
	config   Config
	identity *transport.Identity
	// changes is notified when a member's progress changes.
	changes notify.Broadcast
	// membershipRequests wakes Run.
	membershipRequests chan struct{}
	reads              sharedReads

	// mutex guards the fields below, and the shared fields of every member.
	mutex   sync.Mutex
	members map[memberKey]*member
	// recentChanges holds the last committed changes and that of the running publish, oldest first.
	recentChanges []*Change
	// checkSerial increases when a caller needs a check that began after its call.
	checkSerial uint64
	// recordSerial increases when a record may have changed.
	recordSerial uint64
}

// memberKey omits the proxy's URL, which copies do not use.
type memberKey struct {
	address   string
	publicKey index.PublicKey
}

// NewSet returns a set, which contacts no replica until it runs.
func NewSet(config Config) (*Set, error) {
	identity, err := transport.NewIdentityFromKey(config.Key)
	if err != nil {
		return nil, err
	}
	config.MajorityTimeout = cmp.Or(config.MajorityTimeout, defaultMajorityTimeout)
	return &Set{
		config: config, identity: identity, membershipRequests: make(chan struct{}, 1),
		members: map[memberKey]*member{},
	}, nil
}

// Run follows the roster, and keeps each replica complete, until ctx is canceled.
func (s *Set) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for {
		_, stateChanged := s.config.States.Watch()
		s.mutex.Lock()
		listed := s.listMembers(s.config.States.Roster().Replicas)
		for key, member := range s.members {
			isNeeded := member.waiterCount > 0 || slices.Contains(listed, member)
			switch {
			case isNeeded && member.stop == nil:
				memberContext, stop := context.WithCancel(ctx)
				member.stop = stop
				workers.Go(func() { member.run(memberContext) })
			case isNeeded:
				notify.SendSignal(member.heartbeatRequests)
			default:
				if delete(s.members, key); member.stop != nil {
					member.stop()
				}
			}
		}
		s.mutex.Unlock()
		s.changes.NotifyAll()
		select {
		case <-ctx.Done():
			return
		case <-stateChanged:
		case <-s.membershipRequests:
		}
	}
}

// listMembers returns the member of each of replicas, and creates the missing ones. The caller holds mutex.
func (s *Set) listMembers(replicas []index.Replica) (members []*member) {
	for _, replica := range replicas {
		key := memberKey{replica.Address, replica.PublicKey}
		if s.members[key] == nil {
			s.members[key] = newMember(s, replica)
			notify.SendSignal(s.membershipRequests)
		}
		members = append(members, s.members[key])
	}
	return members
}

// updateMembers calls update for each member while it holds mutex, and then wakes the member.
func (s *Set) updateMembers(update func(*member)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range s.members {
		update(member)
		notify.SendSignal(member.passRequests)
	}
}

// ReleaseContent lets the replicas delete content that the origin has collected as garbage.
func (s *Set) ReleaseContent(contentHash index.Hash) {
	generation := s.config.Source.ReadCatalogVersion().Generation
	s.updateMembers(func(member *member) {
		delete(member.earlyBlobs, contentHash)
		if len(member.releases) < maxQueuedHashCount {
			member.releases[contentHash] = generation
		}
	})
}

// HasCompleteReplica reports whether a replica of the roster answers, and has every live and retained file
// that the origin has.
func (s *Set) HasCompleteReplica() bool { return s.ReadStatus().CopyCount > 1 }

// Status describes the copies of the origin's current generation.
type Status struct {
	// CopyCount counts the origin and the complete replicas.
	CopyCount int `json:"copy_count"`
	// RequiredCopyCount is the majority of the origin and all replicas.
	RequiredCopyCount int             `json:"required_copy_count"`
	Replicas          []ReplicaStatus `json:"replicas,omitempty"`
}

// FormatCopies returns the number of copies and where they are.
func (s Status) FormatCopies() string {
	noun := "copies"
	if s.CopyCount == 1 {
		noun = "copy"
	}
	if len(s.Replicas) == 0 {
		return fmt.Sprintf("%d %s, at the origin", s.CopyCount, noun)
	}
	return fmt.Sprintf("%d %s, at the origin and %d of %d replicas", s.CopyCount, noun, s.CopyCount-1, len(s.Replicas))
}

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	Address    string `json:"address"`
	IsComplete bool   `json:"complete"`
	// RemainingBytes is the size of the files that are being copied.
	RemainingBytes int64 `json:"remaining_bytes"`
	// Error is empty while the replica is complete or catches up.
	Error string `json:"error,omitempty"`
}

// String returns the address and the condition of the replica.
func (s ReplicaStatus) String() string {
	switch {
	case s.IsComplete:
		return fmt.Sprintf("replica %s: complete", s.Address)
	case s.Error != "":
		return fmt.Sprintf("replica %s: %s", s.Address, s.Error)
	default:
		return fmt.Sprintf("replica %s: catching up, %d bytes remain", s.Address, s.RemainingBytes)
	}
}

// ReadStatus returns the result of the last contact with each replica of the roster.
func (s *Set) ReadStatus() Status {
	replicas, version := s.config.States.Roster().Replicas, s.config.Source.ReadCatalogVersion()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return buildStatus(s.listMembers(replicas), func(member *member) bool { return member.isComplete(version) })
}

// buildStatus counts the members that satisfy isComplete. The caller holds mutex.
func buildStatus(members []*member, isComplete func(*member) bool) Status {
	status := Status{CopyCount: 1, RequiredCopyCount: (len(members)+1)/2 + 1}
	for _, member := range members {
		replica := ReplicaStatus{
			Address: member.address, IsComplete: isComplete(member), RemainingBytes: member.remainingBytes.Load(),
		}
		if replica.IsComplete {
			status.CopyCount++
		} else if err := member.lastError(); err != nil {
			replica.Error = err.Error()
		}
		status.Replicas = append(status.Replicas, replica)
	}
	return status
}
