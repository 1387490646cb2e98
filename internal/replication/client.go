package replication

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/concurrency/progress"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
)

// minVerificationRate is the rate, in bytes per second, below which a replica's disk counts as hung.
const minVerificationRate = 1 << 20

// errForbidden reports a replica whose newest certificate does not name the origin's key.
var errForbidden = errors.New("request refused")

// client sends requests to one replica.
type client struct {
	transport *http.Transport
	// instance, if not empty, restricts the requests to one process of the replica.
	instance string
}

func newClient(identity *transport.Identity, replica index.Replica) client {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := transport.DialProtocolUpgrade(ctx, identity, replica.DirectURL()+"/"+Path, protocolName)
		if err != nil {
			return nil, err
		}
		if actualKey := index.PublicKey(conn.RemoteKey()); actualKey != replica.PublicKey {
			conn.Close()
			return nil, fmt.Errorf("%w: expected key %s, actual %s", transport.ErrUnexpectedIdentity,
				replica.PublicKey, actualKey)
		}
		_ = conn.LimitUnsentBytes(maxUnsentSize) // Without it, an upload only yields later.
		return batchingConn{conn}, nil
	}
	return client{transport: &http.Transport{
		DialContext: dial, MaxIdleConnsPerHost: uploadConcurrency + 1, DisableCompression: true,
		WriteBufferSize: bodyBufferSize,
	}}
}

// batchingConn sends the TLS records of each write with one system call.
type batchingConn struct{ *transport.Conn }

func (c batchingConn) Write(data []byte) (int, error) {
	if err := c.WriteBatch(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// ReadFrom sends a request's body, which net/http would otherwise write in parts of 32 KiB.
func (c batchingConn) ReadFrom(body io.Reader) (int64, error) {
	buffer := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{c}, body, buffer[:])
}

// sizedBody is a request body whose length is known, so that net/http does not divide it into small chunks.
type sizedBody struct {
	io.Reader
	size int64
}

// sendRequest returns the body of a successful response.
func (c client) sendRequest(
	ctx context.Context, path string, query url.Values, body io.Reader,
) (content []byte, _ error) {
	err := c.streamRequest(ctx, path, query, body, func(response io.Reader) (err error) {
		content, err = io.ReadAll(io.LimitReader(response, maxListSize))
		return err
	})
	return content, err
}

// streamRequest passes the body of a successful response to read. Its bytes count in the [progress.Meter] of ctx.
func (c client) streamRequest(
	ctx context.Context, path string, query url.Values, body io.Reader, read func(io.Reader) error,
) error {
	parameters := url.Values{}
	maps.Copy(parameters, query)
	if c.instance != "" {
		parameters.Set(instanceParameter, c.instance)
	}
	requestURL := "http://replica" + path + "?" + parameters.Encode()
	stopTracking := func() {}
	defer func() { stopTracking() }()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		// The upgrade request of a dial has this trace too.
		if conn, isUpgraded := info.Conn.(batchingConn); isUpgraded {
			stopTracking()
			stopTracking = progress.Track(ctx, conn.CountTransferredBytes)
		}
	}}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodPost, requestURL, body)
	if err != nil {
		return err
	}
	if sized, isSized := body.(sizedBody); isSized {
		request.ContentLength = sized.size
	}
	// Every request is idempotent. This key lets net/http repeat one whose idle connection was closed.
	request.Header["Idempotency-Key"] = nil
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return read(response.Body)
	}
	// The body of this status is the connection, whose reads ctx does not end.
	if response.StatusCode == http.StatusSwitchingProtocols {
		return fmt.Errorf("unexpected status %d", response.StatusCode)
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
	err = errors.New(strings.Join(strings.Fields(string(message)), " "))
	if response.StatusCode == http.StatusForbidden {
		err = fmt.Errorf("%w: %w", errForbidden, err)
	}
	return err
}

func (c client) fetchStatus(ctx context.Context) (status receiverStatus, _ error) {
	response, err := c.sendRequest(ctx, statusPath, nil, nil)
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(response, &status)
}

// sendList sends blobs to a path that responds with a [missingList].
func (c client) sendList(
	ctx context.Context, path string, query url.Values, blobs []index.Blob,
) (missing missingList, _ error) {
	response, err := c.sendRequest(ctx, path, query, bytes.NewReader(encodeBlobs(blobs)))
	if err != nil {
		return missing, err
	}
	err = json.Unmarshal(response, &missing)
	return missing, err
}

// verifyFiles returns nil once the replica has hashed those of blobs that it has.
func (c client) verifyFiles(ctx context.Context, blobs []index.Blob) error {
	timeout := stallTimeout + time.Duration(sumSizes(blobs)/minVerificationRate)*time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := c.sendRequest(ctx, verifyPath, nil, bytes.NewReader(encodeBlobs(blobs)))
	return err
}

// sendFiles returns nil once the replica durably has each of blobs that source has.
func (c client) sendFiles(
	ctx context.Context, source *store.Store, reads *sharedReads, running *upload, blobs []index.Blob,
) error {
	var files []*store.File
	var size int64
	blobs = slices.DeleteFunc(slices.Clone(blobs), func(blob index.Blob) bool {
		file, isStored := source.AcquireHash(blob.SHA256)
		if isStored {
			files, size = append(files, file), size+int64(encodedBlobSize)+blob.Size
		}
		return !isStored
	})
	reader, writer := io.Pipe()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		writer.CloseWithError(writeFiles(writer, reads, blobs, files))
	}()
	_, err := c.sendRequest(ctx, filesPath, nil, sizedBody{running.limitBody(ctx, reader), size})
	reader.Close()
	<-finished
	for _, file := range files {
		file.Release()
	}
	return err
}

// writeFiles writes each of blobs and the file at its index.
func writeFiles(output io.Writer, reads *sharedReads, blobs []index.Blob, files []*store.File) error {
	buffered := bufio.NewWriterSize(output, bodyBufferSize)
	for blobIndex, blob := range blobs {
		_, err := buffered.Write(appendBlob(nil, blob))
		if err == nil {
			err = reads.copyFile(buffered, files[blobIndex])
		}
		if err != nil {
			return fmt.Errorf("send file %s: %w", blob.SHA256, err)
		}
	}
	return buffered.Flush()
}
