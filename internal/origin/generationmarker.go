package origin

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
)

// generationMarkerPrefix starts the name of a file that holds the catalog's generation and its own creation time.
// Each start and each head replaces it with a file of another name. A restore over the existing files therefore
// adds a second marker, or creates the backup's again. chown and chmod do neither.
const generationMarkerPrefix = "generation-marker-"

// readCreationTime returns false if path is missing or its file system records no creation times.
func readCreationTime(path string) (time.Time, bool) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status)
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), err == nil && status.Mask&unix.STATX_BTIME != 0
}

func (d *stateDirectory) listGenerationMarkers() (paths []string, _ error) {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), generationMarkerPrefix) {
			paths = append(paths, d.joinPath(entry.Name()))
		}
	}
	return paths, err
}

// hasGenerationMarker reports whether the only marker is that of generation, and not a copy of it.
func (d *stateDirectory) hasGenerationMarker(generation uint64) bool {
	paths, err := d.listGenerationMarkers()
	if err != nil || len(paths) != 1 {
		return false
	}
	content, err := os.ReadFile(paths[0])
	creationTime, isKnown := readCreationTime(paths[0])
	return err == nil && isKnown && string(content) == formatGenerationMarker(generation, creationTime)
}

func formatGenerationMarker(generation uint64, creationTime time.Time) string {
	return fmt.Sprintln(generation, creationTime.UnixNano())
}

// removeGenerationMarkers must precede the commit of a head.
func (d *stateDirectory) removeGenerationMarkers() error {
	paths, err := d.listGenerationMarkers()
	if err != nil || len(paths) == 0 {
		return err
	}
	for _, path := range paths {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(d.path)
}

// createGenerationMarker is not atomic, because an incomplete marker is only invalid.
func (d *stateDirectory) createGenerationMarker(generation uint64) error {
	file, err := os.Create(d.joinPath(fmt.Sprintf("%s%016x", generationMarkerPrefix, rand.Uint64())))
	if err != nil {
		return err
	}
	defer file.Close()
	creationTime, _ := readCreationTime(file.Name())
	if _, err := file.WriteString(formatGenerationMarker(generation, creationTime)); err != nil {
		return err
	}
	return file.Sync()
}

// replaceGenerationMarker creates no marker unless there is a legacy peer time for it to protect.
// The caller holds generationLock.
func (o *origin) replaceGenerationMarker() {
	err := o.removeGenerationMarkers()
	if err == nil && o.savedLegacyPeerTime != 0 {
		err = o.createGenerationMarker(o.catalog.Generation())
	}
	if err != nil {
		o.Logger.Warn("cannot replace the generation marker", "error", err)
	}
}
