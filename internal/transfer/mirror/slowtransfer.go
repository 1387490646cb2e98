package mirror

import (
	"context"
	"errors"
	"time"
)

const (
	// interruptionTime is the age from which a transfer is interrupted if its rest would take that long again.
	interruptionTime = 3 * time.Second
	// A rest of up to maxUninterruptedSize is probably in flight already.
	maxUninterruptedSize = 64 << 10
	// A transfer is slow if it takes over a second, at less than slowTransferRate bytes per second.
	slowTransferRate = 64 << 10
)

// ErrInterrupted reports a fetch under [AllowInterruption] that ended after some of its pieces.
var ErrInterrupted = errors.New("transfer is too slow for the size of its range")

type interruptionKey struct{}

// AllowInterruption lets the fetches of ctx end with [ErrInterrupted], which ranks their server last.
// It suits a caller that sizes each range for about a second, and requests the rest again.
func AllowInterruption(ctx context.Context) context.Context {
	return context.WithValue(ctx, interruptionKey{}, true)
}

// shouldInterrupt reports whether t ends after readCount pieces, with remainingCount pieces unread.
func (t *transfer) shouldInterrupt(readCount, remainingCount int) bool {
	if !t.isInterruptible || t.ignoresRange || remainingCount*t.location.PieceSize() <= maxUninterruptedSize {
		return false
	}
	age := time.Since(t.startTime)
	return age > interruptionTime && age/time.Duration(readCount)*time.Duration(remainingCount) > interruptionTime
}

func (t *transfer) isSlow() bool {
	seconds := time.Since(t.startTime).Seconds()
	return seconds > 1 && float64(t.storedCount*t.location.PieceSize()) < seconds*slowTransferRate
}
