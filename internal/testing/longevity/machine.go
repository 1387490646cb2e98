package longevity

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	upgradeTimeout = 2 * time.Minute
	// A restarting peer is killed in one of restartDivisor rounds, and loses its disk in one of diskLossDivisor restarts.
	restartDivisor, diskLossDivisor = 20, 4
	// maxLag is the limit on the generations that a lagging peer skips. It exceeds every retention.
	maxLag = 80
)

// behavior is how a machine's peer runs between upgrades.
type behavior int

const (
	// stable peers run without interruption.
	stable behavior = iota
	// restarting peers are killed at random.
	restarting
	// lagging peers are offline or on hold.
	lagging
	behaviorCount
)

// contentTable holds the scanned archive of each generation. It is safe for concurrent use.
type contentTable struct{ archives sync.Map }

func (t *contentTable) addArchive(generation int, archive checker.Archive) {
	t.archives.Store(generation, archive)
}

func (t *contentTable) getContent(generation int, path string) checker.Content {
	stored, _ := t.archives.Load(generation)
	archive, _ := stored.(checker.Archive)
	return archive[path]
}

// machine is a peer with its apt client.
type machine struct {
	soak      *soak
	behavior  behavior
	peer      *testbed.Node
	client    *testbed.Client
	random    *rand.Rand
	installed []int
	// generation is that of the last upgrade, and nextGeneration the earliest for the next.
	generation, nextGeneration int
	isOnHold                   bool
}

func (s *soak) addMachines() error {
	for machineIndex := range s.PeerCount {
		peer, err := s.AddPeer()
		if err != nil {
			return err
		}
		s.machines = append(s.machines, &machine{
			soak: s, behavior: behavior(machineIndex) % behaviorCount, peer: peer, client: peer.NewClient(s.archive),
			random: workload.NewRandom(s.config.Seed, "soak", machineIndex), installed: s.archive.GenerateInstalled(machineIndex),
		})
	}
	return nil
}

// runRound upgrades to at least generation, if the machine is due, and then applies its behavior.
func (m *machine) runRound(ctx context.Context, generation int) error {
	if generation < m.nextGeneration {
		return nil
	}
	err := m.upgradePackages(ctx, generation)
	switch {
	case err != nil:
	case m.behavior == restarting && m.random.IntN(restartDivisor) == 0:
		if m.peer.Kill(); m.random.IntN(diskLossDivisor) == 0 {
			m.soak.recordEvent(time.Now(), m.peer, checker.Event{Kind: checker.KindDiskReplacement})
			m.generation, err = 0, os.RemoveAll(m.peer.StateDirectory)
		}
	case m.behavior == lagging:
		m.nextGeneration, m.isOnHold = generation+1+m.random.IntN(maxLag), m.random.IntN(2) == 0
		if m.isOnHold {
			_, err = m.peer.RunCommand(ctx, "hold")
		} else {
			err = m.peer.Stop()
		}
	}
	return err
}

// upgradePackages brings the peer online and downloads the installed packages that have changed.
func (m *machine) upgradePackages(ctx context.Context, minGeneration int) (err error) {
	isReturning := m.isOnHold || m.peer.Process() == nil
	if m.isOnHold {
		_, err = m.peer.RunCommand(ctx, "unhold")
	} else if isReturning {
		err = m.peer.Start(ctx)
	}
	if m.isOnHold = false; err != nil {
		return err
	}
	var failures []error
	err = testbed.WaitUntil(ctx, upgradeTimeout, func(ctx context.Context) error {
		err := m.attemptUpgrade(ctx, minGeneration)
		failures = append(failures, err)
		return err
	})
	if m.soak.upgradeCount.Add(1); failures[0] != nil {
		m.soak.retriedCount.Add(1)
		m.soak.config.Logger.Warn("upgrade was retried", "peer", m.peer.Name, "generation", minGeneration, "error", failures[0])
	}
	if allFailures := errors.Join(failures...); errors.Is(allFailures, testbed.ErrWrongContent) {
		err = allFailures
	}
	if err == nil && isReturning {
		err = m.recordState(ctx, checker.KindStatus)
	}
	if err != nil {
		return m.peer.AttachLog(err)
	}
	return nil
}

func (m *machine) attemptUpgrade(ctx context.Context, minGeneration int) error {
	startTime, archive := time.Now(), m.soak.archive
	// The client has verified that each response has the published content.
	recordResponse := func(generation int, path string) {
		m.soak.recordEvent(startTime, m.peer, checker.Event{Kind: checker.KindResponse, Path: path, Content: m.soak.contents.getContent(generation, path)})
	}
	generation, err := m.client.Refresh(ctx)
	if err != nil {
		return err
	}
	if recordResponse(generation, workload.InReleasePath); generation < minGeneration {
		return fmt.Errorf("expected at least generation %d, actual %d", minGeneration, generation)
	}
	err = m.client.Download(ctx, archive.ListChangedFiles(m.installed, m.generation, generation), func(file workload.File) {
		recordResponse(generation, archive.FormatPath(file))
	})
	if err == nil {
		m.generation = generation
	}
	return err
}

// recordState records a status and a listing. It fails if the peer has lost a live file that it delivered.
func (m *machine) recordState(ctx context.Context, statusKind checker.Kind) error {
	startTime, archive := time.Now(), m.soak.archive
	status, statusErr := m.peer.FetchStatus(ctx)
	files, listErr := testbed.RunJSONCommand[[]checker.ListedFile](ctx, m.peer, "list")
	if err := errors.Join(statusErr, listErr); err != nil {
		return err
	}
	m.soak.recordEvent(startTime, m.peer, checker.Event{Kind: statusKind, Generation: status.Generation})
	m.soak.recordEvent(startTime, m.peer, checker.Event{Kind: checker.KindList, Files: files})
	isDelivered := map[string]bool{}
	for _, file := range archive.ListChangedFiles(m.installed, 0, m.generation) {
		isDelivered[archive.FormatPath(file)] = true
	}
	for _, file := range files {
		if isDelivered[file.Path] && !file.Complete {
			return fmt.Errorf("%s was delivered and is live, but is no longer complete", file.Path)
		}
	}
	return nil
}
