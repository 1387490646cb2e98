package origin

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/garbage"
	"pkgswarm/internal/testing/testcheck"
)

func TestInitWritesPrivateKeysAndNeverReplacesThem(t *testing.T) {
	config := InitConfig{
		StateDirectory: filepath.Join(t.TempDir(), "new"), Name: "test", OriginURL: "not a URL",
		Trackers: []string{"127.0.0.1:1"},
	}
	_, err := Init(config)
	requireErrorText(t, err, "not a URL")
	config.OriginURL = "http://127.0.0.1:2"
	_, err = Init(config)
	testcheck.RequireNoError(t, err)
	for _, name := range []string{RootKeyFileName, SigningKeyFileName, "trackers/0.key"} {
		if info, err := os.Stat(filepath.Join(config.StateDirectory, name)); err != nil || info.Mode() != 0o600 {
			t.Errorf("%s: expected mode 0600, actual %v with error %v", name, info, err)
		}
	}
	_, err = Init(config)
	requireErrorText(t, err, "already holds a swarm")
}

func TestPieceNumbersFollowContent(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	offsets := map[string]index.BlobKey{"x": 0, "y": 3, "z": 6}
	var firstKey index.BlobKey
	var generationOffset uint64
	for stepIndex, step := range []struct {
		seeds                                  map[string]string
		generation, addedPieces, retiredPieces uint64
	}{
		{map[string]string{"a": "x", "b": "y", "copy": "x"}, 1, 6, 0},
		{map[string]string{"a": "x", "b": "y", "copy": "x"}, 1, 0, 0},
		{map[string]string{"renamed": "x", "b": "y"}, 2, 0, 0},
		{map[string]string{"renamed": "x", "b": "z"}, 3, 3, 3},
		{map[string]string{"renamed": "x", "b": "y"}, 4, 0, 3},
	} {
		actual := s.publishFiles(step.seeds)
		if stepIndex == 0 {
			firstKey = index.BlobKey(actual.NextPieceNumber - actual.AddedPieceCount)
			generationOffset = actual.Generation - 1
		}
		if actual.Generation != generationOffset+step.generation || actual.AddedPieceCount != step.addedPieces ||
			actual.RetiredPieceCount != step.retiredPieces {
			t.Fatalf("step %d: expected %+v, actual %+v", stepIndex, step, actual)
		}
		entries := s.readExportedEntries()
		for name, seed := range step.seeds {
			expectedKey := firstKey + offsets[seed]
			if entries[name].Key != expectedKey || !s.isServing(name, seed) || len(entries) != len(step.seeds) {
				t.Errorf("step %d, path %s: expected key %d and its content, actual entries %v",
					stepIndex, name, expectedKey, entries)
			}
		}
	}
}

func TestRewriteWithSameSizeAndModTimeIsPublishedAfterRestart(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	runScript(t, s.archiveDirectory, "touch empty; printf 1 >file; touch -d @1000 file")
	s.publishDirectory(s.archiveDirectory)
	for _, expected := range []string{"2", "3"} {
		previous := s.readExportedEntries()["file"]
		runScript(t, s.archiveDirectory, "printf "+expected+" >file; touch -d @1000 file")
		s.publishDirectory(s.archiveDirectory)
		_, actual := s.fetchPath("file")
		if string(actual) != expected || s.readExportedEntries()["file"].ModTime.Equal(previous.ModTime) {
			t.Errorf("expected content %q with a new ModTime, actual content %q", expected, actual)
		}
		s.stop()
		s.startOrigin()
	}
	if statusCode, body := s.fetchPath("empty"); statusCode != http.StatusOK || len(body) != 0 {
		t.Errorf("empty file: expected status 200 without a body, actual %d with %q", statusCode, body)
	}
}

func TestDryRunAndRefusalsPublishNothing(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	for directory, cause := range map[string]string{
		s.archiveDirectory: "no files", s.archiveDirectory + "/missing": "no such file", "relative": "absolute",
		s.config.StateDirectory: "private keys", filepath.Dir(s.config.StateDirectory): "private keys",
	} {
		_, err := s.requestPublish(PublishRequest{ArchiveDirectory: directory})
		requireErrorText(t, err, directory, cause)
	}
	runScript(t, s.archiveDirectory, "head -c 50000 /dev/urandom >file")
	planned, err := s.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory, DryRun: true})
	testcheck.RequireNoError(t, err)
	runScript(t, s.archiveDirectory, "test ! -e "+index.MetadataDirectory)
	s.waitForStatus("nothing is stored", func(status Status) bool {
		return status.Generation == 0 && status.StoreBytes == 0
	})
	actual := s.publishDirectory(s.archiveDirectory)
	if actual.Generation == 0 || actual.Unchanged || actual.ChangeSummary != planned.ChangeSummary {
		t.Errorf("expected a new generation with changes %+v, actual %+v", planned.ChangeSummary, actual)
	}
}

