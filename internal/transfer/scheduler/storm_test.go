package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
)

func TestSpareRequestEndsAtFirstMissOnlyInAStorm(t *testing.T) {
	for downloaderCount, expected := range map[int]bool{
		minStormDownloaderCount - 1: false, minStormDownloaderCount: true,
	} {
		r := newRecorder()
		r.SetMirrorPolicy(MirrorPolicy{Rates: []int64{0, 0}})
		r.SetTrackerConnected(true)
		r.StartDownload(Download{Blob: waitBlob, HasPieceHashes: true, Demand: Demand{Client: 1}})
		for end := r.now + minScheduleEnd; len(r.requests) == 0 && r.now < end; r.advanceBy(10 * time.Millisecond) {
			for ; len(r.announces) > 0; r.announces = r.announces[1:] {
				r.HandleReply(discovery.Reply{
					Files: []discovery.FileReply{{Key: waitBlob.Key, HolderCount: 1, DownloaderCount: downloaderCount}},
					Spare: &discovery.SpareGrant{Bytes: discovery.UnlimitedBytes},
				})
			}
		}
		if len(r.requests) == 0 || !r.requests[0].UsesSpareCapacity || r.requests[0].EndsAtFirstMiss != expected {
			t.Errorf("%d downloaders: expected a spare request with EndsAtFirstMiss %t, actual %+v",
				downloaderCount, expected, r.requests)
		}
	}
}
