package mirror

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"
)

const (
	// probeTimeoutDivisor makes the timeout of a probe a fraction of the stall
	// timeout, so that one hanging mirror delays the fallback to a content server only briefly.
	probeTimeoutDivisor = 4
	// contentProbeInterval is the time for which a content server's answer is awaited before the next one is probed.
	contentProbeInterval = 300 * time.Millisecond
	// recentDeliveryDuration is the time after a delivery for which a content server is asked without a probe.
	recentDeliveryDuration = time.Second
)

type probeResult struct {
	target *server
	err    error
}

// probeSet asks servers with HEAD requests whether they have a file. Mirrors, of which many may lack it, are asked
// at once. Content servers are asked one after another, so that the first in the ranking gets the transfer.
type probeSet struct {
	pending  []*server
	interval time.Duration
	results  chan probeResult
	// start sends the probe to target, and stop ends all probes.
	start func(target *server)
	stop  func()
}

// needsProbe reports whether target, although it ranks first, must answer a probe before it gets a request.
// A destroyed content server would otherwise cost a stall timeout, although another one has the same files.
func (p *Pool) needsProbe(target *server) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return target.source == ContentServers && time.Since(target.deliveredAt) >= recentDeliveryDuration
}

func (f *fetch) startProbes(ctx context.Context, targets []*server) *probeSet {
	timeout, interval := f.pool.options.StallTimeout, time.Duration(0)
	if f.canReplaceMirrors() {
		timeout /= probeTimeoutDivisor
	} else if f.Source == ContentServers {
		interval = contentProbeInterval
	}
	ctx, cancel := context.WithCancel(ctx)
	var probes sync.WaitGroup
	set := &probeSet{pending: targets, interval: interval, results: make(chan probeResult, len(targets))}
	set.start = func(target *server) {
		probes.Go(func() { set.results <- probeResult{target, f.probeServer(ctx, target, timeout)} })
	}
	set.stop = func() {
		cancel()
		probes.Wait()
	}
	return set
}

// waitForResult starts the probes that are due, and returns the next result. It may be called once for each target.
func (s *probeSet) waitForResult() probeResult {
	for len(s.pending) > 0 {
		s.start(s.pending[0])
		if s.pending = s.pending[1:]; s.interval > 0 {
			select {
			case result := <-s.results:
				return result
			case <-time.After(s.interval):
			}
		}
	}
	return <-s.results
}

func (f *fetch) probeServer(ctx context.Context, target *server, timeout time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errStalled)
	defer cancel()
	startTime := time.Now()
	err := f.checkSynchronized(ctx, target, timeout)
	if err == nil {
		err = f.tryPaths(func(path string) error {
			return f.probeURL(ctx, target.formatURL(path), newFileHeader(path), false)
		})
	}
	if err != nil && (ctx.Err() == nil || errors.Is(context.Cause(ctx), errStalled)) {
		f.pool.recordFailure(target, f.selectMissLocation(), err)
	} else if err != nil && f.Source == ContentServers && time.Since(startTime) >= contentProbeInterval {
		// Another content server has delivered meanwhile, and precedes this one from now on.
		f.pool.updateServers(func() { target.recordProgress(true) })
	}
	return err
}

// probeURL returns nil if fileURL has the size of the blob. Unless needsAnswer is set, it also does if the server does
// not implement HEAD.
func (f *fetch) probeURL(ctx context.Context, fileURL string, header http.Header, needsAnswer bool) error {
	request := httpRequest{
		method: http.MethodHead, url: fileURL, header: header,
		stallTimeout: f.pool.options.StallTimeout, requiresTLS: f.RequiresTLS,
	}
	response, err := f.pool.client.sendRequest(ctx, request)
	status, isStatus := errors.AsType[*statusError](err)
	lacksMethod := isStatus &&
		(status.statusCode == http.StatusMethodNotAllowed || status.statusCode == http.StatusNotImplemented)
	if lacksMethod && !needsAnswer {
		return nil
	}
	if lacksMethod || errors.Is(err, errForbidden) {
		// The presigned URL to which a mirror redirects permits only GET.
		request.method = http.MethodGet
		request.header.Set("Range", "bytes=0-0")
		response, err = f.pool.client.sendRequest(ctx, request)
	}
	if err != nil {
		return err
	}
	defer response.Close()
	return response.checkRange(0, f.Location.Size)
}
