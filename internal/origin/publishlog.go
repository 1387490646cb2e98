package origin

import (
	"encoding/json"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

const (
	publishLogVersion = 1
	// maxLoggedGenerations limits the length of the publish log.
	maxLoggedGenerations = 100
)

// Generation describes one publish.
type Generation struct {
	Generation uint64 `json:"generation"`
	// Time and ChangeSummary are zero if this origin has no record of the publish.
	Time time.Time `json:"time,omitzero"`
	ChangeSummary
}

// publishLog records the origin's recent publishes. Its directory is the default of [Config.ArchiveDirectory].
type publishLog struct {
	path    string
	content atomic.Pointer[publishLogContent]
}

// publishLogContent is immutable.
type publishLogContent struct {
	Version          int    `json:"version"`
	ArchiveDirectory string `json:"archive_directory"`
	// IsMigrated is false if an earlier release wrote the log. See migrateArchiveDirectory.
	IsMigrated bool `json:"is_migrated"`
	// Generations has the newest first.
	Generations []Generation `json:"generations"`
	// OmittedPaths holds a path for each withdrawn hash that the archive had at the last publish.
	OmittedPaths map[index.Hash]string `json:"omitted_paths,omitempty"`
}

// loadPublishLog returns an empty log if the file at path is missing or damaged.
func loadPublishLog(path string) *publishLog {
	log, content := &publishLog{path: path}, &publishLogContent{}
	if encoded, err := os.ReadFile(
		path,
	); err != nil || json.Unmarshal(encoded, content) != nil ||
		content.Version != publishLogVersion {
		content = &publishLogContent{}
	}
	log.content.Store(content)
	return log
}

func (l *publishLog) Content() *publishLogContent { return l.content.Load() }

// LastGeneration returns zero for an empty log.
func (c *publishLogContent) LastGeneration() uint64 {
	if len(c.Generations) == 0 {
		return 0
	}
	return c.Generations[0].Generation
}

// FindGenerationOf returns the generation of the last publish if that was from directory, and otherwise zero.
func (c *publishLogContent) FindGenerationOf(directory string) uint64 {
	if directory != c.ArchiveDirectory {
		return 0
	}
	return c.LastGeneration()
}

// recordPublish adds generation unless it is already the newest. Calls must not overlap.
func (l *publishLog) recordPublish(
	archiveDirectory string,
	generation Generation,
	omitted map[index.Hash]string,
) error {
	generations := l.Content().Generations
	if len(generations) == 0 || generations[0].Generation != generation.Generation {
		generations = slices.Concat(
			[]Generation{generation},
			generations[:min(len(generations), maxLoggedGenerations-1)],
		)
	}
	return l.saveContent(
		publishLogContent{ArchiveDirectory: archiveDirectory, Generations: generations, OmittedPaths: omitted})
}

func (l *publishLog) saveArchiveDirectory(directory string) error {
	content := *l.Content()
	content.ArchiveDirectory = directory
	return l.saveContent(content)
}

func (l *publishLog) saveContent(content publishLogContent) error {
	content.Version, content.IsMigrated = publishLogVersion, true
	l.content.Store(&content)
	encoded, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return durable.WriteFile(l.path, encoded, 0o600)
}
