package replication

import (
	"cmp"
	"context"
	"crypto/ed25519"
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
	// ReadLastDecided returns a generation up to which none but the catalog's and its ancestors will be released.
	ReadLastDecided() uint64
	ReadManifest(context.Context) (Manifest, error)
	// FindMissing checks the origin's files, and returns the live and retained contents that it lacks.
	FindMissing(context.Context) ([]index.Location, error)
	// ListKnownMissing returns the hashes that the last such check has found, without waiting for the disk.
	ListKnownMissing() map[index.Hash]bool
	// RestoreMissing fetches contents from the replicas. One that it cannot get is no error.
	RestoreMissing(context.Context, []index.Location) error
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
	priorities         uploadPriorities

	// mutex guards the fields below, and the shared fields of every member.
	mutex   sync.Mutex
	members map[memberKey]*member
	// recentChanges holds the last committed changes and that of the running publish, oldest first.
	recentChanges []*Change
	// checkSerial increases when a caller needs a check that began after its call.
	checkSerial uint64
	// sweepSerial is the last checkSerial whose check includes the file of every pin.
	sweepSerial uint64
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
	workers.Go(func() { s.priorities.run(ctx, s.countRequiredReplicas) })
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

// countRequiredReplicas returns the number of members that are a majority together with the origin.
func (s *Set) countRequiredReplicas() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return computeMajority(len(s.members)) - 1
}

// hasSpareReplicas reports whether a majority does not need every member.
func (s *Set) hasSpareReplicas() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.members) >= computeMajority(len(s.members))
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
	generation := max(s.config.Source.ReadLastDecided(), s.config.Source.ReadCatalogVersion().Generation)
	s.updateMembers(func(member *member) {
		delete(member.earlyBlobs, contentHash)
		if len(member.releases) < maxQueuedHashCount {
			member.releases[contentHash] = generation
		}
	})
}

// HasCompleteReplica reports whether a replica of the roster answers, and has every live and retained file
// that the origin has.
func (s *Set) HasCompleteReplica() bool {
	return slices.ContainsFunc(s.ReadStatus().Replicas, func(replica ReplicaStatus) bool { return replica.IsComplete })
}
