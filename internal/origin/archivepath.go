package origin

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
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

// findArchiveDirectory returns the directory of the last publish, or "" if it is unknown.
func (o *origin) findArchiveDirectory() string {
	return cmp.Or(o.log.Content().ArchiveDirectory, o.decryptArchivePath(o.states.Roster()))
}

// updateArchivePath stores the directory of the last publish in roster, if it lists mirrors and has room.
// It reports whether roster has changed.
func (o *origin) updateArchivePath(roster *index.Roster) bool {
	path := o.log.Content().ArchiveDirectory
	pathCipher, err := o.newArchivePathCipher()
	if err != nil || path == "" || len(roster.Mirrors) == 0 || path == o.decryptArchivePath(*roster) {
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
