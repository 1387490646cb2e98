package longevity

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
)

// permanentPath is a file that every generation has, so that a peer of any lag has a live file to keep.
const permanentPath = "permanent"

// measuredLags are the numbers of generations that stopped peers are behind at [SoakConfig.GenerationCount].
var measuredLags = []int{1, 28, 5000}

// stoppedPeer is a peer that has stored every package of an earlier generation.
type stoppedPeer struct {
	*testbed.Node
	lag   int
	files []checker.ListedFile
}

// addStoppedPeer starts a peer, downloads every package, and stops the peer.
func (s *soak) addStoppedPeer(ctx context.Context, generation int) error {
	peer, err := s.startPeer(ctx)
	if err != nil {
		return err
	}
	client := peer.NewClient(s.archive)
	waitErr := peer.WaitForGeneration(ctx, s.published.Generation)
	_, refreshErr := client.Refresh(ctx)
	downloadErr := client.Download(ctx, s.archive.ListChangedFiles(s.archive.ListPackageIndexes(), 0, generation), nil)
	_, getErr := peer.RunCommand(ctx, "get", permanentPath)
	files, listErr := testbed.RunJSONCommand[[]checker.ListedFile](ctx, peer, "list")
	s.stoppedPeers = append(s.stoppedPeers, stoppedPeer{peer, s.GenerationCount - generation, files})
	return errors.Join(waitErr, refreshErr, downloadErr, getErr, listErr, peer.Stop())
}

// measureCatchUp starts peer and returns the piece bytes that it receives until a client has
// refreshed its indexes. It fails if the peer has lost a file that is still live.
func (s *soak) measureCatchUp(ctx context.Context, peer stoppedPeer) (Measurements, error) {
	if err := peer.Start(ctx); err != nil {
		return nil, err
	}
	defer os.RemoveAll(peer.StateDirectory)
	defer peer.Kill()
	generation, refreshErr := peer.NewClient(s.archive).Refresh(ctx)
	traffic, trafficErr := s.measureTraffic(ctx, peer.Node)
	files, listErr := testbed.RunJSONCommand[[]checker.ListedFile](ctx, peer.Node, "list")
	if err := errors.Join(refreshErr, trafficErr, listErr); err != nil {
		return nil, peer.AttachLog(err)
	}
	if generation != s.GenerationCount {
		return nil, fmt.Errorf("expected generation %d, actual %d", s.GenerationCount, generation)
	}
	costs := Measurements{"catch_up_bytes": traffic["payload_bytes"]}
	for _, file := range files {
		if !slices.ContainsFunc(
			peer.files,
			func(stored checker.ListedFile) bool { return stored.Complete && stored.SHA256 == file.SHA256 },
		) {
			continue
		}
		if !file.Complete {
			return nil, fmt.Errorf("%s was complete and is live, but is no longer complete", file.Path)
		}
		costs["kept_file_count"]++
	}
	return costs, nil
}