func TestConcurrentPublishesOnTwoOriginsNeverShareNumbers(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	second := s.copyOrigin("swarm.toml signing.key state")
	second.startOrigin()
	requireErrorText(t, Run(t.Context(), s.config), "in use")
	results := make([]PublishResult, 12)
	var publishes sync.WaitGroup
	for resultIndex := range results {
		directory, publisher := t.TempDir(), []*testOrigin{s.testOrigin, second}[resultIndex%2]
		runScript(t, directory, "head -c 50000 /dev/urandom >file")
		publishes.Go(func() {
			var err error
			results[resultIndex], err = publisher.requestPublish(PublishRequest{ArchiveDirectory: directory})
			if err != nil {
				t.Error(err)
			}
		})
	}
	publishes.Wait()
	for leftIndex, left := range results {
		for _, right := range results[:leftIndex] {
			if left.Generation == right.Generation || max(left.NextPieceNumber, right.NextPieceNumber)-
				min(left.NextPieceNumber, right.NextPieceNumber) < left.AddedPieceCount {
				t.Errorf("expected disjoint numbers, actual %+v and %+v", left, right)
			}
		}
	}
}

func TestStoreAndMetadataStopGrowingOnceRetentionIsFull(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	var objectCounts []int
	for generation := 1; generation <= 12; generation++ {
		s.publishFiles(map[string]string{"file" + strconv.Itoa(generation): strconv.Itoa(generation)})
		objects, _ := filepath.Glob(filepath.Join(s.archiveDirectory, index.MetadataDirectory, "objects/*/*"))
		objectCounts = append(objectCounts, len(objects))
	}
	if objectCounts[11] > objectCounts[garbage.MaxSupersededHeadCount+1] {
		t.Errorf("expected a constant number of exported objects, actual %v", objectCounts)
	}
	// Generation 9 retired file8, and the retention is 3 generations.
	for generation := 1; generation <= 12; generation++ {
		seed, isRetained := strconv.Itoa(generation), generation > 8
		testcheck.WaitUntil(t, fmt.Sprintf("the presence of file%s is %t", seed, isRetained), func() bool {
			return s.isServing("file"+seed, seed) == isRetained &&
				s.isServing(index.FormatObjectPath(sha256.Sum256(generateContent(seed))), seed) == isRetained
		})
	}
}

func TestUnchangedPublishRepairsMetadata(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"a": "x"})
	runScript(t, s.archiveDirectory, "cp -a .pkgswarm "+s.mirrorDirectory)
	for _, damage := range []string{
		"rm -r .pkgswarm", ": >.pkgswarm/state", "for f in .pkgswarm/objects/*/*; do printf damage 1<>$f; done",
		"touch .pkgswarm/objects/unused", "for f in .pkgswarm/state .pkgswarm/objects/*/*; do mv $f $f.tmp; done",
	} {
		runScript(t, s.archiveDirectory, damage)
		if result := s.publishDirectory(s.archiveDirectory); !result.Unchanged {
			t.Errorf("damage %q: expected an unchanged archive, actual %+v", damage, result)
		}
		runScript(t, s.archiveDirectory, "diff -r .pkgswarm "+s.mirrorDirectory+"/.pkgswarm")
	}
}

func TestHTTPServesRangesAndPieceHashesButNothingElse(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"a+1%3a~.deb": "x"})
	runScript(t, s.archiveDirectory, "rm a*")
	statusCode, body := s.fetchPath("./a%2b1%253a%7e.deb", "Range", "bytes=16000-17000")
	if statusCode != http.StatusPartialContent || !bytes.Equal(body, generateContent("x")[16000:17001]) {
		t.Errorf("expected status 206 with the range, actual %d with %d bytes", statusCode, len(body))
	}
	pieceRoot := s.readExportedEntries()["a+1%3a~.deb"].PieceRoot
	if _, body := s.fetchPath(index.FormatObjectPath(pieceRoot)); sha256.Sum256(body) != pieceRoot {
		t.Errorf("expected the piece hash list %s, actual %x", pieceRoot, body)
	}
	for _, path := range []string{
		"", "signing.key", "../signing.key", ".pkgswarm/objects/%2e%2e/%2e%2e/signing.key",
		index.FormatObjectPath(index.Hash{}),
	} {
		if statusCode, _ := s.fetchPath(path); statusCode != http.StatusNotFound {
			t.Errorf("path %q: expected status 404, actual %d", path, statusCode)
		}
	}
}

func TestHTTPRefusesTransfersAboveTheLimitButServesTheState(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.stop()
	s.config.MaxTransfers = 1
	s.startOrigin()
	runScript(t, s.archiveDirectory, "truncate -s 32M large; touch small")
	s.publishDirectory(s.archiveDirectory)
	stalled, err := new(net.Dialer).DialContext(t.Context(), "tcp", s.config.Listen)
	testcheck.RequireNoError(t, err)
	defer stalled.Close()
	fmt.Fprint(stalled, "GET /large HTTP/1.1\r\nHost: origin\r\n\r\n")
	_, err = stalled.Read(make([]byte, 1))
	testcheck.RequireNoError(t, err)
	for path, expected := range map[string]int{"small": http.StatusServiceUnavailable, index.StatePath: http.StatusOK} {
		if actual, _ := s.fetchPath(path); actual != expected {
			t.Errorf("path %s: expected status %d, actual %d", path, expected, actual)
		}
	}
	stalled.Close()
	testcheck.WaitUntil(t, "transfers are admitted again", func() bool {
		statusCode, _ := s.fetchPath("small")
		return statusCode == http.StatusOK
	})
}
