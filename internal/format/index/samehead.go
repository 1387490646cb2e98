package index

import "bytes"

// HasHeadOf reports whether s, which may be nil, has the same head as the complete state encoded.
func (s *SignedState) HasHeadOf(encoded []byte) bool {
	parts, err := decodeStateParts(encoded)
	if err != nil || s == nil || parts.serial != s.Certificate.Serial {
		return false
	}
	if s.Head == nil {
		return len(parts.head) == 0
	}
	return bytes.Equal(parts.head, s.Head.document)
}
