package checker

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// metadataDirectory is what "pkgswarm publish" adds to an archive. It is not published itself.
const metadataDirectory = ".pkgswarm"

// Recorder collects the history of one host. It is safe for concurrent use.
type Recorder struct {
	host  string
	epoch time.Time

	mutex   sync.Mutex
	history History
}

// NewRecorder returns an empty recorder. host must be unique among merged histories.
func NewRecorder(host string) *Recorder {
	return &Recorder{host: host, epoch: time.Now(), history: History{Archives: make(map[int]Archive)}}
}

// RecordArchive adds an archive version.
func (r *Recorder) RecordArchive(version int, archive Archive) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Archives[version] = archive
}

// Archive returns a recorded version, which the caller must not modify.
func (r *Recorder) Archive(version int) Archive {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history.Archives[version]
}

// RecordEvent adds an event that began at startTime and ends now. An event with a Path
// and an ArchiveVersion gets its Content from that version, which must have been recorded.
func (r *Recorder) RecordEvent(startTime time.Time, event Event) {
	event.Host, event.Start, event.End = r.host, startTime.Sub(r.epoch), time.Since(r.epoch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if event.Path != "" && event.ArchiveVersion > 0 {
		event.Content = r.history.Archives[event.ArchiveVersion][event.Path]
	}
	r.history.Events = append(r.history.Events, &event)
}

// History returns what has been recorded so far.
func (r *Recorder) History() History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return History{Archives: maps.Clone(r.history.Archives), Events: slices.Clone(r.history.Events)}
}

// HashContent reads reader to its end. After an error, the result describes the bytes that were read.
func HashContent(reader io.Reader) (Content, error) {
	hasher := sha256.New()
	size, err := io.Copy(hasher, reader)
	return Content{Size: size, SHA256: hex.EncodeToString(hasher.Sum(nil))}, err
}

// HashFile applies [HashContent] to the file at path.
func HashFile(path string) (Content, error) {
	file, err := os.Open(path)
	if err != nil {
		return Content{}, err
	}
	defer file.Close()
	return HashContent(file)
}

// ScanArchive hashes the files that a publish of directory would publish.
func ScanArchive(directory string) (Archive, error) {
	archive := make(Archive)
	return archive, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if path == metadataDirectory {
			return fs.SkipDir
		}
		if err == nil && !entry.IsDir() {
			archive[path], err = HashFile(filepath.Join(directory, path))
		}
		return err
	})
}
