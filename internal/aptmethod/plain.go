package aptmethod

import (
	"net/http"
	"os"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/plain"
)

// isPlainList reports whether the file is a Plain-Hashes index, under any URI.
func (d *download) isPlainList() bool { return d.isIndex() && plain.IsListPath(d.outputPath()) }

// isUselessPlainList reports whether d is a list that could permit no plain package: that of another repository,
// or one that no signature covers. Without a release file, apt tries every optional index.
func (m *method) isUselessPlainList(d *download) bool {
	return d.isPlainList() &&
		(!d.hasExpectedHash() || d.Path == "" && !m.settings.ArchiveURLs.ContainsSource(d.repositoryURI()))
}

// maskListFailure returns the message for apt in place of message, which is about a Plain-Hashes index. apt fails an
// update for a missing or wrong index that the release file lists, but stock apt does not request this one.
//
// apt gets an empty file with the expected hashes. That permits no plain package, because [plain.Lists] compares it
// with the release file.
func (d *download) maskListFailure(message child.Message) child.Message {
	hasFailed := message.HasStatus(child.StatusFailure) || message.HasStatus(child.StatusDone) && d.isMismatch(message)
	if !hasFailed || !d.hasExpectedHash() {
		return message
	}
	d.removeOutput()
	outputPath := d.outputPath()
	if os.WriteFile(outputPath, nil, 0o644) != nil {
		return newFailure(d.uri(), "pkgswarm continues without this index")
	}
	return d.appendExpectedHashes(child.NewMessage(child.StatusDone, d.uri()).WithHeader("Filename", outputPath).
		WithHeader("Size", "0").
		WithHeader("Checksum-FileSize-Hash", d.acquire.LookupValue("Expected-Checksum-FileSize")))
}

// restorePlainFile deletes the plain form that an interrupted run of apt has left for d. If this run accepts that
// form, it first treats the file like a response of the peer, and reports whether that has set d.peerResult.
func (m *method) restorePlainFile(d *download) bool {
	file, err := plain.OpenSavedFile(d.outputPath())
	plain.RemoveRecord(d.outputPath())
	if err != nil {
		return false
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || d.Plain.Size == 0 || info.Size() != d.Plain.Size {
		return false
	}
	expected := d.Plain
	result, _ := m.savePlainFile(d, &http.Response{ContentLength: expected.Size, Body: file})
	d.Plain = expected // After a failure, the peer may still deliver it.
	return result == eventDelivered
}
