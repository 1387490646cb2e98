// Package testbed runs clusters of real pkgswarm processes, on loopback or in
// network namespaces, with static mirrors, private apt roots and a verifying
// client. It uses the product only through its command line, control socket and HTTP, so it
// works with any version's binary. Child processes end with this process.
package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"pkgswarm/internal/concurrency/parallel"
)

// smallMachineEnvironment sizes a Go process for two cores, so that 1,000 peers
// do not each start threads for every core of the host.
const smallMachineEnvironment = "GOMAXPROCS=2"

// Config describes a cluster.
type Config struct {
	// Binary is the path of pkgswarm.
	Binary string
	// Directory receives all state. The caller removes it.
	Directory string
	// LogDirectory defaults to Directory/logs.
	LogDirectory string
	// TrackerCount defaults to 1.
	TrackerCount int
	MirrorCount  int
	// ReplicaCount is the number of replicas in the roster.
	ReplicaCount int
	// HasBusyMirrors signs the lowest rate for every mirror, so that waiting clients take from peers what these have.
	HasBusyMirrors bool
	// Network gives each node its own namespace. If it is nil, all nodes use loopback.
	Network *Network
	// UseNginx serves the mirrors with nginx instead of an in-process server.
	UseNginx                                        bool
	InitFlags, OriginFlags, TrackerFlags, PeerFlags []string
	// ReplicaFlags replaces PeerFlags for the replicas.
	ReplicaFlags []string
}

// Cluster is one swarm. Its methods are safe for concurrent use.
type Cluster struct {
	Config Config
	// ArchiveDirectory is what [Cluster.Publish] publishes and the mirrors copy.
	ArchiveDirectory string
	// SwarmPath is a copy of swarm.toml outside the origin's state directory.
	SwarmPath string
	// Router is the gateway of peers and mirrors. ServerRouter is behind it, and is
	// the gateway of the origin and the trackers, which therefore share its link.
	Router, ServerRouter *Host
	Origin               *Node
	Trackers             []*Node
	// Replicas are named replica-0, replica-1 and so on. Like the mirrors, each has its own link to Router.
	Replicas []*Node
	Mirrors  []*Mirror

	mutex      sync.Mutex
	nodes      []*Node
	nameCounts map[string]int
	portLocks  []io.Closer
}

// PublishResult is the output of "pkgswarm publish --json".
type PublishResult struct {
	Generation        uint64 `json:"generation"`
	NextPieceNumber   uint64 `json:"next_piece_number"`
	AddedPieceCount   uint64 `json:"added_piece_count"`
	RetiredPieceCount uint64 `json:"retired_piece_count"`
	CopyCount         int    `json:"copy_count"`
}

