package aptmethod

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/ahead"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
)

// ReviewAheadLists is the hook before an update, for the archive that firstMessage selects. It returns the suites
// whose packages the swarm cannot deliver to their mirror's lists, which the method lacks the permission to do.
// It returns the paths of their release files.
func ReviewAheadLists(ctx context.Context, firstMessage child.Message) (listPaths []string, err error) {
	p := newProcess("http", firstMessage, io.Discard, nil)
	defer p.close()
	m := p.methods[firstMessage.ParseConfiguration().Settings().Name]
	err = m.aheadRecords.RemoveObsolete()
	query := aptconfig.HookQuery{Configuration: m.configuration}
	createDirectory := sync.OnceValue(func() (err error) {
		if query.Directory, err = os.MkdirTemp("", "pkgswarm-review-"); err != nil {
			return err
		}
		return os.Chmod(query.Directory, 0o755)
	})
	defer func() { os.RemoveAll(query.Directory) }()
	listPendingFiles := sync.OnceValues(func() ([]aptconfig.PendingFile, error) { return query.ListPendingFiles(ctx) })
	records, earliestDates := m.aheadRecords.List(), map[string]time.Time{}
	for _, record := range records {
		earliestDates[record.ListPath] = record.MirrorDate
	}
	fetchMirrorLists := sync.OnceValues(func() (aptconfig.Lists, error) {
		if err := createDirectory(); err != nil {
			return aptconfig.Lists{}, err
		}
		return query.FetchMirrorReleases(ctx, earliestDates)
	})
	// The suites share the result of a probe.
	type probeKey struct {
		requiresTLS bool
		missingHash string
	}
	probeResults := map[probeKey]bool{}
	for _, record := range records {
		present := m.aheadRecords.ReadPresent(record.ListPath)
		review := ahead.Review{
			Record: record, Present: present, IsOnHold: m.hold.IsActive(), HasDirectDownloader: m.hasDirectDownloader(),
			HasSelectedIndexes: func() bool { return m.hasAddedIndexes(record) },
			IsServerAnswering: func() bool {
				key := probeKey{record.RequiresTLS, record.Missing.SHA256}
				if _, isKnown := probeResults[key]; !isKnown {
					probeResults[key] = m.canReachServer(m.describeRecord(record), present.Date,
						m.configuration.PeerTimeout())
				}
				return probeResults[key]
			},
			HasPendingUpgrade: func() bool {
				if createDirectory() != nil {
					return false
				}
				files, err := listPendingFiles()
				return err == nil && m.isStoredByPeer(ctx, files, record)
			},
			FetchMirrorRelease: func() (release debian.ReleaseIdentity) {
				if mirrorLists, err := fetchMirrorLists(); err == nil {
					for _, path := range mirrorLists.ListReleaseFiles(record.ListPath) {
						release = ahead.ReadRelease(path)
					}
				}
				return release
			},
		}
		if review.ReturnsToMirror() {
			mirrorLists, _ := fetchMirrorLists() // A return requires its success.
			err = errors.Join(err, m.aheadRecords.ReturnToMirror(record, mirrorLists))
			listPaths = append(listPaths, record.ListPath)
		}
	}
	return listPaths, err
}

// describeRecord returns a download of the release file of record, for probes.
func (m *method) describeRecord(record ahead.Record) *download {
	outputPath := filepath.Join(m.lists.Directory, "partial", filepath.Base(record.ListPath))
	d := newDownload(m.requestTemplate, child.NewMessage(child.StatusAcquire, "").WithHeader("Filename", outputPath))
	d.Path, d.RequiresTLS = record.ArchivePath, record.RequiresTLS
	return d
}

// hasAddedIndexes reports whether the peer confirms each selected index that neither apt's lists nor record has.
func (m *method) hasAddedIndexes(record ahead.Record) bool {
	content, _ := foreignfile.ReadFile(m.lists.LocateRelease(record.ListPath), debian.MaxReleaseSize)
	release, err := debian.ReadRelease(bytes.NewReader(content))
	if err != nil {
		return true // The method cannot know its indexes either.
	}
	d := m.describeRecord(record)
	knownNames := m.listPresentIndexes(d)
	for _, name := range record.IndexNames {
		knownNames = append(knownNames, d.listPrefix()+name)
	}
	return areAvailable(m.queryIndexes(d, release, knownNames))
}

// isStoredByPeer reports whether any of files comes from the source of record, and the peer stores each that does.
// A record of release 0.3.0 names no source, so the peer counts as lacking them.
func (m *method) isStoredByPeer(ctx context.Context, files []aptconfig.PendingFile, record ahead.Record) bool {
	if record.SourceURI == "" {
		return false
	}
	files = aptconfig.SelectSourceFiles(files, record.SourceURI)
	return len(files) > 0 && !slices.ContainsFunc(files, func(file aptconfig.PendingFile) bool {
		request := aptprotocol.Request{Path: file.Path, SHA256: file.SHA256, RequiresTLS: record.RequiresTLS}
		return file.SHA256 == "" || !slices.Contains(
			[]aptprotocol.Availability{aptprotocol.AvailabilityStored, aptprotocol.AvailabilityWithdrawn},
			m.queryAvailability(ctx, request))
	})
}
