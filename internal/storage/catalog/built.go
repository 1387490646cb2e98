package catalog

// LookupBuilt is like [Reader.Lookup] for the entries that a generation built by this catalog has added or kept live.
func (r Reader) LookupBuilt(path string) (Record, bool, error) {
	viewed := r.loadRevision()
	return r.findRecord(pathBucket, formatPathPrefix(path), func(record Record) bool {
		return record.Path == path && !record.Revoked && viewed.isBuiltRecord(record)
	})
}
