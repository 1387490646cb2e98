package aptconfig

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"pkgswarm/internal/durable"
)

// ListsDirectory returns the directory of apt's package lists.
func (c Configuration) ListsDirectory() string { return c.resolveDirectory("Dir::State::lists") }

// ArchivesDirectory returns the directory of apt's downloaded packages.
func (c Configuration) ArchivesDirectory() string { return c.resolveDirectory("Dir::Cache::archives") }

// resolveDirectory returns the value of name, which is relative to that of its parent setting.
func (c Configuration) resolveDirectory(name string) string {
	value, separatorIndex := c.Lookup(name), strings.LastIndex(name, "::")
	if filepath.IsAbs(value) || separatorIndex < 0 {
		return value
	}
	return filepath.Join(c.resolveDirectory(name[:separatorIndex]), value)
}

// repairLists repairs the lists that release 0.2.0 left writable by apt's sandbox user. It replaces each list
// that does not belong to root with a copy that does. It deletes one that differs from its release file,
// and apt's caches, which may have been built from another content.
func repairLists(listsPath, cachePath string) error {
	if info, err := os.Stat(listsPath); err != nil || !belongsToRoot(info) || os.Geteuid() != 0 {
		return nil
	}
	for _, listPath := range listDirectory(listsPath) {
		info, err := os.Lstat(listPath)
		if err != nil || !info.Mode().IsRegular() || belongsToRoot(info) {
			continue
		}
		releases := readReleaseFiles(listPath)
		if len(releases) == 0 {
			continue
		}
		err = removeInOrder(filepath.Join(cachePath, "srcpkgcache.bin"), filepath.Join(cachePath, "pkgcache.bin"))
		// A running apt may have deleted the list.
		err = errors.Join(err, repairList(listPath, info, releases))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("repair the owner of %s: %w", listPath, err)
		}
	}
	return nil
}

func repairList(listPath string, info os.FileInfo, releases []byte) error {
	if !bytes.Contains(releases, fmt.Appendf(nil, " %d ", info.Size())) {
		return removeInOrder(listPath)
	}
	content, err := os.ReadFile(listPath)
	if err != nil {
		return err
	}
	// A change of the owner would leave the file writable through an open descriptor.
	if !bytes.Contains(releases, fmt.Appendf(nil, " %x ", sha256.Sum256(content))) ||
		durable.WriteFile(listPath, content, 0o644) != nil {
		return removeInOrder(listPath)
	}
	return os.Chtimes(listPath, info.ModTime(), info.ModTime())
}

// readReleaseFiles returns the lines about listPath in those release files that belong to root.
func readReleaseFiles(listPath string) (lines []byte) {
	for _, releasePath := range listDirectory(filepath.Dir(listPath)) {
		prefix, isRelease := strings.CutSuffix(releasePath, "Release")
		listName, isInSuite := strings.CutPrefix(listPath, strings.TrimSuffix(prefix, "In"))
		if info, err := os.Lstat(releasePath); !isRelease || !isInSuite || err != nil || !belongsToRoot(info) {
			continue
		}
		content, _ := os.ReadFile(releasePath) // apt reports an unreadable release file.
		for line := range strings.Lines(string(content)) {
			if words := strings.Fields(line); len(words) == 3 && FormatListName(words[2]) == listName {
				lines = fmt.Appendf(lines, " %s %s \n", words[0], words[1])
			}
		}
	}
	return lines
}

func belongsToRoot(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Uid == 0 }