// StartCluster creates and initializes a cluster and starts its servers.
func StartCluster(ctx context.Context, config Config) (*Cluster, error) {
	cluster, err := NewCluster(config)
	if err != nil {
		return nil, err
	}
	if err = cluster.InitializeSwarm(ctx); err == nil {
		err = cluster.StartServers(ctx)
	}
	if err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

// NewCluster assigns hosts, addresses and directories to the servers. It runs nothing.
func NewCluster(config Config) (_ *Cluster, err error) {
	config.Directory, err = filepath.Abs(config.Directory)
	if err != nil {
		return nil, err
	}
	config.LogDirectory = cmp.Or(config.LogDirectory, filepath.Join(config.Directory, "logs"))
	cluster := &Cluster{
		Config:           config,
		ArchiveDirectory: filepath.Join(config.Directory, "archive"),
		SwarmPath:        filepath.Join(config.Directory, "init", "swarm.toml"),
		Router:           NewLoopbackHost(),
		nameCounts:       make(map[string]int),
	}
	if config.Network != nil {
		cluster.Router = config.Network.Router
	}
	if err := errors.Join(os.MkdirAll(config.LogDirectory, 0o755), os.MkdirAll(cluster.ArchiveDirectory, 0o755),
		cluster.addServers()); err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) addServers() (err error) {
	c.ServerRouter, err = c.Router.AddHost()
	if err != nil {
		return err
	}
	c.Origin, err = c.AddServer("origin", c.Config.OriginFlags...)
	if err != nil {
		return err
	}
	for trackerIndex := range max(c.Config.TrackerCount, 1) {
		keyPath := filepath.Join(filepath.Dir(c.SwarmPath), "trackers", fmt.Sprintf("%d.key", trackerIndex))
		tracker, err := c.AddServer("tracker",
			append([]string{"--swarm", c.SwarmPath, "--key", keyPath}, c.Config.TrackerFlags...)...)
		if err != nil {
			return err
		}
		c.Trackers = append(c.Trackers, tracker)
	}
	for replicaIndex := range c.Config.ReplicaCount {
		replica, err := c.AddReplica(
			filepath.Join(filepath.Dir(c.SwarmPath), "replicas", fmt.Sprintf("%d.key", replicaIndex)))
		if err != nil {
			return err
		}
		c.Replicas = append(c.Replicas, replica)
	}
	for mirrorIndex := range c.Config.MirrorCount {
		mirror, err := c.newMirror(fmt.Sprintf("mirror-%d", mirrorIndex))
		if err != nil {
			return err
		}
		c.Mirrors = append(c.Mirrors, mirror)
	}
	return nil
}

// InitializeSwarm runs "pkgswarm init", and copies its output to the directory of SwarmPath.
func (c *Cluster) InitializeSwarm(ctx context.Context) error {
	arguments := []string{"init", "--name", "testbed", "--origin", "http://" + c.Origin.Address}
	for _, tracker := range c.Trackers {
		arguments = append(arguments, "--tracker", tracker.Address)
	}
	for _, replica := range c.Replicas {
		arguments = append(arguments, "--replica", replica.Address)
	}
	for _, mirror := range c.Mirrors {
		arguments = append(arguments, "--mirror", mirror.URL())
		if c.Config.HasBusyMirrors {
			arguments = append(arguments, "--mirror-rate", mirror.URL()+"=1")
		}
	}
	if _, err := c.Origin.RunCommand(ctx, append(arguments, c.Config.InitFlags...)...); err != nil {
		return err
	}
	// Unlike os.CopyFS, cp keeps the keys' mode 0600.
	_, err := c.Origin.Host.RunCommand(NewCommand(ctx, "cp", "-a", c.Origin.StateDirectory, filepath.Dir(c.SwarmPath)))
	return err
}

// StartServers starts the mirrors, the trackers, the replicas and the origin.
func (c *Cluster) StartServers(ctx context.Context) error {
	for _, mirror := range c.Mirrors {
		if err := mirror.Start(ctx); err != nil {
			return err
		}
	}
	if err := StartNodes(ctx, slices.Concat(c.Trackers, c.Replicas)); err != nil {
		return err
	}
	return c.Origin.Start(ctx)
}

// StartNodes starts nodes concurrently and waits until all are ready.
func StartNodes(ctx context.Context, nodes []*Node) error {
	return parallel.ForEachLimited(ctx, max(8, runtime.GOMAXPROCS(0)), nodes,
		func(ctx context.Context, _ int, node *Node) error { return node.Start(ctx) })
}

// ReserveAddress returns address with a port that is reserved until [Cluster.Close].
func (c *Cluster) ReserveAddress(address netip.Addr) (string, error) {
	port, lock, err := reservePort()
	if err != nil {
		return "", err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.portLocks = append(c.portLocks, lock)
	return netip.AddrPortFrom(address, port).String(), nil
}

func (c *Cluster) addNode(role, namePrefix string, host *Host, flags []string) (*Node, error) {
	address, err := c.ReserveAddress(host.Address)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := fmt.Sprintf("%s-%d", namePrefix, c.nameCounts[namePrefix])
	c.nameCounts[namePrefix]++
	node := &Node{
		Name: name, Host: host, Binary: c.Config.Binary, Address: address, Flags: slices.Clone(flags), role: role,
		StateDirectory: filepath.Join(c.Config.Directory, name),
		LogPath:        filepath.Join(c.Config.LogDirectory, name+".log"),
	}
	c.nodes = append(c.nodes, node)
	return node, nil
}

// AddServer returns a stopped daemon of role "origin" or "tracker" on a new host behind ServerRouter.
func (c *Cluster) AddServer(role string, flags ...string) (*Node, error) {
	host, err := c.ServerRouter.AddHost()
	if err != nil {
		return nil, err
	}
	return c.addNode(role, role, host, flags)
}

// AddPeer returns a stopped peer on a new host.
func (c *Cluster) AddPeer(flags ...string) (*Node, error) {
	host, err := c.Router.AddHost()
	if err != nil {
		return nil, err
	}
	return c.AddPeerOnHost(host, flags...)
}

// AddPeerOnHost returns a stopped peer on host.
func (c *Cluster) AddPeerOnHost(host *Host, flags ...string) (*Node, error) {
	return c.addPeerNode("peer", host, slices.Concat(c.Config.PeerFlags, flags))
}

// AddReplica returns a stopped replica on a new host. The caller lists it in the roster.
func (c *Cluster) AddReplica(keyPath string) (*Node, error) {
	host, err := c.Router.AddHost()
	if err != nil {
		return nil, err
	}
	flags := append([]string{"--prefetch", "all", "--key", keyPath}, c.Config.ReplicaFlags...)
	return c.addPeerNode("replica", host, flags)
}

func (c *Cluster) addPeerNode(namePrefix string, host *Host, flags []string) (*Node, error) {
	peer, err := c.addNode("peer", namePrefix, host, append([]string{"--swarm", c.SwarmPath}, flags...))
	if err != nil {
		return nil, err
	}
	peer.Environment = []string{smallMachineEnvironment, "DBUS_SYSTEM_BUS_ADDRESS=" + c.SystemBusAddress()}
	// The host's battery must not pause the uploads of a test.
	peer.Environment = append(peer.Environment, "PKGSWARM_POWER_SUPPLY_DIRECTORY="+os.DevNull)
	peer.GatewayAddress, err = c.ReserveAddress(loopbackAddress)
	return peer, err
}

// SystemBusAddress returns the D-Bus address that peers use instead of the machine's,
// so that its battery and metered connections do not affect them. A test may start a bus there.
func (c *Cluster) SystemBusAddress() string {
	return "unix:path=" + filepath.Join(c.Config.Directory, "bus")
}

// StartPeers adds and starts peerCount peers.
func (c *Cluster) StartPeers(ctx context.Context, peerCount int, flags ...string) (peers []*Node, err error) {
	peers = make([]*Node, peerCount)
	for peerIndex := range peers {
		peers[peerIndex], err = c.AddPeer(flags...)
		if err != nil {
			return nil, err
		}
	}
	return peers, StartNodes(ctx, peers)
}

// Nodes returns every daemon, running or not, in order of creation.
func (c *Cluster) Nodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// Publish runs "pkgswarm publish" on ArchiveDirectory.
func (c *Cluster) Publish(ctx context.Context, flags ...string) (PublishResult, error) {
	return c.Origin.publishDirectory(ctx, c.ArchiveDirectory, flags)
}

// ComputeGeneration returns the generation of publish number publishCount, counted from 1, if no publish has failed
// and the voters have not restarted together. It panics before the first acknowledged publish.
func (c *Cluster) ComputeGeneration(publishCount int) uint64 {
	firstGeneration := c.Origin.firstGeneration.Load()
	if firstGeneration == 0 {
		panic("the origin has acknowledged no publish")
	}
	return firstGeneration + uint64(publishCount) - 1
}

// SyncMirrors synchronizes every mirror with ArchiveDirectory.
func (c *Cluster) SyncMirrors(ctx context.Context) error {
	return parallel.ForEachLimited(ctx, parallel.Unlimited, c.Mirrors,
		func(_ context.Context, _ int, mirror *Mirror) error { return mirror.Sync() })
}

// CheckNoCrashes returns an error for each daemon that has ended by itself.
func (c *Cluster) CheckNoCrashes() error {
	var crashes []error
	for _, node := range c.Nodes() {
		crashes = append(crashes, node.CheckNotCrashed())
	}
	return errors.Join(crashes...)
}

// Close kills every daemon, stops the mirrors and releases the ports.
func (c *Cluster) Close() {
	var group sync.WaitGroup
	for _, node := range c.Nodes() {
		group.Go(node.Kill)
	}
	for _, mirror := range c.Mirrors {
		group.Go(mirror.Stop)
	}
	group.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, lock := range c.portLocks {
		lock.Close()
	}
	c.portLocks = nil
}
