package upstream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/origin/aptkeyring"
	"pkgswarm/internal/origin/policy"
	"pkgswarm/internal/transfer/mirror"
)

// signedRelease is a release of one suite with its signature.
type signedRelease struct {
	*debian.Release
	names releaseNames
	// directory is the suite's archive path, and path that of its InRelease or Release file.
	directory, path string
	// contents maps the archive path of InRelease, or those of Release and Release.gpg, to the content.
	contents map[string][]byte
}

// ReadKeyring returns the keys in the file at keyringPath.
func ReadKeyring(keyringPath string) (*aptkeyring.Keyring, error) {
	content, err := os.ReadFile(keyringPath)
	if err != nil {
		return nil, fmt.Errorf("read keyring: %w", err)
	}
	keyring, err := aptkeyring.Parse(keyringPath, content)
	if err == nil && keyring.IsEmpty() {
		return nil, fmt.Errorf("keyring %s has no key", keyringPath)
	}
	return keyring, err
}

func isSignedReleasePath(filePath string) bool {
	return debian.IsSuiteReleasePath(strings.TrimSuffix(filePath, ".gpg"))
}

// fetchRelease returns the upstream's release of suiteName, if it is signed and valid now.
func (f *Follower) fetchRelease(ctx context.Context, suiteName string) (*signedRelease, error) {
	release, message, signature, err := readSignedMessage(suiteName, func(filePath string) (io.ReadCloser, error) {
		body, err := f.downloader.OpenFile(ctx, filePath, 0, true)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", filePath, err)
		}
		return body, nil
	})
	if err != nil {
		return nil, err
	}
	if err := f.verifySignature(message, signature); err != nil {
		return nil, err
	}
	if err := release.parseMessage(message); err != nil {
		return nil, err
	}
	// apt takes a malformed Date for an absent one. As warnings, the defects lack the remedies, which only the
	// archive's owner has.
	period, now := &debian.Release{Date: release.Date, ValidUntil: release.ValidUntil}, time.Now()
	defects, _ := policy.DateRules{AllowExpired: []string{suiteName}}.CheckValidityPeriods(
		map[string]*debian.Release{path.Join(release.directory, "Release"): period},
		policy.ClockRange{Earliest: now, Latest: now, Majority: now})
	if len(defects) > 0 {
		return nil, fmt.Errorf("the release has expired or has an invalid date: %s", defects[0])
	}
	return release, nil
}

// verifySignature returns an error unless a key of the keyring has signed message.
func (f *Follower) verifySignature(message, signature []byte) error {
	// The keyring's package may have been upgraded since the last check.
	keyring, err := ReadKeyring(f.config.KeyringPath)
	if err != nil {
		return err
	}
	if err := keyring.Verify(message, signature, time.Now(), aptkeyring.EitherApt); err != nil {
		return fmt.Errorf("the release has no valid signature by a key of the keyring %s: %w",
			f.config.KeyringPath, err)
	}
	return nil
}

// parseMessage sets the fields of r from message, its signed text.
func (r *signedRelease) parseMessage(message []byte) (err error) {
	if r.Release, err = debian.ReadRelease(bytes.NewReader(message)); err != nil {
		return err
	}
	identity, err := debian.ReadReleaseIdentity(bytes.NewReader(message))
	r.names = releaseNames{identity.Suite, identity.Codename}
	return err
}

// readSignedMessage returns the unverified release of suiteName, of which only the paths and contents are set.
// openFile returns [mirror.ErrNotFound] for an absent file.
func readSignedMessage(
	suiteName string, openFile func(filePath string) (io.ReadCloser, error),
) (release *signedRelease, message, signature []byte, err error) {
	release = &signedRelease{directory: path.Join(debian.DistsDirectory, suiteName), contents: map[string][]byte{}}
	readFile := func(filePath string) ([]byte, error) {
		body, err := openFile(filePath)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		content, err := io.ReadAll(io.LimitReader(body, debian.MaxReleaseSize))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", filePath, err)
		}
		release.contents[filePath] = content
		return content, nil
	}
	release.path = path.Join(release.directory, "InRelease")
	message, inlineErr := readFile(release.path)
	if inlineErr == nil {
		message, signature, err = debian.SplitClearsigned(message)
		return release, message, signature, err
	} else if !errors.Is(inlineErr, mirror.ErrNotFound) {
		return nil, nil, nil, inlineErr
	}
	release.path = path.Join(release.directory, "Release")
	if message, err = readFile(release.path); err != nil {
		return nil, nil, nil, fmt.Errorf("%w; %w", inlineErr, err)
	}
	signature, err = readFile(release.path + ".gpg")
	return release, message, signature, err
}
