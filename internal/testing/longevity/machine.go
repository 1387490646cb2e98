package longevity

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	upgradeTimeout = 2 * time.Minute
	// A restarting peer is killed in one of restartDivisor rounds, and loses its disk in one of diskLossDivisor
	// restarts.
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

// machine is a peer with its apt client.
type machine struct {
	*testbed.Machine
	soak     *soak
	behavior behavior
	random   *rand.Rand
	// nextGeneration is the earliest generation of the next upgrade.
	nextGeneration int
	isOnHold       bool
}

func (s *soak) addMachines() error {
	for machineIndex := range s.PeerCount {
		peer, err := s.AddPeer()
		if err != nil {
			return err
		}
		m := &machine{
			Machine: peer.NewMachine(s.archive, s.archive.GenerateInstalled(machineIndex)), soak: s,
			behavior: behavior(machineIndex) % behaviorCount,
			random:   workload.NewRandom(s.config.Seed, "soak", machineIndex),
		}
		if s.CheckHistory {
			m.OnEvent = s.recorder.RecordEvent
		}
		s.machines = append(s.machines, m)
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
		if m.Kill(); m.random.IntN(diskLossDivisor) == 0 {
			m.RecordEvent(time.Now(), checker.Event{Kind: checker.KindDiskReplacement})
			m.Generation, err = 0, os.RemoveAll(m.StateDirectory)
		}
	case m.behavior == lagging:
		m.nextGeneration, m.isOnHold = generation+1+m.random.IntN(maxLag), m.random.IntN(2) == 0
		if m.isOnHold {
			err = m.SetHold(ctx, true)
		} else {
			err = m.Stop()
		}
	}
	return err
}

// upgradePackages brings the peer online and downloads the installed packages that have changed.
func (m *machine) upgradePackages(ctx context.Context, minGeneration int) (err error) {
	isReturning := m.isOnHold || m.Process() == nil
	if m.isOnHold {
		err = m.SetHold(ctx, false)
	} else if isReturning {
		err = m.Start(ctx)
	}
	m.isOnHold = false
	if err != nil {
		return err
	}
	var firstFailure error
	err = m.UpgradeWithRetries(ctx, minGeneration, upgradeTimeout, func(err error) {
		firstFailure = cmp.Or(firstFailure, err)
	})
	m.soak.upgradeCount.Add(1)
	if firstFailure != nil {
		m.soak.retriedCount.Add(1)
		m.soak.config.Logger.Warn("upgrade was retried",
			"peer", m.Name, "generation", minGeneration, "error", firstFailure)
	}
	if err == nil && isReturning {
		err = m.recordState(ctx, checker.KindStatus)
	}
	if err != nil {
		return m.AttachLog(err)
	}
	return nil
}

// recordState records a status and a listing. It fails if the peer has lost a live file that it delivered.
func (m *machine) recordState(ctx context.Context, statusKind checker.Kind) error {
	archive := m.soak.archive
	files, err := m.RecordState(ctx, statusKind)
	if err != nil {
		return err
	}
	isDelivered := map[string]bool{}
	for _, file := range archive.ListChangedFiles(m.Installed, 0, m.Generation) {
		isDelivered[archive.FormatPath(file)] = true
	}
	for _, file := range files {
		if isDelivered[file.Path] && !file.Complete {
			return fmt.Errorf("%s was delivered and is live, but is no longer complete", file.Path)
		}
	}
	return nil
}
