package origin

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
)

// A backup need not have the publish log, yet a restored origin must write each roster change to the archive for the
// mirrors. The roster therefore carries the archive's path. It is public, so the path is encrypted.

func (o *origin) newArchivePathCipher() (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, o.key.Seed(), nil, "pkgswarm archive path", sha256.Size)
	if err != nil {
		return nil, err
	}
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
	pathCipher, err := o.newArchivePathCipher()
	if err != nil || path == "" || path == storedPath || len(roster.Mirrors) == 0 && storedPath == "" {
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
