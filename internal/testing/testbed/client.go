package testbed

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/workload"
)

const (
	// pipelineDepth is the depth that docs/guides/fleet.md recommends.
	pipelineDepth     = 1000
	maxInReleaseSize  = 1 << 20
	compareBufferSize = 64 << 10
)

// ErrWrongContent reports a response whose bytes differ from the published file.
var ErrWrongContent = errors.New("wrong content")

var aptPathEscaper = strings.NewReplacer("+", "%2b", "~", "%7e", " ", "%20", "%", "%25")

// StatusError reports a response whose status is not 200.
type StatusError struct{ StatusCode int }

func (e StatusError) Error() string {
	return fmt.Sprintf("expected status 200, actual %d", e.StatusCode)
}

// Client sends the requests that apt sends to a plain mirror, and verifies
// every byte. Unlike apt, it neither retries nor fails over to a mirror.
type Client struct {
	Host *Host
	// Address is the IP:PORT of a gateway or a static server.
	Address string
	Archive *workload.Archive

	// packagesHash identifies the Packages file of the last refresh.
	packagesHash []byte
}

// Refresh is "apt-get update": it fetches InRelease and then, if it changed, the
// uncompressed Packages by hash. It returns the archive generation that they
// show. It must not be called concurrently on one client.
func (c *Client) Refresh(ctx context.Context) (generation int, err error) {
	return c.refresh(ctx, func(string, checker.Content) {})
}

// refresh passes each complete response to onResponse.
func (c *Client) refresh(ctx context.Context, onResponse func(string, checker.Content)) (generation int, err error) {
	var release workload.Release
	err = c.useConnection(ctx, func(connection *clientConnection) error {
		err := connection.fetchPaths([]string{workload.InReleasePath}, func(_ int, body io.Reader) error {
			inRelease, err := io.ReadAll(io.LimitReader(body, maxInReleaseSize))
			if err != nil {
				return err
			}
			content, _ := checker.HashContent(bytes.NewReader(inRelease)) // The reader cannot fail.
			onResponse(workload.InReleasePath, content)
			if release, err = c.Archive.VerifyRelease(inRelease); err != nil {
				return fmt.Errorf("%w: %w", ErrWrongContent, err)
			}
			return nil
		})
		if err != nil || bytes.Equal(release.Packages.SHA256, c.packagesHash) {
			return err
		}
		return connection.fetchPaths([]string{release.Packages.FormatByHashPath()}, func(_ int, body io.Reader) error {
			content, err := checker.HashContent(body)
			if err != nil {
				return err
			}
			onResponse(release.Packages.FormatByHashPath(), content)
			if content.SHA256 != hex.EncodeToString(release.Packages.SHA256) {
				return fmt.Errorf("%w: actual SHA-256 %s", ErrWrongContent, content.SHA256)
			}
			c.packagesHash = release.Packages.SHA256
			return nil
		})
	})
	return release.Generation, err
}

// Download is "apt-get --download-only upgrade": on one connection, it requests
// the first file alone and then pipelines the others. It calls onFile, which may
// be nil, after each verified file, and stops at the first failure.
func (c *Client) Download(ctx context.Context, files []workload.File, onFile func(workload.File)) error {
	if len(files) == 0 {
		return nil
	}
	paths := make([]string, len(files))
	for fileIndex, file := range files {
		paths[fileIndex] = c.Archive.FormatPath(file)
	}
	return c.useConnection(ctx, func(connection *clientConnection) error {
		return connection.fetchPaths(paths, func(fileIndex int, body io.Reader) error {
			err := VerifyContent(c.Archive, files[fileIndex], body)
			if err == nil && onFile != nil {
				onFile(files[fileIndex])
			}
			return err
		})
	})
}

var compareBuffers = sync.Pool{New: func() any { return new([2][compareBufferSize]byte) }}

