package origin

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestHeadIsSignedOnlyOnceTheClockHasPassedItsNumbers(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.stop()
	// At this age the clock passes about 460 piece numbers per second.
	s.swarm.Roster.Sequence = index.ComputeCreationSequence(time.Now().AddDate(-40, 0, 0))
	encoded, err := s.swarm.Encode()
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(s.config.StateDirectory, SwarmFileName), encoded, 0o600))
	s.startOrigin()
	s.waitForStatus("the origin has synchronized", func(status Status) bool { return status.Synchronized })
	runScript(t, s.archiveDirectory, "truncate -s 30M large")
	clock := s.swarm.NewNumberClock(0)
	before := clock.ComputeNumbers(time.Now())
	result := s.publishDirectory(s.archiveDirectory)
	after := clock.ComputeNumbers(time.Now())
	firstPieceNumber := result.NextPieceNumber - result.AddedPieceCount
	if firstPieceNumber < before.PieceNumber || result.NextPieceNumber > after.PieceNumber {
		t.Errorf("expected piece numbers from %d to %d, actual %+v", before.PieceNumber, after.PieceNumber, result)
	}
}
