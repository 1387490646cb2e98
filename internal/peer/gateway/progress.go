package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
)

// progressInterval is half of the interval at which apt updates its display.
const progressInterval = 250 * time.Millisecond

// RebuildProgress describes a package that has no bytes to send yet, because the peer rebuilds it from a delta.
type RebuildProgress struct {
	// DoneBytes is the finished share of the work, multiplied by the size of the published file.
	DoneBytes int64
	// StepCount grows while this rebuild or one before it advances.
	StepCount int
}

// startProgressReports sends an interim response to output whenever the rebuild of the file of request has advanced,
// if the client accepts those. It calls onStep whenever StepCount has grown. The caller must call stopReports before
// it writes the final response.
func (g *gateway) startProgressReports(
	ctx context.Context, output io.Writer, request *http.Request, onStep func(),
) (stopReports func()) {
	var contentHash index.Hash
	parsed := aptprotocol.ParseRequest(request.URL)
	if g.PollRebuild == nil || !isFromAptMethod(request) || !parsed.AcceptsProgress ||
		contentHash.UnmarshalText([]byte(parsed.SHA256)) != nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for previous := (RebuildProgress{}); notify.WaitForDelay(ctx, progressInterval); {
			current := g.PollRebuild(contentHash)
			if current.StepCount > previous.StepCount {
				previous.StepCount = current.StepCount
				onStep()
			}
			if current.DoneBytes > previous.DoneBytes {
				previous.DoneBytes = current.DoneBytes
				// The final response's header is in use, so this one bypasses net/http. If it fails, so does that.
				fmt.Fprintf(output, "HTTP/1.1 102 Processing\r\n%s: %d\r\n\r\n",
					aptprotocol.ProgressHeader, current.DoneBytes)
			}
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}
