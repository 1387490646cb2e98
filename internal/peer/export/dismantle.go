package export

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"pkgswarm/internal/durable"
)

// IsOwnTree reports whether a peer has exported to directory, which is false for a copy of an export.
func IsOwnTree(directory string) bool {
	_, isValid := checkIdentity(directory)
	return isValid
}

// RemoveTrees deletes the metadata and the links into storeDirectory from trees that no [Exporter] uses.
// It returns the directories that remain, because they have other files or a mount.
func RemoveTrees(storeDirectory string, directories []string) (remainingDirectories []string, err error) {
	var isStored map[fileID]bool
	for _, directory := range directories {
		if _, err := os.Lstat(directory); err != nil {
			continue
		}
		if isStored == nil {
			isStored = map[fileID]bool{}
			err = visitFiles(storeDirectory+"/", func(_ string, info fs.FileInfo) error {
				isStored[readFileID(info)] = true
				return nil
			})
		}
		err = errors.Join(err, durable.RemoveOwned(filepath.Dir(directory), filepath.Base(directory),
			func(relativePath string, info fs.FileInfo) bool {
				return isStored[readFileID(info)] || isMetadata(relativePath)
			}))
		if _, err := os.Lstat(directory); err == nil {
			remainingDirectories = append(remainingDirectories, directory)
		}
	}
	return remainingDirectories, err
}

// ListStagingTrees returns the directories that an [Exporter] with stagingDirectory may have beside the exported tree.
func ListStagingTrees(stagingDirectory string) []string {
	return append(listObsoleteTrees(stagingDirectory), stagingDirectory, stagingDirectory+renewalSuffix,
		stagingDirectory+probeSuffix, stagingDirectory+replacementSuffix)
}

// listObsoleteTrees returns the paths of an earlier release's further trees.
func listObsoleteTrees(stagingDirectory string) []string {
	return []string{stagingDirectory + ".previous", stagingDirectory + ".detached"}
}
