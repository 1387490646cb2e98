package aptprotocol

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

// SignedStateName is the file in the peer's state directory that has the signed state.
const SignedStateName = "state"

// overridesFormatVersion is absent from the files of release 0.2.0, which have the same format.
const overridesFormatVersion = 1

// Overrides holds the cases in which apt must not do what it would without pkgswarm.
// The peer keeps them on disk, so that they also apply while it does not answer. An apt that cannot see the peer's
// state directory has a copy beside its scripts.
type Overrides struct {
	FormatVersion int  `json:"format_version"`
	IsOnHold      bool `json:"on_hold,omitempty"`
	// IsHoldUnknown is set instead if the saved overrides are unreadable and may record a hold.
	IsHoldUnknown bool `json:"-"`
	// FileHashes answers [HashParameter]. It is never saved.
	FileHashes map[string]index.Hash `json:"file_hashes,omitempty"`
	// HeldReleases has the release files of HeldGeneration that the peer has read so far.
	HeldReleases   []debian.ReleaseIdentity `json:"held_releases,omitempty"`
	HeldGeneration uint64                   `json:"held_generation,omitempty"`
	Withdrawals    Withdrawals              `json:"withdrawals,omitempty"`
	// OriginURL has the files that the peer's lists name before apt's mirror does.
	OriginURL string `json:"origin_url,omitempty"`
	// ServerURLs lists the origin and the replicas. Use [Overrides.ListServerURLs].
	ServerURLs []string `json:"server_urls,omitempty"`
	// MirrorURLs lists the roster's mirrors.
	MirrorURLs []string `json:"mirror_urls,omitempty"`
	// GatewayIdentity is what the peer has saved, or what the gateway has proved. Its JSON answer lacks the key.
	GatewayIdentity
	// SwarmName and RootKey verify signed states.
	SwarmName string          `json:"swarm_name,omitempty"`
	RootKey   index.PublicKey `json:"root_key,omitzero"`
	// SignedStates has the peer's encoded states. The state directory has them in [SignedStateName] instead.
	SignedStates [][]byte `json:"signed_states,omitempty"`
	// ServedGeneration is read only by a peer that has lost its local state.
	ServedGeneration uint64 `json:"served_generation,omitempty"`
	// IsCurrent is set in the answer to [ConfirmParameter] if a server has confirmed the state. It is never saved.
	IsCurrent bool `json:"current,omitempty"`
}

// UnmarshalJSON omits invalid values, because neither the peer's user nor the gateway's port is trusted.
func (o *Overrides) UnmarshalJSON(content []byte) error {
	type uncheckedOverrides Overrides
	err := json.Unmarshal(content, (*uncheckedOverrides)(o))
	*o = o.omitInvalidValues()
	return err
}

// omitInvalidValues returns o without the URLs and hashes that must reach neither apt nor its scripts.
func (o Overrides) omitInvalidValues() Overrides {
	if index.ValidateServerURL(o.OriginURL) != nil {
		o.OriginURL = ""
	}
	o.ServerURLs = index.SelectValidURLs(o.ServerURLs[:min(len(o.ServerURLs), 1+index.MaxReplicaCount)])
	o.MirrorURLs = index.SelectValidURLs(o.MirrorURLs[:min(len(o.MirrorURLs), index.MaxMirrorCount)])
	o.Withdrawals = maps.Clone(o.Withdrawals)
	maps.DeleteFunc(o.Withdrawals, func(contentHash, _ string) bool {
		_, err := index.ParseHash(contentHash)
		return err != nil
	})
	return o
}

// Confirmation is a value of [ConfirmParameter].
type Confirmation string

const (
	// NoConfirmation requests what the peer knows.
	NoConfirmation Confirmation = ""
	// ConfirmWithoutQuery makes a peer that may have missed a withdrawal say so at once.
	ConfirmWithoutQuery Confirmation = "now"
	// ConfirmAfterQuery makes such a peer ask its servers first.
	ConfirmAfterQuery Confirmation = "true"
)

// EncodeStates returns the value of [Overrides.SignedStates].
func EncodeStates(states *index.StateHolder) [][]byte {
	if states.State() == nil {
		return nil
	}
	return append([][]byte{states.State().Encode()}, states.EncodeUnmerged()...)
}

// Withdrawals maps the hexadecimal SHA-256 hash of each withdrawn file to the publisher's reason.
type Withdrawals map[string]string

// ListWithdrawals returns the withdrawals of roster.
func ListWithdrawals(roster index.Roster) Withdrawals {
	withdrawals := Withdrawals{}
	for _, contentHash := range roster.Withdrawn {
		withdrawals[contentHash.String()] = roster.WithdrawalReasons[contentHash]
	}
	return withdrawals
}

