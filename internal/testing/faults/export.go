package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// exportName is the export directory inside the state directory, with which it must share a mount.
	exportName           = "export"
	exportSampleInterval = time.Second
)

var errExportChanged = errors.New("the export changed during the scan")

func listExportFlags(node *testbed.Node) []string {
	return []string{"--prefetch", "all", "--export-directory", filepath.Join(node.StateDirectory, exportName)}
}

// scanExport reads the status of d, and then every file of the archive version that its export's InRelease names.
func (r *run) scanExport(ctx context.Context, d *daemon) (checker.Event, error) {
	event := checker.Event{Kind: checker.KindExport}
	current, err := d.fetchStatus(ctx)
	if err != nil {
		return event, err
	}
	event.Generation = current.selectExportedGeneration()
	inReleasePath := d.formatPath(exportName + "/" + workload.InReleasePath)
	inRelease, err := os.ReadFile(inReleasePath)
	if ignoreNotExist(err) != nil {
		return event, err
	}
	// A missing or invalid InRelease is archive version 0, which has no files.
	if release, err := r.archive.VerifyRelease(inRelease); err == nil {
		event.ArchiveVersion = release.Generation
	}
	for path := range r.recorder.Archive(event.ArchiveVersion) {
		content, err := checker.HashFile(d.formatPath(exportName + "/" + path))
		if err == nil {
			event.Files = append(event.Files, checker.ListedFile{Path: path, Content: content})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return event, err
		}
	}
	if laterInRelease, _ := os.ReadFile(inReleasePath); !bytes.Equal(inRelease, laterInRelease) {
		return event, errExportChanged
	}
	return event, nil
}

// recordExport records one scan. The caller holds d.faultLock, so that the disk is neither edited nor remounted.
func (r *run) recordExport(ctx context.Context, d *daemon) {
	startTime := time.Now()
	if event, err := r.scanExport(ctx, d); err == nil {
		d.recordEvent(startTime, event)
	}
}

// watchReplicaExport records the replica's export between its faults, until ctx is canceled.
func (r *run) watchReplicaExport(ctx context.Context) error {
	d := r.machines[0].daemon
	for d.faultLock.Acquire(ctx, 1) == nil {
		r.recordExport(ctx, d)
		d.faultLock.Release(1)
		_ = testbed.SleepUntil(ctx, time.Now().Add(exportSampleInterval)) // Acquire reports the cancellation.
	}
	return nil
}

// auditExport requires that the export has recovered from all damage after "pkgswarm verify".
func (r *run) auditExport(ctx context.Context, d *daemon) error {
	return testbed.WaitUntil(ctx, recoveryTimeout, func(ctx context.Context) error {
		event, err := r.scanExport(ctx, d)
		if err != nil {
			return err
		}
		for path, content := range r.recorder.Archive(r.publisher.Generation) {
			if !slices.Contains(event.Files, checker.ListedFile{Path: path, Content: content}) {
				return fmt.Errorf("the export of %s lacks %s of archive version %d",
					d.node().Name, path, r.publisher.Generation)
			}
		}
		return nil
	})
}
