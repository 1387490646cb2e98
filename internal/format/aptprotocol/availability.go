package aptprotocol

import (
	"context"
	"net/http"
)

// Availability is what a peer says about a file, without fetching it.
type Availability int

const (
	// AvailabilityUnknown means that the peer has given no answer.
	AvailabilityUnknown Availability = iota
	// AvailabilityAbsent means that its generation lacks the file.
	AvailabilityAbsent
	// AvailabilityListed means that the generation has the file, and the peer does not store it.
	AvailabilityListed
	AvailabilityStored
	AvailabilityWithdrawn
)

// unattainableSpace is a [Request.RequiredSpace] with which a peer refuses each file that it does not store.
const unattainableSpace = 1 << 60

var availabilityByStatus = map[int]Availability{
	http.StatusNotFound: AvailabilityAbsent, http.StatusInsufficientStorage: AvailabilityListed,
	http.StatusOK: AvailabilityStored, http.StatusGone: AvailabilityWithdrawn,
}

// QueryAvailability asks the peer about the file of request.
func (g Gateway) QueryAvailability(ctx context.Context, request Request) (availability Availability) {
	query := Request{
		Path: request.Path, SHA256: request.SHA256, RequiresTLS: request.RequiresTLS, RequiredSpace: unattainableSpace,
	}
	// After an error, the result is AvailabilityUnknown.
	_, _ = g.sendRequest(ctx, http.MethodHead, query.FormatTarget(), func(response *http.Response) error {
		availability = availabilityByStatus[response.StatusCode]
		return nil
	})
	return availability
}
