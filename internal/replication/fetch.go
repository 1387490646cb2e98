package replication

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/progress"
	"pkgswarm/internal/format/index"
)

// While its upload yields, a replica fetches each batch from one that has already stored it. The origin names the
// blobs and the source, so a replica trusts another one with nothing but bytes that it verifies.

// maxUploadDelay is the time for which a yielding upload waits for a fetch before it opens its own request for a batch.
// It is below stallTimeout.
const maxUploadDelay = 5 * time.Second

// copyBatch returns nil once the replica has batch, from the origin or from another replica, whichever is first.
// A failed fetch costs nothing but its bytes, as beside a replica of 0.3.0, which knows neither of its requests.
func (s *synchronizer) copyBatch(ctx context.Context, running *upload, batch []index.Blob) error {
	errFetched := errors.New("fetched from a replica")
	var fetcher sync.WaitGroup
	defer fetcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	fetcher.Go(func() {
		if s.fetchBatch(ctx, running, batch) {
			cancel(errFetched)
		}
	})
	running.waitWhileYielding(ctx, maxUploadDelay)
	err := s.sendIntactFiles(ctx, running, batch)
	if errors.Is(context.Cause(ctx), errFetched) {
		return nil
	}
	return err
}

// fetchBatch reports whether the replica has got batch from a leading one.
func (s *synchronizer) fetchBatch(ctx context.Context, running *upload, batch []index.Blob) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(running.fetchContext, cancel)()
	source := running.waitForSource(ctx, batch)
	if source == nil || running.fetchContext.Err() != nil {
		return false
	}
	running.hasStartedFetch.Store(true)
	query := url.Values{sourceParameter: {source.publicKey.String()}}
	_, err := s.client.sendRequest(ctx, fetchPath, query, bytes.NewReader(encodeBlobs(batch)))
	if err == nil {
		running.hasCompletedFetch.Store(true)
	} else if ctx.Err() == nil {
		s.Logger.Debug("fetch from a replica failed", "replica", s.member.address, "source", source.address,
			"error", err)
	}
	return err == nil
}

// sourceClients holds a replica's clients of the other replicas.
type sourceClients struct {
	mutex   sync.Mutex
	clients map[memberKey]client
}

// findSource returns the client of the replica of the request's roster that the request names.
func (r *Receiver) findSource(request request) (client, error) {
	replicas, name := request.state.Roster.Replicas, request.query.Get(sourceParameter)
	isSource := func(replica index.Replica) bool { return replica.PublicKey.String() == name }
	sourceIndex := slices.IndexFunc(replicas, isSource)
	if sourceIndex < 0 {
		return client{}, fmt.Errorf("source %q is no replica of the roster", name)
	}
	source := replicas[sourceIndex]
	key := memberKey{source.Address, source.PublicKey}
	r.sources.mutex.Lock()
	defer r.sources.mutex.Unlock()
	if _, exists := r.sources.clients[key]; !exists {
		r.sources.clients[key] = newClient(r.config.Identity, source)
	}
	return r.sources.clients[key], nil
}

func (c *sourceClients) closeConnections() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, source := range c.clients {
		source.transport.CloseIdleConnections()
	}
}

// fetchFiles is storeFiles with the contents from another replica.
func (r *Receiver) fetchFiles(request request) ([]byte, error) {
	source, err := r.findSource(request)
	if err != nil {
		return nil, err
	}
	blobs, err := readBlobs(io.LimitReader(request.body, maxBatchListSize))
	if err != nil {
		return nil, err
	}
	ctx, cancel := progress.WithStallTimeout(request.ctx, stallTimeout)
	defer cancel(nil)
	list := bytes.NewReader(encodeBlobs(blobs))
	return nil, source.streamRequest(ctx, contentsPath, nil, list, func(body io.Reader) error {
		contents := bufio.NewReaderSize(readerFunc(func(buffer []byte) (int, error) {
			length, err := body.Read(buffer)
			r.receivedBytes.Add(int64(length))
			return length, err
		}), bodyBufferSize)
		var parts []io.Reader
		for _, blob := range blobs {
			parts = append(parts, bytes.NewReader(appendBlob(nil, blob)), io.LimitReader(contents, blob.Size))
		}
		request.body = io.MultiReader(parts...)
		_, err := r.storeFiles(request)
		return err
	})
}

// sendContents answers another replica of the roster with the verified contents of the request's blobs. The response
// is truncated at the first one that the store cannot deliver.
func (r *Receiver) sendContents(writer http.ResponseWriter, httpRequest *http.Request) {
	remoteKey := httpRequest.Context().Value(remoteKeyContextKey{})
	isRequester := func(replica index.Replica) bool { return replica.PublicKey == remoteKey }
	if !slices.ContainsFunc(r.config.States.Roster().Replicas, isRequester) {
		http.Error(writer, fmt.Sprintf("key %s is no replica of the roster", remoteKey), http.StatusForbidden)
		return
	}
	controller := http.NewResponseController(writer)
	body := monitoredBody{httpRequest.Body, controller, &r.receivedBytes}
	blobs, err := readBlobs(io.LimitReader(body, maxBatchListSize))
	buffer := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(buffer)
	for blobIndex := 0; err == nil && blobIndex < len(blobs); blobIndex++ {
		file, isStored := r.config.Store.AcquireHash(blobs[blobIndex].SHA256)
		if !isStored {
			break
		}
		content := file.NewReader()
		_, err = io.CopyBuffer(struct{ io.Writer }{writer}, readerFunc(func(chunk []byte) (int, error) {
			if err := controller.SetWriteDeadline(time.Now().Add(bodyStallTimeout)); err != nil {
				return 0, err
			}
			return content.Read(chunk)
		}), buffer[:])
		file.Release()
	}
}
