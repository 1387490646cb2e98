package serverload

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// capacityClientCount clients keep a server's core busy.
const capacityClientCount = 8

var errWrongContent = errors.New("wrong content")

var bufferPool = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// generator requests one file, each time on a new connection.
type generator struct {
	address, path string
	content       []byte
	// timeout is the time after which a client closes its connection.
	timeout time.Duration
}

// sample is the result of one request. Its times count from the start of the phase.
type sample struct {
	start, end time.Duration
	err        error
}

func (g *generator) fetchFile(deadline time.Time) error {
	socket, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", g.address)
	if err != nil {
		return err
	}
	defer socket.Close()
	_, err = fmt.Fprintf(socket, "GET /%s HTTP/1.1\r\nHost: server\r\nConnection: close\r\n\r\n", g.path)
	if err := errors.Join(err, socket.SetDeadline(deadline)); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return testbed.StatusError{StatusCode: response.StatusCode}
	}
	buffer := bufferPool.Get().(*[256 << 10]byte)
	defer bufferPool.Put(buffer)
	for remaining := g.content; len(remaining) > 0; {
		length, err := io.ReadFull(response.Body, buffer[:min(len(buffer), len(remaining))])
		if err != nil {
			return err
		}
		if !bytes.Equal(buffer[:length], remaining[:length]) {
			return fmt.Errorf("%w after offset %d", errWrongContent, len(g.content)-len(remaining))
		}
		remaining = remaining[length:]
	}
	return nil
}

// recorder collects the samples of one phase.
type recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	samples   []sample
}

func (r *recorder) recordRequest(g *generator, start time.Duration) {
	err := g.fetchFile(r.startTime.Add(start + g.timeout))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, sample{start, time.Since(r.startTime), err})
}

// runClosedLoop lets each of capacityClientCount clients repeat its request for duration.
func (g *generator) runClosedLoop(ctx context.Context, duration time.Duration) []sample {
	r := &recorder{startTime: time.Now()}
	var clients sync.WaitGroup
	for range capacityClientCount {
		clients.Go(func() {
			for ctx.Err() == nil && time.Since(r.startTime) < duration {
				r.recordRequest(g, time.Since(r.startTime))
			}
		})
	}
	clients.Wait()
	return r.samples
}

// runOpenLoop starts requests in a Poisson process for duration, whatever the responses. computeRate returns the
// requests per second at a time of the phase.
func (g *generator) runOpenLoop(
	ctx context.Context, duration time.Duration, computeRate func(time.Duration) float64,
) []sample {
	r, random := &recorder{startTime: time.Now()}, workload.NewRandom(1, "arrivals")
	var clients sync.WaitGroup
	for next := time.Duration(0); next < duration && testbed.SleepUntil(ctx, r.startTime.Add(next)) == nil; {
		start := next
		clients.Go(func() { r.recordRequest(g, start) })
		next += time.Duration(random.ExpFloat64() / computeRate(next) * float64(time.Second))
	}
	clients.Wait()
	return r.samples
}
