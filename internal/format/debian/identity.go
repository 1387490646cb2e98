package debian

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"
)

// ReleaseIdentity identifies a suite and one version of it, independently of its URL.
// A valid signature of the file covers every field.
type ReleaseIdentity struct {
	Origin   string `json:"origin,omitempty"`
	Label    string `json:"label,omitempty"`
	Suite    string `json:"suite,omitempty"`
	Codename string `json:"codename,omitempty"`
	// SignerIDs has the key ID of each inline signature. It is empty if the signers are unknown, as for a Release file.
	SignerIDs []string `json:"signer_ids,omitempty"`
	// HasDetachedSignature is set for a held Release file beside a Release.gpg file.
	HasDetachedSignature bool `json:"has_detached_signature,omitempty"`
	// Date is zero if the field is absent or malformed.
	Date time.Time `json:"date,omitzero"`
	// TextHash is the hexadecimal SHA-256 hash of the text without its signature.
	TextHash string `json:"text_hash"`
}

// malleablePattern matches the characters that can enter a signed text without invalidating its signature, and that
// change the fields which apt reads: gpgv ignores NUL at the end of a line, and sqv takes a carriage return for one.
// Carriage returns at the end of a nonempty line change no field.
var malleablePattern = regexp.MustCompile(`(?m)\x00|\r[^\r\n]|^\r\r`)

// ReadReleaseIdentity parses a Release or InRelease file. It does not verify the signature.
func ReadReleaseIdentity(content io.Reader) (identity ReleaseIdentity, err error) {
	text, signature, err := readSignedText(content)
	if err != nil {
		return identity, err
	}
	if bytes.ContainsAny(text, "\x00\r") && malleablePattern.Match(text) {
		return identity, fmt.Errorf("%w: a line contains NUL or a carriage return", ErrMalformed)
	}
	fieldNames := []string{"Origin", "Label", "Suite", "Codename", "Date"}
	err = scanParagraphs(bytes.NewReader(text), fieldNames, func(values [][]byte) error {
		if identity.TextHash == "" { // apt reads only the first paragraph.
			identity = ReleaseIdentity{
				Origin: string(values[0]), Label: string(values[1]), Suite: string(values[2]),
				Codename: string(values[3]), SignerIDs: listSignerIDs(signature),
				TextHash: fmt.Sprintf("%x", sha256.Sum256(bytes.TrimSpace(text))),
			}
			identity.Date, _ = parseDate(string(values[4]))
		}
		return nil
	})
	return identity, err
}

// MayShareArchive reports whether nothing shows that i and other belong to different archives: Origin and Label are
// equal, and they have a signer in common if the signers of both are known.
func (i ReleaseIdentity) MayShareArchive(other ReleaseIdentity) bool {
	return i.Origin == other.Origin && i.Label == other.Label && (len(i.SignerIDs) == 0 || len(other.SignerIDs) == 0 ||
		slices.ContainsFunc(i.SignerIDs, func(id string) bool { return slices.Contains(other.SignerIDs, id) }))
}

// IsSameSuite reports whether i and other may share an archive, and have the same Suite and the same Codename.
// One of these is not enough, because several suites can share a Codename.
func (i ReleaseIdentity) IsSameSuite(other ReleaseIdentity) bool {
	return i.MayShareArchive(other) && i.Suite == other.Suite && i.Codename == other.Codename
}

// IsLaterVersionOf reports whether i is the same suite as other, with a later Date.
func (i ReleaseIdentity) IsLaterVersionOf(other ReleaseIdentity) bool {
	return i.IsSameSuite(other) && i.Date.After(other.Date)
}
