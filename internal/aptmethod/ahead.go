package aptmethod

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

// methodPrograms lists the values of apt's Binary setting for the programs that download only through apt's methods.
var methodPrograms = []string{"apt", "apt-get"}

// directDownloaders lists programs that use apt's lists, and request packages from the mirror themselves.
var directDownloaders = []string{"usr/bin/nala", "usr/bin/apt-fast", "usr/sbin/apt-fast"}

// mayBeAhead reports whether apt may get the peer's release file d although its mirror has an earlier one.
// That requires that apt can download the files that the mirror lacks, even after the peer has stopped.
func (m *method) mayBeAhead(d *download) bool {
	isInstalled := func(program string) bool {
		_, err := os.Stat(filepath.Join(m.configuration.Lookup("Dir"), program))
		return err == nil
	}
	// apt keeps its lists until it has the new ones, and copies each uncompressed index.
	requiredSpace := 2*m.lists.SumSuiteSizes(d.outputPath()) + indexSpaceMargin
	// apt rejects a Date after the machine's clock, but may accept the mirror's earlier one.
	isValidYet := !readRelease(d.outputPath() + peerSuffix).Date.After(time.Now())
	return isValidYet && slices.Contains(methodPrograms, m.configuration.Lookup("Binary")) &&
		!slices.ContainsFunc(directDownloaders, isInstalled) &&
		hasFreeSpace(filepath.Dir(d.outputPath()), requiredSpace) && m.canReachServer(d)
}

// canReachServer reports whether apt's own method, with apt's proxy and credentials, reaches the origin or a replica.
// It requests an absent index of the suite of d, which package proxies pass on. A busy server refuses that request as
// a proxy does for an unreachable one, but still sends its signed state.
func (m *method) canReachServer(d *download) bool {
	serverURL, _ := m.probeServers(m.listServerURLs(d), func(serverURL string, pool *child.Pool) bool {
		if m.configuration.HasCredentialFiles() {
			pool = m.credentialChildren
		}
		absentPath := debian.FormatByHashPath(d.Path, index.Hash{})
		switch m.fetchProbe(serverURL, absentPath, probeOutputPath, pool).LookupValue("FailReason") {
		case "HttpError404":
			return true
		case "HttpError503":
			outputPath := fmt.Sprintf("%s.probe-%.8x", d.outputPath(), sha256.Sum256([]byte(serverURL)))
			defer os.Remove(outputPath)
			return m.fetchProbe(serverURL, index.StatePath, outputPath, pool).HasStatus(child.StatusDone)
		default:
			return false
		}
	})
	return serverURL != ""
}

// requestFromMirror passes d to apt's own method. While the mirror is behind apt's lists, apt requests a package from
// a server that answers first, because a cache before the mirror would keep the 404 for machines without pkgswarm.
func (m *method) requestFromMirror(d *download) {
	if d.isIndex() || d.Path == "" || d.marker != "" || len(m.listAheadReleases()) == 0 {
		m.requestFromChild(d)
		return
	}
	go func() {
		var serverURLs []string
		if m.isMirrorLagging(d) {
			serverURLs = m.sortServerURLs(d, true)
		}
		if len(serverURLs) == 0 {
			m.requestFromChild(d)
			return
		}
		uris := formatServerURIs(serverURLs, d.Request, markerServer)
		m.redirectDownload(d, append(uris, appendMarker(d.uri(), markerAfterServers, "")))
	}()
}

// isMirrorLagging reports whether the mirror of d has an earlier version of a release file that was ahead.
// It asks each mirror once.
func (m *method) isMirrorLagging(d *download) bool {
	segments := strings.Split(d.uri(), "/")
	mirrorURL := strings.Join(segments[:max(0, len(segments)-1-strings.Count(d.Path, "/"))], "/")
	isLagging, _ := m.lagChecks.LoadOrStore(mirrorURL, sync.OnceValue(func() bool {
		return slices.ContainsFunc(m.listAheadReleases(), func(release aptconfig.AheadRelease) bool {
			uri, outputPath := joinURI(mirrorURL, release.ArchivePath), d.outputPath()+mirrorSuffix
			defer os.Remove(outputPath)
			acquire := m.ReplaceURI(child.NewMessage(child.StatusAcquire, uri), uri).WithHeader("Filename", outputPath).
				WithHeader("Index-File", "true").WithHeader("Maximum-Size", strconv.Itoa(debian.MaxReleaseSize))
			return m.FetchWithRedirects(acquire, m.selectChild).HasStatus(child.StatusDone) &&
				isLaterVersion(readRelease(release.ListPath), readRelease(outputPath))
		})
	}))
	return isLagging.(func() bool)()
}
