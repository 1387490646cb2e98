package aptmethod

import (
	"bytes"
	"context"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"sync"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/debian"
)

// sqvPath is the program that apt 3 prefers to gpgv.
const sqvPath = "/usr/bin/sqv"

// maxKeyringSize limits a Signed-By option, which can be an inline key.
const maxKeyringSize = 1 << 20

// locateKeyringRecord returns the file with the Signed-By option of the suite of d. apt sends that with the request for
// InRelease. The request for Release lacks it, and reaches another process after a redirect.
func locateKeyringRecord(d *download) string {
	return aptconfig.CutReleaseName(d.outputPath()) + "Signed-By"
}

// keyringRecords is the set of the paths that rememberKeyring has written.
var keyringRecords sync.Map

// removeKeyringRecords follows the last request of an update. apt would keep the files if that has failed.
func removeKeyringRecords() {
	for recordPath := range keyringRecords.Range {
		os.Remove(recordPath.(string))
	}
}

func rememberKeyring(d *download) {
	if !d.acquire.IsRequestFor("InRelease") {
		return
	}
	if keyring := d.acquire.LookupValue("Signed-By"); keyring == "" {
		os.Remove(locateKeyringRecord(d))
	} else {
		keyringRecords.Store(locateKeyringRecord(d), nil)
		_ = foreignfile.WriteFile(locateKeyringRecord(d), []byte(keyring), 0o644) // The download then fails too.
	}
}

// readKeyring returns the Signed-By option of the source of the release file d, or "".
func readKeyring(d *download) string {
	if d.acquire.IsRequestFor("InRelease") {
		return d.acquire.LookupValue("Signed-By")
	}
	keyring, _ := foreignfile.ReadFile(locateKeyringRecord(d), maxKeyringSize)
	return string(keyring)
}

// isAuthentic reports whether the peer's release file d may decide what apt installs. It needs a signature that
// apt accepts for this source, unless the machine's owner has named the source and apt has found it unsigned.
func (m *method) isAuthentic(d *download) bool {
	peerPath := d.outputPath() + peerSuffix
	content, _ := foreignfile.ReadFile(peerPath, debian.MaxReleaseSize)
	present, err := foreignfile.ReadFile(m.lists.LocateList(d.outputPath()), debian.MaxReleaseSize)
	if err == nil && bytes.Equal(present, content) {
		return true
	}
	_, isNamed := m.settings.NamedURLs.FindPath(d.repositoryURI(), d.uri())
	// apt rejects an unsigned file by itself unless the source has trusted=yes, so this only chooses the better file.
	mayBeUnsigned := isNamed && !m.lists.IsSigned(d.outputPath())
	return m.verifyRelease(d, peerPath, d.release.signature) ||
		mayBeUnsigned && !m.isMirrorReleaseSigned(d) && !m.mayBeRelayed(d, content)
}

// isMirrorReleaseSigned reports whether the comparison has downloaded a version of d whose signature apt accepts.
func (m *method) isMirrorReleaseSigned(d *download) bool {
	mirrorPath := d.outputPath() + mirrorSuffix
	if _, err := os.Stat(mirrorPath); err != nil {
		return false
	}
	var signature []byte
	if path.Base(d.uri()) == "Release" {
		signaturePath := mirrorPath + ".signature"
		defer os.Remove(signaturePath)
		acquire := d.acquire.ReplaceHeader("URI", d.uri()+".gpg").ReplaceHeader("Filename", signaturePath)
		if m.FetchWithRedirects(acquire.ReplaceHeader("Last-Modified", ""), m.selectChild).HasStatus(child.StatusDone) {
			signature, _ = foreignfile.ReadFile(signaturePath, debian.MaxReleaseSize)
		}
	}
	return m.verifyRelease(d, mirrorPath, signature)
}

func (m *method) mayBeRelayed(d *download, content []byte) bool {
	ctx, cancel := context.WithTimeout(context.Background(), m.configuration.PeerTimeout())
	defer cancel()
	return m.gateway.endpoint.MayBeRelayed(ctx, d.Path, content)
}

// verifyRelease reports whether apt's own method accepts the signature of the version of d at releasePath.
// A Release file needs detachedSignature.
func (m *method) verifyRelease(d *download, releasePath string, detachedSignature []byte) bool {
	if _, err := os.Stat(releasePath); err != nil {
		return false
	}
	signaturePath := releasePath
	if path.Base(d.uri()) == "Release" {
		signaturePath += ".gpg"
		defer os.Remove(signaturePath)
		if len(detachedSignature) == 0 || foreignfile.WriteFile(signaturePath, detachedSignature, 0o644) != nil {
			return false
		}
	}
	scheme := selectVerifier(m.configuration)
	process, err := child.StartProcess(m.configuration, scheme)
	if err != nil {
		return false
	}
	defer process.Stop()
	acquire := child.NewMessage(child.StatusAcquire, scheme+":"+(&url.URL{Path: signaturePath}).EscapedPath()).
		WithHeader("Filename", releasePath).ReplaceHeader("Signed-By", readKeyring(d))
	input := child.Writer{Output: process.Input}
	input.WriteMessage(m.firstMessage)
	input.WriteMessage(acquire)
	for {
		received, err := child.ReadMessage(process.Output)
		if err != nil || received.IsResult() {
			return received.HasStatus(child.StatusDone)
		}
	}
}

// selectVerifier returns the method with which apt verifies signatures.
func selectVerifier(configuration aptconfig.Configuration) string {
	_, methodError := os.Stat(filepath.Join(configuration.Lookup("Dir::Bin::Methods"), "sqv"))
	_, programError := os.Stat(sqvPath)
	if methodError == nil && programError == nil && configuration.Lookup("APT::Key::GPGVCommand") == "" {
		return "sqv"
	}
	return "gpgv"
}
