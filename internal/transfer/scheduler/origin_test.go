package scheduler

import (
	"testing"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

func TestSmallBlobsOfAnIndexUpdateAskForOriginAccessAtOnce(t *testing.T) {
	object := index.Blob{Key: index.DeriveUnnumberedKey(index.Hash{}), Size: maxIndexUpdateSize}
	smallBlob := index.Blob{Key: 500, Size: 1}
	for _, test := range []struct {
		blobs    []index.Blob
		expected bool
	}{{[]index.Blob{object}, true}, {[]index.Blob{smallBlob, object}, true}, {[]index.Blob{smallBlob}, false}, {[]index.Blob{missingBlob, object}, false}} {
		r := newRecorder()
		for _, blob := range test.blobs {
			r.StartDownload(Download{Blob: blob})
		}
		r.SetTime(r.now + startBatchDelay)
		r.processStartQueue()
		r.HandleReply(discovery.Reply{Files: []discovery.FileReply{{Key: test.blobs[0].Key, OriginAccess: true, DownloaderCount: 9}}})
		isMirrorMiss, asksForResend := r.tracker.requests[0].MirrorMiss, r.downloads.get(test.blobs[0].Key).fallback.asksForResend
		if isMirrorMiss != test.expected || asksForResend != test.expected {
			t.Errorf("%+v: actual mirror miss %v and resend %v", test, isMirrorMiss, asksForResend)
		}
	}
}
