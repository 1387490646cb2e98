package scheduler

import (
	"testing"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

func TestServerPiecesAreCountedByTheRuleThatRequestedThem(t *testing.T) {
	unlimited := &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes}
	for reason, test := range map[string]struct {
		isIndex bool
		file    discovery.FileReply
		spare   *discovery.SpareGrant
	}{
		"index":      {isIndex: true, file: discovery.FileReply{LeaseBytes: storedBlob.Size}},
		"first_copy": {file: discovery.FileReply{LeaseBytes: storedBlob.Size}},
		"rare_file":  {file: discovery.FileReply{HolderCount: minCommonHolderCount - 1}, spare: unlimited},
		"late_wait":  {file: discovery.FileReply{HolderCount: minCommonHolderCount}, spare: unlimited},
		"supplement": {file: discovery.FileReply{HolderCount: 1, LeaseBytes: runSize}},
		"fallback":   {file: discovery.FileReply{HolderCount: 1}},
	} {
		r := newRecorder()
		r.start(Download{Blob: storedBlob, HasPieceHashes: true, IsIndex: test.isIndex, Demand: Demand{Client: 1}},
			test.file)
		for end := r.now + maxFallbackDelay; len(r.requests) == 0 && r.now < end; {
			r.HandleReply(discovery.Reply{Spare: test.spare})
			r.advanceBy(activeMaintenanceInterval)
		}
		r.HandleServerPiece(r.requests[0], r.requests[0].FirstPiece)
		for name, actual := range r.ServerBytes().MapByReason() {
			var expected int64
			if name == reason {
				expected = index.MinPieceSize
			}
			if actual != expected {
				t.Errorf("%s: expected %d bytes for the reason %s, actual %d", reason, expected, name, actual)
			}
		}
	}
}

func TestPieceOfACanceledDownloadDoesNotLowerTheCounts(t *testing.T) {
	blob := index.Blob{Key: 500, Size: 200 * index.MinPieceSize}
	r := newRecorder()
	r.start(Download{Blob: blob}, discovery.FileReply{LeaseBytes: blob.Size})
	r.StopDownload(blob.Key, false)
	r.HandleServerPiece(r.requests[0], r.requests[0].FirstPiece+1)
	if actual := r.ServerBytes()[firstCopyReason]; actual < 0 {
		t.Errorf("first copies: expected at least 0 bytes, actual %d", actual)
	}
}
