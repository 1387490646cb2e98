package catalog

import "pkgswarm/internal/format/index"

// A node that has missed a withdrawal and its expiry cannot learn the file's hash. It knows only that the origin
// did not retain that file. See journal/expiry-at-content-servers.md.

func (c *Catalog) readExpiry() index.Expiry {
	if c.ReadExpiry == nil {
		return index.Expiry{}
	}
	return c.ReadExpiry()
}

// precedesExpiry reports whether r may have an entry whose withdrawal has ended with expiry.
func (r *revision) precedesExpiry(expiry index.Expiry) bool {
	return r.head.Generation > 0 && expiry.Time.After(r.head.Time) && !expiry.Time.Equal(r.Expiry.Time)
}

// applyExpiry ignores a zero expiry. A roster that release 0.3.0 has signed lacks the generation, so that decreases
// only with a new epoch, before which a thief may have signed it.
func (s *stager) applyExpiry(expiry index.Expiry) {
	if s.base.precedesEpochOf(s.next.head) {
		s.next.Expiry = expiry
	} else if !expiry.Time.IsZero() {
		expiry.LastExpiredGeneration = max(expiry.LastExpiredGeneration, s.base.Expiry.LastExpiredGeneration)
		s.next.Expiry = expiry
	}
}

// hasBuiltGeneration reports whether r knows exactly which entries were retired by generation.
func (r *revision) hasBuiltGeneration(generation uint64) bool {
	releasedIndex, isFound := r.searchGeneration(generation)
	return isFound && r.ReleasedGenerations[releasedIndex].BuiltRows != rowIDRange{}
}

// HasUnappliedExpiry reports whether [Catalog.CatchUp], even to the current head, would revoke the retired entries
// that the publisher does not retain.
func (c *Catalog) HasUnappliedExpiry() bool { return c.current.Load().precedesExpiry(c.readExpiry()) }

// MayHaveExpired reports whether the stored blob may be a file whose withdrawal has ended with expiry or an earlier
// one. isUnapplied is set if the catalog may have retired entries that the origin lacked at that time.
func (r Reader) MayHaveExpired(blob index.Blob, expiry index.Expiry, isUnapplied bool) bool {
	if expiry.LastExpiredGeneration == 0 || !blob.Key.IsNumbered() {
		return false
	}
	head := r.loadRevision().head
	if head.Generation < expiry.LastExpiredGeneration {
		return true // Even a live entry may be that file.
	}
	// A blob without a key may be an index object, or a copy for the next generation.
	if uint64(blob.Key) >= head.NextPieceNumber || blob.Key == 0 && !r.IsReferenced(blob.SHA256) {
		return false
	}
	return !r.hasReference(blob.SHA256, func(record Record) bool {
		return !record.Retired || !isUnapplied && !record.Revoked
	})
}
