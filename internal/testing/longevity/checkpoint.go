package longevity

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"pkgswarm/internal/testing/testbed"
)

func (s *soak) listCheckpointGenerations() []int {
	return []int{BaselineGeneration, s.GenerationCount, s.archive.GenerationCount()}
}

// measureRoles measures the origin, the trackers and the peers that never restart.
func (s *soak) measureRoles(ctx context.Context) (Measurements, error) {
	nodesByRole := map[string][]*testbed.Node{"origin": {s.Origin}, "tracker": s.Trackers}
	for _, machine := range s.machines {
		if machine.behavior == stable {
			nodesByRole["peer"] = append(nodesByRole["peer"], machine.Node)
		}
	}
	values := Measurements{
		"peer_index_bytes": measureDiskUsage(filepath.Join(nodesByRole["peer"][0].StateDirectory, "catalog.db")),
	}
	for role, nodes := range nodesByRole {
		resources, err := measureResources(ctx, nodes...)
		if err != nil {
			return nil, err
		}
		values.addWithPrefix(role, resources)
	}
	return values, nil
}

// takeSample adds a point of the plot, and a checkpoint if one is due.
func (s *soak) takeSample(ctx context.Context, generation int) error {
	values, err := s.measureRoles(ctx)
	if err != nil {
		return err
	}
	sample := Sample{PublishCount: generation, NextPieceNumber: s.published.NextPieceNumber, Values: values}
	s.report.Samples = append(s.report.Samples, sample)
	s.config.Logger.Info("sample", "publish_count", generation, "values", sample.Values)
	if slices.Contains(s.listCheckpointGenerations(), generation) {
		err = s.addCheckpoint(ctx, sample)
	}
	if err == nil && generation == s.GenerationCount {
		err = s.addCatchUps(ctx)
	}
	return err
}

// prepareCheckpoint does, after the publish of generation, what a later checkpoint needs.
func (s *soak) prepareCheckpoint(ctx context.Context, generation int) error {
	if slices.Contains(measuredLags, s.GenerationCount-generation) {
		if err := s.addStoppedPeer(ctx, generation); err != nil {
			return err
		}
	}
	isInWindow := func(checkpoint int) bool {
		return generation <= checkpoint && generation > checkpoint-checkpointWindow
	}
	if !slices.ContainsFunc(s.listCheckpointGenerations(), isInWindow) {
		return nil
	}
	values, err := s.measureRoles(ctx)
	s.windowSamples = append(s.windowSamples, values)
	return err
}

// addCheckpoint reports the medians of windowSamples, and the costs of a new peer.
func (s *soak) addCheckpoint(ctx context.Context, checkpoint Sample) error {
	costs, err := s.probeNewPeers(ctx)
	if err != nil {
		return fmt.Errorf("new peer after %d publishes: %w", checkpoint.PublishCount, err)
	}
	checkpoint.Values, s.windowSamples = computeMedians(s.windowSamples), nil
	checkpoint.Values.addWithPrefix("new_peer", costs)
	if len(s.report.Checkpoints) > 0 {
		checkpoint.Ratios = checkpoint.Values.divideBy(s.report.Checkpoints[0].Values)
	}
	s.report.Checkpoints = append(s.report.Checkpoints, checkpoint)
	s.config.Logger.Info("checkpoint", "publish_count", checkpoint.PublishCount, "values", checkpoint.Values)
	return nil
}

func (s *soak) addCatchUps(ctx context.Context) error {
	s.report.CatchUps = Measurements{}
	for _, peer := range s.stoppedPeers {
		costs, err := s.measureCatchUp(ctx, peer)
		if err != nil {
			return fmt.Errorf("peer that is %d generations behind: %w", peer.lag, err)
		}
		s.report.CatchUps.addWithPrefix(fmt.Sprint("lag_", peer.lag), costs)
	}
	s.config.Logger.Info("catch-ups", "values", s.report.CatchUps)
	return nil
}
