package quorum

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/quorumpb"
	"pkgswarm/internal/network/transport"
)

// maxStreamsPerTracker bounds the calls that accumulate for a paused tracker.
const maxStreamsPerTracker = 8

// stateStore holds a node's released state. [index.StateHolder] is the durable implementation.
type stateStore interface {
	State() *index.SignedState
	Roster() index.Roster
	Receive(encodedState []byte) error
}

type dialFunc func(context.Context, index.Tracker) (net.Conn, error)

func newDialFunc(identity *transport.Identity) dialFunc {
	return func(ctx context.Context, tracker index.Tracker) (net.Conn, error) {
		return identity.Dial(ctx, tracker.Address, Protocol, tracker.PublicKey[:])
	}
}

// client sends requests to trackers over pooled connections.
type client struct {
	swarm       *index.Swarm
	states      stateStore
	dialTracker dialFunc

	// lifetime bounds the calls to slow voters, which outlive their operation.
	lifetime       context.Context
	cancelLifetime context.CancelFunc
	workers        sync.WaitGroup

	mutex sync.Mutex
	pools map[index.Tracker]*streamPool
}

// streamPool holds the streams to one tracker. client.mutex guards idle.
type streamPool struct {
	activeSlots chan struct{}
	idle        []*stream
}

func (p *streamPool) closeIdleStreams() {
	for _, idleStream := range p.idle {
		idleStream.socket.Close()
	}
	p.idle = nil
}

func newClient(swarm *index.Swarm, states stateStore, dialTracker dialFunc) *client {
	lifetime, cancelLifetime := context.WithCancel(context.Background())
	return &client{
		swarm: swarm, states: states, dialTracker: dialTracker,
		lifetime: lifetime, cancelLifetime: cancelLifetime,
		pools: make(map[index.Tracker]*streamPool),
	}
}

// Close ends every call and closes every connection.
func (c *client) Close() {
	c.mutex.Lock()
	c.cancelLifetime()
	for _, pool := range c.pools {
		pool.closeIdleStreams()
	}
	c.mutex.Unlock()
	c.workers.Wait()
}

// startWorker runs work in a goroutine for which Close waits. After Close, work fails promptly by itself.
func (c *client) startWorker(work func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		go work()
		return
	}
	c.workers.Go(work)
}

// ensurePool returns the pool of tracker. Creating one drops the pools of trackers that left the roster.
func (c *client) ensurePool(tracker index.Tracker) *streamPool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pools[tracker] == nil {
		maps.DeleteFunc(c.pools, func(pooledTracker index.Tracker, pool *streamPool) bool {
			if slices.Contains(c.states.Roster().Trackers, pooledTracker) {
				return false
			}
			pool.closeIdleStreams()
			return true
		})
		c.pools[tracker] = &streamPool{activeSlots: make(chan struct{}, maxStreamsPerTracker)}
	}
	return c.pools[tracker]
}

// useStream calls runExchange with an idle or new stream to tracker. waitContext bounds
// the wait for a free slot and ctx the rest. A failure closes the tracker's idle streams too.
func (c *client) useStream(
	ctx, waitContext context.Context, tracker index.Tracker, runExchange func(*stream) error,
) error {
	pool := c.ensurePool(tracker)
	select {
	case pool.activeSlots <- struct{}{}:
	default:
		select {
		case pool.activeSlots <- struct{}{}:
		case <-waitContext.Done():
			return fmt.Errorf("%d earlier requests are unanswered", maxStreamsPerTracker)
		}
	}
	defer func() { <-pool.activeSlots }()

	active := c.takeIdleStream(pool)
	if active == nil {
		conn, err := c.dialAfterWait(ctx, waitContext, tracker)
		if err != nil {
			return err
		}
		active = newStream(conn)
	}
	stopClosing := context.AfterFunc(ctx, func() { active.socket.Close() })
	err := runExchange(active)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	pool.idle = append(pool.idle, active)
	if !stopClosing() || err != nil || c.pools[tracker] != pool || c.lifetime.Err() != nil {
		pool.closeIdleStreams()
	}
	return err
}

