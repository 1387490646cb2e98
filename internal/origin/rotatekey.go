package origin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/rotation"
)

const (
	// rotationConflictFileName holds a [rotation.Conflict], from a refused rotation until a completed one.
	rotationConflictFileName = "missed-changes.json"
	// ownStateFileName holds [rotation.Sources.Own]. The state file instead follows whoever has the signing key.
	ownStateFileName = "own-state"
	// damagedEpochFileName holds [rotation.Sources.DamagedEpoch] in decimal.
	damagedEpochFileName = "damaged-epoch"
	// lastRotationSuffix follows the root key's path in that of [rotation.Sources.LastIssued]. Only the root key signs
	// certificates, so this file has the newest one even after a restore of every server.
	lastRotationSuffix = ".last-rotation"
)

// RotateConfig configures [RotateKey].
type RotateConfig struct {
	// StateDirectory needs to hold only the swarm file. No origin may be running in it.
	StateDirectory string
	RootKeyPath    string
	rotation.Options
	// OnWarning, if not nil, receives a failure that does not prevent the rotation.
	OnWarning func(error)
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
	sources := rotation.Sources{
		Directory: directory.states, Public: index.NewStateHolder(directory.swarm),
		Stored: directory.readState(stateFileName), Own: directory.readState(ownStateFileName),
		DamagedEpoch: directory.readDamagedEpoch(),
	}
	recordPath, recordErr := resolveLastRotationPath(config.RootKeyPath)
	if recordErr == nil {
		if sources.LastIssued, err = directory.readLastRotation(recordPath); err != nil {
			return nil, err
		}
		sources.IsLastIssuedSeparate = !directory.containsPath(recordPath)
	}
	if sources.Conflict, err = rotation.LoadConflict(directory.joinPath(rotationConflictFileName)); err != nil {
		return nil, err
	}
	if !config.Offline {
		public := directory.fetchPublicState(ctx, slog.New(slog.DiscardHandler))
		if !public.HasAnswer() && ctx.Err() == nil {
			return nil, errors.New(
				"no tracker or mirror sent the current roster; use --offline to keep the state directory's roster")
		}
		sources.Public = public.States
	}
	template, roster, err := rotation.Prepare(directory.swarm, config.Options, sources, time.Now())
	if err != nil {
		return nil, err
	}
	// No later rotation repeats a serial that the clock has passed.
	notify.WaitForDelay(ctx, min(time.Until(time.Unix(int64(template.Serial), 0).Add(time.Second)), time.Second))
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if config.Offline && config.Stolen {
		if err := directory.confirmCopiedEntries(sources.Stored); err != nil {
			return nil, err
		}
	}
	state, err := installSigningKey(config.StateDirectory, directory.swarm, rootKey, template, roster)
	if err != nil {
		return nil, err
	}
	if recordErr == nil {
		recordErr = durable.WriteFile(recordPath, state.Encode(), 0o644)
	}
	// A read-only root key must not delay a revocation.
	if recordErr != nil && config.OnWarning != nil {
		config.OnWarning(fmt.Errorf("cannot record the certificate beside the root key: %w; copy %s to the key's "+
			"path with the suffix %s, so that a rotation after a restore continues above it",
			recordErr, directory.joinPath(stateFileName), lastRotationSuffix))
	}
	return state, nil
}

// resolveLastRotationPath returns an absolute path without symbolic links.
func resolveLastRotationPath(rootKeyPath string) (string, error) {
	if info, err := os.Stat(rootKeyPath); err != nil || !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file", rootKeyPath)
	}
	resolved, err := resolvePath(rootKeyPath)
	return resolved + lastRotationSuffix, err
}

func resolvePath(path string) (string, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// containsPath reports whether resolvedPath is in the state directory. It is true if that cannot be resolved.
func (d *stateDirectory) containsPath(resolvedPath string) bool {
	directory, err := resolvePath(d.joinPath("."))
	return err != nil || strings.HasPrefix(resolvedPath, directory+"/")
}

// fetchPublicState asks the servers of the directory's roster.
func (d *stateDirectory) fetchPublicState(ctx context.Context, logger *slog.Logger) *rotation.PublicState {
	swarm := *d.swarm
	swarm.Roster = d.states.Roster()
	return rotation.FetchPublicState(ctx, swarm, d.identity, logger)
}

// readState returns nil if the file is missing or invalid.
func (d *stateDirectory) readState(fileName string) *index.SignedState {
	encoded, _ := os.ReadFile(d.joinPath(fileName))
	state, _ := d.swarm.VerifyState(encoded)
	return state
}

// readLastRotation returns nil if path has no record of this swarm. It fails for a damaged or unreadable one, below
// which a rotation could otherwise continue.
func (d *stateDirectory) readLastRotation(path string) (state *index.SignedState, _ error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.EISDIR) ||
		err == nil && d.swarm.IsForeignState(encoded, d.states.State()) {
		return nil, nil
	}
	if err == nil {
		state, err = d.swarm.VerifyState(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read the record of the last rotation, %s: %w; replace it with another copy "+
			"or with the newest file 'state' of any node, or delete it if neither exists", path, err)
	}
	return state, nil
}

// readDamagedEpoch returns zero if the file is missing or invalid.
func (d *stateDirectory) readDamagedEpoch() index.Epoch {
	encoded, _ := os.ReadFile(d.joinPath(damagedEpochFileName))
	epoch, _ := strconv.ParseUint(string(encoded), 10, 63)
	return index.Epoch(epoch)
}

// requireNewEpoch returns cause with its remedy, and makes the next "rotate-key --stolen" leave the current epoch.
func (o *origin) requireNewEpoch(cause error) error {
	var err error
	if epoch := o.states.State().Certificate.Epoch; epoch > o.readDamagedEpoch() {
		err = durable.WriteFile(o.joinPath(damagedEpochFileName), fmt.Append(nil, epoch), 0o644)
	}
	return errors.Join(fmt.Errorf("%w: %s", cause, index.ForkRemedy), err)
}

// saveOwnState only logs a failure, after which "rotate-key --stolen" asks the operator about the missing changes.
func (o *origin) saveOwnState(state *index.SignedState) {
	if err := durable.WriteFile(o.joinPath(ownStateFileName), state.Encode(), 0o644); err != nil {
		o.Logger.Warn("cannot record the roster as this origin's own", "error", err)
	}
}

// advanceOwnState records the state after the operator's edit of edited, unless that had changes of another origin.
func (o *origin) advanceOwnState(edited index.Roster) {
	own := o.readState(ownStateFileName)
	if own == nil || len(rotation.ListUnsafeChanges(own.Roster.Roster, edited)) == 0 {
		o.saveOwnState(o.states.State())
	}
}
