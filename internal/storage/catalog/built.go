package catalog

import "pkgswarm/internal/format/index"

// LookupBuilt is like [Reader.Lookup] for the entries that a generation built by this catalog has added or kept live,
// and for those that satisfy isPublished.
func (r Reader) LookupBuilt(path string, isPublished func(index.Entry) bool) (Record, bool, error) {
	viewed := r.loadRevision()
	return r.findRecord(pathBucket, formatPathPrefix(path), func(record Record) bool {
		return record.Path == path && !record.Revoked && (viewed.isBuiltRecord(record) || isPublished(record.Entry))
	})
}

// IsBuilt reports whether a generation built by this catalog has added record or kept it live.
func (r Reader) IsBuilt(record Record) bool {
	return !record.Revoked && r.loadRevision().isBuiltRecord(record)
}
