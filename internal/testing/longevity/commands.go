package longevity

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// MeasureCommands measures the wall time of each command, and what a publish costs
// the origin and replicaCount exporting replicas. Values are maxima over the updates.
func MeasureCommands(
	ctx context.Context,
	config Config,
	size ArchiveSizeConfig,
	replicaCount int,
) (Measurements, error) {
	if size.PackageCount < 1 || size.UpdateCount < 1 || replicaCount < 1 {
		return nil, fmt.Errorf(
			"package count %d, update count %d and replica count %d must be positive",
			size.PackageCount,
			size.UpdateCount,
			replicaCount,
		)
	}
	archive, result := workload.NewArchive(
		workload.NewArchiveConfig(config.Seed, size.PackageCount, size.TotalSize),
	), Measurements{}
	for range size.UpdateCount {
		archive.AddGeneration(changedFraction)
	}
	return result, config.runSwarm(ctx, archive, testbed.Config{TrackerCount: 3}, func(s *swarm) error {
		publishDuration, err := s.publishGeneration(ctx, 1)
		result["publish_first_seconds"] = publishDuration.Seconds()
		if err == nil {
			err = result.addCommandDurations(ctx, s)
		}
		if err != nil {
			return err
		}
		config.Logger.Info("starting replicas", "values", result)
		return result.addReplicaCosts(ctx, s, replicaCount)
	})
}

func (m Measurements) addCommandDurations(ctx context.Context, s *swarm) error {
	peer, err := s.startPeer(ctx)
	if err == nil {
		err = peer.WaitForGeneration(ctx, s.ComputeGeneration(1))
	}
	if err != nil {
		return err
	}
	getArguments := []string{"get"}
	for _, file := range s.archive.ListChangedFiles(s.archive.GenerateInstalled(0), 0, 1) {
		getArguments = append(getArguments, s.archive.FormatPath(file))
	}
	m["get_file_count"] = float64(len(getArguments) - 1)
	for _, command := range []struct {
		name      string
		node      *testbed.Node
		arguments []string
	}{
		{"publish_unchanged", s.Origin, []string{"publish", s.ArchiveDirectory}},
		{"generations", s.Origin, []string{"generations"}},
		{"get", peer, getArguments},
		{"import", peer, []string{"import", s.ArchiveDirectory}},
		{"status", peer, []string{"status"}},
		{"list", peer, []string{"list"}},
		{"hold", peer, []string{"hold"}},
		{"unhold", peer, []string{"unhold"}},
		{"verify", peer, []string{"verify"}},
		{"clean", peer, []string{"clean"}},
	} {
		startTime := time.Now()
		if _, err := command.node.RunCommand(ctx, command.arguments...); err != nil {
			return err
		}
		m[command.name+"_seconds"] = time.Since(startTime).Seconds()
	}
	return peer.Stop()
}

func (m Measurements) addReplicaCosts(ctx context.Context, s *swarm, replicaCount int) (err error) {
	replicas := make([]*testbed.Node, replicaCount)
	for replicaIndex := range replicas {
		exportDirectory := filepath.Join(s.Config.Directory, fmt.Sprint("export-", replicaIndex))
		replicas[replicaIndex], err = s.AddPeer("--prefetch", "all", "--export-directory", exportDirectory)
		if err != nil {
			return err
		}
	}
	err = m.addReplication(ctx, "replica_join", s, replicas, 1, func() error {
		return testbed.StartNodes(ctx, replicas)
	})
	for generation := 2; err == nil && generation <= s.archive.GenerationCount(); generation++ {
		err = m.addReplication(ctx, "replica_update", s, replicas, generation, func() error {
			duration, err := s.publishGeneration(ctx, generation)
			m.raiseTo("publish_update_seconds", duration.Seconds())
			return err
		})
	}
	return err
}

// addReplication records the time from the return of start until every replica shows generation,
// and the bytes that leave the origin's interface as a multiple of the new packages and Packages.gz.
func (m Measurements) addReplication(
	ctx context.Context,
	name string,
	s *swarm,
	replicas []*testbed.Node,
	generation int,
	start func() error,
) error {
	before, err := s.Origin.Host.ReadCounters()
	if err := errors.Join(err, start()); err != nil {
		return err
	}
	startTime := time.Now()
	err = parallel.ForEachLimited(
		ctx,
		parallel.Unlimited,
		replicas,
		func(ctx context.Context, _ int, replica *testbed.Node) error {
			return testbed.WaitUntil(
				ctx,
				joinTimeout,
				func(ctx context.Context) error {
					return replica.WaitForGeneration(ctx, s.ComputeGeneration(generation))
				},
			)
		},
	)
	m.raiseTo(name+"_seconds", time.Since(startTime).Seconds())
	after, afterErr := s.Origin.Host.ReadCounters()
	compressedIndex, statErr := os.Stat(filepath.Join(s.ArchiveDirectory, workload.PackagesPath+".gz"))
	if err := errors.Join(err, afterErr, statErr); err != nil {
		return err
	}
	newBytes := compressedIndex.Size() + workload.SumSizes(
		s.archive.ListChangedFiles(s.archive.ListPackageIndexes(), generation-1, generation),
	)
	m.raiseTo(name+"_origin_copy_count", float64(after.SentBytes-before.SentBytes)/float64(newBytes))
	return nil
}
