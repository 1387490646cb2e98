package testbed

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/workload"
)

// ErrStaleRefresh reports an InRelease whose generation is below the required one.
var ErrStaleRefresh = errors.New("InRelease has an earlier generation")

// EventFunc receives an observation that began at startTime and ends now.
type EventFunc func(startTime time.Time, event checker.Event)

// Machine is the user of one peer. It verifies every byte that it receives, and is not safe for concurrent use.
type Machine struct {
	*Node
	Client *Client
	// AptRoot, unless it is nil, replaces Client with real apt.
	AptRoot *AptRoot
	// Installed holds the package indexes that [Machine.Upgrade] keeps current.
	Installed []int
	// Generation is the archive generation of the last finished upgrade.
	Generation int
	// OnEvent may be nil.
	OnEvent EventFunc
}

// NewMachine returns a machine that has not yet downloaded the installed packages.
func (n *Node) NewMachine(archive *workload.Archive, installed []int) *Machine {
	return &Machine{Node: n, Client: n.NewClient(archive), Installed: installed}
}

// IsPeerBehind reports whether err means that the peer does not serve the required generation yet.
func IsPeerBehind(err error) bool {
	return errors.Is(err, ErrStaleRefresh) || errors.Is(err, StatusError{http.StatusServiceUnavailable})
}

// RecordEvent passes event to OnEvent with the peer's name.
func (m *Machine) RecordEvent(startTime time.Time, event checker.Event) {
	if m.OnEvent != nil {
		event.Node = m.Name
		m.OnEvent(startTime, event)
	}
}

func (m *Machine) recordWrongContent(startTime time.Time, err error) {
	if errors.Is(err, ErrWrongContent) {
		m.RecordEvent(startTime, checker.Event{Kind: checker.KindWrongBytes, Error: err.Error()})
	}
}

// Refresh is "apt-get update". It returns the archive generation of the indexes,
// and an error wrapping [ErrStaleRefresh] if that is below minGeneration.
func (m *Machine) Refresh(ctx context.Context, minGeneration int) (generation int, err error) {
	startTime := time.Now()
	if m.AptRoot == nil {
		generation, err = m.Client.refresh(ctx, func(path string, content checker.Content) {
			m.RecordEvent(startTime, checker.Event{Kind: checker.KindResponse, Path: path, Content: content})
		})
	} else if generation, err = m.AptRoot.Refresh(ctx, m.Client.Archive); err == nil {
		event := checker.Event{Kind: checker.KindResponse, Path: workload.InReleasePath, ArchiveVersion: generation}
		m.RecordEvent(startTime, event)
	}
	m.recordWrongContent(startTime, err)
	if err == nil && generation < minGeneration {
		err = fmt.Errorf("%w: expected at least %d, actual %d", ErrStaleRefresh, minGeneration, generation)
	}
	return generation, err
}

// Download is "apt-get --download-only upgrade" of files. It calls onFile, which may be nil, after each verified file.
func (m *Machine) Download(ctx context.Context, files []workload.File, onFile func(workload.File)) (err error) {
	startTime, archive := time.Now(), m.Client.Archive
	recordFile := func(file workload.File) {
		event := checker.Event{
			Kind: checker.KindResponse, Path: archive.FormatPath(file), ArchiveVersion: file.Generation,
		}
		m.RecordEvent(startTime, event)
		if onFile != nil {
			onFile(file)
		}
	}
	if m.AptRoot == nil {
		err = m.Client.Download(ctx, files, recordFile)
	} else if err = m.AptRoot.Download(ctx, archive, files); err == nil {
		for _, file := range files {
			recordFile(file)
		}
	}
	m.recordWrongContent(startTime, err)
	return err
}

// Upgrade refreshes the indexes to at least minGeneration, and downloads the installed packages that have changed.
func (m *Machine) Upgrade(ctx context.Context, minGeneration int) error {
	generation, err := m.Refresh(ctx, minGeneration)
	if err != nil || generation <= m.Generation {
		return err
	}
	if err := m.Download(ctx, m.Client.Archive.ListChangedFiles(m.Installed, m.Generation, generation),
		nil); err != nil {
		return err
	}
	m.Generation = generation
	return nil
}

// UpgradeWithRetries repeats [Machine.Upgrade] for up to timeout, and passes each failure to onFailure.
// It does not repeat after [ErrWrongContent].
func (m *Machine) UpgradeWithRetries(
	ctx context.Context, minGeneration int, timeout time.Duration, onFailure func(error),
) error {
	startTime := time.Now()
	retryContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := WaitUntil(retryContext, timeout, func(ctx context.Context) error {
		err := m.Upgrade(ctx, minGeneration)
		if err != nil {
			onFailure(err)
		}
		if errors.Is(err, ErrWrongContent) {
			cancel(err)
		}
		return err
	})
	if err != nil && retryContext.Err() == nil {
		m.RecordEvent(startTime, checker.Event{Kind: checker.KindUnfinishedUpgrade, Error: err.Error()})
	}
	return err
}

// SetHold is "pkgswarm hold" or "unhold". It uses the control socket, because a process for each peer loads the host.
func (m *Machine) SetHold(ctx context.Context, isOnHold bool) error {
	_, err := control.Call[control.Empty](ctx, m.StateDirectory, "hold", map[string]bool{"on_hold": isOnHold}, nil)
	return err
}

// RecordStatus records the daemon's generation as an event of statusKind.
func (m *Machine) RecordStatus(ctx context.Context, statusKind checker.Kind) error {
	startTime := time.Now()
	status, err := control.Call[Status](ctx, m.StateDirectory, control.StatusMethod, control.Empty{}, nil)
	if err == nil {
		m.RecordEvent(startTime, checker.Event{Kind: statusKind, Generation: status.Generation})
	}
	return err
}

// RecordState calls [Machine.RecordStatus], and then records and returns the peer's listing.
func (m *Machine) RecordState(ctx context.Context, statusKind checker.Kind) (files []checker.ListedFile, err error) {
	if err := m.RecordStatus(ctx, statusKind); err != nil {
		return nil, err
	}
	startTime := time.Now()
	if err := control.CallStream(ctx, m.StateDirectory, "list", control.Empty{}, func(file checker.ListedFile) error {
		files = append(files, file)
		return nil
	}); err != nil {
		return nil, err
	}
	m.RecordEvent(startTime, checker.Event{Kind: checker.KindList, Files: files})
	return files, nil
}
