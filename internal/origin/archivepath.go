package origin

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"pkgswarm/internal/durable"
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

// addMissingArchivePath is updateArchivePath for a roster without a path. Only a publish replaces a path,
// because the publish log may come from a backup.
func (o *origin) addMissingArchivePath(roster *index.Roster) {
	if o.decryptArchivePath(*roster) == "" {
		o.updateArchivePath(roster)
	}
}

// updateArchivePath stores the directory of the last publish in roster, if it has mirrors or another path, and room.
// It reports whether roster has changed.
func (o *origin) updateArchivePath(roster *index.Roster) bool {
	path, storedPath := o.log.Content().ArchiveDirectory, o.decryptArchivePath(*roster)
	if path == "" || path == storedPath || len(roster.Mirrors) == 0 && storedPath == "" {
		return false
	}
	return o.storeArchivePath(roster, path)
}

// storeArchivePath encrypts path into roster, and reports whether roster had room for it.
func (o *origin) storeArchivePath(roster *index.Roster, path string) bool {
	pathCipher, err := o.newArchivePathCipher()
	if err != nil {
		return false
	}
	updated := *roster
	updated.EncryptedArchivePath = string(pathCipher.Seal(nil, nil, []byte(path), nil))
	if updated.Validate() != nil {
		return false
	}
	*roster = updated
	return true
}

// releaseArchivePath signs a new roster if the current one lacks the directory of the last publish.
// A tracker majority has just acknowledged that publish.
func (o *origin) releaseArchivePath(ctx context.Context) {
	o.rosterMutex.Lock()
	defer o.rosterMutex.Unlock()
	current := o.states.Roster()
	roster := current.Clone()
	if !o.updateArchivePath(&roster) {
		return
	}
	roster.RecordChanges(current, time.Now())
	if err := o.releaseRoster(ctx, &RosterResult{Roster: roster}, false, true); err != nil {
		o.Logger.Warn("archive path not stored in the roster", "error", err)
	}
}

// savePreviousPathKey stores the path key of the signing key that a rotation is about to replace.
// It does nothing if the directory has no released signing key, so a repeated rotation keeps the file.
func (d *stateDirectory) savePreviousPathKey() error {
	state := d.states.State()
	signingKey, err := index.LoadKey(d.joinPath(SigningKeyFileName))
	hasReleasedKey := err == nil && state != nil && !isUnreleased(state) &&
		index.DerivePublicKey(signingKey) == state.Certificate.SigningKey
	if !hasReleasedKey {
		return nil
	}
	key, err := deriveArchivePathKey(signingKey)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(d.joinPath(previousPathKeyFileName), key, 0o600); err != nil {
		return err
	}
	return copyDirectoryOwner(d.joinPath(previousPathKeyFileName))
}

// inheritArchivePath stores the path of previous in roster, if the rotation has saved the key that decrypts it.
func (o *origin) inheritArchivePath(roster *index.Roster, previous index.Roster) {
	key, err := os.ReadFile(o.joinPath(previousPathKeyFileName))
	if err != nil {
		return
	}
	pathCipher, err := newPathCipher(key)
	if err != nil {
		return
	}
	if path, err := pathCipher.Open(nil, nil, []byte(previous.EncryptedArchivePath), nil); err == nil {
		o.storeArchivePath(roster, string(path))
	}
}
