package workload

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/clearsign"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// Names and paths of every generated archive.
const (
	Suite         = "stable"
	Component     = "main"
	Architecture  = "amd64"
	InReleasePath = suiteDirectory + "/InRelease"
	PackagesPath  = suiteDirectory + "/" + indexDirectory + "/Packages"

	suiteDirectory = "dists/" + Suite
	indexDirectory = Component + "/binary-" + Architecture
	// releaseFormat is the part of a Release file before its date, for both printing and scanning.
	releaseFormat = "Origin: Lanthorn\nLabel: Lanthorn\nSuite: " + Suite + "\nCodename: " + Suite +
		"\nX-Generation: %d\n" +
		"Acquire-By-Hash: yes\nArchitectures: " + Architecture + "\nComponents: " + Component + "\nSHA256:\n" +
		" %x %d " + indexDirectory + "/Packages\n %x %d " + indexDirectory + "/Packages.gz\n"
)

// archiveEpoch is the creation time of the signing key. Generation N is dated N minutes later.
var archiveEpoch = time.Date(2024, time.January, 1, 0, 0, 0, 0, time.UTC)

// IndexFile is an index that a Release file lists.
type IndexFile struct {
	SHA256 []byte
	Size   int64
}

func describeIndex(content []byte) IndexFile {
	hash := sha256.Sum256(content)
	return IndexFile{SHA256: hash[:], Size: int64(len(content))}
}

// FormatByHashPath returns the index's by-hash path relative to the archive's root.
func (f IndexFile) FormatByHashPath() string {
	return fmt.Sprintf("%s/%s/by-hash/SHA256/%x", suiteDirectory, indexDirectory, f.SHA256)
}

// Release is the content of an InRelease file.
type Release struct {
	// Generation is the archive's generation. The swarm's number is higher after a failed publish.
	Generation         int
	Packages           IndexFile
	CompressedPackages IndexFile
}

// deriveSigningKey returns the archive's OpenPGP key, which is public knowledge:
// it is derived from the seed.
func (a *Archive) deriveSigningKey() (*openpgp.Entity, *packet.Config) {
	config := &packet.Config{
		Algorithm:                             packet.PubKeyAlgoEdDSA,
		Rand:                                  rand.NewChaCha8(deriveKey(a.Config.Seed, "signing key")),
		Time:                                  func() time.Time { return archiveEpoch },
		NonDeterministicSignaturesViaNotation: new(false),
	}
	return must(openpgp.NewEntity("Test archive", "", "archive@lanthorn.invalid", config)), config
}

// ExportKeyring returns the public key that verifies InRelease, in the format of apt's signed-by option.
func (a *Archive) ExportKeyring() []byte {
	key, _ := a.signingKey()
	var keyring bytes.Buffer
	must(0, key.Serialize(&keyring))
	return keyring.Bytes()
}

// signRelease returns the contents of Release and InRelease. otherChecksums holds the lines of further indexes.
func (a *Archive) signRelease(release Release, otherChecksums string) (plain, signed []byte) {
	plain = fmt.Appendf(nil, releaseFormat+"%sDate: %s\n", release.Generation,
		release.Packages.SHA256, release.Packages.Size, release.CompressedPackages.SHA256,
		release.CompressedPackages.Size, otherChecksums,
		archiveEpoch.Add(time.Duration(release.Generation)*time.Minute).Format(time.RFC1123))
	key, config := a.signingKey()
	// clearsign.Encode omits the armor checksum, without which gpgv 2.2 rejects some signatures.
	inRelease := bytes.NewBufferString("-----BEGIN PGP SIGNED MESSAGE-----\nHash: SHA256\n\n" + string(plain))
	must(0, openpgp.ArmoredDetachSignText(inRelease, key, bytes.NewReader(bytes.TrimSpace(plain)), config))
	return plain, append(inRelease.Bytes(), '\n')
}

// VerifyRelease checks the signature of inRelease and returns its content.
func (a *Archive) VerifyRelease(inRelease []byte) (Release, error) {
	block, _ := clearsign.Decode(inRelease)
	if block == nil {
		return Release{}, errors.New("InRelease is not a clearsigned message")
	}
	key, _ := a.signingKey()
	if _, err := block.VerifySignature(openpgp.EntityList{key}, nil); err != nil {
		return Release{}, fmt.Errorf("verify InRelease: %w", err)
	}
	var release Release
	if _, err := fmt.Sscanf(string(block.Plaintext), releaseFormat, &release.Generation,
		&release.Packages.SHA256, &release.Packages.Size, &release.CompressedPackages.SHA256,
		&release.CompressedPackages.Size); err != nil {
		return Release{}, fmt.Errorf("parse InRelease: %w", err)
	}
	return release, nil
}
