package aptmethod

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/ahead"
	"pkgswarm/internal/aptmethod/child"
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
	fetchMirrorLists := sync.OnceValue(func() aptconfig.Lists { return query.FetchMirrorReleases(ctx) })
	// The suites share the result of a probe.
	isAnsweringByTLS := map[bool]bool{}
	for _, record := range m.aheadRecords.List() {
		review := ahead.Review{
			Record: record, Present: ahead.ReadRelease(record.ListPath), IsOnHold: m.hold.IsActive(),
			IsServerAnswering: func() bool {
				if _, isKnown := isAnsweringByTLS[record.RequiresTLS]; !isKnown {
					isAnsweringByTLS[record.RequiresTLS] = m.canReachServer(m.describeRecord(record),
						m.configuration.PeerTimeout())
				}
				return isAnsweringByTLS[record.RequiresTLS]
			},
			HasPendingUpgrade: func() bool {
				if createDirectory() != nil {
					return false
				}
				files, err := listPendingFiles()
				return err == nil && m.isStoredByPeer(ctx, files, record)
			},
			FetchMirrorRelease: func() (release debian.ReleaseIdentity) {
				if createDirectory() == nil {
					for _, path := range fetchMirrorLists().ListReleaseFiles(record.ListPath) {
						release = ahead.ReadRelease(path)
					}
				}
				return release
			},
		}
		if review.ReturnsToMirror() {
			err = errors.Join(err, m.aheadRecords.ReturnToMirror(record, fetchMirrorLists()))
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

// isStoredByPeer reports whether the peer stores each of files that comes from the source of record. A record of
// release 0.3.0 names no source, so the peer counts as lacking them.
func (m *method) isStoredByPeer(ctx context.Context, files []aptconfig.PendingFile, record ahead.Record) bool {
	if record.SourceURI == "" {
		return len(files) == 0
	}
	files = aptconfig.SelectSourceFiles(files, record.SourceURI)
	return !slices.ContainsFunc(files, func(file aptconfig.PendingFile) bool {
		request := aptprotocol.Request{Path: file.Path, SHA256: file.SHA256, RequiresTLS: record.RequiresTLS}
		return file.SHA256 == "" || !slices.Contains(
			[]aptprotocol.Availability{aptprotocol.AvailabilityStored, aptprotocol.AvailabilityWithdrawn},
			m.queryAvailability(ctx, request))
	})
}
