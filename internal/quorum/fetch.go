package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/quorumpb"
)

// fetchAttemptCount allows for one pooled connection that the voter has closed.
const fetchAttemptCount = 2

// ErrObjectLost reports that every voter answered and none holds an object.
var ErrObjectLost = errors.New("no voting tracker holds the object")

// fetchObject asks all voters for object and copies it from the first that holds
// it, so a paused voter costs no time. After an error, destination may hold partial content.
func (c *client) fetchObject(ctx context.Context, object index.Blob, destination io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isClaimed atomic.Bool
	var copyErr error
	requestObject := func(active *stream) error {
		response, err := c.exchangeMessages(active, &quorumpb.Request{
			Action: &quorumpb.Request_Fetch{Fetch: encodeObject(object)},
		})
		if err != nil || len(response.MissingObjects) > 0 {
			return err
		}
		if isClaimed.Swap(true) {
			return context.Canceled // The error closes the stream, which stops the second copy.
		}
		defer cancel()
		copyErr = copyObject(destination, active.reader, object)
		return copyErr
	}

	voters := c.states.Roster().Voters()
	failures := make([]error, len(voters))
	var requests sync.WaitGroup
	for voterIndex, voter := range voters {
		requests.Go(func() {
			for range fetchAttemptCount {
				failures[voterIndex] = wrapTrackerError(voter, c.useStream(ctx, ctx, voter, requestObject))
				if failures[voterIndex] == nil || isClaimed.Load() {
					return
				}
			}
		})
	}
	requests.Wait()
	if isClaimed.Load() {
		return copyErr
	}
	return fmt.Errorf("fetch index object %s: %w", object.SHA256, cmp.Or(errors.Join(failures...), ErrObjectLost))
}
