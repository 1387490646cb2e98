package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// Limits of the random pause before an upgrade during faults, and of its random timeout.
const (
	maxUpgradePause    = 3 * time.Second
	maxAttemptDuration = 20 * time.Second
)

// machine is the user of one peer. It records everything that it observes, and is not safe for concurrent use.
type machine struct {
	*daemon
	run               *run
	random            *rand.Rand
	installedPackages []int
	// installedVersion is the archive version of the last finished upgrade.
	installedVersion int
}

// fetchPath records and returns a complete response of the gateway.
func (m *machine) fetchPath(ctx context.Context, path string) ([]byte, error) {
	startTime := time.Now()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.getNode().GatewayAddress+"/"+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := m.getNode().Host.NewHTTPClient().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %w", path, testbed.StatusError{StatusCode: response.StatusCode})
	}
	var body bytes.Buffer
	content, err := checker.HashContent(io.TeeReader(response.Body, &body))
	if err != nil {
		return nil, fmt.Errorf("GET %s: %w", path, err)
	}
	m.recordEvent(startTime, checker.Event{Kind: checker.KindResponse, Path: path, Content: content})
	return body.Bytes(), nil
}

func (m *machine) recordFile(startTime time.Time, kind checker.Kind, file workload.File) {
	path := m.run.archive.FormatPath(file)
	content, _ := m.run.lookupPackage(path)
	m.recordEvent(startTime, checker.Event{Kind: kind, Path: path, Content: content})
}

// downloadFiles pipelines requests like apt, and compares every byte, also of a partial response.
func (m *machine) downloadFiles(ctx context.Context, files []workload.File) error {
	startTime := time.Now()
	err := m.getNode().NewClient(m.run.archive).Download(ctx, files, func(file workload.File) { m.recordFile(startTime, checker.KindResponse, file) })
	if errors.Is(err, testbed.ErrWrongContent) {
		m.recordEvent(startTime, checker.Event{Kind: checker.KindWrongBytes, Error: err.Error()})
	}
	return err
}

// upgradePackages refreshes the indexes and downloads the packages that have changed.
func (m *machine) upgradePackages(ctx context.Context) error {
	inRelease, err := m.fetchPath(ctx, workload.InReleasePath)
	if err != nil {
		return err
	}
	release, err := m.run.archive.VerifyRelease(inRelease)
	if err != nil || release.Generation <= m.installedVersion {
		return err
	}
	if _, err := m.fetchPath(ctx, release.Packages.FormatByHashPath()); err != nil {
		return err
	}
	if err := m.downloadFiles(ctx, m.run.archive.ListChangedFiles(m.installedPackages, m.installedVersion, release.Generation)); err != nil {
		return err
	}
	m.installedVersion = release.Generation
	return nil
}

// upgradeToVersion repeats the upgrade until version is installed.
func (m *machine) upgradeToVersion(ctx context.Context, version int) error {
	startTime := time.Now()
	err := testbed.WaitUntil(ctx, recoveryTimeout, func(ctx context.Context) error {
		err := m.upgradePackages(ctx)
		if err == nil && m.installedVersion < version {
			err = fmt.Errorf("expected archive version %d, actual %d", version, m.installedVersion)
		}
		if err != nil {
			m.run.logger.Info("repeating an upgrade", "node", m.getNode().Name, "error", err)
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		m.recordEvent(startTime, checker.Event{Kind: checker.KindUnfinishedUpgrade, Error: err.Error()})
	}
	return err
}

// inspectPeer records the status and the listing, and returns the listing.
func (m *machine) inspectPeer(ctx context.Context) (files []checker.ListedFile, err error) {
	startTime := time.Now()
	current, err := m.fetchStatus(ctx)
	if err != nil {
		return nil, err
	}
	m.recordEvent(startTime, checker.Event{Kind: checker.KindStatus, Generation: current.Generation})
	startTime = time.Now()
	if err := control.CallStream(ctx, m.getNode().StateDirectory, peer.ListMethod, control.Empty{}, func(file checker.ListedFile) error {
		files = append(files, file)
		return nil
	}); err != nil {
		return nil, err
	}
	m.recordEvent(startTime, checker.Event{Kind: checker.KindList, Files: files})
	return files, nil
}

// runRandomCommand runs a user command other than an upgrade.
func (m *machine) runRandomCommand(ctx context.Context) (err error) {
	archive, startTime := m.run.archive, time.Now()
	switch version := max(m.installedVersion, 1); m.random.IntN(8) {
	case 0:
		return m.callMethod(ctx, peer.CleanMethod, control.Empty{})
	case 1:
		return m.downloadFiles(ctx, archive.ListChangedFiles(m.installedPackages, 0, version))
	case 2:
		_, err = m.fetchPath(ctx, workload.PackagesPath)
	case 3:
		file := archive.GetFile(m.random.IntN(len(archive.Packages)), version)
		if err = m.callMethod(ctx, peer.GetMethod, peer.GetRequest{Paths: []string{archive.FormatPath(file)}}); err == nil {
			m.recordFile(startTime, checker.KindGet, file)
		}
	}
	return err
}

// upgradeContinuously uses the peer until ctx is canceled. Any request may fail during faults.
func (m *machine) upgradeContinuously(ctx context.Context) error {
	for testbed.SleepUntil(ctx, time.Now().Add(drawDuration(m.random, maxUpgradePause))) == nil {
		// Some users interrupt apt early, which cancels downloads at any stage.
		attemptContext, cancel := context.WithTimeout(ctx, drawDuration(m.random, maxAttemptDuration))
		_, _ = m.inspectPeer(attemptContext)
		previousVersion := m.installedVersion
		if err := m.upgradePackages(attemptContext); err != nil {
			m.run.logger.Info("upgrade failed", "node", m.getNode().Name, "error", err)
		} else if m.installedVersion > previousVersion {
			m.run.upgradeCount.Add(1)
		}
		_ = m.runRandomCommand(attemptContext)
		cancel()
	}
	return nil
}

// auditStore runs "verify" and then hashes the stored files itself.
func (m *machine) auditStore(ctx context.Context) error {
	startTime := time.Now()
	if err := m.callMethod(ctx, peer.VerifyMethod, control.Empty{}); err != nil {
		return err
	}
	paths := m.listBlobs()
	if len(paths) == 0 {
		return errors.New("the store has no file in store/blobs")
	}
	for _, path := range paths {
		if content, err := checker.HashFile(path); err == nil {
			m.recordEvent(startTime, checker.Event{Kind: checker.KindStoredFile, Path: filepath.Base(path), Content: content})
		}
	}
	return nil
}

// auditDurability crashes the peer, which has no network, and reads every package that it listed as complete.
func (m *machine) auditDurability(ctx context.Context) error {
	files, err := m.inspectPeer(ctx)
	if err = errors.Join(err, m.killProcess()); err == nil && m.disk != nil {
		err = m.disk.Reboot(nil)
	}
	if err := errors.Join(err, m.startProcess(ctx)); err != nil {
		return err
	}
	for _, file := range files {
		if startTime := time.Now(); file.Complete && filepath.Ext(file.Path) == ".deb" {
			if _, err := m.fetchPath(ctx, file.Path); err != nil {
				m.recordEvent(startTime, checker.Event{Kind: checker.KindOfflineMiss, Path: file.Path, Content: file.Content})
				return err
			}
		}
	}
	_, err = m.inspectPeer(ctx)
	return err
}
