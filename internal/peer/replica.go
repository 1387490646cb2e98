package peer

import (
	"context"
	"errors"
	"fmt"
	"net"

	daemonconfig "pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/peer/replica"
	"pkgswarm/internal/replication"
)

// Names in a replica's state directory.
const (
	replicaDirectoryName = "replica"
	pinsName             = replicaDirectoryName + "/pins.db"
)

var errReplicaHold = errors.New("a replica must follow every generation, so it cannot be on hold")

// replicaRole holds the parts that a peer has only with a key.
type replicaRole struct {
	// Replica is nil until the peer has its parts.
	*replica.Replica
	identity *transport.Identity
	pins     *replication.Pins
	listener net.Listener
}

// openReplicaRole sets p.replica if the peer has a key. The caller calls closeRole after it has closed the store.
func (p *peer) openReplicaRole() (closeRole func(), err error) {
	if p.config.KeyPath == "" {
		return func() {}, nil
	}
	key, err := index.LoadKey(p.config.KeyPath)
	if err != nil {
		return nil, daemonconfig.ClassifyError("key", p.config.KeyPath, err)
	}
	if p.local.State().HeldHead != nil {
		return nil, daemonconfig.ValueError{Key: "key", Value: p.config.KeyPath, Reason: fmt.Sprintf(
			"%v; start the peer without a key, and run 'pkgswarm unhold'", errReplicaHold)}
	}
	role := &replicaRole{}
	if role.identity, err = transport.NewIdentityFromKey(key); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(p.formatStatePath(replicaDirectoryName), 0o700); err != nil {
		return nil, err
	}
	if role.pins, err = replication.OpenPins(p.formatStatePath(pinsName), p.logger); err != nil {
		return nil, err
	}
	if role.listener, err = service.Listen(p.config.Listen); err != nil {
		return nil, errors.Join(err, role.pins.Close())
	}
	p.replica, p.replicaKey = role, index.DerivePublicKey(key)
	return func() { _ = errors.Join(role.listener.Close(), role.pins.Close()) }, nil
}

// createReplica completes p.replica, if the peer has that role.
func (p *peer) createReplica() {
	if p.replica == nil {
		return
	}
	p.replica.Replica = replica.New(replica.Config{
		Identity: p.replica.identity, Directory: p.formatStatePath(replicaDirectoryName), Pins: p.replica.pins,
		StoreDirectory: p.formatStatePath(storeName), TrustedProxies: p.config.TrustedProxies,
		States: p.states, Heads: p.heads, Catalog: p.catalog, Store: p.store, Switcher: p.switcher,
		Gossip: gossip{p.states, p.heads}, OpenObject: p.fetcher.OpenObject, Logger: p.logger,
	})
}

// runReplica returns at once unless the peer is a replica.
func (p *peer) runReplica(ctx context.Context) error {
	if p.replica == nil {
		return nil
	}
	return p.replica.Run(ctx, p.replica.listener)
}

// selectEndpointAddress returns the address for sessions with other peers. A replica's HTTP server has the
// configured port, and it accepts the sessions.
func (p *peer) selectEndpointAddress() string {
	if p.replica == nil {
		return p.config.Listen
	}
	host, _, _ := net.SplitHostPort(p.config.Listen)
	return net.JoinHostPort(host, "0")
}

// isPinned reports whether the origin requires this peer to keep the content.
func (p *peer) isPinned(contentHash index.Hash) bool {
	return p.replica != nil && p.replica.pins.IsPinned(contentHash)
}

// selectRetainedGenerations returns the peer's retention, which on a replica is at least the origin's.
func (p *peer) selectRetainedGenerations() uint64 {
	if p.replica == nil {
		return p.config.RetainedGenerations
	}
	return max(p.config.RetainedGenerations, p.replica.pins.RetainedGenerations())
}

// ReplicaStatus is the part of [Status] that only a peer with a key has.
type ReplicaStatus struct {
	PublicKey index.PublicKey `json:"replica_key"`
	// RosterAddress is empty unless the roster lists PublicKey as a replica.
	RosterAddress string `json:"replica_address"`
	// BytesCopiedFromOrigin is not part of [Status.BytesFromOrigin].
	BytesCopiedFromOrigin int64 `json:"bytes_copied_from_origin"`
}

func (p *peer) addReplicaRoleStatus(status *Status) {
	if p.replica == nil {
		return
	}
	statistics := p.replica.Statistics()
	listed, _ := p.states.Roster().FindReplica(p.replicaKey)
	status.ReplicaStatus = &ReplicaStatus{
		PublicKey: p.replicaKey, RosterAddress: listed.Address, BytesCopiedFromOrigin: statistics.CopiedBytes,
	}
	status.ListenAddress = p.replica.listener.Addr().String()
	status.BytesUploaded += statistics.UploadedBytes
	status.NeighborCount += statistics.NeighborCount
}

// validateReplica refuses the settings that would keep a replica from storing or serving every file.
func (c *Config) validateReplica() error {
	const reason = "is not possible on a replica, which stores and serves every file"
	switch {
	case c.KeyPath == "":
	case c.Prefetch != PrefetchAll:
		return daemonconfig.ValueError{
			Key: "key", Value: c.KeyPath,
			Reason: fmt.Sprintf("requires prefetch %q, actual %q", PrefetchAll, c.Prefetch),
		}
	case len(c.ExportArchitectures) > 0:
		return daemonconfig.ValueError{Key: "export-architecture", Value: c.ExportArchitectures, Reason: reason}
	case c.MaxStoreSize != 0:
		return daemonconfig.ValueError{Key: "max-store-size", Value: c.MaxStoreSize, Reason: reason}
	case c.Sharing != SharingInternet:
		return daemonconfig.ValueError{Key: "sharing", Value: c.Sharing, Reason: reason}
	case c.MaxUploadRate != 0:
		return daemonconfig.ValueError{Key: "max-upload-rate", Value: c.MaxUploadRate, Reason: reason}
	}
	return nil
}
