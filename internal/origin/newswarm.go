package origin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"pkgswarm/internal/durable"
)

// maxNewSwarmAge is the time after Init from which a new swarm waits for peers too. A snapshot of the file system
// keeps the marker valid.
const maxNewSwarmAge = time.Minute

// formatKeyFileIdentity returns a text that differs for each copy of the signing key file in directory.
func formatKeyFileIdentity(directory string) (string, error) {
	var status syscall.Stat_t
	err := syscall.Stat(filepath.Join(directory, SigningKeyFileName), &status)
	return fmt.Sprintln(status.Ino, status.Ctim.Nano()), err
}

// WriteNewSwarmMarker records that no head has been signed with the signing key in directory.
func WriteNewSwarmMarker(directory string) error {
	identity, err := formatKeyFileIdentity(directory)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, newSwarmFileName), []byte(identity), 0o644)
}

// hasNewSwarmMarker reports whether the directory has the marker that Init wrote, and not a copy of it.
func (d *stateDirectory) hasNewSwarmMarker() bool {
	recorded, readErr := os.ReadFile(d.joinPath(newSwarmFileName))
	identity, err := formatKeyFileIdentity(d.path)
	return readErr == nil && err == nil && identity == string(recorded)
}

// removeNewSwarmMarker must precede the first signature of a head.
func (d *stateDirectory) removeNewSwarmMarker() error {
	if err := os.Remove(d.joinPath(newSwarmFileName)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirectory(d.path)
}
