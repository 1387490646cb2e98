package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/testing/testcheck"
)

// testClient speaks HTTP on one connection, so that it can pipeline.
type testClient struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func dialGateway(t *testing.T, address string) *testClient {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	client := &testClient{Conn: connection, t: t, reader: bufio.NewReader(connection)}
	client.setTimeout(testTimeout)
	return client
}

func (c *testClient) setTimeout(timeout time.Duration) {
	if err := c.SetDeadline(time.Now().Add(timeout)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testClient) sendRequest(methodAndTarget string, headers ...string) {
	lines := append([]string{methodAndTarget + " HTTP/1.1", "Host: gateway"}, headers...)
	if _, err := io.WriteString(c, strings.Join(lines, "\r\n")+"\r\n\r\n"); err != nil {
		c.t.Error(err)
	}
}

func (c *testClient) readHeader() *http.Response {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	return response
}

func (c *testClient) expectResponse(expectedStatus int, expectedBody []byte) *http.Response {
	c.t.Helper()
	response := c.readHeader()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus || !bytes.Equal(body, expectedBody) {
		c.t.Fatalf("expected status %d with %d bytes, actual %d with %d bytes (%.40q), error %v",
			expectedStatus, len(expectedBody), response.StatusCode, len(body), body, err)
	}
	return response
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

func TestResponsesFollowAptsRequirements(t *testing.T) {
	content := generateContent(100_000)
	archive := &fakeArchive{contents: map[string][]byte{
		"pool/a+b~c d%2b:e.deb": content[:10], "file": content, "empty": nil, "dists/s/InRelease": content[:99],
	}}
	admin := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "admin") })
	address := startGateway(t, archive, Config{Admin: admin})
	date := testModTime.Format(http.TimeFormat)
	for _, test := range []struct {
		name, request  string
		headers        []string
		expectedStatus int
		expectedBody   []byte
	}{
		{"whole file", "GET /file", nil, 200, content},
		{"empty file", "GET /empty", nil, 200, nil},
		{"path is decoded once and cleaned", "GET /.//pool/a%2bb%7ec%20d%252b:e.deb", nil, 200, content[:10]},
		{"path cannot leave the archive", "GET /../%2e%2e/file", nil, 200, content},
		{"unknown path", "GET /missing", nil, 404, nil},
		{"resume", "GET /file", []string{"Range: bytes=20001-", "If-Range: " + date}, 206, content[20001:]},
		{
			"resume of other content", "GET /file",
			[]string{"Range: bytes=5-", "If-Range: Thu, 01 Jan 2026 00:00:00 GMT"}, 200, content,
		},
		{"resume at the end", "GET /file", []string{"Range: bytes=100000-"}, 416, nil},
		{"several ranges", "GET /file", []string{"Range: bytes=0-1,5-6"}, 200, content},
		{
			"InRelease ignores its date", "GET /dists/s/InRelease", []string{"If-Modified-Since: " + date},
			200, content[:99],
		},
		{
			"InRelease is not resumed", "GET /dists/s/InRelease", []string{"Range: bytes=5-", "If-Range: " + date},
			200, content[:99],
		},
		{"admin path", "GET /-/healthz", nil, 200, []byte("admin")},
		{"other method", "DELETE /file", nil, 405, nil},
		{"request with a body", "GET /file", []string{"Content-Length: 10"}, 405, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			client := dialGateway(t, address)
			client.sendRequest(test.request, test.headers...)
			response := client.expectResponse(test.expectedStatus, test.expectedBody)
			if response.Close != (test.expectedStatus == 405) {
				t.Errorf("unexpected Connection: close = %v", response.Close)
			}
		})
	}
}

func TestPipelinedRequestsAreOpenedConcurrentlyAndAnsweredInOrder(t *testing.T) {
	const requestCount = maxQueuedRequestCount + 200
	available := make(chan struct{})
	archive := &fakeArchive{
		contents: map[string][]byte{},
		onRead:   func(ctx context.Context, _ string, _ int64) error { return waitForSignal(ctx, available) },
	}
	for i := range requestCount {
		archive.contents[fmt.Sprint(i)] = fmt.Append(nil, "content ", i)
	}
	client := dialGateway(t, startGateway(t, archive, Config{}))
	for i := range requestCount {
		client.sendRequest(fmt.Sprint("GET /", i))
	}
	testcheck.WaitUntil(
		t,
		"a full read-ahead queue",
		func() bool { return archive.openFileCount.Load() >= maxQueuedRequestCount },
	)
	if count := archive.openFileCount.Load(); count > maxQueuedRequestCount+2 {
		t.Errorf("open files: expected at most %d, actual %d", maxQueuedRequestCount+2, count)
	}
	close(available)
	for i := range requestCount {
		client.expectResponse(200, archive.contents[fmt.Sprint(i)])
	}
}

func TestDisconnectCancelsEveryPipelinedRequest(t *testing.T) {
	var canceledCount atomic.Int64
	archive := &fakeArchive{
		contents: map[string][]byte{"file": {1}},
		onOpen: func(ctx context.Context, _ string) error {
			context.AfterFunc(ctx, func() { canceledCount.Add(1) })
			return nil
		},
		onRead: func(ctx context.Context, _ string, _ int64) error { return waitForSignal(ctx, nil) },
	}
	client := dialGateway(t, startGateway(t, archive, Config{}))
	for range 50 {
		client.sendRequest("GET /file", "User-Agent: Debian APT-HTTP/1.3")
	}
	testcheck.WaitUntil(t, "50 open files", func() bool { return archive.openFileCount.Load() == 50 })
	client.Close()
	testcheck.WaitUntil(
		t,
		"50 canceled and closed files",
		func() bool { return canceledCount.Load() == 50 && archive.openFileCount.Load() == 0 },
	)
}

