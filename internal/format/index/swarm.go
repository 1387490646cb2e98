package index

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/unicode/norm"

	"pkgswarm/internal/daemon/config"
)

// MaxNameLength is the length limit of a swarm, section or region name.
const MaxNameLength = 128

// Swarm is the content of swarm.toml: all that a node needs to join. It is
// public, and it stays valid when keys and servers change.
type Swarm struct {
	Name    string    `toml:"name"`
	RootKey PublicKey `toml:"root-key"`
	// Roster applies until a node has received a signed one.
	Roster Roster `toml:"roster"`
}

type swarmFile struct {
	FormatVersion int `toml:"format-version"`
	Swarm
}

// ID returns the swarm's permanent identity, which every signature covers.
func (s *Swarm) ID() Hash {
	return sha256.Sum256(fmt.Appendf(nil, "pkgswarm swarm\n%s\n%s\n", s.RootKey, s.Name))
}

// Validate returns an error that names the first invalid field.
func (s *Swarm) Validate() error {
	if s.Name == "" || len(s.Name) > MaxNameLength {
		return fmt.Errorf("swarm name %q must have 1 to %d bytes", s.Name, MaxNameLength)
	}
	if s.RootKey == (PublicKey{}) {
		return errors.New("root-key is missing")
	}
	return s.Roster.Validate()
}

// Encode validates the swarm and returns the content of its swarm.toml.
func (s *Swarm) Encode() ([]byte, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	content, err := toml.Marshal(swarmFile{FormatVersion, *s})
	if err != nil || norm.NFC.IsNormalString(s.Name) && norm.NFD.IsNormalString(s.Name) {
		return content, err
	}
	// The ID depends on the name's bytes. Escapes protect them from a tool that normalizes the file's text.
	nameLine, err := toml.Marshal(map[string]string{"name": s.Name})
	return bytes.Replace(content, nameLine, []byte("name = "+quoteAsASCII(s.Name)+"\n"), 1), err
}

// quoteAsASCII returns text as a TOML string of printable ASCII characters.
func quoteAsASCII(text string) string {
	quoted := []byte{'"'}
	for _, character := range text {
		if character < ' ' || character > '~' || character == '"' || character == '\\' {
			quoted = fmt.Appendf(quoted, `\U%08X`, character)
		} else {
			quoted = append(quoted, byte(character))
		}
	}
	return string(quoted) + `"`
}

// CheckNameForm returns an error if a swarm's name is not in Unicode form NFC. Such a name is valid, but it more
// often results from a conversion of the swarm file, after which no signature verifies.
func CheckNameForm(name string) error {
	if norm.NFC.IsNormalString(name) {
		return nil
	}
	return fmt.Errorf("swarm name %+q has decomposed Unicode characters, so it gives another swarm ID than %+q",
		name, norm.NFC.String(name))
}

// ParseSwarm is the inverse of [Swarm.Encode]. An unknown key is an error.
func ParseSwarm(content []byte) (*Swarm, error) {
	var file swarmFile
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&file)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return nil, fmt.Errorf("unknown key:\n%s", unknown.String())
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		return nil, fmt.Errorf("invalid TOML:\n%s", invalid.String())
	}
	if err != nil {
		return nil, err
	}
	if file.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("format-version %d is not supported, expected %d", file.FormatVersion, FormatVersion)
	}
	if err := file.Validate(); err != nil {
		return nil, err
	}
	return &file.Swarm, nil
}

// LoadSwarm reads and validates the swarm file at path.
func LoadSwarm(path string) (*Swarm, error) {
	content, err := config.ReadTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read swarm file: %w", err)
	}
	swarm, err := ParseSwarm(content)
	if err != nil {
		return nil, fmt.Errorf("swarm file %s: %w", path, err)
	}
	return swarm, nil
}
