package scheduler

import (
	"fmt"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// Limits of the session protocol.
const (
	maxOffersPerNeighbor = 8
	maxOfferedBlobs      = 128
	maxAcceptedPieces    = 512
	maxCredit            = 2 << 20
	maxSubscriptions     = MaxDownloads + 2*maxRelays
	maxPriority          = 20 * time.Minute
	// maxUploadRate is in bytes per second.
	maxUploadRate = 125_000_000
)

// validateMessage rejects a message that exceeds a limit of the protocol, and clamps
// the values that its sender merely claims. No other code reads an unvalidated message.
func validateMessage(message *sessionpb.Message) error {
	const maxEncodedPriority = uint32(maxPriority / priorityUnit)
	if len(message.Offers) > maxOffersPerNeighbor {
		return fmt.Errorf("%d offers exceed the limit of %d", len(message.Offers), maxOffersPerNeighbor)
	}
	for _, offer := range message.Offers {
		offer.Credit = min(offer.Credit, maxCredit>>10)
		offer.Blobs = offer.Blobs[:min(len(offer.Blobs), maxOfferedBlobs)]
	}
	for _, progress := range message.Progress {
		progress.Scarcity = min(progress.Scarcity, maxEncodedPriority)
		progress.SubscriberCount = min(progress.SubscriberCount, maxNeighbors)
	}
	message.RelayKeys = message.RelayKeys[:min(len(message.RelayKeys), maxRelays)]
	message.SeedKeys = message.SeedKeys[:min(len(message.SeedKeys), maxRelays)]
	message.Urgency = min(message.Urgency, maxEncodedPriority)
	message.UploadRate = min(message.UploadRate, maxUploadRate>>10)
	message.UpgradeSize = min(message.UpgradeSize, index.MaxBlobSize>>10)
	return nil
}
