package exchange

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/time/rate"

	"pkgswarm/internal/index"
	"pkgswarm/internal/scheduler"
)

const (
	// A neighbor's messages without a piece are delayed beyond this rate and burst.
	maxMessageRate  = 10_000
	maxMessageBurst = 10_000
	readBufferSize  = 512
)

// readMessages applies the messages of s until the connection or the neighbor fails.
func (e *Exchange) readMessages(s *session) error {
	reader := bufio.NewReaderSize(s.conn, readBufferSize)
	limiter := rate.NewLimiter(maxMessageRate, maxMessageBurst)
	// Frames that arrive together share an iteration. readBufferSize bounds their number.
	var events []func()
	minInterval := pieceBatchInterval
	addEvent := func(apply func(), err error) error {
		if err == nil {
			events = append(events, apply)
		}
		return err
	}
	onMessage := func(body []byte) error {
		if err := limiter.Wait(e.ctx); err != nil {
			return err
		}
		minInterval = 0
		return addEvent(e.receiveMessage(s, body))
	}
	onPiece := func(piece pieceID, data []byte) error { return addEvent(e.receivePiece(s, piece, data)) }
	for {
		err := readFrame(reader, e.getPieceHashesSize, onMessage, onPiece)
		if err == nil && hasBufferedMessage(reader) {
			continue
		}
		e.runIteration(minInterval, func() {
			for _, apply := range events {
				if e.sessions[s.id] == s {
					apply()
				}
			}
		})
		if err != nil {
			return err
		}
		clear(events)
		events, minInterval = events[:0], pieceBatchInterval
	}
}

// receiveMessage decodes a message and returns the event that applies it.
func (e *Exchange) receiveMessage(s *session, body []byte) (func(), error) {
	message, err := decodeMessage(body)
	if err != nil {
		return nil, err
	}
	if err := e.exchangeState(s, message); err != nil {
		return nil, err
	}
	return func() {
		e.exchangeContacts(s, message)
		e.scheduler.HandleMessage(s.id, message)
	}, nil
}

// receivePiece verifies and stores a piece and returns the event that reports it.
// Empty data is a rejection.
func (e *Exchange) receivePiece(s *session, piece pieceID, data []byte) (func(), error) {
	e.mutex.Lock()
	d := e.downloads[piece.key]
	e.mutex.Unlock()
	size := int64(len(data))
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
		case d.waiterCount == 0:
			e.stats.BytesRelayed += size
		case s.isOrigin:
			e.stats.BytesFromOrigin += size
		default:
			e.stats.BytesFromPeers += size
		}
	}, nil
}

// getPieceHashesSize returns the size of the piece hash list of the download with key, or zero if there is none.
func (e *Exchange) getPieceHashesSize(key index.BlobKey) int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if d := e.downloads[key]; d != nil {
		return d.location.PieceCount() * sha256.Size
	}
	return 0
}
