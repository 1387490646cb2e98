package aptmethod

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/plainlist"
)

const (
	// maxConnectionFailureCount lets a download survive one restart of the peer.
	maxConnectionFailureCount = 2
	// healthChecksPerTimeout is the number of health checks within the peer timeout.
	healthChecksPerTimeout = 4
	// requestBatchInterval is the time without a new request after which apt has sent its whole list.
	requestBatchInterval = 5 * time.Millisecond
)

var errReleaseRefused = errors.New("the peer refused a release file")

// gatewayClient pipelines downloads on one connection, so that the peer learns apt's whole list at once.
type gatewayClient struct {
	settings aptconfig.Settings
	// timeout limits the time in which the peer sends no data and passes no health check.
	timeout   time.Duration
	downloads chan *download
	// readResponse returns the result of a download. An error ends the connection.
	readResponse func(*download, *http.Response) (event, error)
	// handleResult takes ownership of the download.
	handleResult func(*download, event)
	showProgress func(d *download, doneBytes int64)
	endpoint     aptprotocol.Gateway
	installation *installation
	// isDisabled makes every download fail without a connection.
	isDisabled bool

	// authenticationFailureCount counts the consecutive connections that have ended without the peer's signature.
	authenticationFailureCount int

	progress progressFile
	// isPeerOnHold is set if the last response had [HoldHeader].
	isPeerOnHold atomic.Bool
	// hasResponse is set once isPeerOnHold is valid.
	hasResponse atomic.Bool
}

// repeatDownload queues d without blocking.
func (c *gatewayClient) repeatDownload(d *download) { go func() { c.downloads <- d }() }

// handleFailure ends a download that the peer has not answered.
func (c *gatewayClient) handleFailure(d *download) { c.handleResult(d, eventFailed) }

// runDownloads uses the peer until it is stopped, hung or not current. Every later download fails at once.
func (c *gatewayClient) runDownloads(ctx context.Context) {
	for !c.isDisabled {
		first := <-c.downloads
		if hasUnusableMarker(c.settings.Name) {
			c.handleFailure(first)
			break
		}
		if isUsable := c.useConnection(ctx, first); !isUsable {
			break
		}
	}
	if marker, err := createUnusableMarker(c.settings.Name); err == nil {
		defer marker.Close()
	}
	for d := range c.downloads {
		c.handleFailure(d)
	}
}

// useConnection handles first and later downloads until the connection fails. It reports whether to reconnect.
func (c *gatewayClient) useConnection(ctx context.Context, first *download) (isUsable bool) {
	socket, err := net.DialTimeout("tcp", c.settings.GatewayAddress, c.timeout)
	if err != nil {
		c.handleFailure(first)
		return false
	}
	connection := newGatewayConnection(socket, c.timeout)
	ctx, cancel := context.WithCancel(ctx)
	unanswered := make(chan *download, aptconfig.MaxPipelineDepth)
	challenge := connection.sendChallenge(c.settings.GatewayAddress)
	go c.sendRequests(ctx, connection, first, unanswered)
	var failed *download
	if err = connection.authenticatePeer(c.endpoint, challenge); err != nil {
		failed = <-unanswered
		c.authenticationFailureCount++
	} else {
		c.authenticationFailureCount = 0
		go c.runHealthChecks(ctx, connection)
		failed, err = c.receiveResponses(connection, unanswered)
	}
	cancel()
	connection.Close()

	isUsable = !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, errReleaseRefused) &&
		!errors.Is(err, aptprotocol.ErrNotThePeer) && c.authenticationFailureCount < maxConnectionFailureCount
	for ; failed != nil; failed = <-unanswered {
		failed.connectionFailureCount++
		if isUsable && failed.connectionFailureCount < maxConnectionFailureCount {
			c.repeatDownload(failed)
		} else {
			c.handleFailure(failed)
		}
	}
	return isUsable
}

// sendRequests requests next and the later downloads until ctx is canceled, and then closes unanswered.
func (c *gatewayClient) sendRequests(ctx context.Context, output io.Writer, next *download, unanswered chan *download) {
	defer close(unanswered)
	computeSpace := func() int64 { return c.installation.estimateSpace(c.settings.StateDirectory) }
	packageCount, estimateSpace := 0, sync.OnceValue(computeSpace)
	for {
		if newCount := c.installation.waitForBatch(packageCount); newCount != packageCount {
			packageCount, estimateSpace = newCount, sync.OnceValue(computeSpace)
		}
		request := next.Request
		switch {
		case next.state == statePeerAfterMirror:
			request.Plain = plainlist.Form{}
		case next.isIndex():
			request.RequiredSpace = indexSpaceMargin
		default:
			request.RequiredSpace = estimateSpace()
			if request.Plain.Size > 0 && !c.installation.hasPlainSpace(next, request.RequiredSpace) {
				request.Plain = plainlist.Form{}
			}
		}
		target := request.FormatTarget()
		next.Plain = request.Plain
		unanswered <- next
		// If the write fails, so does the read of the response.
		fmt.Fprintf(output, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", target, c.settings.GatewayAddress)
		select {
		case <-ctx.Done():
			return
		case next = <-c.downloads:
		}
	}
}

// receiveResponses returns the first download whose response fails, or nil once unanswered is closed.
func (c *gatewayClient) receiveResponses(connection *gatewayConnection, unanswered chan *download) (*download, error) {
	for d := range unanswered {
		response, err := c.readFinalResponse(connection, d)
		var result event
		if err == nil {
			result, err = c.readResponse(d, response)
		}
		if err != nil {
			return d, err
		}
		c.handleResult(d, result)
		response.Body.Close()
	}
	return nil, net.ErrClosed
}

// readFinalResponse returns the response to d, after it has shown the progress of the interim ones.
func (c *gatewayClient) readFinalResponse(connection *gatewayConnection, d *download) (*http.Response, error) {
	defer c.progress.remove()
	for {
		response, err := connection.readResponse()
		if err != nil || response.StatusCode != http.StatusProcessing {
			return response, err
		}
		if doneBytes, err := strconv.ParseInt(response.Header.Get(aptprotocol.ProgressHeader), 10, 64); err == nil {
			c.showProgress(d, doneBytes)
		}
	}
}

// runHealthChecks extends the deadline of connection while the peer is healthy, until ctx is canceled.
func (c *gatewayClient) runHealthChecks(ctx context.Context, connection *gatewayConnection) {
	for ticks := time.Tick(c.timeout / healthChecksPerTimeout); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if c.endpoint.CheckHealth(ctx) == nil {
				connection.extendDeadline()
			}
		}
	}
}
