package multihost

import (
	"fmt"
	"os"
	"path/filepath"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/workload"
)

// reference holds the content of every generation, derived from the seed and not from any host.
type reference struct {
	archives         map[int]checker.Archive
	packagesByDigest map[string][]checker.ListedFile
}

// buildReference writes each generation of archive to a temporary directory and hashes it.
func buildReference(archive *workload.Archive) (*reference, error) {
	directory, err := os.MkdirTemp("", "pkgswarm-merge-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	r := &reference{archives: make(map[int]checker.Archive), packagesByDigest: make(map[string][]checker.ListedFile)}
	writer := workload.NewWriter(archive, directory)
	for generation := 1; generation <= archive.GenerationCount(); generation++ {
		// Without the earlier packages, the scan hashes only the new ones.
		if err := os.RemoveAll(filepath.Join(directory, "pool")); err != nil {
			return nil, err
		}
		if err := writer.WriteGeneration(generation); err != nil {
			return nil, err
		}
		contents, err := checker.ScanArchive(directory)
		if err != nil {
			return nil, err
		}
		var files []checker.ListedFile
		for _, file := range archive.ListChangedFiles(archive.ListPackageIndexes(), 0, generation) {
			path := archive.FormatPath(file)
			if file.Generation < generation {
				contents[path] = r.archives[file.Generation][path]
			}
			files = append(files, checker.ListedFile{Path: path, Content: contents[path]})
		}
		packages, _ := splitPackages(files)
		r.archives[generation], r.packagesByDigest[digestPackages(packages)] = contents, packages
	}
	return r, nil
}

// checkHistory completes the events of all hosts, and returns their number and their violations.
func (r *reference) checkHistory(
	plan *Plan, recordsByHost [][]record,
) (eventCount int, violations []checker.Violation) {
	history := checker.History{Archives: r.archives}
	for hostIndex, records := range recordsByHost {
		name := plan.formatHostName(hostIndex)
		for _, current := range records {
			event := current.Event
			if listing := current.Listing; listing != nil {
				files, isKnown := listing.expandFiles(r.packagesByDigest)
				if !isKnown {
					violations = append(violations, checker.Violation{
						Promise: checker.PromiseOneGeneration,
						Message: fmt.Sprintf("list on %s at %s: the %d listed packages equal no archive version",
							name, listing.Start, len(listing.PieceCounts)),
					})
					continue
				}
				event = &checker.Event{Kind: checker.KindList, Start: listing.Start, Files: files}
			}
			if event == nil {
				continue
			}
			if event.Kind == checker.KindResponse && event.ArchiveVersion > 0 {
				// The host has compared every byte with this content, or verified its signature.
				event.Content = r.archives[event.ArchiveVersion][event.Path]
			}
			event.Node, event.Host, event.End = name, name, current.Time
			history.Events = append(history.Events, event)
		}
	}
	return len(history.Events), append(violations, checker.Check(history)...)
}
