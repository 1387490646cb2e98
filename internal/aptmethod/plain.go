package aptmethod

import (
	"fmt"
	"net/http"
	"strconv"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/plain"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/plainlist"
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
// with the release file. The hook before the next update deletes the file, so that apt requests it again.
// A useless list gets an empty line instead, and stays.
func (m *method) maskListFailure(d *download, message child.Message) child.Message {
	hasFailed := message.HasStatus(child.StatusFailure) || message.HasStatus(child.StatusDone) && d.isMismatch(message)
	if !hasFailed || !d.hasExpectedHash() {
		return message
	}
	d.removeOutput()
	outputPath, content := d.outputPath(), []byte(nil)
	if m.isUselessPlainList(d) {
		content = []byte("\n")
	}
	if foreignfile.WriteFile(outputPath, content, 0o644) != nil {
		return newFailure(d.uri(), "pkgswarm continues without this index")
	}
	return d.appendExpectedHashes(child.NewMessage(child.StatusDone, d.uri()).WithHeader("Filename", outputPath).
		WithHeader("Size", "0").
		WithHeader("Checksum-FileSize-Hash", d.acquire.LookupValue("Expected-Checksum-FileSize")))
}

func (d *download) plainFile() plain.File {
	return plain.File{OutputPath: d.outputPath(), PublishedHash: d.SHA256}
}

// restorePlainFile sets d.peerResult to the plain form that an earlier run of apt has left, and reports whether it did.
// A run that does not accept that form leaves the file to a later one.
func (m *method) restorePlainFile(d *download) bool {
	if d.Plain.Size == 0 {
		return false
	}
	if d.plainFile().Restore(d.Plain) != nil {
		if m.plainLists.KeepsDownloads {
			d.Plain = plainlist.Form{}
		}
		return false
	}
	m.reportStart(d, d.packageSize())
	d.peerResult = d.formatPlainResult()
	return true
}

// savePlainFile saves the plain form of a package. After a failure, the peer may still deliver the published file.
func (m *method) savePlainFile(d *download, response *http.Response) (event, error) {
	expected := d.Plain
	if expected.Size == 0 {
		return eventFailed, fmt.Errorf("%s has no signed plain form, but its response has %s",
			d.Path, aptprotocol.PlainHeader)
	}
	m.reportStart(d, d.packageSize())
	err := d.plainFile().Save(func(path string) error {
		return saveBody(response, path, newHashSet(""), expected.SHA256.String(), expected.Size)
	})
	if err != nil {
		d.Plain = plainlist.Form{}
		return eventFailed, err
	}
	d.peerResult = d.formatPlainResult()
	return eventDelivered, nil
}

// formatPlainResult gives apt the hashes of the published file, for bytes that match the archive's signed list instead.
// Because of the other file name, apt treats the file like one of a file: source, and neither moves nor deletes it.
func (d *download) formatPlainResult() child.Message {
	size := strconv.FormatInt(d.packageSize(), 10)
	return d.appendExpectedHashes(child.NewMessage(child.StatusDone, d.uri()).
		WithHeader("Filename", d.plainFile().Path()).
		WithHeader("Size", size).WithHeader("Checksum-FileSize-Hash", size))
}
