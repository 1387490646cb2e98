package origin

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"

	"pkgswarm/internal/format/index"
)

// A backup need not have the publish log, yet a restored origin must write each roster change to the archive for the
// mirrors. The roster therefore carries the archive's path. It is public, so the path is encrypted.

// previousPathKeyFileName holds the path key of the previous signing key, from a rotation until its release.
const previousPathKeyFileName = "previous-archive-path.key"

func deriveArchivePathKey(signingKey ed25519.PrivateKey) ([]byte, error) {
	return hkdf.Key(sha256.New, signingKey.Seed(), nil, "pkgswarm archive path", sha256.Size)
}

func (o *origin) newArchivePathCipher() (cipher.AEAD, error) {
	key, err := deriveArchivePathKey(o.key)
	if err != nil {
		return nil, err
	}
	return newPathCipher(key)
}

func newPathCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// decryptArchivePath returns "" unless an origin with the same signing key has stored a path in roster.
func (o *origin) decryptArchivePath(roster index.Roster) string {
	pathCipher, err := o.newArchivePathCipher()
	if err != nil {
		return ""
	}
	path, _ := pathCipher.Open(nil, nil, []byte(roster.EncryptedArchivePath), nil)
	return string(path)
}

// listArchiveDirectories returns the existing directories that the publish log and the roster name, that of the later
// publish first. They differ after a restore from an older backup, and with a second origin.
func (o *origin) listArchiveDirectories() []string {
	defer o.archiveMonitor.beginAccess()()
	published := o.log.Content()
	directories := []string{published.ArchiveDirectory, o.decryptArchivePath(o.states.Roster())}
	if len(published.Generations) == 0 || published.Generations[0].Generation < o.states.StateVersion().Generation {
		slices.Reverse(directories)
	}
	return slices.DeleteFunc(slices.Compact(directories), func(directory string) bool {
		_, err := os.Stat(directory)
		return errors.Is(err, os.ErrNotExist)
	})
}

// checkArchiveNotEmpty returns an error if mirrors copy an archive whose directory has only metadata.
// Mounting the archive's file system would hide that metadata.
func (o *origin) checkArchiveNotEmpty() error {
	defer o.archiveMonitor.beginAccess()()
	directories := o.listArchiveDirectories()
	if len(directories) == 0 || len(o.states.Roster().Mirrors) == 0 {
		return nil
	}
	entries, err := os.ReadDir(directories[0])
	isContent := func(entry os.DirEntry) bool { return entry.Name() != index.MetadataDirectory }
	if err != nil || slices.ContainsFunc(entries, isContent) {
		return err
	}
	return fmt.Errorf("archive directory %s is empty; check that it is mounted", directories[0])
}