func TestBodyStreamsAndItsLastByteWaitsForDurability(t *testing.T) {
	content := generateContent(200_000)
	for _, offset := range []int{0, 50_000} {
		size := len(content) - offset
		durable := make(chan struct{})
		archive := &fakeArchive{
			contents:       map[string][]byte{"file": content},
			onWaitComplete: func(ctx context.Context) error { return waitForSignal(ctx, durable) },
		}
		client := dialGateway(t, startGateway(t, archive, Config{}))
		client.sendRequest("GET /file", fmt.Sprintf("Range: bytes=%d-%d", offset, len(content)-1))
		client.readHeader()
		body := make([]byte, size)
		if _, err := io.ReadFull(client.reader, body[:100_000]); err != nil {
			t.Fatalf("size %d: expected streaming before the file is durable, actual error %v", size, err)
		}
		client.setTimeout(200 * time.Millisecond)
		byteCount, err := io.ReadFull(client.reader, body[100_000:])
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("size %d: expected the last byte to be withheld, actual error %v", size, err)
		}
		close(durable)
		client.setTimeout(testTimeout)
		if _, err := io.ReadFull(client.reader, body[100_000+byteCount:]); err != nil ||
			!bytes.Equal(body, content[offset:]) {
			t.Fatalf("size %d: body differs, error %v", size, err)
		}
	}
}

func TestFailureBeforeTheBodyGivesEmpty503AndKeepsTheConnection(t *testing.T) {
	for name, archive := range map[string]*fakeArchive{
		"open fails":  {onOpen: func(context.Context, string) error { return errFetchFailed }},
		"open stalls": {onOpen: func(ctx context.Context, _ string) error { return waitForSignal(ctx, nil) }},
		"read fails":  {onRead: func(context.Context, string, int64) error { return errFetchFailed }},
		"read stalls": {onRead: func(ctx context.Context, _ string, _ int64) error {
			return waitForSignal(ctx, nil)
		}},
		"commit fails":  {onWaitComplete: func(context.Context) error { return errFetchFailed }},
		"commit stalls": {onWaitComplete: func(ctx context.Context) error { return waitForSignal(ctx, nil) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			archive.contents = map[string][]byte{"file": {1, 2}}
			client := dialGateway(t, startGateway(t, archive, Config{StallTimeout: 500 * time.Millisecond}))
			// One full stall timeout for each request would exceed testTimeout.
			for range 150 {
				client.sendRequest("GET /file")
			}
			for range 150 {
				client.expectResponse(503, nil)
			}
		})
	}
}

func TestFailureInsideTheBodyTruncatesTheResponse(t *testing.T) {
	archive := &fakeArchive{
		contents:       map[string][]byte{"file": generateContent(100_000)},
		onWaitComplete: func(context.Context) error { return errFetchFailed },
	}
	client := dialGateway(t, startGateway(t, archive, Config{}))
	client.sendRequest("GET /file")
	if _, err := io.ReadAll(client.readHeader().Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("expected error %v, actual %v", io.ErrUnexpectedEOF, err)
	}
}

func TestOversizedHeaderIsRefused(t *testing.T) {
	client := dialGateway(t, startGateway(t, &fakeArchive{}, Config{}))
	client.sendRequest("GET /" + strings.Repeat("x", service.MaxHeaderSize))
	if _, err := client.reader.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("expected a closed connection, actual error %v", err)
	}
}

func TestOnlyLoopbackAndListedNetworksAreAllowed(t *testing.T) {
	allowedNetworks := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/25")}
	for client, expected := range map[string]bool{
		"127.0.0.1:1": true, "[::1]:1": true, "192.0.2.7:1": true, "[::ffff:192.0.2.7]:1": true,
		"192.0.2.200:1": false, "[2001:db8::1]:1": false,
	} {
		actual := isClientAllowed(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(client)), allowedNetworks)
		if actual != expected {
			t.Errorf("client %s: expected allowed = %v, actual %v", client, expected, actual)
		}
	}
}

// FuzzRequestStream checks that any input ends with a closed connection and no open file.
func FuzzRequestStream(f *testing.F) {
	f.Add("GET /file HTTP/1.1\r\nHost: a\r\n\r\nHEAD /file HTTP/1.1\nHost: a\n\nOPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n")
	f.Add("POST /file HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\nGET /file HTTP/1.0\r\n\r\n")
	f.Add("\r\n\r\nGET /../file HTTP/1.1\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		archive := &fakeArchive{
			contents: map[string][]byte{"file": {1}}, onOpen: func(_ context.Context, path string) error {
				if strings.Contains("/"+path+"/", "/../") || strings.HasPrefix(path, "/") {
					t.Errorf("path %q leaves the archive", path)
				}
				return nil
			},
		}
		client := dialGateway(t, startGateway(t, archive, Config{}))
		_, _ = io.WriteString(client, input)
		_ = client.Conn.(*net.TCPConn).CloseWrite()
		if _, err := io.Copy(io.Discard, client); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("input %q: the connection stayed open", input)
		}
	})
}
