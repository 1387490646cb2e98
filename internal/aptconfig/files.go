package aptconfig

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"pkgswarm/internal/durable"
)

// editSources calls edit for every source. It writes nothing.
func (s System) editSources(edit func(source) error) (sourcesChange, error) {
	change := sourcesChange{contents: map[string]string{}, newURIs: map[string]string{}}
	paths, err := listDirectory(s.resolvePath(sourcesDirectory))
	if err != nil {
		return change, err
	}
	editors := map[string]func(string, func(source)) string{".list": editOneLineSources, ".sources": editDeb822Sources}
	for _, path := range append(paths, s.resolvePath(mainSourcesPath)) {
		editContent, isSourcesFile := editors[filepath.Ext(path)]
		if !isSourcesFile {
			continue
		}
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		newContent := editContent(string(content), func(entry source) {
			oldURIs := entry.listURIs()
			err = errors.Join(err, edit(entry))
			for i, uri := range entry.listURIs() {
				if uri != oldURIs[i] {
					change.newURIs[uri] = oldURIs[i]
				}
			}
		})
		if err != nil {
			return change, fmt.Errorf("%s: %w", path, err)
		}
		if newContent != string(content) {
			change.contents[path] = newContent
		}
	}
	return change, nil
}

// applyChange writes the sources. It first links apt's package lists to their
// new names, so that apt can install without an update. The next update removes the old names.
func (s System) applyChange(change sourcesChange) error {
	listPaths, err := listDirectory(s.resolvePath(listsDirectory))
	if err != nil {
		return err
	}
	for newURI, oldURI := range change.newURIs {
		for _, oldPath := range listPaths {
			suffix, ok := strings.CutPrefix(filepath.Base(oldPath), formatListPrefix(oldURI))
			if !ok {
				continue
			}
			newPath := filepath.Join(filepath.Dir(oldPath), formatListPrefix(newURI)+suffix)
			if err := errors.Join(os.RemoveAll(newPath), os.Link(oldPath, newPath)); err != nil {
				return fmt.Errorf("keep apt's package lists: %w", err)
			}
		}
	}
	return writeFiles(change.contents)
}

var (
	schemePattern = regexp.MustCompile(`^[^:]*:(//)?`)
	// escapedCharacterPattern matches what apt's URItoFileName escapes.
	escapedCharacterPattern = regexp.MustCompile(`[\\|{}\[\]<>"^~_=!@#$%&*]`)
)

// formatListPrefix returns the start of the names that apt gives to the package lists of uri.
func formatListPrefix(uri string) string {
	location := strings.TrimRight(schemePattern.ReplaceAllString(uri, ""), "/") + "/dists/"
	escaped := escapedCharacterPattern.ReplaceAllStringFunc(location, func(character string) string {
		return fmt.Sprintf("%%%x", character)
	})
	return strings.ReplaceAll(escaped, "/", "_")
}

// listDirectory returns the paths in directory, which need not exist.
func listDirectory(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var paths []string
	for _, entry := range entries {
		paths = append(paths, filepath.Join(directory, entry.Name()))
	}
	return paths, nil
}

// writeFiles atomically writes contents, keyed by path. It keeps existing symbolic links and modes.
func writeFiles(contents map[string]string) error {
	for path, content := range contents {
		mode := fs.FileMode(0o644)
		if info, err := os.Stat(path); err == nil {
			mode = info.Mode().Perm()
			if path, err = filepath.EvalSymlinks(path); err != nil {
				return err
			}
		}
		if err := durable.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := durable.WriteFile(path, []byte(content), mode); err != nil {
			return err
		}
	}
	return nil
}
