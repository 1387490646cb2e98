package origin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// missedChangesFileName exists in the state directory from a refused rotation until a completed one.
const missedChangesFileName = "missed-changes.json"

// missedChanges holds what a rotation from an old state has missed, and only the next rotation can apply.
type missedChanges struct {
	// Serial and Epoch are those of the swarm's newest certificate.
	Serial uint64      `json:"serial"`
	Epoch  index.Epoch `json:"epoch"`
	// Voters is empty unless the swarm has replaced a majority of the rotation's voters.
	Voters []index.Tracker `json:"voters,omitempty"`
	// RefusedSerial is that of the certificate which missed these values.
	RefusedSerial uint64 `json:"refused_serial"`
}

// selectVoters returns m.Voters if state, which may be nil, precedes the refusal. A copy of the file on
// the root key's machine outlives the rotation that it belongs to.
func (m missedChanges) selectVoters(state *index.SignedState) []index.Tracker {
	serial := state.Version().CertificateSerial
	if serial < m.RefusedSerial || serial == m.RefusedSerial && isUnreleased(state) {
		return m.Voters
	}
	return nil
}

// refuseRotation stores missed for the next rotation, and returns the error that stops the origin.
func (o *origin) refuseRotation(missed missedChanges, reason string) error {
	state, command := o.states.State(), "'pkgswarm rotate-key' command"
	if state.Roster.Rotation == (index.Rotation{}) {
		command += " with this release, because 0.2.0 and earlier ones ignore that file"
	}
	missed.RefusedSerial = state.Certificate.Serial
	encoded, err := json.Marshal(missed)
	if err == nil {
		err = durable.WriteFile(o.joinPath(missedChangesFileName), encoded, 0o644)
	}
	return errors.Join(fmt.Errorf("the new signing key was not released, because it comes from an outdated state: %s. "+
		"To continue with the swarm's values, which are now in %s, repeat the same %s",
		reason, o.joinPath(missedChangesFileName), command), err)
}

func loadMissedChanges(path string) (missed missedChanges, err error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return missed, nil
	} else if err == nil {
		err = json.Unmarshal(encoded, &missed)
	}
	if err != nil {
		return missed, fmt.Errorf("read %s: %w", path, err)
	}
	return missed, nil
}

// RotateConfig configures [RotateKey].
type RotateConfig struct {
	// StateDirectory needs to hold only the swarm file. No origin may be running in it.
	StateDirectory string
	RootKeyPath    string
	// OriginURL, if not empty, replaces the roster's.
	OriginURL string
	// Offline starts from the roster of StateDirectory instead of asking trackers and mirrors for a newer one.
	Offline bool
	// Stolen starts a new [index.Epoch], so that peers which followed a thief follow the swarm again.
	// With Offline, the origin takes only withdrawals from the previous key's later rosters.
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
	missed, err := loadMissedChanges(directory.joinPath(missedChangesFileName))
	if err != nil {
		return nil, err
	}
	rotation := index.Rotation{StartsEpoch: config.Stolen, TrustsPreviousKey: !config.Stolen || !config.Offline}
	public := index.NewStateHolder(directory.swarm)
	if !config.Offline {
		answers := directory.fetchPublicState(ctx, slog.New(slog.DiscardHandler))
		if !answers.hasAnswer && ctx.Err() == nil {
			return nil, errors.New(
				"no tracker or mirror sent the current roster; use --offline to keep the state directory's roster")
		}
		public = answers.states
	}
	base := directory.selectNewestRoster(public)
	if !rotation.TrustsPreviousKey {
		base = directory.readStoredRoster()
	}
	roster := editRotatedRoster(base, config.OriginURL, missed.selectVoters(directory.states.State()))
	roster.Rotation = rotation
	template := computeNextCertificate(missed, config.Stolen, directory.states.State(), public.State())
	// No later rotation repeats a serial that the clock has passed.
	notify.WaitForDelay(ctx, min(time.Until(time.Unix(int64(template.Serial), 0).Add(time.Second)), time.Second))
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return installSigningKey(config.StateDirectory, directory.swarm, rootKey, template, roster)
}

// selectNewestRoster returns the directory's roster with the changes of public.
func (d *stateDirectory) selectNewestRoster(public *index.StateHolder) index.Roster {
	serial, publicSerial := d.states.StateVersion().CertificateSerial, public.StateVersion().CertificateSerial
	switch {
	case publicSerial > serial:
		return public.Roster()
	case public.State() != nil && (publicSerial == serial || isUnreleased(d.states.State())):
		return d.states.Roster().InheritChanges(public.Roster())
	default:
		return d.states.Roster()
	}
}

// readStoredRoster returns the roster of the state file alone. The file of unmerged rosters may have a thief's.
func (d *stateDirectory) readStoredRoster() index.Roster {
	encoded, _ := os.ReadFile(d.joinPath(stateFileName))
	if state, err := d.swarm.VerifyState(encoded); err == nil {
		return state.Roster.Roster
	}
	return d.swarm.Roster
}

// editRotatedRoster returns the first roster of a new key. originURL and voters may be empty.
func editRotatedRoster(base index.Roster, originURL string, voters []index.Tracker) index.Roster {
	roster := base.Clone()
	var assigned []index.Setting
	if originURL != "" {
		roster.OriginURL, assigned = originURL, []index.Setting{index.OriginSetting}
	}
	if len(voters) > 0 {
		roster.SetVoters(voters)
	}
	roster.RecordChanges(base, time.Now(), assigned...)
	dropExcessReasons(&roster)
	// The new certificate starts a new order, so a sequence that a thief has exhausted does not carry over.
	roster.Sequence = computeRosterSequence(0, false, time.Now())
	return roster
}

// computeNextCertificate returns the successor of the certificates of missed and states, which may be nil.
// The clock keeps a state directory that missed a rotation from repeating that rotation's serial and epoch.
func computeNextCertificate(missed missedChanges, startsEpoch bool, states ...*index.SignedState) index.KeyCertificate {
	next := index.KeyCertificate{Serial: missed.Serial, Epoch: missed.Epoch}
	for _, state := range states {
		if state != nil {
			next.Serial = max(next.Serial, state.Certificate.Serial)
			next.Epoch = max(next.Epoch, state.Certificate.Epoch)
		}
	}
	now := time.Now()
	next.Serial = max(next.Serial+1, initialCertificateSerial+1, uint64(max(now.Unix(), 0)))
	if startsEpoch {
		next.Epoch = next.Epoch.ComputeNext(now)
	}
	return next
}
