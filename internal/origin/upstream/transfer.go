package upstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/transfer/mirror"
)

const (
	// maxDownloadCount limits the concurrent requests for one suite.
	maxDownloadCount = 4
	// maxRequestCount limits the consecutive requests for one file that deliver less than minResumedBytes.
	maxRequestCount = 4
	minResumedBytes = 16 << 10
	// maxSharedRequestCount is how many of these run beside other requests. The others run alone, because the
	// upstream may limit the concurrent transfers.
	maxSharedRequestCount = 2
)

var requestRetryPolicy = backoff.Policy{Initial: 100 * time.Millisecond, Max: time.Second}

// transferError reports that the upstream has neither delivered nor denied a file.
type transferError struct{ error }

func (e transferError) Unwrap() error { return e.error }

// isDenial reports whether err is the upstream's definite answer that it lacks the listed content.
func isDenial(err error) bool {
	return errors.Is(err, mirror.ErrNotFound) || errors.Is(err, errWrongContent)
}

// resumingReader reads one file of the upstream, and continues it with a new request after a failure.
type resumingReader struct {
	ctx        context.Context
	downloader *mirror.Downloader
	suite      *suite
	path       string

	// body is nil between two requests. Otherwise the reader holds slotCount of the suite's requestSlots.
	body                  io.ReadCloser
	slotCount             int64
	offset, requestOffset int64
	failureCount          int
}

func (r *resumingReader) Read(buffer []byte) (byteCount int, err error) {
	for byteCount == 0 {
		if r.body == nil {
			err = r.sendRequest()
		}
		if r.body != nil {
			byteCount, err = r.body.Read(buffer)
			r.offset += int64(byteCount)
		}
		if err == nil || err == io.EOF || errors.Is(err, mirror.ErrNotFound) { //nolint:errorlint // As in io.Reader.
			return byteCount, err
		}
		r.Close()
		if r.failureCount++; r.offset-r.requestOffset >= minResumedBytes {
			r.failureCount = 1
		}
		if r.failureCount >= maxRequestCount ||
			!notify.WaitForDelay(r.ctx, requestRetryPolicy.ComputeDelay(r.failureCount)) {
			return byteCount, transferError{err}
		}
	}
	return byteCount, nil
}

func (r *resumingReader) sendRequest() (err error) {
	r.requestOffset, r.slotCount = r.offset, 1
	if r.failureCount >= maxSharedRequestCount {
		r.slotCount = maxDownloadCount
	}
	if err := r.suite.requestSlots.Acquire(r.ctx, r.slotCount); err != nil {
		return err
	}
	if r.body, err = r.downloader.OpenFile(r.ctx, r.path, r.offset, !debian.IsImmutablePath(r.path)); err != nil {
		r.suite.requestSlots.Release(r.slotCount)
	}
	return err
}

// Close ends the running request, if there is one.
func (r *resumingReader) Close() {
	if r.body != nil {
		r.body.Close()
		r.body = nil
		r.suite.requestSlots.Release(r.slotCount)
	}
}

// downloadObject stores the object from the origin's store, or else from the first of paths that has it. The caller
// protects it.
func (f *Follower) downloadObject(ctx context.Context, s *suite, name objectName, size int64, paths ...string) error {
	filePath := paths[len(paths)-1]
	// Suites may share a file.
	_, err, _ := f.downloads.Do(string(name), func() (_ any, err error) {
		if isStored, err := f.copyFromStore(filePath, name); isStored || err != nil {
			return nil, err
		}
		// As apt does, it tries the next path after any failure of the upstream.
		for _, requestPath := range paths {
			body := &resumingReader{ctx: ctx, downloader: f.downloader, suite: s, path: requestPath}
			pathErr := f.objects.writeObject(name, body, size)
			body.Close()
			// The file is denied only if each path is.
			if err == nil || isDenial(err) || !isDenial(pathErr) {
				err = pathErr
			}
			if !isOmissible(pathErr) {
				break
			}
		}
		if err == nil {
			f.downloadedBytes.Add(size)
			s.downloadedFileCount.Add(1)
		}
		return nil, err
	})
	// The local path is irrelevant to a fault of the upstream.
	if failure, isFailure := errors.AsType[transferError](err); isFailure {
		err = failure
	} else if errors.Is(err, errWrongContent) {
		err = errWrongContent
	} else if errors.Is(err, mirror.ErrNotFound) {
		err = mirror.ErrNotFound
	}
	if err != nil {
		return fmt.Errorf("%s: %w", filePath, err)
	}
	return nil
}

// checkUpstreamAnswers returns an error unless the upstream answers for release. It tells an outage from the failure
// of one file.
func (f *Follower) checkUpstreamAnswers(ctx context.Context, s *suite, release *signedRelease) error {
	body := &resumingReader{
		ctx: ctx, downloader: f.downloader, suite: s, path: release.path, failureCount: maxRequestCount - 1,
	}
	defer body.Close()
	_, err := body.Read(make([]byte, 1))
	if err == io.EOF { //nolint:errorlint // As in io.Reader.
		return nil
	}
	return err
}
