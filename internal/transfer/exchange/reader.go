package exchange

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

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

// sessionReader passes the frames of one session to the event loop, in order.
type sessionReader struct {
	*Exchange
	session   *session
	input     *frameReader
	arrivedAt time.Duration
	// lastPosted is closed when the last frame that was given to a worker is posted.
	lastPosted chan struct{}
}

// readSession reads s until its connection fails.
func (e *Exchange) readSession(s *session) error {
	r := sessionReader{Exchange: e, session: s, input: newFrameReader(s.conn, e.lookUpPieceHashesSize)}
	r.lastPosted = make(chan struct{})
	close(r.lastPosted)
	// A corrupt piece must ban its sender before the end of the connection removes the session.
	defer r.waitForWorkers()
	for pendingInput := 0; ; pendingInput += eventSize {
		frame, err := r.input.readFrame()
		if err != nil {
			return err
		}
		r.arrivedAt = max(r.arrivedAt, time.Since(e.startTime)-s.conn.MeasureInputAge())
		if frame.isMessage {
			pendingInput += len(frame.body)
		}
		s.input.startFrame(time.Since(e.startTime))
		if err := r.receiveFrame(frame); err != nil {
			return err
		}
		if pendingInput >= maxPendingInput {
			pendingInput = 0
			r.waitForWorkers()
			e.runOnLoop(func() {})
		}
	}
}

func (r *sessionReader) receiveFrame(frame inboundFrame) (err error) {
	var apply func()
	switch {
	case frame.isMessage:
		apply, err = r.receiveMessage(r.session, frame.body)
	case len(frame.body) == index.MaxPieceSize && frame.piece.index >= 0 && r.verifierSlots.TryAcquire(1):
		body := r.input.takeBody()
		r.postInOrder(func() (func(), error) {
			defer r.verifierSlots.Release(1)
			defer releaseBuffer(body)
			return r.receivePiece(r.session, frame.piece, frame.body)
		})
		return nil
	default:
		apply, err = r.receivePiece(r.session, frame.piece, frame.body)
	}
	if err != nil {
		return err
	}
	select {
	case <-r.lastPosted:
		r.queueEvent(event{r.arrivedAt, r.session, apply}, r.frameArrived)
		r.session.input.finishFrame(time.Since(r.startTime))
	default:
		r.postInOrder(func() (func(), error) { return apply, nil })
	}
	return nil
}

// postInOrder calls receive on a worker, and posts its result after those of all earlier frames.
func (r *sessionReader) postInOrder(receive func() (apply func(), err error)) {
	previous, arrivedAt := r.lastPosted, r.arrivedAt
	posted := make(chan struct{})
	r.lastPosted = posted
	r.workers.Go(func() {
		defer close(posted)
		defer func() { r.session.input.finishFrame(time.Since(r.startTime)) }()
		apply, err := receive()
		<-previous
		if err == nil {
			r.queueEvent(event{arrivedAt, r.session, apply}, r.frameArrived)
		}
		r.closeOnError(r.session, err)
	})
}

func (r *sessionReader) waitForWorkers() { <-r.lastPosted }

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
		s.isMirror = s.isMirror || message.IsMirror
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
		if piece.index >= d.location.PieceCount() ||
			(piece.index == scheduler.PieceHashesIndex && !d.location.NeedsPieceHashes()) {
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
		isNew := e.scheduler.HandlePiece(s.id, piece.key, piece.index, stored)
		isRelayed := isNew && len(d.waiters) == 0
		if !isNew {
			e.stats.BytesDuplicate += size
		}
		if piece.index != scheduler.PieceHashesIndex {
			e.stats.countPiece(s, size, isNew, isRelayed)
			if s.isContentServer {
				e.sessionBytesByServer.AddBytes(s.serverURL, size)
			}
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
