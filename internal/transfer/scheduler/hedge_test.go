package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
)

func TestSessionsCompeteOnlyWithASilentServer(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		r := newRecorder()
		r.StartDownload(Download{Blob: missingBlob})
		r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: missingBlob.Key, LeaseBytes: missingBlob.Size}}})
		for pieceIndex := range 2 {
			if r.advanceBy(2 * time.Second); !isSilent {
				r.HandleServerPiece(r.requests[0], pieceIndex)
			}
		}
		d := r.downloads.get(missingBlob.Key)
		if isReleased := !d.excluded.Test(2); isReleased != isSilent || d.fallback.hasOriginAccess != isSilent {
			t.Errorf("isSilent %v: actual release %v and origin access %v", isSilent, isReleased, d.fallback.hasOriginAccess)
		}
	}
}
