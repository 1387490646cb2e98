package faults

import (
	"bytes"
	"context"
	"crypto/sha256"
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
	user   *testbed.Machine
	run    *run
	random *rand.Rand
	// dropsInbound is set if the peer's host drops inbound connections.
	dropsInbound bool

	// The other fields belong to the liveness probes.
	probePath                               string
	probeHash                               [sha256.Size]byte
	uploadRate, expectedUploadRate          workload.Rate
	serverFetchDuration, uploadRampDuration time.Duration
}

// fetchPath records and returns a complete response of the gateway.
func (m *machine) fetchPath(ctx context.Context, path string) ([]byte, error) {
	startTime := time.Now()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.node().GatewayAddress+"/"+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := m.node().Host.NewHTTPClient().Do(request)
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

// upgradeToLastVersion repeats the upgrade until the last published version is installed.
func (m *machine) upgradeToLastVersion(ctx context.Context) error {
	return m.user.UpgradeWithRetries(ctx, m.run.publisher.Generation, recoveryTimeout, func(err error) {
		m.run.logger.Info("repeating an upgrade", "node", m.user.Name, "error", err)
	})
}

// runRandomCommand runs a user command other than an upgrade.
func (m *machine) runRandomCommand(ctx context.Context) (err error) {
	archive, startTime := m.run.archive, time.Now()
	switch version := max(m.user.Generation, 1); m.random.IntN(8) {
	case 0:
		return m.callMethod(ctx, peer.CleanMethod, control.Empty{})
	case 1:
		return m.user.Download(ctx, archive.ListChangedFiles(m.user.Installed, 0, version), nil)
	case 2:
		_, err = m.fetchPath(ctx, workload.PackagesPath)
	case 3:
		file := archive.FileAt(m.random.IntN(len(archive.Packages)), version)
		path := archive.FormatPath(file)
		if err = m.callMethod(ctx, peer.GetMethod, peer.GetRequest{Paths: []string{path}}); err == nil {
			m.recordEvent(startTime, checker.Event{Kind: checker.KindGet, Path: path, ArchiveVersion: file.Generation})
		}
	}
	return err
}

// upgradeContinuously uses the peer until ctx is canceled. Any request may fail during faults.
func (m *machine) upgradeContinuously(ctx context.Context) error {
	for testbed.SleepUntil(ctx, time.Now().Add(drawDuration(m.random, maxUpgradePause))) == nil {
		// Some users interrupt apt early, which cancels downloads at any stage.
		attemptContext, cancel := context.WithTimeout(ctx, drawDuration(m.random, maxAttemptDuration))
		_, _ = m.user.RecordState(attemptContext, checker.KindStatus)
		previousVersion := m.user.Generation
		if err := m.user.Upgrade(attemptContext, 0); err != nil {
			m.run.logger.Info("upgrade failed", "node", m.node().Name, "error", err)
		} else if m.user.Generation > previousVersion {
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
			m.recordEvent(startTime, checker.Event{
				Kind: checker.KindStoredFile, Path: filepath.Base(path), Content: content,
			})
		}
	}
	return nil
}

// auditOfflineRefresh requires that the peer, which has no network, refuses InRelease.
func (m *machine) auditOfflineRefresh(ctx context.Context) error {
	if m.runsPreviousRelease {
		return nil // That release did not promise P6.
	}
	startTime := time.Now()
	_, err := m.fetchPath(ctx, workload.InReleasePath)
	if err == nil {
		m.recordEvent(startTime, checker.Event{Kind: checker.KindOfflineRelease})
	}
	if testbed.IsPeerBehind(err) {
		return nil
	}
	return err
}

// auditDurability crashes the peer, which has no network, and reads every package that it listed as complete.
func (m *machine) auditDurability(ctx context.Context) error {
	files, err := m.user.RecordState(ctx, checker.KindStatus)
	if err = errors.Join(err, m.killProcess()); err == nil && m.disk != nil {
		err = m.disk.Reboot(nil)
	}
	if err := errors.Join(err, m.startProcess(ctx)); err != nil {
		return err
	}
	for _, file := range files {
		if startTime := time.Now(); file.Complete && filepath.Ext(file.Path) == ".deb" {
			if _, err := m.fetchPath(ctx, file.Path); err != nil {
				m.recordEvent(startTime, checker.Event{
					Kind: checker.KindOfflineMiss, Path: file.Path, Content: file.Content,
				})
				return err
			}
		}
	}
	_, err = m.user.RecordState(ctx, checker.KindStatus)
	return err
}
