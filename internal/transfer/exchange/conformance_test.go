package exchange

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/conformance"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/scheduler"
)

func (n *testNode) waitUntilIdle(t *testing.T) {
	t.Helper()
	testcheck.WaitUntil(t, "no download, slot, request or reservation", func() bool {
		stats := n.Stats()
		heldCount := stats.DownloadCount + stats.DownloadSlotCount + stats.ServerTransferCount + stats.ReservationCount
		return heldCount == 0 && stats.Resources == scheduler.Resources{} && len(stats.Stalls) == 0
	})
}

func TestEffectsKeepTheirContract(t *testing.T) {
	t.Parallel()
	conformance.RunSuite(t, func(t *testing.T, scenario conformance.Scenario, attach func(*scheduler.Scheduler)) {
		blobs := generateBlobs(scenario.FileCount, scenario.MeanFileSize)
		originURL := startServer(t, blobs, nil)
		var mirrorURLs []string
		var sessionURL string
		if scenario.HasMirror {
			mirrorURLs = []string{startServer(t, blobs, nil)}
		} else {
			sessionURL = startNode(t, true, "", blobs...).url
		}
		var peers []*testNode
		for range scenario.PeerCount {
			peer := startNode(t, false, sessionURL)
			peer.runOnLoop(func() { attach(peer.scheduler) })
			peer.config.Servers.SetServers(mirrorURLs, strings.Fields(originURL))
			peer.SetTrackerConnected(false)
			for _, other := range peers {
				peer.AddSession(peer.dialNode(t, other))
			}
			peers = append(peers, peer)
		}
		var fetches sync.WaitGroup
		for _, peer := range peers {
			for _, blob := range blobs {
				fetches.Go(func() {
					err := peer.fetchWithTimeout(t.Context(), index.Location{Blob: blob.Blob})
					if errors.Is(err, conformance.ErrInterrupted) {
						err = peer.fetchWithTimeout(t.Context(), index.Location{Blob: blob.Blob})
					}
					if err != nil {
						t.Error(err)
					}
				})
			}
		}
		fetches.Wait()
		for _, peer := range peers {
			peer.waitUntilIdle(t)
		}
	})
}
