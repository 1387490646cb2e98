package origin

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"

	"pkgswarm/internal/format/index"
)

// Earlier releases stored the archive directory in the roster, encrypted with the signing key. This file migrates it.

// previousPathKeyFileName is left by a key rotation of those releases.
const previousPathKeyFileName = "previous-archive-path.key"

// migrateArchiveDirectory gives a publish log of an earlier release the roster's directory, unless the log has the
// newest publish.
func (o *origin) migrateArchiveDirectory() {
	published, directory := o.log.Content(), decryptArchivePath(o.key, o.states.Roster())
	if published.IsMigrated || directory == "" || published.LastGeneration() >= o.states.StateVersion().Generation {
		return
	}
	if err := o.log.SaveArchiveDirectory(directory); err != nil {
		o.Logger.Warn("publish log not saved", "error", err)
	}
}

// decryptArchivePath returns "" unless an origin with signingKey has stored a path in roster.
func decryptArchivePath(signingKey ed25519.PrivateKey, roster index.Roster) string {
	// The first three calls fail only for invalid key sizes.
	key, _ := hkdf.Key(sha256.New, signingKey.Seed(), nil, "pkgswarm archive path", sha256.Size)
	block, _ := aes.NewCipher(key)
	pathCipher, _ := cipher.NewGCMWithRandomNonce(block)
	path, _ := pathCipher.Open(nil, nil, []byte(roster.EncryptedArchivePath), nil)
	return string(path)
}
