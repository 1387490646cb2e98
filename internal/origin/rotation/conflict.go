package rotation

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// Conflict holds what a rotation from an old state has missed, and only the next rotation can apply.
// It is the error with which [Complete] refuses a key.
type Conflict struct {
	// Serial and Epoch are those of the swarm's newest certificate.
	Serial uint64      `json:"serial"`
	Epoch  index.Epoch `json:"epoch"`
	// Voters is empty unless the swarm has replaced a majority of the rotation's voters.
	Voters []index.Tracker `json:"voters,omitempty"`
	// RefusedSerial is that of the certificate which missed these values.
	RefusedSerial uint64 `json:"refused_serial"`

	reason string
}

func (c *Conflict) Error() string {
	return "the new signing key was not released, because it comes from an outdated state: " + c.reason
}

// selectVoters returns c.Voters if state, which may be nil, precedes the refusal. A copy of the file on
// the root key's machine outlives the rotation that it belongs to.
func (c *Conflict) selectVoters(state *index.SignedState) []index.Tracker {
	serial := state.Version().CertificateSerial
	if serial < c.RefusedSerial || serial == c.RefusedSerial && IsUnreleased(state) {
		return c.Voters
	}
	return nil
}

// Save durably writes c to path.
func (c *Conflict) Save(path string) error {
	encoded, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, encoded, 0o644)
}

// LoadConflict returns the zero value if path does not exist.
func LoadConflict(path string) (conflict Conflict, err error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return conflict, nil
	} else if err == nil {
		err = json.Unmarshal(encoded, &conflict)
	}
	if err != nil {
		return conflict, fmt.Errorf("read %s: %w", path, err)
	}
	return conflict, nil
}
