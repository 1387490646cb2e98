package multihost

import (
	"context"
	"path/filepath"
	"strings"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
)

const statusTimeout = 5 * time.Second

// daemonStatus holds the status fields that the driver reads.
type daemonStatus struct {
	testbed.Status
	LatestGeneration uint64 `json:"latest_generation"`
	DownloadCount    int    `json:"download_count"`
	BytesRelayed     int64  `json:"bytes_relayed"`
}

// sumPieceBytes returns the verified bytes of the peer's own downloads.
func (s daemonStatus) sumPieceBytes() int64 {
	return s.BytesFromPeers + s.BytesFromMirrors + s.BytesFromOrigin
}

func (d *driver) fetchStatus(ctx context.Context) (daemonStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return control.Call[daemonStatus](ctx, d.StateDirectory, control.StatusMethod, control.Empty{}, nil)
}

func (d *driver) recordStatus(ctx context.Context, kind checker.Kind) error {
	start := d.measureElapsed()
	status, err := d.fetchStatus(ctx)
	if err == nil {
		d.recordEvent(start, checker.Event{Kind: kind, Generation: status.Generation})
	}
	return err
}

// recordFinalStatus waits for the audit, and records the daemon's generation.
func (d *driver) recordFinalStatus(ctx context.Context) error {
	if err := d.sleepUntil(ctx, d.plan.computeAuditStart()); err != nil {
		return err
	}
	return d.recordStatus(ctx, checker.KindFinalStatus)
}

// hashStore returns the SHA-256 of each intact file in a peer's store, and records the
// others. Nothing damages a disk in these runs, so every complete file must be intact.
func (d *driver) hashStore() map[string]bool {
	start, intactHashes := d.measureElapsed(), make(map[string]bool)
	// Without a match, every file counts as lost.
	paths, _ := filepath.Glob(filepath.Join(d.StateDirectory, "store/blobs", strings.Repeat("?", 64)))
	for _, path := range paths {
		switch content, err := checker.HashFile(path); {
		case err != nil:
		case content.SHA256 == filepath.Base(path):
			intactHashes[content.SHA256] = true
		default:
			d.recordEvent(start, checker.Event{
				Kind: checker.KindStoredFile, Path: filepath.Base(path), Content: content,
			})
		}
	}
	return intactHashes
}

// recordListing records a peer's status and listing. Only files in intactHashes count as complete.
func (d *driver) recordListing(ctx context.Context, intactHashes map[string]bool) error {
	if err := d.recordStatus(ctx, checker.KindStatus); err != nil {
		return err
	}
	start := d.measureElapsed()
	files, err := d.listFiles(ctx)
	if err != nil {
		return err
	}
	for fileIndex, file := range files {
		files[fileIndex].Complete = file.Complete && intactHashes[file.SHA256]
	}
	d.appendRecord(record{Listing: compressListing(start, files)})
	return nil
}

func (d *driver) listFiles(ctx context.Context) (files []checker.ListedFile, err error) {
	err = control.CallStream(ctx, d.StateDirectory, peer.ListMethod, control.Empty{},
		func(file checker.ListedFile) error {
			files = append(files, file)
			return nil
		})
	return files, err
}
