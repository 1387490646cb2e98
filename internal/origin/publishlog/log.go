// Package publishlog records an origin's recent publishes and their directory.
package publishlog

import (
	"encoding/json"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/changeset"
)

const (
	formatVersion = 1
	// MaxLength limits the length of the publish log.
	MaxLength = 100
)

// Generation describes one publish.
type Generation struct {
	Generation uint64 `json:"generation"`
	// Time and Summary are zero if this origin has no record of the publish.
	Time time.Time `json:"time,omitzero"`
	changeset.Summary
}

// Log is the file of publishes. Its loss costs no published content.
type Log struct {
	path    string
	content atomic.Pointer[Content]
}

// Content is immutable.
type Content struct {
	Version          int    `json:"version"`
	ArchiveDirectory string `json:"archive_directory"`
	// IsMigrated is false if an earlier release wrote the log. The roster may then name a later directory.
	IsMigrated bool `json:"is_migrated"`
	// Generations has the newest first.
	Generations []Generation `json:"generations"`
	// OmittedPaths holds a path for each withdrawn hash that the archive had at the last publish.
	OmittedPaths map[index.Hash]string `json:"omitted_paths,omitempty"`
	// Gaps has the newest first.
	Gaps []Gap `json:"gaps,omitempty"`
}

// Gap is a range of generations before a logged publish, which another origin may have published.
type Gap struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// Load returns an empty log if the file at path is missing or damaged.
func Load(path string) *Log {
	log, content := &Log{path: path}, &Content{}
	encoded, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(encoded, content) != nil || content.Version != formatVersion {
		content = &Content{}
	}
	log.content.Store(content)
	return log
}

// Content returns the current content. It is safe for concurrent use.
func (l *Log) Content() *Content { return l.content.Load() }

// LastGeneration returns zero for an empty log.
func (c *Content) LastGeneration() uint64 {
	if len(c.Generations) == 0 {
		return 0
	}
	return c.Generations[0].Generation
}

// FindGenerationOf returns the generation of the last publish if that was from directory, and otherwise zero.
func (c *Content) FindGenerationOf(directory string) uint64 {
	if directory != c.ArchiveDirectory {
		return 0
	}
	return c.LastGeneration()
}

// MayOmit reports whether another origin may have published generation.
func (c *Content) MayOmit(generation uint64) bool {
	return generation > c.LastGeneration() ||
		slices.ContainsFunc(c.Gaps, func(gap Gap) bool { return gap.First <= generation && generation <= gap.Last })
}

// AddGap notes the generations after the last logged one, up to parent, that of the next [Log.RecordPublish].
// That call saves them.
func (l *Log) AddGap(parent uint64) {
	content := *l.Content()
	if parent > content.LastGeneration() {
		gap := Gap{First: content.LastGeneration() + 1, Last: parent}
		content.Gaps = append([]Gap{gap}, content.Gaps[:min(len(content.Gaps), MaxLength-1)]...)
		l.content.Store(&content)
	}
}

// RecordPublish adds generation unless it is already the newest. Calls must not overlap.
func (l *Log) RecordPublish(archiveDirectory string, generation Generation, omitted map[index.Hash]string) error {
	generations := l.Content().Generations
	if len(generations) == 0 || generations[0].Generation != generation.Generation {
		generations = append([]Generation{generation}, generations[:min(len(generations), MaxLength-1)]...)
	}
	return l.saveContent(Content{
		ArchiveDirectory: archiveDirectory, Generations: generations, OmittedPaths: omitted, Gaps: l.Content().Gaps,
	})
}

// SaveArchiveDirectory replaces only the directory.
func (l *Log) SaveArchiveDirectory(directory string) error {
	content := *l.Content()
	content.ArchiveDirectory = directory
	return l.saveContent(content)
}

func (l *Log) saveContent(content Content) error {
	content.Version, content.IsMigrated = formatVersion, true
	l.content.Store(&content)
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return durable.WriteFile(l.path, encoded, 0o600)
}
