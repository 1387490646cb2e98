package sourcetable

import "pkgswarm/internal/format/discovery"

// RelayConnectRequest passes the contact of the connected peer id to each of targets, at whichever tracker it is.
func (t *Table) RelayConnectRequest(id discovery.PeerID, targets ...discovery.PeerID) {
	if len(targets) == 0 {
		return
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	t.updatePeer(t.peers.Load(id), func(batch *outputBatch) {
		for _, target := range targets {
			if !t.deliverConnectRequest(batch.peer.describe(), target) {
				t.forwardConnectRequest(batch.peer, target)
			}
		}
	})
}

// forwardConnectRequest describes a sender that the other trackers do not know for this one update.
// If they kept it, every tracker would store nearly every peer of the swarm.
func (t *Table) forwardConnectRequest(from *peer, targetID discovery.PeerID) {
	target := t.remotePeers.Load(targetID)
	if target == nil || target.home.isLost {
		return
	}
	update := Update{Peer: from.id, ConnectTarget: targetID}
	if !from.local.isDescribed {
		update.Description, update.Departed = &from.describe().Description, true
	}
	t.config.Effects.SendUpdate(target.home.id, update)
}

// deliverConnectRequest returns false if targetID is not connected to this tracker.
func (t *Table) deliverConnectRequest(from *descriptor, targetID discovery.PeerID) bool {
	target := t.peers.Load(targetID)
	if target == nil {
		return false
	}
	contact, isUsable := from.buildContact(target.describe())
	if isUsable && (contact.Local || target.local.sharing != discovery.SharingLAN) {
		t.config.Effects.SendConnectRequest(targetID, contact)
	}
	return true
}
