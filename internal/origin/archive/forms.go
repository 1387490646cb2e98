package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"path"
	"slices"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/dirscan"
)

// checkCompressedForms verifies that each listed form on disk expands to the listed uncompressed index.
// apt may choose any of them.
func (r *reader) checkCompressedForms(ctx context.Context, current *aptIndex) error {
	isUncompressed := func(form debian.File) bool { return form.Path == debian.TrimCompression(form.Path) }
	formIndex := slices.IndexFunc(current.forms, isUncompressed)
	if formIndex < 0 {
		return nil
	}
	expected := current.forms[formIndex]
	digest := index.Hash(sha256.Sum256(fmt.Appendf(nil, "%d %s %q",
		expected.Size, expected.SHA256, expected.OtherHashes)))
	return parallel.ForEach(ctx, current.forms, func(ctx context.Context, form debian.File) error {
		fileIndex, isOnDisk := r.tree.Find(path.Join(current.suite.directory, form.Path))
		if !isOnDisk || isUncompressed(form) {
			return nil
		}
		file := r.tree.Files[fileIndex]
		if verified, isCached := r.Cache.Lookup(file, dirscan.EquivalentFormRecord); isCached && verified == digest {
			return nil
		}
		err := r.readDecompressed(ctx, file, func(content io.Reader) error { return verifyContent(content, expected) })
		if err != nil {
			return fmt.Errorf("%w; it must expand to the %s that %s lists",
				err, current.path, current.suite.releasePath)
		}
		r.Cache.Add(file, dirscan.EquivalentFormRecord, digest)
		return nil
	})
}

// verifyContent returns an error unless content has the size and every hash of expected.
func verifyContent(content io.Reader, expected debian.File) error {
	hasher, limited := sha256.New(), &io.LimitedReader{R: content, N: expected.Size + 1}
	if err := expected.Verify(io.TeeReader(limited, hasher)); err != nil {
		return fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	if limited.N != 1 || expected.SHA256 != (index.Hash{}) && expected.SHA256 != index.Hash(hasher.Sum(nil)) {
		return fmt.Errorf("%w: its content has another size or SHA256 hash", ErrInconsistent)
	}
	return nil
}
