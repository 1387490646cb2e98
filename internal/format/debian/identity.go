package debian

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// ReleaseIdentity identifies a suite and one version of it, independently of its URL.
type ReleaseIdentity struct {
	Origin   string `json:"origin,omitempty"`
	Label    string `json:"label,omitempty"`
	Suite    string `json:"suite,omitempty"`
	Codename string `json:"codename,omitempty"`
	// SignerIDs has the unverified key ID of each inline signature. It is empty for a Release file.
	SignerIDs []string `json:"signer_ids,omitempty"`
	// Date is zero if the field is absent or malformed.
	Date time.Time `json:"date,omitzero"`
	// TextHash is the hexadecimal SHA-256 hash of the text without its signature.
	TextHash string `json:"text_hash"`
}

// ReadReleaseIdentity parses a Release or InRelease file. It does not verify the signature.
func ReadReleaseIdentity(content io.Reader) (identity ReleaseIdentity, err error) {
	text, err := io.ReadAll(io.LimitReader(content, MaxReleaseSize))
	if err != nil {
		return identity, fmt.Errorf("read Release file: %w", err)
	}
	text, signature, err := SplitClearsigned(text)
	if err != nil {
		return identity, err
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

// listSignerIDs returns the key IDs in armoredSignature, up to its first malformed packet.
func listSignerIDs(armoredSignature []byte) (signerIDs []string) {
	block, err := armor.Decode(bytes.NewReader(armoredSignature))
	if err != nil {
		return nil
	}
	for packets := packet.NewReader(block.Body); ; {
		next, err := packets.Next()
		if err != nil {
			return signerIDs
		}
		if signature, isSignature := next.(*packet.Signature); isSignature && signature.IssuerKeyId != nil {
			signerIDs = append(signerIDs, fmt.Sprintf("%016X", *signature.IssuerKeyId))
		}
	}
}

// IsSameSuite reports whether i and other are versions of one suite. Origin and Label must be equal, and so must
// Suite or Codename, because a new stable release changes only one of them. Two files with inline signatures must
// share a signer. Otherwise they need an Origin or a Label, because unrelated repositories omit both.
func (i ReleaseIdentity) IsSameSuite(other ReleaseIdentity) bool {
	hasSameName := i.Suite != "" && i.Suite == other.Suite || i.Codename != "" && i.Codename == other.Codename ||
		i.Suite+i.Codename+other.Suite+other.Codename == ""
	if !hasSameName || i.Origin != other.Origin || i.Label != other.Label {
		return false
	}
	if len(i.SignerIDs) == 0 || len(other.SignerIDs) == 0 {
		return i.Origin != "" || i.Label != ""
	}
	return slices.ContainsFunc(i.SignerIDs, func(id string) bool { return slices.Contains(other.SignerIDs, id) })
}
