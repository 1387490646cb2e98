package store

// ReadScratchCapacity returns the bytes that temporary files outside the store may use. That is half of the space
// that neither a download nor Options.MinFreeSpace claims, so that later downloads still fit.
func (s *Store) ReadScratchCapacity() (int64, error) {
	freeSpace, err := s.readFreeSpace()
	return (freeSpace.byteCount - s.unwrittenBytes.Load() - s.options.MinFreeSpace) / 2, err
}
