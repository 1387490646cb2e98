package upstream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/origin/aptkeyring"
	"pkgswarm/internal/origin/policy"
	"pkgswarm/internal/transfer/mirror"
)

// signedRelease is a release of one suite whose signature is verified.
type signedRelease struct {
	*debian.Release
	names releaseNames
	// directory is the suite's archive path.
	directory string
	// contents maps the archive path of InRelease, or those of Release and Release.gpg, to the content.
	contents map[string][]byte
}

// ReadKeyring returns the keys in the file at keyringPath.
func ReadKeyring(keyringPath string) (*aptkeyring.Keyring, error) {
	content, err := os.ReadFile(keyringPath)
	if err != nil {
		return nil, fmt.Errorf("read keyring: %w", err)
	}
	return aptkeyring.Parse(keyringPath, content)
}

// fetchRelease returns the upstream's release of suiteName, if it is signed and valid now.
func (f *Follower) fetchRelease(ctx context.Context, suiteName string) (*signedRelease, error) {
	release := &signedRelease{directory: path.Join(debian.DistsDirectory, suiteName), contents: map[string][]byte{}}
	message, signature, err := f.fetchSignedMessage(ctx, release)
	if err != nil {
		return nil, err
	}
	// The keyring's package may have been upgraded since the last check.
	keyring, err := ReadKeyring(f.config.KeyringPath)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	if err := keyring.Verify(message, signature, now); err != nil {
		return nil, fmt.Errorf("the release has no valid signature by a key of the keyring %s: %w",
			f.config.KeyringPath, err)
	}
	if release.Release, err = debian.ReadRelease(bytes.NewReader(message)); err != nil {
		return nil, err
	}
	identity, err := debian.ReadReleaseIdentity(bytes.NewReader(message))
	if err != nil {
		return nil, err
	}
	release.names = releaseNames{identity.Suite, identity.Codename}
	// As warnings, the defects lack the remedies, which only the archive's owner has.
	defects, _ := policy.DateRules{AllowExpired: []string{suiteName}}.CheckValidityPeriods(
		map[string]*debian.Release{path.Join(release.directory, "Release"): release.Release},
		policy.ClockRange{Earliest: now, Latest: now, Majority: now})
	if len(defects) > 0 {
		return nil, fmt.Errorf("the release has expired or has an invalid date: %s", defects[0])
	}
	return release, nil
}

// fetchSignedMessage sets release.contents.
func (f *Follower) fetchSignedMessage(
	ctx context.Context, release *signedRelease,
) (message, signature []byte, err error) {
	fetchFile := func(name string) ([]byte, error) {
		filePath := path.Join(release.directory, name)
		body, err := f.downloader.OpenFile(ctx, filePath, true)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", filePath, err)
		}
		defer body.Close()
		content, err := io.ReadAll(io.LimitReader(body, debian.MaxReleaseSize))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", filePath, err)
		}
		release.contents[filePath] = content
		return content, nil
	}
	message, err = fetchFile("InRelease")
	if err == nil {
		return debian.SplitClearsigned(message)
	} else if !errors.Is(err, mirror.ErrNotFound) {
		return nil, nil, err
	}
	inlineErr := err
	if message, err = fetchFile("Release"); err != nil {
		return nil, nil, fmt.Errorf("%w; %w", inlineErr, err)
	}
	signature, err = fetchFile("Release.gpg")
	return message, signature, err
}
