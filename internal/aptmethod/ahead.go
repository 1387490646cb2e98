package aptmethod

import (
	"bytes"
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
	"pkgswarm/internal/aptmethod/ahead"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

// methodPrograms lists the values of apt's Binary setting for the programs that download only through apt's methods.
var methodPrograms = []string{"apt", "apt-get"}

// directDownloaders lists programs that use apt's lists, and request packages from the mirror themselves.
var directDownloaders = []string{"usr/bin/nala", "usr/bin/apt-fast", "usr/sbin/apt-fast"}

// describeUpdate returns the facts about d, whose release file the peer has delivered, except for the mirror's.
func (m *method) describeUpdate(d *download) ahead.Update {
	content, _ := foreignfile.ReadFile(d.outputPath()+peerSuffix, debian.MaxReleaseSize)
	release, err := debian.ReadRelease(bytes.NewReader(content))
	if err != nil {
		release = &debian.Release{}
	}
	d.release.queryIndexes = sync.OnceValue(func() map[string]aptprotocol.Availability {
		return m.queryIndexes(d, release, nil)
	})
	now, endTime := time.Now(), m.configuration.ReadValidityEnd(release.Date, release.ValidUntil)
	return ahead.Update{
		Peer:                ahead.ReadRelease(d.outputPath() + peerSuffix),
		Present:             m.aheadRecords.ReadPresent(d.outputPath()),
		IsValidNow:          err == nil && !release.Date.After(now) && (endTime.IsZero() || endTime.After(now)),
		IsAptEnabled:        m.configuration.IsRootEnabled(),
		IsAuthentic:         func() bool { return m.isAuthentic(d) },
		HasSelectedIndexes:  func() bool { return areAvailable(d.release.queryIndexes()) },
		CanDownloadPackages: func() bool { return m.canDownloadPackages(d, release.Date) },
	}
}

// recordAhead precedes the delivery of the peer's release file d. mirror is zero without the mirror's file.
func (m *method) recordAhead(d *download, mirror debian.ReleaseIdentity) {
	var indexNames []string
	for name, availability := range d.release.queryIndexes() {
		if availability == aptprotocol.AvailabilityAbsent {
			m.absentIndexes.Store(name, nil)
		} else if isAvailable(availability) {
			indexNames = append(indexNames, strings.TrimPrefix(name, d.listPrefix()))
		}
	}
	// The update must not fail for the record, which serves only later commands.
	_ = m.aheadRecords.Save(ahead.Record{
		ListPath: d.outputPath(), ArchivePath: d.Path, SourceURI: aptconfig.RemoveCredentials(d.repositoryURI()),
		ServerURLs: m.listServerURLs(d), RequiresTLS: !d.allowsClearText(), MirrorDate: mirror.Date,
		IsMirrorSigned: len(mirror.SignerIDs) > 0, IndexNames: indexNames,
	}, d.outputPath()+peerSuffix)
}

func (m *method) hasDirectDownloader() bool {
	return slices.ContainsFunc(directDownloaders, func(program string) bool {
		_, err := os.Stat(filepath.Join(m.configuration.Lookup("Dir"), program))
		return err == nil
	})
}

// canDownloadPackages implements [ahead.Update.CanDownloadPackages] for the release file d, which has releaseDate.
func (m *method) canDownloadPackages(d *download, releaseDate time.Time) bool {
	// apt keeps its lists until it has the new ones, and copies each uncompressed index.
	requiredSpace := 2*m.lists.SumSuiteSizes(d.outputPath()) + indexSpaceMargin
	return slices.Contains(methodPrograms, m.configuration.Lookup("Binary")) && !m.hasDirectDownloader() &&
		hasFreeSpace(filepath.Dir(d.outputPath()), requiredSpace) &&
		m.canReachServer(d, releaseDate, m.requestTemplate.SourceTimeout)
}

// explainAheadFailure returns message, which is about d, with the remedy if a package fails while lists are ahead.
// It records a package that the last source lacks, so that the update checks the servers for it.
func (m *method) explainAheadFailure(d *download, message child.Message) child.Message {
	const remedy = "; pkgswarm put apt's lists ahead of its mirror, so run 'apt update' and try again"
	if !message.HasStatus(child.StatusFailure) || d.isIndex() || d.Path == "" && !d.isAtServer() ||
		m.hold.IsActive() || len(m.listAheadRecords()) == 0 {
		return message
	}
	if message.LookupValue("FailReason") == "HttpError404" && d.position != positionBeforeAlternate && d.SHA256 != "" {
		// The record serves only later commands.
		m.missingFileRecord.Do(func() { _ = m.aheadRecords.RecordMissingFile(d.SHA256) })
	}
	return message.ReplaceHeader("Message", strings.TrimSuffix(message.LookupValue("Message"), remedy)+remedy)
}

// canReachServer reports whether apt's own method, with apt's proxy and credentials, reaches the origin or a replica.
// Its signed state proves that, and a busy server still sends it. A package proxy refuses that path, and passes on
// the request for an absent index of the suite of d. A server does not count while it lacks a package that has failed
// with a release file of releaseDate or later.
func (m *method) canReachServer(d *download, releaseDate time.Time, timeout time.Duration) bool {
	record, _ := m.aheadRecords.Read(d.outputPath())
	missingHash, err := index.ParseHash(record.Missing.SHA256)
	hasMissingFile := err == nil && !releaseDate.After(record.Missing.ReleaseDate)
	overrides := aptprotocol.LoadOverrides(m.configuration)
	swarm := index.Swarm{Name: overrides.SwarmName, RootKey: overrides.RootKey}
	serverURL, _ := m.probeServers(m.listServerURLs(d), timeout, func(serverURL string, pool *child.Pool) bool {
		if m.configuration.HasCredentialFiles() {
			pool = m.credentialChildren
		}
		if hasMissingFile && m.fetchProbe(serverURL, index.FormatObjectPath(missingHash), probeOutputPath, pool).
			LookupValue("FailReason") == "HttpError404" {
			return false
		}
		outputPath := fmt.Sprintf("%s.probe-%.8x", d.outputPath(), sha256.Sum256([]byte(serverURL)))
		os.Remove(outputPath) // apt's own method would resume it.
		defer os.Remove(outputPath)
		result := m.fetchProbe(serverURL, index.StatePath, outputPath, pool)
		if result.LookupValue("FailReason") == "HttpError403" {
			result = m.fetchProbe(serverURL, debian.FormatByHashPath(d.Path, index.Hash{}), probeOutputPath, pool)
			return result.LookupValue("FailReason") == "HttpError404"
		}
		encoded, _ := foreignfile.ReadFile(outputPath, index.MaxStateSize)
		_, err := swarm.VerifyState(encoded)
		return err == nil
	})
	return serverURL != ""
}

// requestFromMirror passes d to apt's own method. While the mirror is behind apt's lists, apt requests a package from
// a server that answers first, because a cache before the mirror would keep the 404 for machines without pkgswarm.
func (m *method) requestFromMirror(d *download) {
	if d.isIndex() || d.Path == "" || d.marker != "" || len(m.listAheadRecords()) == 0 {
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
		return slices.ContainsFunc(m.listAheadRecords(), func(release ahead.Record) bool {
			uri, outputPath := joinURI(mirrorURL, release.ArchivePath), d.outputPath()+mirrorSuffix
			defer os.Remove(outputPath)
			acquire := m.ReplaceURI(child.NewMessage(child.StatusAcquire, uri), uri).WithHeader("Filename", outputPath).
				WithHeader("Index-File", "true").WithHeader("Maximum-Size", strconv.Itoa(debian.MaxReleaseSize))
			return m.FetchWithRedirects(acquire, m.selectChild).HasStatus(child.StatusDone) &&
				m.aheadRecords.ReadPresent(release.ListPath).IsLaterVersionOf(ahead.ReadRelease(outputPath))
		})
	}))
	return isLagging.(func() bool)()
}
