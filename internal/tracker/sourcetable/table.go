// Package sourcetable is a tracker's record of which peers hold or download each
// file. It selects neighbor sets, and decides on leases and origin access.
//
// Each file has a capped sample of holders and one of downloaders. Part of each
// sample is replicated to the other trackers, so every tracker selects neighbors
// by itself. Leases and origin access need one decision per file, so they are
// forwarded to the file's owner, which a rendezvous hash selects among the live
// trackers.
//
// A Table does no I/O and is not safe for concurrent use. With the same clock,
// random source and calls, it produces the same effects.
package sourcetable

import (
	"math"
	"math/rand/v2"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// DefaultMaxFileCount is the default of [Config.MaxFileCount].
const DefaultMaxFileCount = 1 << 21

// TrackerID identifies a tracker. It is derived from the tracker's key.
type TrackerID = discovery.PeerID

// Effects sends a table's messages. Its methods must not call the table, or wait for I/O
// or for a lock of the table's caller. They may wait for a queue whose consumer keeps these rules.
type Effects interface {
	// SendReply is called at least once, at once, for each announce that has requests. The reply may be empty.
	SendReply(to discovery.PeerID, reply discovery.Reply)
	SendConnectRequest(to discovery.PeerID, from discovery.Contact)
	// SendRefill asks a peer to announce again those of keys that it holds.
	SendRefill(to discovery.PeerID, keys []index.BlobKey)
	// SendUpdate passes update, in order, to ApplyUpdate of another tracker's table.
	SendUpdate(to TrackerID, update Update)
}

// Config configures a [Table].
type Config struct {
	ID TrackerID
	// Now returns the time on a monotonic clock.
	Now     func() time.Duration
	Random  *rand.Rand
	Effects Effects
	// MaxFileCount is the file count at which the least recently used file is evicted.
	MaxFileCount int
	// WorkerCount limits the goroutines of [Table.AnnounceBatch]. It does not affect the results.
	WorkerCount int
}

// Statistics holds a table's aggregates.
type Statistics struct {
	PeerCount          int `json:"peer_count"`
	ReachablePeerCount int `json:"reachable_peer_count"`
	FileCount          int `json:"file_count"`
	LinkedTrackerCount int `json:"linked_tracker_count"`

	AnnouncesTotal           uint64 `json:"announces_total"`
	RequestsTotal            uint64 `json:"requests_total"`
	ForwardedRequestsTotal   uint64 `json:"forwarded_requests_total"`
	ContactsTotal            uint64 `json:"contacts_total"`
	LeasesTotal              uint64 `json:"leases_total"`
	SupplementaryLeasesTotal uint64 `json:"supplementary_leases_total"`
}

// Table is one tracker's source table.
type Table struct {
	config     Config
	now        time.Duration
	statistics Statistics
	published  Published

	peers map[discovery.PeerID]*peer
	// peerList has the values of peers in a deterministic order, and departed peers until the next Maintain.
	peerList []*peer
	// addressGroups lists the peers that have a LAN address.
	addressGroups map[discovery.AddressGroup][]*peer

	// trackers lists the other live trackers; lostTrackers those whose peers are still in the samples.
	trackers, lostTrackers []*tracker

	files fileSet
	// departureCount tells whether a file may have departed members, which are removed lazily.
	departureCount uint64
	// lastDepartures holds the departureCount of the last departure by peer tag. It saves a cache miss for most
	// members.
	lastDepartures [1 << 12]uint64

	leases      leaseState
	supplements supplementBudget
	spare       spareState
	sweep       sweepState
	refill      refillState
	// covers holds the working memory of each worker.
	covers []*cover
	// secret keys the hash that positions each address group's window of holders.
	secret uint64
}

// New returns an empty table.
func New(config Config) *Table {
	if config.MaxFileCount == 0 {
		config.MaxFileCount = DefaultMaxFileCount
	}
	return &Table{
		config:        config,
		peers:         map[discovery.PeerID]*peer{},
		addressGroups: map[discovery.AddressGroup][]*peer{},
		files:         fileSet{byKey: map[index.BlobKey]*file{}, limit: config.MaxFileCount},
		supplements:   supplementBudget{bytes: idleBudget, updatedAt: config.Now()},
		spare:         spareState{clientLimit: math.Inf(1)},
		secret:        config.Random.Uint64(),
	}
}

// Statistics returns the current aggregates.
func (t *Table) Statistics() Statistics {
	statistics := t.statistics
	statistics.PeerCount = len(t.peers)
	statistics.FileCount = len(t.files.list)
	statistics.LinkedTrackerCount = len(t.trackers)
	return statistics
}
