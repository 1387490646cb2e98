package index

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/durable"
)

const (
	keyName     = "pkgswarm"
	keyFileMode = 0o600
	// keyFieldCount is the number of fields in "PRIVATE+KEY+name+hash+data".
	keyFieldCount = 5
)

// PublicKey is a comparable Ed25519 public key. key[:] is an ed25519.PublicKey.
type PublicKey [ed25519.PublicKeySize]byte

// String returns the key in lowercase hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns the key in lowercase hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex("public key", k[:], text) }

// GenerateKey returns a new private key. Root, signing and tracker keys all have this type.
func GenerateKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// DerivePublicKey returns the public key of privateKey.
func DerivePublicKey(privateKey ed25519.PrivateKey) PublicKey {
	return PublicKey(privateKey.Public().(ed25519.PublicKey))
}

// SaveKey durably writes privateKey to path with mode 0600, as a signer key of
// golang.org/x/mod/sumdb/note. It replaces an existing file.
func SaveKey(path string, privateKey ed25519.PrivateKey) error {
	signerKey, _, err := note.GenerateKey(bytes.NewReader(privateKey.Seed()), keyName)
	if err != nil {
		return fmt.Errorf("encode key for %s: %w", path, err)
	}
	return durable.WriteFile(path, []byte(signerKey+"\n"), keyFileMode)
}

// LoadKey reads a file that SaveKey wrote and verifies its checksum.
func LoadKey(path string) (ed25519.PrivateKey, error) {
	content, err := config.ReadTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key: %w", err)
	}
	signerKey := strings.TrimSpace(string(content))
	if _, err := note.NewSigner(signerKey); err != nil {
		return nil, fmt.Errorf("%s is not a valid private key file: %w", path, err)
	}
	// note.Signer does not expose its key, which TLS needs. The last field is an
	// algorithm byte followed by the seed.
	keyData, err := base64.StdEncoding.DecodeString(strings.SplitN(signerKey, "+", keyFieldCount)[keyFieldCount-1])
	if err != nil {
		return nil, fmt.Errorf("decode key in %s: %w", path, err)
	}
	return ed25519.NewKeyFromSeed(keyData[1:]), nil
}