// VerifyContent reads content to its end. It returns an error wrapping
// [ErrWrongContent] as soon as a byte or the length differs from file.
func VerifyContent(archive *workload.Archive, file workload.File, content io.Reader) error {
	buffers := compareBuffers.Get().(*[2][compareBufferSize]byte)
	defer compareBuffers.Put(buffers)
	expectedContent := archive.OpenContent(file)
	for offset := int64(0); ; {
		length, readError := content.Read(buffers[0][:])
		actual, expected := buffers[0][:length], buffers[1][:length]
		if _, err := io.ReadFull(expectedContent, expected); err != nil || !bytes.Equal(actual, expected) {
			return fmt.Errorf("%w in the %d bytes at offset %d", ErrWrongContent, length, offset)
		}
		offset += int64(length)
		switch {
		case readError == nil:
		case readError != io.EOF:
			return fmt.Errorf("read at offset %d of %d: %w", offset, file.Size, readError)
		case offset != file.Size:
			return fmt.Errorf("%w: expected %d bytes, actual %d", ErrWrongContent, file.Size, offset)
		default:
			return nil
		}
	}
}

// VerifyFile applies [VerifyContent] to the file at path.
func VerifyFile(archive *workload.Archive, file workload.File, path string) error {
	content, err := os.Open(path)
	if err != nil {
		return err
	}
	defer content.Close()
	if err := VerifyContent(archive, file, content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

type clientConnection struct {
	io.WriteCloser
	address string
	reader  *bufio.Reader
}

func (c *Client) useConnection(ctx context.Context, action func(*clientConnection) error) error {
	connection, err := c.Host.DialContext(ctx, "tcp", c.Address)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	err = action(&clientConnection{WriteCloser: connection, address: c.Address, reader: bufio.NewReader(connection)})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", context.Cause(ctx), err)
	}
	return err
}

// fetchPaths requests paths[0] alone, and then keeps pipelineDepth requests in
// flight. Like apt, it follows a redirect at the end of the pipeline, once the
// next response is complete.
func (c *clientConnection) fetchPaths(paths []string, readBody func(pathIndex int, body io.Reader) error) error {
	type request struct {
		pathIndex int
		target    string
	}
	var requests []request
	for pathIndex, path := range paths {
		requests = append(requests, request{pathIndex, "/" + aptPathEscaper.Replace(path)})
	}
	// A separate goroutine writes, because the server may not read while it sends.
	batches := make(chan []request, 2*len(paths))
	var writer sync.WaitGroup
	writer.Go(func() {
		for batch := range batches {
			var encoded []byte
			for _, request := range batch {
				encoded = fmt.Appendf(encoded,
					"GET %s HTTP/1.1\r\nHost: %s\r\nUser-Agent: Debian APT-HTTP/1.3 (2.6.1)\r\n\r\n",
					request.target, c.address)
			}
			if _, err := c.Write(encoded); err != nil {
				return // The reader reports the failed connection.
			}
		}
	})
	defer writer.Wait()
	defer close(batches)

	var sentCount, sendableCount int
	for requestIndex := 0; requestIndex < len(requests); requestIndex++ {
		if end := max(requestIndex+1, min(requestIndex+pipelineDepth, sendableCount)); end > sentCount {
			batches <- requests[sentCount:end]
			sentCount = end
		}
		sendableCount = len(requests)
		current := requests[requestIndex]
		response, err := http.ReadResponse(c.reader, nil)
		switch {
		case err != nil:
		case response.StatusCode == http.StatusOK:
			err = readBody(current.pathIndex, response.Body)
		case response.StatusCode == http.StatusFound && requestIndex < len(paths):
			requests = append(requests, request{current.pathIndex, response.Header.Get("Location")})
		default:
			err = StatusError{response.StatusCode}
		}
		if err != nil {
			c.Close()
			return fmt.Errorf("GET %s: %w", current.target, err)
		}
		response.Body.Close()
	}
	return nil
}
