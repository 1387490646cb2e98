package store

import "pkgswarm/internal/format/index"

// FormatPath returns the [File.Path] of contentHash without acquiring it. The file may not exist.
func (s *Store) FormatPath(contentHash index.Hash) string { return s.disk.formatBlobPath(contentHash) }
