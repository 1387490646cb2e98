package index

import "fmt"

// WithdrawnPath is where servers keep the result of [Roster.EncodeWithdrawn]. The file is not signed.
// Only apt's scripts read it, where pkgswarm cannot start, and only to refuse packages.
const WithdrawnPath = ".pkgswarm/withdrawn"

// EncodeWithdrawn returns one line for each withdrawn file, with its SHA-256 hash in lowercase hexadecimal.
func (r Roster) EncodeWithdrawn() []byte {
	lines := []byte{}
	for _, contentHash := range r.Withdrawn {
		lines = fmt.Appendln(lines, contentHash.String())
	}
	return lines
}
