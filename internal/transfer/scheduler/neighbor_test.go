package scheduler

import (
	"errors"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

func TestOverloadedUploaderClosesTheSessionBeforeItIsBanned(t *testing.T) {
	// At these rate limits, in bytes per second, a piece follows every 64 s and every 8 s.
	for maxRate, expected := range map[int64]error{256: ErrOverloaded, 2048: nil} {
		r := newRecorder()
		r.SetUploadPolicy(UploadPolicy{Enabled: true, MaxRate: maxRate})
		r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(storedBlob.Key)}})
		end := r.now + stallTimeout*2/3
		for pieceIndex := int32(0); r.now < end && r.disconnectReason == nil; r.advanceBy(100 * time.Millisecond) {
			n := r.neighbors.get(neighborID)
			message := &sessionpb.Message{ReceiptCount: uint32(len(n.sent))}
			for _, offer := range n.offers {
				answer := &sessionpb.Answer{}
				if offer.credit > 0 {
					answer.Accepted = []*sessionpb.PieceList{
						{Key: uint64(storedBlob.Key), Indexes: []int32{pieceIndex}},
					}
					pieceIndex++
				}
				message.Answers = append(message.Answers, answer)
			}
			r.receive(message)
		}
		if !errors.Is(r.disconnectReason, expected) {
			t.Errorf("maxRate %d: expected disconnect reason %v, actual %v", maxRate, expected, r.disconnectReason)
		}
	}
}

func TestUploaderClosesTheSessionInTimeAlthoughAnAnswerOrAReceiptIsLate(t *testing.T) {
	const lossTime = 14 * time.Second
	for name, test := range map[string]struct{ answerDelay, receiptDelay time.Duration }{
		"late receipt": {0, lossTime},
		"lost receipt": {0, time.Hour},
		"late answer":  {lossTime, time.Hour},
		"lost answer":  {time.Hour, time.Hour},
	} {
		r := newRecorder()
		r.SetUploadPolicy(UploadPolicy{Enabled: true, MaxRate: 256})
		r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(storedBlob.Key)}})
		n, startTime := r.neighbors.get(neighborID), r.now
		n.offers[0].credit = 2 * index.MinPieceSize
		if test.answerDelay > 0 {
			r.uploadLimit.nextSendTime = r.now + time.Hour
		}
		for elapsed := time.Duration(0); r.disconnectReason == nil; elapsed += time.Second {
			switch elapsed {
			case test.answerDelay:
				accepted := []*sessionpb.PieceList{{Key: uint64(storedBlob.Key), Indexes: []int32{0, 1}}}
				r.receive(&sessionpb.Message{Answers: []*sessionpb.Answer{{Accepted: accepted}}})
			case test.receiptDelay:
				r.receive(&sessionpb.Message{ReceiptCount: 1})
			}
			r.prepareMessage(n)
			r.advanceBy(time.Second)
		}
		// The neighbor counts the silence before the close as up to stallThreshold.
		limit := maxActiveTimeWithoutPiece - stallThreshold
		if activeTime := n.lastSentAt - startTime; activeTime > limit || !errors.Is(r.disconnectReason, ErrOverloaded) {
			t.Errorf("%s: expected messages for at most %v and reason %v, actual %v and %v",
				name, limit, ErrOverloaded, activeTime, r.disconnectReason)
		}
	}
}

func TestNeighborIsNotBannedForAnOutageThatEndsJustBeforeTheTimeout(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: 1})
	r.receive(newCompleteOffer(missingBlob, 32))
	r.advanceBy(stallTimeout - time.Second)
	r.receive(&sessionpb.Message{})
	r.advanceBy(2 * time.Second)
	if !errors.Is(r.disconnectReason, ErrStalled) {
		t.Errorf("expected disconnect reason %v, actual %v", ErrStalled, r.disconnectReason)
	}
}

func TestOnlyANeighborThatStaysActiveWithoutPiecesIsBanned(t *testing.T) {
	for name, test := range map[string]struct {
		messageInterval, activeTime time.Duration
		hasPieceInFlight            bool
		expected                    error
	}{
		"active until the timeout":    {time.Second / 2, 2 * stallTimeout, false, ErrWithheld},
		"active for the upload queue": {time.Second / 2, uploadQueueTimeout, false, ErrStalled},
		"delayed messages":            {7 * time.Second, 2 * stallTimeout, false, ErrStalled},
		"answer behind a piece":       {time.Second / 2, 2 * stallTimeout, true, ErrStalled},
	} {
		r := newRecorder()
		r.start(Download{Blob: missingBlob}, discovery.FileReply{HolderCount: 1})
		r.receive(newCompleteOffer(missingBlob, 32))
		// Other sources complete the download, so that the neighbor has nothing more to offer.
		r.StopDownload(missingBlob.Key, false)
		if test.hasPieceInFlight {
			r.neighbors.get(neighborID).sent = []transfer{{startedAt: r.now + stallTimeout, expired: true}}
		}
		for startTime := r.now; r.disconnectReason == nil; r.advanceBy(test.messageInterval) {
			if r.now-startTime < test.activeTime {
				r.receive(&sessionpb.Message{})
			}
		}
		if !errors.Is(r.disconnectReason, test.expected) {
			t.Errorf("%s: expected disconnect reason %v, actual %v", name, test.expected, r.disconnectReason)
		}
	}
}
