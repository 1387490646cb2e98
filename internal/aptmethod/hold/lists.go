package hold

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/ahead"
	"pkgswarm/internal/format/debian"
)

// ErrLaterLists reports package lists of a later generation than the held one.
var ErrLaterLists = errors.New("the peer is on hold, and apt's lists are later than its generation")

// CheckLists returns an error wrapping [ErrLaterLists] if listsDirectory has a later version of a held suite.
func (h Hold) CheckLists(listsDirectory string) error {
	if releaseNames := h.listLaterReleases(listsDirectory, listNames(listsDirectory)); len(releaseNames) > 0 {
		return fmt.Errorf("%w: %s; run 'apt update' or 'pkgswarm unhold'", ErrLaterLists,
			strings.Join(releaseNames, ", "))
	}
	return nil
}

// RemoveLaterLists deletes the lists that fail [Hold.CheckLists], and returns the names of their release files.
func (h Hold) RemoveLaterLists(listsDirectory string) (releaseNames []string, err error) {
	releaseNames = h.listLaterReleases(listsDirectory, listNames(listsDirectory))
	records := ahead.Records{Lists: aptconfig.Lists{Directory: listsDirectory}}
	for _, releaseName := range releaseNames {
		if err := records.ResetForHold(releaseName, h.isHeldSigned(records.ReadPresent(releaseName))); err != nil {
			return nil, err
		}
	}
	// A release file that cannot be identified is later even after a reset.
	for _, releaseName := range h.listLaterReleases(listsDirectory, releaseNames) {
		if err := records.Lists.RemoveSuite(releaseName); err != nil {
			return nil, err
		}
	}
	return releaseNames, nil
}

// isHeldSigned reports whether each held release file that may be an earlier version of present has a signature.
func (h Hold) isHeldSigned(present debian.ReleaseIdentity) bool {
	return !slices.ContainsFunc(h.overrides.HeldReleases, func(held debian.ReleaseIdentity) bool {
		mayBeEarlier := held.MayShareArchive(present) &&
			(held.Suite == present.Suite || held.Codename == present.Codename)
		return mayBeEarlier && len(held.SignerIDs) == 0 && !held.HasDetachedSignature
	})
}

func (h Hold) listLaterReleases(listsDirectory string, names []string) []string {
	if len(h.overrides.HeldReleases) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		releasePath := filepath.Join(listsDirectory, name)
		return !aptconfig.IsReleaseList(name) || !h.isLaterRelease(releasePath, "") && !h.hasChangedLink(releasePath) ||
			(h.isOtherList != nil && h.isOtherList(name))
	})
}

// hasChangedLink reports whether the release file at releasePath is of a held suite, and one of its indexes is a link
// to other content than it lists. apt links an uncompressed index of a file: source, so that changes without an update.
func (h Hold) hasChangedLink(releasePath string) bool {
	content, _ := os.ReadFile(releasePath)
	identity, _ := debian.ReadReleaseIdentity(bytes.NewReader(content))
	if !slices.ContainsFunc(h.overrides.HeldReleases, identity.IsSameSuite) {
		return false
	}
	release, err := debian.ReadRelease(bytes.NewReader(content))
	return err == nil && slices.ContainsFunc(release.Files, func(file debian.File) bool {
		listPath := aptconfig.CutReleaseName(releasePath) + aptconfig.FormatListName(file.Path)
		if _, err := os.Readlink(listPath); err != nil {
			return false
		}
		list, err := os.Open(listPath)
		if err != nil {
			return false // apt does not read it either.
		}
		defer list.Close()
		hasher, expected := sha256.New(), fmt.Sprintf("%x", file.SHA256[:])
		if file.SHA512 != "" {
			hasher, expected = sha512.New(), file.SHA512
		}
		_, err = io.Copy(hasher, io.LimitReader(list, file.Size+1))
		return err != nil || fmt.Sprintf("%x", hasher.Sum(nil)) != expected
	})
}

// listNames returns no names for an unreadable directory, which apt reports.
func listNames(directory string) (names []string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}
