package aptconfig

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
)

const (
	dateField = "\nDate:"
	// backdatedField replaces dateField, and keeps its value for restoreReleaseDates.
	backdatedField = "\nDate: Thu, 01 Jan 1970 00:00:01 UTC\nPkgswarm-Original-Date:"

	aptHelperPath = "/usr/lib/apt/apt-helper"
	// mirrorCheckTimeout limits the download of a mirror's release file.
	mirrorCheckTimeout = 3 * time.Second
)

// BackdateReleaseFiles lets the next update accept a mirror that is behind the lists from the peer.
// It must precede [System.Disable], which removes the settings that identify the archive's sources.
//
// apt ignores a release file with an earlier Date than its stored one, and without a stored one its lists are
// unauthenticated and match no release pin. It verifies signatures only in an update, so the lists stay usable.
func (s System) BackdateReleaseFiles(ctx context.Context) error {
	if _, err := os.Stat(s.resolvePath(settingsPath)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	configuration, err := s.ReadConfiguration(ctx)
	if err != nil {
		return err
	}
	targets, err := s.ListIndexTargets(ctx)
	var mutex sync.Mutex
	var checks sync.WaitGroup
	for releasePath, uri := range mapReleaseURIs(targets, configuration.Settings().ArchiveURLs) {
		checks.Go(func() {
			date := readReleaseDate(releasePath)
			if date.IsZero() || !s.fetchMirrorDate(ctx, configuration, releasePath, uri).Before(date) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			err = errors.Join(err, setBackdated(releasePath, true))
		})
	}
	checks.Wait()
	return err
}

// mapReleaseURIs maps the possible paths of the archive's stored release files to their URIs.
func mapReleaseURIs(targets []IndexTarget, archiveURLs ArchiveURLs) map[string]string {
	uris := map[string]string{}
	for _, target := range targets {
		prefixLength := strings.LastIndex(target.ListPath, FormatListName(target.MetaKey))
		if prefixLength < 0 || !archiveURLs.ContainsSource(target.RepositoryURI) {
			continue
		}
		for _, name := range []string{"InRelease", "Release"} {
			uris[target.ListPath[:prefixLength]+name] = strings.TrimSuffix(target.URI, target.MetaKey) + name
		}
	}
	return uris
}

// fetchMirrorDate returns the Date of the release file at uri, or zero if apt's own methods do not deliver it.
func (s System) fetchMirrorDate(ctx context.Context, configuration Configuration, releasePath, uri string) time.Time {
	ctx, cancel := context.WithTimeout(ctx, mirrorCheckTimeout)
	defer cancel()
	// apt's sandbox user can write to this directory.
	outputPath := filepath.Join(filepath.Dir(releasePath), "partial", filepath.Base(releasePath)+".pkgswarm")
	os.Remove(outputPath)
	defer os.Remove(outputPath)
	// Every user can read a process's arguments.
	arguments := []string{"download-file", RemoveCredentials(uri), outputPath, "--option=Acquire::Retries=0"}
	for _, scheme := range schemes {
		methodPath := filepath.Join(configuration.Lookup("Dir::Bin::Methods"), scheme)
		arguments = append(arguments, "--option="+formatMethodKey(scheme)+"="+methodPath)
	}
	if _, err := s.runQuery(ctx, aptHelperPath, arguments...); err != nil {
		return time.Time{}
	}
	return readReleaseDate(outputPath)
}

// readReleaseDate returns the Date of the release file at path, or zero.
func readReleaseDate(path string) time.Time {
	file, err := os.Open(path)
	if err != nil {
		return time.Time{}
	}
	defer file.Close()
	header, _ := debian.ReadReleaseHeader(file)
	return header.Date
}

// restoreReleaseDates reverts [System.BackdateReleaseFiles], because an update on hold verifies the stored files.
func (s System) restoreReleaseDates() (err error) {
	for _, path := range listDirectory(s.resolvePath(listsDirectory)) {
		if info, _ := os.Stat(path); info != nil && info.ModTime().Unix() == 0 && strings.HasSuffix(path, "Release") {
			err = errors.Join(err, setBackdated(path, false))
		}
	}
	return err
}

// setBackdated atomically adds backdatedField to the release file at path, or removes it. It is idempotent.
func setBackdated(path string, isBackdated bool) error {
	original, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content := bytes.Replace(original, []byte(backdatedField), []byte(dateField), 1)
	if isBackdated {
		content = bytes.Replace(content, []byte(dateField), []byte(backdatedField), 1)
	}
	if bytes.Equal(content, original) {
		return nil
	}
	temporaryPath := path + ".pkgswarm"
	defer os.Remove(temporaryPath)
	// With modification time 0, apt sends no If-Modified-Since. After status 304 it would verify the stored file.
	epoch := time.Unix(0, 0)
	err = errors.Join(durable.WriteFile(temporaryPath, content, 0o644), os.Chtimes(temporaryPath, epoch, epoch))
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(temporaryPath, path), durable.SyncDirectory(filepath.Dir(path)))
}
