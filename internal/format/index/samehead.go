package index

import "bytes"

// HasHeadOf reports whether s, which may be nil, has the same head as the complete state encoded.
// A state without a head says nothing about the newest generation, and matches none.
func (s *SignedState) HasHeadOf(encoded []byte) bool {
	parts, err := decodeStateParts(encoded)
	if err != nil || s == nil || parts.serial != s.Certificate.Serial {
		return false
	}
	return s.Head != nil && bytes.Equal(parts.head, s.Head.document)
}
