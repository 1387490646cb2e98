package aptmethod

import (
	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
)

// isHeld reports whether a hold keeps d from apt's mirror.
func (m *method) isHeld(d *download) bool {
	overrides := m.readOverrides()
	rosterURLs := append([]string{overrides.OriginURL}, overrides.MirrorURLs...)
	// An index of the archive without an expected hash selects the generation. The roster's mirrors count only here,
	// because the roster must not make the peer supply another repository.
	selectsGeneration := d.isIndex() && !d.hasExpectedHash() &&
		(d.belongsTo(m.settings.ArchiveURLs) || d.belongsTo(rosterURLs))
	return selectsGeneration && (overrides.IsOnHold || m.gateway.isPeerOnHold.Load())
}

// reportHold makes apt keep its version of the file. If apt has none, the download fails.
func (m *method) reportHold(d *download) {
	const text = "not updated, because the pkgswarm peer is on hold and does not deliver this file"
	if d.acquire.LookupValue("Last-Modified") == "" {
		m.sendToApt(d, child.NewMessage(child.StatusFailure, d.uri()).WithHeader("Message", text))
		return
	}
	m.sendToApt(d, child.NewMessage(child.StatusWarning, d.uri()).WithHeader("Message", text))
	done := child.NewMessage(child.StatusDone, d.uri()).WithHeader("Filename", d.acquire.LookupValue("Filename"))
	m.sendToApt(d, done.WithHeader("IMS-Hit", "true"))
}

// belongsTo reports whether the file or its source is at one of archiveURLs.
func (d *download) belongsTo(archiveURLs aptconfig.ArchiveURLs) bool {
	repositoryURI := d.acquire.LookupValue("Target-Repo-URI")
	if archiveURLs.ContainsSource(repositoryURI) {
		return true
	}
	if d.usesMirrorList() && d.isIndex() && !d.hasExpectedHash() {
		// The list may name another repository in a subdirectory of one of archiveURLs.
		archiveURLs = archiveURLs.SelectSuiteRoots(repositoryURI, d.acquire.LookupValue("Target-Base-URI"), d.uri())
	}
	_, isFound := archiveURLs.FindPath(repositoryURI, d.uri())
	return isFound
}
