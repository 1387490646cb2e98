package peer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/peer/export"
)

// stateNames is an extended regular expression for the names that a peer creates in its state directory, apart
// from the trees of an export. packaging/debian/postrm has a copy, because a purge runs without the program.
const stateNames = `store|replica|prefetch-lists|state(-copy|-unmerged)?|catalog\.db(\.object)?|` +
	`(peer|usage|late-deltas)\.json(\.backup)?|` +
	`apt-(overrides\.json|withdrawn|hold)|export-state(\.roster)?|export-spare\.replacement|scrub-(time|cursor)|` +
	`control\.sock|\.pkgswarm-(lock|probe)-.+|\..+[0-9]{15}`

var stateNamePattern = regexp.MustCompile("^(" + stateNames + ")$")

// RemoveState durably deletes what a stopped peer has created in stateDirectory, and that directory if it becomes
// empty. It returns the names that remain: mounts, the files that an export has preserved, and the operator's own.
func RemoveState(stateDirectory string) (remainingNames []string, err error) {
	lock, err := durable.LockDirectory(stateDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer lock.Close()
	entries, err := os.ReadDir(stateDirectory)
	if err != nil {
		return nil, err
	}
	trees := export.ListStagingTrees(filepath.Join(stateDirectory, stagingTreeName))
	for _, entry := range entries {
		if directory := filepath.Join(stateDirectory, entry.Name()); entry.IsDir() && export.IsOwnTree(directory) {
			trees = append(trees, directory)
		}
	}
	// Only the store identifies the peer's files in a tree, so the trees come first.
	if _, err := export.RemoveTrees(filepath.Join(stateDirectory, storeName), trees); err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if stateNamePattern.MatchString(entry.Name()) {
			err = errors.Join(err, durable.RemoveOwned(stateDirectory, entry.Name(), durable.OwnsAll))
		}
		if _, err := os.Lstat(filepath.Join(stateDirectory, entry.Name())); err == nil {
			remainingNames = append(remainingNames, entry.Name())
		}
	}
	if err == nil && unix.Rmdir(stateDirectory) == nil { // A mount point or a symbolic link stays.
		return nil, durable.SyncDirectory(filepath.Dir(stateDirectory))
	}
	return remainingNames, errors.Join(err, durable.SyncDirectory(stateDirectory))
}
