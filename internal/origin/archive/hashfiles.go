package archive

import (
	"context"
	"crypto/sha256"
	"io"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/dirscan"
)

// HashFiles maps the hash of each file that [Read] would find in directory to its path, except for those that satisfy
// isSkipped. It neither imports nor checks the archive.
func HashFiles(
	ctx context.Context, directory string, isSkipped func(filePath string, size int64) bool,
) (map[index.Hash]string, error) {
	tree, err := dirscan.Scan(ctx, directory, newExcludeFunc(directory))
	if err != nil {
		return nil, err
	}
	paths := map[index.Hash]string{}
	for _, file := range tree.Files {
		if isSkipped(file.Path, file.Size()) {
			continue
		}
		hasher := sha256.New()
		if err := tree.ReadFile(ctx, file, func(content io.Reader) error {
			_, err := io.Copy(hasher, content)
			return err
		}); err != nil {
			return nil, err
		}
		paths[index.Hash(hasher.Sum(nil))] = file.Path
	}
	return paths, nil
}
