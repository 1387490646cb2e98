package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/demand"
	"pkgswarm/internal/transfer/scheduler"
)

func TestRangeWithoutTheLastByteDoesNotWaitForTheFile(t *testing.T) {
	content := generateContent(200_000)
	archive := &fakeArchive{
		contents:       map[string][]byte{"file": content},
		onWaitComplete: func(ctx context.Context) error { return waitForSignal(ctx, nil) },
	}
	client := dialGateway(t, startGateway(t, archive, Config{}))
	client.sendRequest("GET /file", "Range: bytes=0-999")
	client.expectResponse(206, content[:1000])
	client.sendRequest("GET /file", "Range: bytes=100000-199998")
	client.expectResponse(206, content[100_000:199_999])
}

func TestHalfClosedClientGetsEveryResponse(t *testing.T) {
	content := generateContent(200_000)
	archive := &fakeArchive{
		contents: map[string][]byte{"file": content},
		onRead: func(ctx context.Context, _ string, _ int64) error {
			time.Sleep(5 * time.Millisecond)
			return ctx.Err()
		},
	}
	client := dialGateway(t, startGateway(t, archive, Config{StallTimeout: time.Hour}))
	client.sendRequest("GET /file")
	client.sendRequest("GET /missing")
	client.sendRequest("GET /file")
	testcheck.RequireNoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	client.expectResponse(200, content)
	client.expectResponse(404, nil)
	client.expectResponse(200, content)
	_, err := client.reader.ReadByte()
	testcheck.RequireError(t, err, io.EOF)
}

func TestFilesOfAClosedClientAreReleasedWithoutAWrite(t *testing.T) {
	archive := &fakeArchive{
		contents: map[string][]byte{"file": {1}},
		onRead:   func(ctx context.Context, _ string, _ int64) error { return waitForSignal(ctx, nil) },
	}
	t.Parallel()
	// The default stall timeout exceeds the timeout of WaitUntil.
	client := dialGateway(t, startGateway(t, archive, Config{}))
	for range 50 {
		client.sendRequest("GET /file")
	}
	testcheck.WaitUntil(t, "50 open files", func() bool { return archive.openFileCount.Load() == 50 })
	client.Close()
	testcheck.WaitUntil(t, "no open file", func() bool { return archive.openFileCount.Load() == 0 })
}

func TestEachRequestCarriesItsClientAndPosition(t *testing.T) {
	var demands sync.Map
	archive := &fakeArchive{onOpen: func(ctx context.Context, path string) error {
		demands.Store(path, demand.FromContext(ctx))
		return nil
	}}
	address := startGateway(t, archive, Config{})
	clientIDs := map[uint64]bool{}
	for range 2 {
		client := dialGateway(t, address)
		for position := range uint64(3) {
			client.sendRequest(fmt.Sprint("GET /", position))
			client.expectResponse(404, nil)
			stored, _ := demands.Load(fmt.Sprint(position))
			actual := stored.(scheduler.Demand)
			if actual.Position != position || actual.Client == 0 {
				t.Errorf("expected a client and position %d, actual %+v", position, actual)
			}
			clientIDs[actual.Client] = true
		}
	}
	if len(clientIDs) != 2 {
		t.Errorf("expected 2 clients, actual %v", clientIDs)
	}
}

func TestEmptyLinesBetweenRequestsAreIgnored(t *testing.T) {
	content := []byte{1}
	client := dialGateway(t, startGateway(t, &fakeArchive{contents: map[string][]byte{"file": content}}, Config{}))
	client.setTimeout(DefaultStallTimeout / halfClosedTimeoutDivisor / 2)
	for _, emptyLines := range []string{"\r\n", "\r\n\r\n", "\n\r\n"} {
		client.sendRequest("GET /file")
		_, err := io.WriteString(client, emptyLines)
		testcheck.RequireNoError(t, err)
		client.expectResponse(200, content)
	}
	testcheck.RequireNoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	_, err := client.reader.ReadByte()
	testcheck.RequireError(t, err, io.EOF)
}

func TestShortestMalformedRequestIsRefused(t *testing.T) {
	client := dialGateway(t, startGateway(t, &fakeArchive{}, Config{}))
	client.sendRequest("GET /missing")
	client.expectResponse(404, nil)
	_, err := io.WriteString(client, "a\n\n")
	testcheck.RequireNoError(t, err)
	if actual := client.readHeader().StatusCode; actual != 400 {
		t.Errorf("status code: expected 400, actual %d", actual)
	}
}
