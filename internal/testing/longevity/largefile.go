package longevity

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const linkQueueDelay = 100 * time.Millisecond

// MeasureLargeFile downloads one file from the origin, from a mirror and from a peer, each
// time as the only source. A client that never retries verifies every byte. A zero linkRate is unlimited.
func MeasureLargeFile(ctx context.Context, config Config, size int64, linkRate workload.Rate) (Measurements, error) {
	if size < 1 {
		return nil, fmt.Errorf("size %d must be positive", size)
	}
	archive, result := workload.NewArchive(workload.NewArchiveConfig(config.Seed, 1, size)), Measurements{}
	archive.Packages[0].Size = size
	return result, config.runSwarm(ctx, archive, testbed.Config{MirrorCount: 1}, func(s *swarm) error {
		if _, err := s.publishGeneration(ctx, 1); err != nil {
			return err
		}
		for _, source := range []string{"origin", "mirror", "peer"} {
			peer, err := s.startPeer(ctx)
			if err == nil && linkRate > 0 {
				err = peer.Host.Shape(linkRate, linkRate, linkQueueDelay)
			}
			if err != nil {
				return err
			}
			startTime := time.Now()
			if err := peer.NewClient(archive).Download(ctx, []workload.File{archive.FileAt(0, 1)}, nil); err != nil {
				return peer.AttachLog(fmt.Errorf("download from the %s: %w", source, err))
			}
			result["from_"+source+"_seconds"] = time.Since(startTime).Seconds()
			config.Logger.Info("downloaded", "source", source, "duration", time.Since(startTime))
			switch err = result.addPeakMemory(peer, s.Trackers[0]); source {
			case "origin":
				err = errors.Join(err, result.addPeakMemory(s.Origin), s.Origin.Stop(), peer.Stop(), s.SyncMirrors(ctx))
			case "mirror":
				s.Mirrors[0].Stop()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
