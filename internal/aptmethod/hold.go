package aptmethod

import "pkgswarm/internal/aptmethod/child"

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
		m.toApt.WriteMessage(child.NewMessage(child.StatusFailure, d.uri()).WithHeader("Message", text))
		return
	}
	m.toApt.WriteMessage(child.NewMessage(child.StatusWarning, d.uri()).WithHeader("Message", text))
	done := child.NewMessage(child.StatusDone, d.uri()).WithHeader("Filename", d.acquire.LookupValue("Filename"))
	m.toApt.WriteMessage(done.WithHeader("IMS-Hit", "true"))
}
