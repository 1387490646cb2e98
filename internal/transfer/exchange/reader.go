package exchange

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/scheduler"
)

const (
	// A neighbor's messages without a piece are delayed beyond this rate and burst.
	maxMessageRate  = 10_000
	maxMessageBurst = 10_000
	// A reader waits for the event loop after maxPendingInput bytes of messages. Each frame adds eventSize.
	maxPendingInput = 16 << 10
	eventSize       = 32
)

// readSession passes the frames of s to the event loop until the connection fails.
func (e *Exchange) readSession(s *session) error {
	input := newFrameReader(s.conn, e.lookUpPieceHashesSize)
	for pendingInput := 0; ; {
		frame, err := input.readFrame()
		if err != nil {
			return err
		}
		var apply func()
		if frame.isMessage {
			pendingInput += len(frame.body)
			apply, err = e.receiveMessage(s, frame.body)
		} else {
			apply, err = e.receivePiece(s, frame.piece, frame.body)
		}
		if err != nil {
			return err
		}
		e.queueEvent(event{session: s, apply: apply}, e.frameArrived)
		pendingInput += eventSize
		if pendingInput >= maxPendingInput {
			pendingInput = 0
			e.runOnLoop(func() {})
		}
	}
}

// receiveMessage decodes a message and returns the event that applies it.
func (e *Exchange) receiveMessage(s *session, body []byte) (func(), error) {
	if err := s.messageLimiter.Wait(e.ctx); err != nil {
		return nil, err
	}
	message, err := decodeMessage(body)
	if err != nil {
		return nil, err
	}
	if err := e.exchangeState(s, message); err != nil {
		return nil, err
	}
	lookup := e.lookUpSubscriptions(message)
	return func() {
		e.exchangeContacts(s, message)
		e.requestNewerState(s, message.StateVersion)
		e.lookup = lookup
		e.scheduler.HandleMessage(s.id, message)
		e.lookup = nil
	}, nil
}

// receivePiece verifies and stores a piece and returns the event that reports it.
// Empty data is a rejection.
func (e *Exchange) receivePiece(s *session, piece pieceID, data []byte) (func(), error) {
	e.mutex.Lock()
	d := e.downloads[piece.key]
	e.mutex.Unlock()
	size := int64(len(data))
	e.bytesFromSessions.Add(size)
	// The scheduler accepts only what the bucket holds, so a session never waits for it.
	e.downloadLimit.ChargeBytes(len(data))
	isNeeded := d != nil && size > 0
	var storeErr error
	if isNeeded {
		if piece.index >= d.location.PieceCount() || (piece.index == scheduler.PieceHashesIndex && !d.location.NeedsPieceHashes()) {
			return nil, fmt.Errorf("%w: blob %d has no piece index %d", scheduler.ErrProtocol, piece.key, piece.index)
		}
		storeErr = d.useFile(func() error {
			if piece.index == scheduler.PieceHashesIndex {
				return d.file.SetPieceHashes(data)
			}
			// The list is missing if its sender has rejected it.
			if isNeeded = !d.location.NeedsPieceHashes() || d.file.PieceHashes() != nil; !isNeeded {
				return nil
			}
			if err := d.file.BufferPiece(piece.index, data); !errors.Is(err, store.ErrBufferFull) {
				return err
			}
			return d.file.WritePiece(piece.index, data)
		})
		if errors.Is(storeErr, index.ErrHashMismatch) {
			return nil, storeErr
		}
	}
	return func() {
		if storeErr != nil {
			e.finishDownload(d, storeErr)
		}
		stored := isNeeded && e.downloads[piece.key] == d
		switch isNew := e.scheduler.HandlePiece(s.id, piece.key, piece.index, stored); {
		case !isNew:
			e.stats.BytesDuplicate += size
		case piece.index == scheduler.PieceHashesIndex:
		case len(d.waiters) == 0:
			e.stats.BytesRelayed += size
		case s.isOrigin:
			e.stats.BytesFromOrigin += size
		default:
			e.stats.BytesFromPeers += size
		}
	}, nil
}

// lookUpPieceHashesSize returns the size of the piece hash list of the download with key, or zero if there is none.
func (e *Exchange) lookUpPieceHashesSize(key index.BlobKey) int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if d := e.downloads[key]; d != nil {
		return d.location.PieceCount() * sha256.Size
	}
	return 0
}
