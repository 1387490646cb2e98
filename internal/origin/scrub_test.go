package origin

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

// startSwarmWithBitRot publishes the file "a" with seed "x", and damages the origin's copy.
func startSwarmWithBitRot(t *testing.T) (s *testSwarm, isRepaired func() bool) {
	t.Parallel()
	s = startSwarm(t)
	s.publishFiles(map[string]string{"a": "x"})
	path := filepath.Join(s.config.StateDirectory, storeDirectoryName, "blobs",
		fmt.Sprintf("%x", sha256.Sum256(generateContent("x"))))
	runScript(t, s.config.StateDirectory, "printf damage 1<>"+path)
	return s, func() bool {
		content, _ := os.ReadFile(path)
		return bytes.Equal(content, generateContent("x"))
	}
}

func TestPublishOfStoredContentReplacesItsCorruptCopy(t *testing.T) {
	s, isRepaired := startSwarmWithBitRot(t)
	s.publishFiles(map[string]string{"renamed": "x"})
	if !isRepaired() || !s.isServing("renamed", "x") {
		t.Error("expected a valid stored copy at the acknowledgement")
	}
}

func TestVerifyingPublishReplacesTheCorruptCopyOfAnUnchangedFile(t *testing.T) {
	s, isRepaired := startSwarmWithBitRot(t)
	result, err := s.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory, Verify: true})
	testcheck.RequireNoError(t, err)
	if !result.Unchanged || !isRepaired() || !s.isServing("a", "x") {
		t.Errorf("expected an unchanged generation with a valid stored copy, actual %+v", result)
	}
}

func TestVerifyingPublishFindsTheCorruptCopyOfARetiredFile(t *testing.T) {
	s, _ := startSwarmWithBitRot(t)
	s.publishFiles(map[string]string{"b": "y"})
	_, err := s.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory, Verify: true})
	testcheck.RequireNoError(t, err)
	s.waitForStatus("the file is lost", func(status Status) bool { return status.Count == 1 })
}

func TestOverdueScrubRepairsAFileThatNobodyRequests(t *testing.T) {
	s, isRepaired := startSwarmWithBitRot(t)
	s.stop()
	runScript(t, s.config.StateDirectory, "touch -c -d '2 days ago' "+scrubTimeFileName)
	s.startOrigin()
	testcheck.WaitUntil(t, "the stored copy is valid", isRepaired)
}

func TestScrubTimeInTheFutureDoesNotDelayTheScrub(t *testing.T) {
	s, isRepaired := startSwarmWithBitRot(t)
	s.stop()
	runScript(t, s.config.StateDirectory, "touch -c -d '12 hours' "+scrubTimeFileName)
	s.startOrigin()
	testcheck.WaitUntil(t, "the stored copy is valid", isRepaired)
}
