package origin

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/rotation"
	"pkgswarm/internal/quorum"
)

// Names in an origin's state directory.
const (
	SwarmFileName      = "swarm.toml"
	RootKeyFileName    = "root.key"
	SigningKeyFileName = "signing.key"
	stateFileName      = "state"
	scrubTimeFileName  = "last-scrub"
	catalogFileName    = "catalog.db"
	storeDirectoryName = "store"
	hashCacheFileName  = "hash-cache"
	publishLogFileName = "publish-log.json"
	// incompleteSwarmFileName is the name of the swarm file until Init has written every other file.
	incompleteSwarmFileName = SwarmFileName + ".incomplete"
)

// InitConfig describes a new swarm.
type InitConfig struct {
	StateDirectory string
	Name           string
	OriginURL      string
	// Trackers holds the HOST:PORT of each voting tracker.
	Trackers []string
	// Replicas holds the HOST:PORT of each replica.
	Replicas []string
	// ReplicaURLs maps elements of Replicas to the https URL of a proxy.
	ReplicaURLs map[string]string
	Mirrors     []string
	// MirrorRates maps elements of Mirrors to bytes per second.
	MirrorRates map[string]int64
}

// FormatTrackerKeyPath returns the path at which [Init] writes the key of the tracker at trackerIndex.
func FormatTrackerKeyPath(stateDirectory string, trackerIndex int) string {
	return filepath.Join(stateDirectory, "trackers", fmt.Sprintf("%d.key", trackerIndex))
}

// FormatReplicaKeyPath returns the path at which [Init] writes the key of the replica at replicaIndex.
func FormatReplicaKeyPath(stateDirectory string, replicaIndex int) string {
	return filepath.Join(stateDirectory, "replicas", fmt.Sprintf("%d.key", replicaIndex))
}

// Init creates a swarm: its keys, its first signed state and its swarm file. It never replaces a key
// of a complete swarm.
func Init(config InitConfig) (*index.Swarm, error) {
	if len(config.Trackers) == 0 || len(config.Trackers) > quorum.MaxVoterCount {
		return nil, fmt.Errorf("tracker count %d is outside the range 1 to %d; add further trackers with 'pkgswarm "+
			"roster add-tracker'", len(config.Trackers), quorum.MaxVoterCount)
	}
	directory := config.StateDirectory
	rootKey := index.GenerateKey()
	keys := map[string]ed25519.PrivateKey{filepath.Join(directory, RootKeyFileName): rootKey}
	swarm := &index.Swarm{Name: config.Name, RootKey: index.DerivePublicKey(rootKey), Roster: index.Roster{
		Sequence: index.ComputeCreationSequence(time.Now()), OriginURL: config.OriginURL,
		Mirrors: config.Mirrors, RolloutPercent: index.FullRollout,
	}}
	for trackerIndex, address := range config.Trackers {
		key := index.GenerateKey()
		keys[FormatTrackerKeyPath(directory, trackerIndex)] = key
		swarm.Roster.Trackers = append(swarm.Roster.Trackers,
			index.Tracker{Address: address, PublicKey: index.DerivePublicKey(key), Voting: true})
	}
	encodedSwarm, err := swarm.Encode()
	if err != nil {
		return nil, err
	}
	// Only the signed roster has the rates and the replicas, because earlier releases refuse a swarm file with
	// unknown keys.
	roster := swarm.Roster.Clone()
	if err := applyServerChanges(&roster, RosterChange{MirrorRates: config.MirrorRates}); err != nil {
		return nil, err
	}
	for replicaIndex, address := range config.Replicas {
		key := index.GenerateKey()
		keys[FormatReplicaKeyPath(directory, replicaIndex)] = key
		roster.Replicas = append(roster.Replicas,
			index.Replica{Address: address, PublicKey: index.DerivePublicKey(key), URL: config.ReplicaURLs[address]})
	}
	if err := cmp.Or(roster.Validate(), roster.ValidateAddedURLs(index.Roster{})); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	lock, err := durable.LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := checkNoSwarm(directory); err != nil {
		return nil, err
	}
	incompletePath := filepath.Join(directory, incompleteSwarmFileName)
	if err := durable.WriteFile(incompletePath, encodedSwarm, 0o644); err != nil {
		return nil, err
	}
	for keyPath, key := range keys {
		if err := durable.MkdirAll(filepath.Dir(keyPath), 0o700); err != nil {
			return nil, err
		}
		if err := index.SaveKey(keyPath, key); err != nil {
			return nil, err
		}
	}
	template := index.KeyCertificate{Serial: rotation.InitialSerial}
	if _, err := installSigningKey(directory, swarm, rootKey, template, roster); err != nil {
		return nil, err
	}
	if err := os.Rename(incompletePath, filepath.Join(directory, SwarmFileName)); err != nil {
		return nil, err
	}
	return swarm, durable.SyncDirectory(directory)
}

// checkNoSwarm returns an error if directory has a swarm file, or keys other than those of an interrupted Init.
func checkNoSwarm(directory string) error {
	names := []string{SwarmFileName}
	if _, err := os.Lstat(filepath.Join(directory, incompleteSwarmFileName)); err != nil {
		names = append(names, SigningKeyFileName, RootKeyFileName, "trackers", "replicas")
	}
	for _, name := range names {
		if _, err := os.Lstat(filepath.Join(directory, name)); !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("state directory %s already holds a swarm: %s exists", directory, name)
		}
	}
	return nil
}

// copyDirectoryOwner gives the file at path to the owner of its directory if this process
// runs as root. A service's user can then read what an administrator's command has written.
func copyDirectoryOwner(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	var directory syscall.Stat_t
	if err := syscall.Stat(filepath.Dir(path), &directory); err != nil || directory.Uid == 0 {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Chown(int(directory.Uid), int(directory.Gid)); err != nil {
		return err
	}
	return file.Sync()
}

// installSigningKey writes a new signing key and a state, without a head, that certifies it.
func installSigningKey(
	directory string, swarm *index.Swarm, rootKey ed25519.PrivateKey, template index.KeyCertificate,
	roster index.Roster,
) (*index.SignedState, error) {
	key := index.GenerateKey()
	template.SigningKey = index.DerivePublicKey(key)
	certificate, err := swarm.SignCertificate(rootKey, template)
	if err != nil {
		return nil, err
	}
	state, err := swarm.SignState(key, certificate, roster, nil)
	if err != nil {
		return nil, err
	}
	if err := index.SaveKey(filepath.Join(directory, SigningKeyFileName), key); err != nil {
		return nil, err
	}
	if err := copyDirectoryOwner(filepath.Join(directory, SigningKeyFileName)); err != nil {
		return nil, err
	}
	return state, durable.WriteFile(filepath.Join(directory, stateFileName), state.Encode(), 0o644)
}
