package store

import (
	"fmt"
	"io"

	"pkgswarm/internal/format/index"
)

// acquiredContent reads a verified blob and releases it when closed.
type acquiredContent struct {
	*io.SectionReader
	file *File
}

func (c acquiredContent) Close() error {
	c.file.Release()
	return nil
}

// OpenContent returns the content of a complete blob, or an error wrapping [ErrMissing].
func (s *Store) OpenContent(contentHash index.Hash) (io.ReadCloser, error) {
	file, found := s.AcquireHash(contentHash)
	if !found {
		return nil, fmt.Errorf("blob %s: %w", contentHash, ErrMissing)
	}
	return acquiredContent{file.NewReader(), file}, nil
}
