package exchange

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/storage/store/storetest"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/scheduler"
)

func TestNeighborThatDoesNotReadBlocksNoOtherSession(t *testing.T) {
	blob := storetest.GenerateBlob(1, 100_000)
	uploader, stalled, downloader := startNode(t, false, "", blob), startNode(t, false, ""), startNode(t, false, "")
	defer stalled.dialNode(t, uploader).Close()
	testcheck.WaitUntil(t, "the session is open", func() bool { return uploader.Stats().NeighborCount == 1 })
	for queueLength := 0; queueLength < 1000; {
		uploader.runOnLoop(func() {
			effects{uploader.Exchange}.SendPiece(stalled.config.ID, blob.Key, 0, index.MinPieceSize)
			s := uploader.sessions[stalled.config.ID]
			s.mutex.Lock()
			defer s.mutex.Unlock()
			queueLength = len(s.queue)
		})
	}
	downloader.AddSession(downloader.dialNode(t, uploader))
	downloader.fetchAndCompare(t, blob)
}

func TestBlockedDiskWriteStopsNoOtherSession(t *testing.T) {
	// The incoming blob exceeds the store's write buffer.
	storedBlob, incomingBlob := storetest.GenerateBlob(1, 1<<20), storetest.GenerateBlob(1000, 8<<20)
	node, source, downloader := startNode(
		t,
		false,
		"",
		storedBlob,
	), startNode(
		t,
		false,
		"",
		incomingBlob,
	), startNode(
		t,
		false,
		"",
	)
	var fetch sync.WaitGroup
	defer fetch.Wait()
	node.diskLock.Lock()
	defer node.diskLock.Unlock()
	node.AddSession(node.dialNode(t, source))
	fetch.Go(func() { node.fetchAndCompare(t, incomingBlob) })
	testcheck.WaitUntil(t, "the write buffer is full", func() bool {
		receivedBytes := node.Stats().BytesFromPeers
		return receivedBytes >= 2<<20 && source.Stats().BytesUploaded > receivedBytes
	})
	downloader.AddSession(downloader.dialNode(t, node))
	downloader.fetchAndCompare(t, storedBlob)
}

func TestCorruptionFoundByAnUploadEndsTheDownload(t *testing.T) {
	blob, node := storetest.GenerateBlob(1, 100_000), startNode(t, false, "")
	file, err := node.config.Store.Acquire(blob.Blob)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(
		t,
		errors.Join(file.WriteAll(bytes.NewReader(blob.Content)), file.Commit(), os.Truncate(file.Path(), 1)),
	)
	var d *download
	node.runOnLoop(func() {
		d, _ = node.addDownload(index.Location{Blob: blob.Blob}, file)
		node.scheduler.StartDownload(scheduler.Download{Blob: blob.Blob})
	})
	node.appendStoredPiece(&session{}, nil, pieceID{blob.Key, 0})
	testcheck.WaitUntil(
		t,
		"the download ends as corrupt",
		func() bool { return errors.Is(context.Cause(d.ctx), store.ErrCorrupt) },
	)
}

func TestShutdownEndsAFetchWithErrStopped(t *testing.T) {
	exchange := New(startNode(t, false, "").config)
	exchange.SetTrackerConnected(true)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	runResult, fetchResult := make(chan error, 1), make(chan error, 1)
	go func() { runResult <- exchange.Run(ctx) }()
	go func() {
		fetchResult <- exchange.Fetch(t.Context(), index.Location{Blob: storetest.GenerateBlob(1, 100).Blob})
	}()
	testcheck.WaitUntil(t, "the download starts", func() bool { return exchange.Stats().DownloadCount == 1 })
	cancel()
	testcheck.RequireNoError(t, <-runResult)
	if err := <-fetchResult; !errors.Is(err, ErrStopped) {
		t.Errorf("expected error %v, actual %v", ErrStopped, err)
	}
}

// A session through an HTTPS proxy has no descriptor of its own either.
func TestSessionWithoutADescriptorTransfersABlob(t *testing.T) {
	blob := storetest.GenerateBlob(1, 1<<20)
	uploader, downloader := startNode(t, false, "", blob), startNode(t, false, "")
	clientEnd, serverEnd := net.Pipe()
	go func() {
		if conn, err := uploader.identity.Server(t.Context(), serverEnd, transport.SessionProtocol); err == nil {
			uploader.AddSession(conn)
		}
	}()
	conn, err := downloader.identity.Client(t.Context(), clientEnd, transport.SessionProtocol)
	testcheck.RequireNoError(t, err)
	downloader.AddSession(conn)
	downloader.fetchAndCompare(t, blob)
}

func TestSessionContinuesAfterABurstThatExceedsThePendingInputLimit(t *testing.T) {
	node := startNode(t, false, "")
	conn := startNode(t, false, "").dialNode(t, node)
	defer conn.Close()
	testcheck.RequireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	reader := newFrameReader(conn, nil)
	for _, emptyMessageCount := range []int{16 * maxPendingInput / eventSize, 0} {
		input, err := appendMessageFrame(make([]byte, emptyMessageCount),
			&sessionpb.Message{Offers: []*sessionpb.Offer{{}}})
		testcheck.RequireNoError(t, err)
		_, err = conn.Write(input)
		for reply := (&sessionpb.Message{}); err == nil && len(reply.Answers) == 0; {
			var frame inboundFrame
			if frame, err = reader.readFrame(); err == nil {
				reply, err = decodeMessage(frame.body)
			}
		}
		testcheck.RequireNoError(t, err)
	}
}
