package sourcetable

import (
	"slices"

	"pkgswarm/internal/format/discovery"
)

const (
	// A requester with maxBridgeNeighborCount neighbors has a reachable one that it can ask to relay.
	maxBridgeNeighborCount = 8
	maxBridgeScanCount     = 32
)

// appendBridge adds a reachable peer to the sources of a requester that has few
// neighbors and from which NATs block every source of a file. It can ask that peer to relay the file.
func (t *Table) appendBridge(batch *outputBatch) {
	requester := batch.peer
	isBlocked := func(file discovery.FileReply) bool {
		return file.BlockedCount > 0 && file.BlockedCount >= file.HolderCount+file.DownloaderCount
	}
	if len(requester.local.knownPeers) >= maxBridgeNeighborCount || !slices.ContainsFunc(batch.files, isBlocked) {
		return
	}
	peers := t.listPeers()
	firstIndex := t.random.IntN(len(peers))
	for offset := range min(len(peers), maxBridgeScanCount) {
		other := peers[(firstIndex+offset)%len(peers)]
		if other.hasDeparted.Load() || !other.describe().Reachable ||
			other.local.sharing != discovery.SharingInternet || slices.Contains(requester.local.knownPeers, other.id) {
			continue
		}
		if contact, isUsable := other.describe().buildContact(requester.describe()); isUsable && !contact.Local {
			batch.sources = append(batch.sources, other)
			return
		}
	}
}
