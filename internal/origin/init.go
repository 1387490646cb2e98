package origin

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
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
	// newSwarmFileName exists from Init until the first reservation.
	newSwarmFileName = "new-swarm"
)

const initialCertificateSerial = 1

// InitConfig describes a new swarm.
type InitConfig struct {
	StateDirectory string
	Name           string
	OriginURL      string
	// Trackers holds the HOST:PORT of each voting tracker.
	Trackers []string
	Mirrors  []string
	// MirrorRates maps elements of Mirrors to bytes per second.
	MirrorRates map[string]int64
}

// FormatTrackerKeyPath returns the path at which [Init] writes the key of the tracker at trackerIndex.
func FormatTrackerKeyPath(stateDirectory string, trackerIndex int) string {
	return filepath.Join(stateDirectory, "trackers", fmt.Sprintf("%d.key", trackerIndex))
}

// Init creates a swarm: its keys, its first signed state and its swarm file. It never replaces a key.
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
	// Only the signed roster has the rates, because earlier releases refuse a swarm file with unknown keys.
	roster := swarm.Roster.Clone()
	if err := applyServerChanges(&roster, RosterChange{MirrorRates: config.MirrorRates}); err != nil {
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
	for _, name := range []string{SwarmFileName, SigningKeyFileName, RootKeyFileName, "trackers"} {
		if _, err := os.Lstat(filepath.Join(directory, name)); !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("state directory %s already holds a swarm: %s exists", directory, name)
		}
	}
	if err := durable.MkdirAll(filepath.Dir(FormatTrackerKeyPath(directory, 0)), 0o700); err != nil {
		return nil, err
	}
	for keyPath, key := range keys {
		if err := index.SaveKey(keyPath, key); err != nil {
			return nil, err
		}
	}
	template := index.KeyCertificate{Serial: initialCertificateSerial}
	if _, err := installSigningKey(directory, swarm, rootKey, template, roster); err != nil {
		return nil, err
	}
	if err := writeNewSwarmMarker(directory); err != nil {
		return nil, err
	}
	return swarm, durable.WriteFile(filepath.Join(directory, SwarmFileName), encodedSwarm, 0o644)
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

// RotateConfig configures [RotateKey].
type RotateConfig struct {
	// StateDirectory needs to hold only the swarm file. No origin may be running in it.
	StateDirectory string
	RootKeyPath    string
	// OriginURL, if not empty, replaces the roster's.
	OriginURL string
	// Offline keeps the roster of StateDirectory instead of asking trackers and mirrors for a newer one.
	Offline bool
	// Stolen starts a new [index.Epoch], so that peers which followed a thief follow the swarm again.
	Stolen bool
}

// RotateKey replaces the signing key. The previous key is revoked once an origin
// starts with the new one. A crash leaves a directory in which RotateKey can run again.
func RotateKey(ctx context.Context, config RotateConfig) (*index.SignedState, error) {
	rootKey, err := index.LoadKey(config.RootKeyPath)
	if err != nil {
		return nil, err
	}
	directory, err := openStateDirectory(config.StateDirectory)
	if err != nil {
		return nil, err
	}
	defer directory.lock.Close()
	if !config.Offline {
		if hasAnswer, _ := directory.fetchPublicState(ctx, slog.New(slog.DiscardHandler)); !hasAnswer {
			return nil, errors.New(
				"no tracker or mirror sent the current roster; use --offline to keep the state directory's roster")
		}
	}
	roster := directory.states.Roster().Clone()
	if config.OriginURL != "" {
		roster.OriginURL = config.OriginURL
	}
	// The new certificate starts a new order, so a sequence that a thief has exhausted does not carry over.
	roster.Sequence = computeRosterSequence(0, false, time.Now())
	template := index.KeyCertificate{Serial: computeNextSerial(directory.states.StateVersion().CertificateSerial)}
	if state := directory.states.State(); state != nil {
		template.Epoch = state.Certificate.Epoch
	}
	if config.Stolen {
		template.Epoch++
	}
	return installSigningKey(config.StateDirectory, directory.swarm, rootKey, template, roster)
}

// computeNextSerial returns a number above current. Deriving it from the clock
// keeps a state directory that missed a change from repeating that change's number.
func computeNextSerial(current uint64) uint64 {
	return max(current+1, uint64(max(time.Now().Unix(), 0)))
}
