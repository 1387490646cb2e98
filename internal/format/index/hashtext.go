package index

import (
	"encoding/hex"
	"fmt"
)

// ParseHash parses the 64 hexadecimal digits of a SHA-256 digest.
func ParseHash(text string) (Hash, error) {
	var hash Hash
	err := hash.UnmarshalText([]byte(text))
	return hash, err
}

// MarshalText returns the digest in lowercase hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex("SHA-256 hash", h[:], text) }

func decodeHex(field string, destination, text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(destination) {
		return fmt.Errorf("%s %q is not %d hexadecimal digits", field, text, 2*len(destination))
	}
	copy(destination, decoded)
	return nil
}
