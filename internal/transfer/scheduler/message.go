package scheduler

import (
	"fmt"
	"slices"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// HandleMessage validates and applies the scheduling fields of message. Its piece is reported
// separately, through HandlePiece.
func (s *Scheduler) HandleMessage(id discovery.PeerID, message *sessionpb.Message) {
	if n := s.neighbors.get(id); n != nil {
		n.recordMessage(s.now, message)
		if err := s.applyMessage(n, message); err != nil {
			s.disconnect(n, fmt.Errorf("%w: %w", ErrProtocol, err))
		}
	}
}

func (s *Scheduler) applyMessage(n *neighbor, message *sessionpb.Message) error {
	if err := validateMessage(message); err != nil {
		return err
	}
	s.applySiteMembership(n, message)
	n.isMirror = n.isMirror || message.IsMirror
	for key := range discovery.DecodeKeys(message.UnsubscribedKeys) {
		if sub := n.subscriptions.get(key); sub != nil {
			s.removeSubscription(sub)
		}
	}
	for key := range discovery.DecodeKeys(message.SubscribedKeys) {
		if err := s.addSubscription(n, key); err != nil {
			return err
		}
	}
	for _, progress := range message.Progress {
		if sub := n.subscriptions.get(index.BlobKey(progress.Key)); sub != nil {
			s.applyProgress(sub, progress)
		}
	}
	if err := s.applyReceipts(n, int(message.ReceiptCount)); err != nil {
		return err
	}
	for _, answer := range message.Answers {
		if err := s.applyAnswer(n, answer); err != nil {
			return err
		}
	}
	for _, offer := range message.Offers {
		s.answerOffer(n, offer)
	}
	if n.kind == LocalNeighbor && len(message.Answers) > 0 {
		s.resumeSequentialDownload()
	}
	for _, key := range message.RelayKeys {
		s.handleRelayRequest(n, index.BlobKey(key))
	}
	for _, key := range message.SeedKeys {
		s.handleSeedRequest(n, index.BlobKey(key))
	}
	for _, key := range message.MissingKeys {
		if d := s.downloads.get(index.BlobKey(key)); d != nil && n.kind == contentServerNeighbor {
			s.handleMissingKey(n.contentServer, d)
		}
	}
	for _, delegation := range message.Delegations {
		s.applyDelegation(n, delegation)
	}
	if message.UploadRate != 0 {
		n.uploadRate = float64(message.UploadRate << 10)
	}
	if message.UpgradeSize != 0 {
		n.upgradeSize = reportedSize{message.UpgradeSize, s.now}
	}
	n.isReachable = n.isReachable || message.ListenPort != 0
	if message.Urgency != 0 {
		n.upgradePriority = reportedPriority{decodePriority(message.Urgency), s.now}
	}
	return nil
}

// prepareMessage returns the message that the next Advance sends to n.
func (s *Scheduler) prepareMessage(n *neighbor) *sessionpb.Message {
	if n.message == nil {
		n.message = &sessionpb.Message{}
		s.flushQueue = append(s.flushQueue, n)
	}
	return n.message
}

// flushMessages sends the prepared messages, adding the updates that are not
// worth a packet of their own.
func (s *Scheduler) flushMessages() {
	uploadRate := uint32(s.uplinks[wideAreaLink].PeakRate() / 1024)
	for _, n := range s.flushQueue {
		message := n.message
		n.message = nil
		if n.removed {
			continue
		}
		message.ReceiptCount, n.receiptCount = uint32(n.receiptCount), 0
		message.UnsubscribedKeys = discovery.EncodeKeys(n.pendingUnsubscriptions)
		message.SubscribedKeys = discovery.EncodeKeys(slices.DeleteFunc(n.pendingSubscriptions,
			func(key index.BlobKey) bool {
				return s.downloads.get(key) == nil
			}))
		n.pendingUnsubscriptions, n.pendingSubscriptions = nil, nil
		if s.downlink.remainingBytes > 0 {
			message.Urgency, message.UpgradeSize = encodePriority(s.computeUpgradePriority()), s.reportUpgradeSize(n)
		} else if s.relayCount > 0 {
			message.Urgency = encodePriority(s.relayUpgradePriority.read(s.now))
		}
		if uploadRate > n.advertisedUploadRate+n.advertisedUploadRate/4 || uploadRate < n.advertisedUploadRate/2 {
			message.UploadRate, n.advertisedUploadRate = uploadRate, uploadRate
		}
		s.attachSiteMembership(n, message)
		n.lastSentAt = s.now
		s.Effects.Send(n.id, message)
	}
	clear(s.flushQueue)
	s.flushQueue = s.flushQueue[:0]
}
