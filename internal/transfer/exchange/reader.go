package exchange

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/scheduler"
)

const (
	// A neighbor's messages without a piece are delayed beyond this rate and burst.
	maxMessageRate  = 10_000
	maxMessageBurst = 10_000
	// These limit the memory of one poll. Sessions with further input get a goroutine.
	maxBatchLength       = 4096
	maxBatchMessageBytes = 128 << 10
	// A piece hash list makes the store verify a resumed file, which takes long if the list exceeds this size.
	maxInlinePieceHashesSize = 256 * sha256.Size
)

// errMustBlock reports a frame that the polling goroutine cannot handle, because it must wait for a limit or the disk.
var errMustBlock = errors.New("frame requires a blocking call")

// inputEvent applies one received frame.
type inputEvent struct {
	session   *session
	arrivedAt time.Duration
	apply     func()
}

// inputBatch collects the frames that share an iteration.
type inputBatch struct {
	mayBlock     bool
	events       []inputEvent
	byteCount    int64
	messageBytes int
}

func (b *inputBatch) reset() {
	clear(b.events)
	b.events, b.byteCount, b.messageBytes = b.events[:0], 0, 0
}

// startReader reads s on a goroutine of its own, which may block, until the poller can take over.
func (e *Exchange) startReader(s *session) {
	e.workers.Go(func() {
		var err error
		for batch := (inputBatch{mayBlock: true}); err == nil; batch.reset() {
			if err = e.receiveFrames(s, &batch); len(batch.events) > 0 {
				e.runIteration(func() { e.applyInput(batch.events) })
			}
			if err == nil {
				_, err = s.input.readInput(s.conn)
			}
		}
		if errors.Is(err, transport.ErrNoInput) {
			err = s.conn.SetPolling(true)
		}
		e.closeOnError(s, err)
	})
}

// readAvailable adds the input of a session that the poller reported to batch. It never waits for the network.
func (e *Exchange) readAvailable(s *session, batch *inputBatch) error {
	for {
		readCount, err := s.input.readInput(s.conn)
		if errors.Is(err, transport.ErrNoInput) {
			return nil
		} else if err != nil {
			return err
		}
		batch.byteCount += int64(readCount)
		if err := e.receiveFrames(s, batch); err != nil {
			return err
		}
	}
}

// receiveFrames adds the buffered frames of s to batch. A frame that fails stays buffered.
func (e *Exchange) receiveFrames(s *session, batch *inputBatch) error {
	for {
		frame, err := s.input.peekFrame(e.getPieceHashesSize)
		var apply func()
		switch {
		case errors.Is(err, errIncompleteFrame):
			return nil
		case err != nil:
		case !batch.mayBlock && len(batch.events) >= maxBatchLength:
			err = errMustBlock
		case frame.isMessage:
			apply, err = e.receiveMessage(s, frame.body, batch)
		case !batch.mayBlock && frame.piece.index == scheduler.PieceHashesIndex && len(frame.body) > maxInlinePieceHashesSize:
			err = errMustBlock
		default:
			apply, err = e.receivePiece(s, frame.piece, frame.body, batch.mayBlock)
		}
		if err != nil {
			return err
		}
		s.input.consumeFrame(frame)
		age := s.conn.MeasureInputAge()
		s.inputArrivedAt = max(s.inputArrivedAt, time.Since(e.startTime)-age)
		batch.events = append(batch.events, inputEvent{s, s.inputArrivedAt, apply})
	}
}

// receiveMessage decodes a message and returns the event that applies it.
func (e *Exchange) receiveMessage(s *session, body []byte, batch *inputBatch) (func(), error) {
	if batch.mayBlock {
		if err := s.messageLimiter.Wait(e.ctx); err != nil {
			return nil, err
		}
	} else if batch.messageBytes += len(body); batch.messageBytes > maxBatchMessageBytes || !s.messageLimiter.Allow() {
		return nil, errMustBlock
	}
	message, err := decodeMessage(body)
	if err != nil {
		return nil, err
	}
	if err := e.exchangeState(s, message, batch.mayBlock); err != nil {
		return nil, err
	}
	lookup := e.lookUpSubscriptions(message)
	return func() {
		e.exchangeContacts(s, message)
		e.lookup = lookup
		e.scheduler.HandleMessage(s.id, message)
		e.lookup = nil
	}, nil
}

// receivePiece verifies and stores a piece and returns the event that reports it.
// Empty data is a rejection.
func (e *Exchange) receivePiece(s *session, piece pieceID, data []byte, mayBlock bool) (func(), error) {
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
			if mayBlock {
				return d.file.WritePiece(piece.index, data)
			}
			return d.file.BufferPiece(piece.index, data)
		})
		if errors.Is(storeErr, store.ErrBufferFull) {
			return nil, errMustBlock
		}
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

// getPieceHashesSize returns the size of the piece hash list of the download with key, or zero if there is none.
func (e *Exchange) getPieceHashesSize(key index.BlobKey) int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if d := e.downloads[key]; d != nil {
		return d.location.PieceCount() * sha256.Size
	}
	return 0
}
