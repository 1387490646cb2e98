package scheduler

import (
	"time"

	"pkgswarm/internal/index"
)

// Limits that depend on the piece size. At 16 KiB they equal the production constants.
var (
	extraPieceBytes = index.SelectedPieceSize - index.MinPieceSize
	// extraPieceTime is the transfer time of extraPieceBytes at 2 Mbit/s.
	extraPieceTime = computeTransferTime(int64(extraPieceBytes), 250e3)

	minInboundTimeout   = 1200*time.Millisecond + 4*extraPieceTime
	minUploadTimeout    = 600*time.Millisecond + 4*extraPieceTime
	firstCopyTimeout    = 2*time.Second + 2*extraPieceTime
	starvedTime         = time.Second + extraPieceTime
	baseInboundLimit    = int(readTuning("INBOUND", 512))<<10 + 12*extraPieceBytes
	minFirstCopyBacklog = float64(96<<10 + extraPieceBytes)
	minRequestSize      = max(256<<10, index.SelectedPieceSize)

	// tUnpaced leaves only the window, because a large piece distorts the delay samples.
	tUnpaced = readTuning("UNPACED", 0) != 0
)
