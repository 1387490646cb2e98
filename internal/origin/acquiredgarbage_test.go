package origin

import (
	"crypto/sha256"
	"net/http"
	"strconv"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestExpiredFileIsCollectedAfterItsLastResponse(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	// The file exceeds the socket buffers, so its response stays open.
	const size = 64 << 20
	runScript(t, s.archiveDirectory, "truncate -s "+strconv.Itoa(size)+" large")
	s.publishDirectory(s.archiveDirectory)
	objectPath := index.FormatObjectPath(sha256.Sum256(make([]byte, size)))
	sendRequest := func(method, path string) *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+s.config.Listen+"/"+path, nil)
		testcheck.RequireNoError(t, err)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		testcheck.RequireNoError(t, err)
		return response
	}
	isAbsent := func(path string) bool {
		response := sendRequest(http.MethodHead, path)
		defer response.Body.Close()
		return response.StatusCode == http.StatusNotFound
	}
	unread := sendRequest(http.MethodGet, objectPath)
	for seed := range 4 {
		s.publishFiles(map[string]string{"small": strconv.Itoa(seed)})
	}
	testcheck.WaitUntil(t, "the path has expired", func() bool { return isAbsent("large") })
	// The dry run waits for the running collection, and requests no other.
	_, err := s.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory, DryRun: true})
	testcheck.RequireNoError(t, err)
	unread.Body.Close()
	testcheck.WaitUntil(t, "the file is collected", func() bool { return isAbsent(objectPath) })
}
