package trackerclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
)

// minSilenceTimeout plus the reconnect window is the time for which a silent connection stays open.
const minSilenceTimeout = 15 * time.Second

// silentConnection is a connection whose response timeout has expired. It stays open during the failover, and is
// resumed if its tracker answers first. A tracker that was paused then needs no handshake, reachability test or
// announce of held keys to get its peers back (journal/tracker-admission.md).
type silentConnection struct {
	*connection
	// heldKeys holds the sorted keys of the complete blobs at the timeout.
	heldKeys []index.BlobKey
	// failoverContext is canceled when the connection has input.
	failoverContext context.Context
	cancelFailover  context.CancelFunc
	// done is closed when the connection has input or has failed.
	done chan struct{}
}

// watchSilentConnection returns the silent form of conn, which is closed if ctx is canceled.
func (c *Client) watchSilentConnection(ctx context.Context, conn *connection) *silentConnection {
	timeout := minSilenceTimeout + c.computeReconnectWindow()
	silent := &silentConnection{
		connection: conn, heldKeys: slices.Sorted(c.config.HeldKeys()), done: make(chan struct{}),
	}
	silent.failoverContext, silent.cancelFailover = context.WithCancel(ctx)
	go func() {
		defer close(silent.done)
		defer context.AfterFunc(ctx, conn.stream.Close)()
		defer time.AfterFunc(timeout, conn.stream.Close).Stop()
		if conn.stream.WaitForInput() == nil {
			silent.cancelFailover()
		}
	}()
	return silent
}

// sendChanges sends the parts of announce that the peer does not repeat after OnConnect. The caller holds Client.mutex.
func (s *silentConnection) sendChanges(announce discovery.Announce) {
	changes := discovery.Announce{Completed: announce.Completed, Removed: announce.Removed}
	if announce.Wait != nil && !announce.Wait.IsWaiting {
		changes.Wait = announce.Wait
	}
	if len(changes.Completed)+len(changes.Removed) > 0 || changes.Wait != nil {
		s.sendAnnounce(changes)
	}
}

// resumeConnection sends the ping whose pong calls OnConnect: the pending input may be old, whereas that pong follows
// every state that the tracker has now. After OnDisconnect the peer announces nothing, so with wasDisconnected this
// function first ends the downloads and the wait that the tracker knows, and announces the changes of the held keys.
func (c *Client) resumeConnection(silent *silentConnection, wasDisconnected bool) {
	var heldKeys []index.BlobKey
	if wasDisconnected {
		heldKeys = slices.Sorted(c.config.HeldKeys())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if wasDisconnected {
		changes := discovery.Announce{Wait: &discovery.WaitReport{}}
		for _, key := range heldKeys {
			if _, wasDownloaded := silent.downloadKeys[key]; wasDownloaded || !containsKey(silent.heldKeys, key) {
				changes.Completed = append(changes.Completed, key)
			}
		}
		knownKeys := slices.AppendSeq(silent.heldKeys, maps.Keys(silent.downloadKeys))
		slices.Sort(knownKeys)
		changes.Removed = slices.DeleteFunc(slices.Compact(knownKeys), func(key index.BlobKey) bool {
			return containsKey(heldKeys, key)
		})
		silent.sendAnnounce(changes)
	}
	silent.firstMessage.Reset()
	silent.stream.ExpectResponse()
	silent.sendPing(&trackerpb.ClientMessage{})
	silent.resumptionPingNumber = silent.pingCount
}

func (c *Client) getSilentConnection() *silentConnection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.silent
}

// getFailoverContext returns the context of the pauses and dials that replace a lost connection.
func (c *Client) getFailoverContext(ctx context.Context) context.Context {
	if silent := c.getSilentConnection(); silent != nil {
		return silent.failoverContext
	}
	return ctx
}

// selectConnection returns dialed unless that is nil, and otherwise the silent connection if it has input, or nil.
// It closes the silent connection if dialed replaces it, or ctx is canceled.
func (c *Client) selectConnection(ctx context.Context, dialed *connection) *connection {
	silent := c.getSilentConnection()
	if silent == nil || dialed == nil && silent.failoverContext.Err() == nil {
		return dialed
	}
	isResumed := dialed == nil && ctx.Err() == nil
	if !isResumed {
		silent.stream.Close()
	}
	<-silent.done
	silent.cancelFailover()
	if isResumed {
		return silent.connection // serveConnection resets c.silent, so that no announce is dropped meanwhile.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.silent = nil
	return dialed
}

// waitForSilentConnection precedes each dial, and returns nil once no silent connection to tracker is open.
// While the tracker's host acknowledges the data, only its process is late, and would be as late with a handshake.
func (c *Client) waitForSilentConnection(ctx context.Context, tracker index.Tracker) error {
	silent := c.getSilentConnection()
	if silent == nil || silent.tracker.PublicKey != tracker.PublicKey {
		return nil
	}
	if silent.tracker != tracker || c.isObsolete(silent.connection) || silent.socket.IsSendStalled() {
		silent.stream.Close()
	}
	select {
	case <-silent.done:
		return context.Cause(silent.failoverContext)
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(dialTimeout):
		return trackerwire.ErrSilent
	}
}