// dialAfterWait ends soon after the deadline of waitContext, because neither the wait for a slot nor a retry is
// progress. A request to a tracker that never answers thus fails after stallTimeout in all.
func (c *client) dialAfterWait(ctx, waitContext context.Context, tracker index.Tracker) (net.Conn, error) {
	if deadline, hasDeadline := waitContext.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(stallTimeout-DefaultMajorityTimeout))
		defer cancel()
	}
	return c.dialTracker(ctx, tracker)
}

func (c *client) takeIdleStream(pool *streamPool) *stream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(pool.idle) == 0 {
		return nil
	}
	lastIndex := len(pool.idle) - 1
	idleStream := pool.idle[lastIndex]
	pool.idle = pool.idle[:lastIndex]
	return idleStream
}

// exchangeMessages sends request and returns its response. Both ends merge each other's released state.
func (c *client) exchangeMessages(active *stream, request *quorumpb.Request) (*quorumpb.Response, error) {
	request.ProtocolVersion = wire.ProtocolVersion
	request.StateVersion, request.State = active.encodeState(c.states.State())
	if err := wire.WriteMessage(active.socket, request); err != nil {
		return nil, err
	}
	return c.readResponse(active)
}

func (c *client) readResponse(active *stream) (*quorumpb.Response, error) {
	response := &quorumpb.Response{}
	if err := active.readMessage(response); err != nil {
		return nil, err
	}
	if len(response.State) > 0 {
		if err := c.states.Receive(response.State); err != nil {
			return nil, err
		}
	}
	if response.Error != "" {
		return nil, errors.New(response.Error)
	}
	return response, nil
}

// writeObjectFunc writes exactly the content of object to destination.
type writeObjectFunc func(ctx context.Context, object index.Blob, destination io.Writer) error

// requestVote sends request, followed by the objects of content that the voter lacks.
func (c *client) requestVote(
	active *stream, request request, content payload, writeObject writeObjectFunc,
) (response, payload, error) {
	encoded, err := c.exchangeMessages(active, encodeRequest(request, content))
	if err == nil && len(encoded.MissingObjects) > 0 {
		for _, objectIndex := range encoded.MissingObjects {
			if uint64(objectIndex) >= uint64(len(content.objects)) {
				return response{}, payload{}, fmt.Errorf("voter requested object %d of %d",
					objectIndex, len(content.objects))
			}
			if err := writeObject(c.lifetime, content.objects[objectIndex], active.socket); err != nil {
				return response{}, payload{}, err
			}
		}
		encoded, err = c.readResponse(active)
	}
	if err != nil {
		return response{}, payload{}, err
	}
	return decodeResponse(c.swarm, encoded)
}

// exchangeStates makes this node and tracker merge each other's released state.
// It fails at deadline unless a state is still in transit. The response is nil after an error.
func (c *client) exchangeStates(
	ctx context.Context, tracker index.Tracker, deadline time.Time,
) (*quorumpb.Response, error) {
	return c.exchangeStatesWithDigest(ctx, tracker, deadline, nil)
}

// exchangeStatesWithDigest is exchangeStates, and asks for a countersignature unless withdrawalDigest is nil.
func (c *client) exchangeStatesWithDigest(
	ctx context.Context, tracker index.Tracker, deadline time.Time, withdrawalDigest []byte,
) (response *quorumpb.Response, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialTimer := time.AfterFunc(time.Until(deadline), cancel)
	defer dialTimer.Stop()
	err = c.useStream(ctx, ctx, tracker, func(active *stream) error {
		dialTimer.Stop()
		active.socket.readTimeout = time.Until(deadline)
		defer func() { active.socket.readTimeout = stallTimeout }()
		response, err = c.exchangeMessages(active, &quorumpb.Request{WithdrawalDigest: withdrawalDigest})
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, encodedState := range response.UnmergedStates[:min(len(response.UnmergedStates), index.MaxUnmergedCount)] {
		if err := c.states.Receive(encodedState); err != nil && !errors.Is(err, index.ErrConflictingHead) {
			return nil, err
		}
	}
	return response, nil
}
