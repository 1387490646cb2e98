package e2e

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"pkgswarm/internal/testing/testbed"
)

func TestPeerFetchesFromServersAfterAnInterruptedDownload(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	const laterPath = "pool/later_1_all.deb"
	tree := map[string]string{laterPath: "later"}
	var blockedPaths []string
	for fileIndex := range 20 {
		path := fmt.Sprintf("pool/blocked%d_1_all.deb", fileIndex)
		tree[path] = path
		blockedPaths = append(blockedPaths, path)
	}
	s.publishTree(tree)
	peer := s.startPeer()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	var blockedCount atomic.Int64
	interrupted, interrupt := context.WithCancel(s.ctx)
	defer interrupt()
	s.Mirrors[0].SetMiddleware(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if !strings.Contains(request.URL.Path, "blocked") {
			next.ServeHTTP(writer, request)
			return
		}
		if blockedCount.Add(1) == 16 {
			interrupt()
		}
		<-request.Context().Done()
	})
	// The command is interrupted, unless the origin delivers the files first.
	_, _ = peer.RunCommand(interrupted, append([]string{"get"}, blockedPaths...)...)
	s.runCommand(peer, "get", laterPath)
}
