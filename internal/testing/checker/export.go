package checker

import "slices"

// checkExports checks that each of one node's exports holds one complete archive version, which never decreases.
func (a *analysis) checkExports(events []*Event) {
	damages, diskReplacements := selectEvents(events, KindStoreDamage), selectEvents(events, KindDiskReplacement)
	var previous *Event
	for _, export := range selectEvents(events, KindExport) {
		// An export consists of hard links, so it shares the store's damage until "pkgswarm verify".
		if slices.ContainsFunc(damages, func(damage *Event) bool { return !export.isBefore(damage) }) {
			continue
		}
		version := export.ArchiveVersion
		if export.Generation > 0 && version < max(1, a.convertStatus(export).minVersion) {
			a.reportViolation(PromiseOneGeneration, export,
				"the status reports a complete export of generation %d, which has archive version %d",
				export.Generation, version)
		}
		if version > 0 && !a.matchesListing(version, export.Files) {
			a.reportViolation(PromiseOneGeneration, export,
				"the %d exported files differ from the %d of archive version %d",
				len(export.Files), len(a.Archives[version]), version)
		}
		if previous != nil && version < previous.ArchiveVersion &&
			!hasEventBetween(diskReplacements, previous, export) {
			a.reportViolation(PromiseOneGeneration, export,
				"archive version %d is exported after version %d", version, previous.ArchiveVersion)
		}
		previous = export
	}
}
