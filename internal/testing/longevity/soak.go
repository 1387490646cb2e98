package longevity

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// BaselineGeneration is the generation with which later ones are compared. Every retention is full by then.
	BaselineGeneration = 300
	changedFraction    = 0.02
	soakPackageCount   = 300
	soakArchiveSize    = 10_000_000
	// Each generation replaces sparse filler files, which no peer installs, to use up piece numbers.
	fillerPieceCount = 500
	fillerSize       = fillerPieceCount * 16 << 10
	// maxConcurrentPublishes limits the publishes during one upgrade, so that its files stay within the retention.
	maxConcurrentPublishes = 4
	// sampleInterval is the number of generations between samples.
	sampleInterval = 50
	// A checkpoint reports the medians of one sample after each of its last checkpointWindow publishes.
	// That spans several cycles of a peer's garbage collection.
	checkpointWindow = 100
)

// SoakConfig describes a swarm that runs for many generations.
type SoakConfig struct {
	GenerationCount int
	// PeerCount peers are, in equal parts, stable, restarting and lagging.
	PeerCount int
	// PiecesPerGeneration is rounded up to a multiple of fillerPieceCount.
	PiecesPerGeneration int
	// RoundLength is the number of publishes during which the online peers upgrade once. It divides sampleInterval.
	RoundLength int
	// CheckHistory records every publish and response for the history checker.
	CheckHistory bool
	// EnterNextEpoch adds BaselineGeneration generations with piece numbers above 10^12.
	EnterNextEpoch bool
}

// Sample holds the measurements after one publish.
type Sample struct {
	PublishCount    int          `json:"publish_count"`
	NextPieceNumber uint64       `json:"next_piece_number"`
	Values          Measurements `json:"values"`
	// Ratios relates the values of a checkpoint to those of the first.
	Ratios Measurements `json:"ratios,omitempty"`
}

// SoakReport is the result of [RunSoak].
type SoakReport struct {
	Samples     []Sample `json:"-"`
	Checkpoints []Sample `json:"checkpoints"`
	// CatchUps holds the costs of the peers that were stopped for each of measuredLags.
	CatchUps            Measurements        `json:"catch_ups"`
	UpgradeCount        int64               `json:"upgrade_count"`
	RetriedUpgradeCount int64               `json:"retried_upgrade_count"`
	EventCount          int                 `json:"event_count"`
	Violations          []checker.Violation `json:"violations"`
}

type soak struct {
	*swarm
	SoakConfig
	config       Config
	recorder     *checker.Recorder
	machines     []*machine
	report       SoakReport
	stoppedPeers []stoppedPeer
	// windowSamples holds the samples for the next checkpoint.
	windowSamples []Measurements
	// published is the last acknowledgement.
	published                  testbed.PublishResult
	upgradeCount, retriedCount atomic.Int64
}

// RunSoak publishes generations as fast as the peers upgrade, and samples the resources of every role.
func RunSoak(ctx context.Context, config Config, soakConfig SoakConfig) (SoakReport, error) {
	s := &soak{SoakConfig: soakConfig, config: config, recorder: checker.NewRecorder("soak")}
	if s.GenerationCount < BaselineGeneration || s.GenerationCount%sampleInterval != 0 ||
		s.PeerCount < int(behaviorCount) {
		return s.report, fmt.Errorf(
			"generation count %d must be a multiple of %d and at least %d, and peer count %d at least %d",
			s.GenerationCount,
			sampleInterval,
			BaselineGeneration,
			s.PeerCount,
			behaviorCount,
		)
	}
	archive, publishCount := workload.NewArchive(
		workload.NewArchiveConfig(config.Seed, soakPackageCount, soakArchiveSize),
	), s.GenerationCount
	if s.EnterNextEpoch {
		publishCount += BaselineGeneration
	}
	for archive.GenerationCount() < publishCount {
		archive.AddGeneration(changedFraction)
	}
	err := config.runSwarm(ctx, archive, testbed.Config{TrackerCount: 3}, func(started *swarm) error {
		s.swarm = started
		if s.CheckHistory {
			s.publisher.OnEvent, s.publisher.OnArchive = s.recorder.RecordEvent, s.recorder.RecordArchive
		}
		err := errors.Join(s.addMachines(), os.MkdirAll(s.ArchiveDirectory, 0o755), s.writeFiller(permanentPath, 0))
		for generation := s.RoundLength; err == nil && generation <= publishCount; generation += s.RoundLength {
			if err = s.runRound(ctx, generation); err == nil && generation%sampleInterval == 0 {
				err = s.takeSample(ctx, generation)
			}
			if err == nil && generation == s.GenerationCount && s.EnterNextEpoch {
				err = s.rotateKey(ctx)
			}
		}
		if err != nil {
			return err
		}
		return s.checkHistory(ctx)
	})
	s.report.UpgradeCount, s.report.RetriedUpgradeCount = s.upgradeCount.Load(), s.retriedCount.Load()
	return s.report, err
}

// runRound publishes the generations up to lastGeneration while the machines upgrade.
func (s *soak) runRound(ctx context.Context, lastGeneration int) error {
	firstGeneration := lastGeneration - s.RoundLength + 1
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for generation := firstGeneration; generation <= lastGeneration; generation++ {
			if err := s.publishWithFillers(ctx, generation); err != nil {
				return err
			}
			if err := s.prepareCheckpoint(ctx, generation); err != nil {
				return err
			}
			if generation == max(firstGeneration, lastGeneration-maxConcurrentPublishes) {
				for _, machine := range s.machines {
					group.Go(func() error { return machine.runRound(ctx, generation) })
				}
			}
		}
		return nil
	})
	return group.Wait()
}

func (s *soak) publishWithFillers(ctx context.Context, generation int) (err error) {
	for fillerIndex := 0; fillerIndex*fillerPieceCount < s.PiecesPerGeneration; fillerIndex++ {
		if err := s.writeFiller(fmt.Sprint("filler-", fillerIndex), generation); err != nil {
			return err
		}
	}
	s.published, _, err = s.publisher.PublishGeneration(ctx, generation)
	return err
}

// writeFiller replaces a sparse file with one whose content is unique to name and generation.
func (s *soak) writeFiller(name string, generation int) error {
	path := filepath.Join(s.ArchiveDirectory, name)
	return errors.Join(
		os.RemoveAll(path),
		os.WriteFile(path, fmt.Appendln(nil, generation, name), 0o644),
		os.Truncate(path, fillerSize),
	)
}

func (s *soak) rotateKey(ctx context.Context) error {
	stopErr := s.Origin.Stop()
	_, err := s.Origin.RunCommand(
		ctx,
		"rotate-key",
		"--stolen",
		"--root-key",
		filepath.Join(filepath.Dir(s.SwarmPath), "root.key"),
	)
	return errors.Join(stopErr, err, s.Origin.Start(ctx))
}

// checkHistory brings every machine to the last generation, and checks all recorded events.
func (s *soak) checkHistory(ctx context.Context) error {
	err := parallel.ForEachLimited(
		ctx,
		parallel.Unlimited,
		s.machines,
		func(ctx context.Context, _ int, machine *machine) error {
			return errors.Join(
				machine.upgradePackages(ctx, s.archive.GenerationCount()),
				machine.recordState(ctx, checker.KindFinalStatus),
			)
		},
	)
	history := s.recorder.History()
	s.report.EventCount, s.report.Violations = len(history.Events), checker.Check(history)
	if violations := s.report.Violations; len(violations) > 0 {
		err = errors.Join(err, fmt.Errorf("the history has %d violations, first: %s", len(violations), violations[0]))
	}
	return err
}