// FormatLines returns the format of apt's scripts: a line for each hash, with a space and the quoted reason.
func (w Withdrawals) FormatLines() (lines []byte) {
	for _, contentHash := range slices.Sorted(maps.Keys(w)) {
		lines = fmt.Appendf(lines, "%s %q\n", contentHash, w[contentHash])
	}
	return lines
}

// ListServerURLs returns the URLs of the origin and the replicas. Release f16bded recorded only the origin's.
func (o Overrides) ListServerURLs() []string {
	if len(o.ServerURLs) == 0 && o.OriginURL != "" {
		return []string{o.OriginURL}
	}
	return o.ServerURLs
}

// IsSameSwarm reports whether o and other name one swarm.
func (o Overrides) IsSameSwarm(other Overrides) bool {
	return o.SwarmName != "" && o.SwarmName == other.SwarmName && o.RootKey == other.RootKey
}

// ReadOverrides returns the overrides saved in directory. If they are absent or unreadable, it returns only what
// the files for apt's scripts say about the hold.
func ReadOverrides(directory string) (overrides Overrides) {
	if directory == "" {
		return Overrides{}
	}
	content, err := foreignfile.ReadFile(filepath.Join(directory, aptconfig.OverridesName), MaxOverridesSize)
	if err == nil && json.Unmarshal(content, &overrides) == nil && overrides.FormatVersion <= overridesFormatVersion {
		return overrides
	}
	_, markerError := os.Stat(filepath.Join(directory, aptconfig.HoldMarkerName))
	_, listError := os.Stat(filepath.Join(directory, aptconfig.WithdrawnListName))
	// Releases up to f16bded wrote neither file, so the marker's absence proves nothing without the list.
	isOnHold := markerError == nil
	return Overrides{IsOnHold: isOnHold, IsHoldUnknown: !isOnHold && listError != nil && !isAbsent(err)}
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// LoadOverrides returns the overrides that apply to the apt with configuration: those in the peer's state directory,
// or else the copy beside apt's scripts. The copy also supplies the swarm's identity if the former are unreadable.
func LoadOverrides(configuration aptconfig.Configuration) Overrides {
	saved := ReadOverrides(configuration.Settings().StateDirectory)
	if saved.SwarmName != "" {
		return saved
	}
	copied := ReadOverrides(configuration.LocateCopy())
	_, err := os.Stat(filepath.Join(configuration.Settings().StateDirectory, aptconfig.OverridesName))
	if !isAbsent(err) || saved.IsOnHold {
		// The copy is not renewed while the state directory is in use, so its hold may have ended.
		copied.IsOnHold, copied.IsHoldUnknown, copied.HeldReleases = saved.IsOnHold, saved.IsHoldUnknown, nil
	}
	if saved.Withdrawals != nil {
		copied.Withdrawals = saved.Withdrawals // Release 0.2.0 saved no SwarmName.
	}
	return copied
}

// NewOverridesReader returns a function that is like [ReadOverrides], but parses each version of the file once.
func NewOverridesReader(stateDirectory string) func() Overrides {
	var mutex sync.Mutex
	var overrides Overrides
	var parsed os.FileInfo
	return func() Overrides {
		mutex.Lock()
		defer mutex.Unlock()
		info, err := os.Stat(filepath.Join(stateDirectory, aptconfig.OverridesName))
		if err != nil || stateDirectory == "" {
			return Overrides{}
		}
		if !os.SameFile(info, parsed) || !info.ModTime().Equal(parsed.ModTime()) || info.Size() != parsed.Size() {
			overrides, parsed = ReadOverrides(stateDirectory), info
		}
		return overrides
	}
}

// Save durably replaces the overrides in directory, and the files for apt's scripts. It skips unchanged files.
// The marker of a hold is written first and removed last, so that a crash ends no hold.
func (o Overrides) Save(directory string) error {
	o = o.omitInvalidValues()
	o.FormatVersion, o.IsCurrent = overridesFormatVersion, false
	content, err := json.Marshal(o)
	if err != nil {
		return err
	}
	markerPath := filepath.Join(directory, aptconfig.HoldMarkerName)
	if o.IsOnHold {
		err = writeIfChanged(markerPath, nil)
	}
	err = errors.Join(err, writeIfChanged(filepath.Join(directory, aptconfig.OverridesName), content))
	if err != nil {
		return err
	}
	err = writeIfChanged(filepath.Join(directory, aptconfig.WithdrawnListName), o.Withdrawals.FormatLines())
	if _, markerError := os.Stat(markerPath); o.IsOnHold || markerError != nil {
		return err
	}
	return errors.Join(err, os.Remove(markerPath), durable.SyncDirectory(directory))
}

func writeIfChanged(path string, content []byte) error {
	if saved, err := foreignfile.ReadFile(path, int64(len(content))); err == nil && bytes.Equal(saved, content) {
		return nil
	}
	return durable.WriteFile(path, content, 0o644)
}
