package aptprotocol

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// SignedStateName is the file in the peer's state directory that has the signed state.
const SignedStateName = "state"

// overridesFormatVersion is absent from the files of release 0.2.0, which have the same format.
const overridesFormatVersion = 1

// Overrides holds the cases in which apt must not do what it would without pkgswarm.
// The peer keeps a copy on disk, so that they also apply while it does not answer.
// The scripts of package aptconfig read that file too.
type Overrides struct {
	FormatVersion int  `json:"format_version"`
	IsOnHold      bool `json:"on_hold,omitempty"`
	// Withdrawals maps the hexadecimal SHA-256 hash of each withdrawn file to the publisher's reason.
	Withdrawals map[string]string `json:"withdrawals,omitempty"`
	// OriginURL has the files that the peer's lists name before apt's mirror does.
	OriginURL string `json:"origin_url,omitempty"`
	// MirrorURLs lists the roster's mirrors, to which a hold applies even if apt's settings lack them.
	MirrorURLs []string `json:"mirror_urls,omitempty"`
	// GatewayKey verifies [SignatureHeader].
	GatewayKey ed25519.PublicKey `json:"gateway_key,omitempty"`
	// SwarmName and RootKey verify the signed states of a query for withdrawals.
	SwarmName string          `json:"swarm_name,omitempty"`
	RootKey   index.PublicKey `json:"root_key,omitzero"`
	// ServedGeneration is read only by a peer that has lost its local state.
	ServedGeneration uint64 `json:"served_generation,omitempty"`
	// IsCurrent is set in the answer to [ConfirmParameter] if the peer has contact with a server. It is never saved.
	IsCurrent bool `json:"current,omitempty"`
}

// ReadOverrides returns the overrides saved in stateDirectory, or none if they are unreadable.
func ReadOverrides(stateDirectory string) (overrides Overrides) {
	content, err := os.ReadFile(filepath.Join(stateDirectory, aptconfig.OverridesName))
	if err != nil || json.Unmarshal(content, &overrides) != nil || overrides.FormatVersion > overridesFormatVersion {
		return Overrides{}
	}
	return overrides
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

// Save durably replaces the overrides in stateDirectory, unless they equal o.
func (o Overrides) Save(stateDirectory string) error {
	o.FormatVersion = overridesFormatVersion
	content, err := json.Marshal(o)
	if err != nil {
		return err
	}
	path := filepath.Join(stateDirectory, aptconfig.OverridesName)
	if saved, err := os.ReadFile(path); err == nil && bytes.Equal(saved, content) {
		return nil
	}
	return durable.WriteFile(path, content, 0o644)
}
