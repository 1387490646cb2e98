package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/testing/testbed"
)

func TestSecondClientDoesNotWaitForALongDownloadList(t *testing.T) {
	// One file of the second client is larger than all of the first, so remaining_bytes shows its arrival.
	const firstCount, secondCount, secondSize = 250, 12, 12_000
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	tree := map[string]string{}
	addFiles := func(name string, fileCount, size int) (paths []string) {
		for fileIndex := range fileCount {
			path := fmt.Sprintf("pool/%s%d_1_all.deb", name, fileIndex)
			tree[path] = path + strings.Repeat(" ", size)
			paths = append(paths, path)
		}
		return paths
	}
	firstPaths, secondPaths := addFiles("first", firstCount, 0), addFiles("second", secondCount, secondSize)
	s.publishTree(tree)
	peer := s.startPeer()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.requireNoError(s.Origin.Stop())

	secondStarted, markSecondStarted := context.WithCancel(s.ctx)
	defer markSecondStarted()
	secondEnded, markSecondEnded := context.WithCancel(s.ctx)
	defer markSecondEnded()
	var overtakingCount atomic.Int64
	s.Mirrors[0].SetMiddleware(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		notify.WaitForDelay(secondStarted, time.Second)
		isOvertaking := secondStarted.Err() != nil && secondEnded.Err() == nil
		if isOvertaking && strings.Contains(request.URL.Path, "first") && overtakingCount.Add(1) > firstCount/2 {
			// A fair peer has requested the second client's files by now.
			<-secondEnded.Done()
		}
		next.ServeHTTP(writer, request)
	})
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	startClient := func(paths []string, minRemainingBytes int, onEnd func()) {
		clients.Go(func() {
			defer onEnd()
			if _, err := peer.RunCommand(s.ctx, append([]string{"get"}, paths...)...); err != nil {
				t.Error(err)
			}
		})
		s.waitUntil("the client's downloads start", func() bool {
			var status struct {
				RemainingBytes int `json:"remaining_bytes"`
			}
			s.requireNoError(json.Unmarshal([]byte(s.runCommand(peer, "status", "--json")), &status))
			return status.RemainingBytes >= minRemainingBytes || s.listFiles(peer)[paths[len(paths)-1]].Complete
		})
	}
	startClient(firstPaths, 1000, func() {})
	startClient(secondPaths, secondCount*secondSize, markSecondEnded)
	markSecondStarted()
	clients.Wait()
}
