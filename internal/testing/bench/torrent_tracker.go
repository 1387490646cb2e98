package bench

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"sync"
)

const (
	torrentAnnounceSeconds = 10
	torrentReplyPeerCount  = 50
)

// torrentTracker is an HTTP tracker (BEP 3 and BEP 23) for one torrent. It returns only reachable peers.
type torrentTracker struct {
	unreachableAddresses []netip.Addr

	mutex sync.Mutex
	peers []netip.Addr
}

func (t *torrentTracker) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	address := netip.MustParseAddrPort(request.RemoteAddr).Addr()
	t.mutex.Lock()
	if !slices.Contains(t.unreachableAddresses, address) && !slices.Contains(t.peers, address) {
		t.peers = append(t.peers, address)
	}
	others := slices.DeleteFunc(slices.Clone(t.peers), func(peer netip.Addr) bool { return peer == address })
	t.mutex.Unlock()

	var compactPeers []byte
	for _, peerIndex := range rand.Perm(len(others))[:min(len(others), torrentReplyPeerCount)] {
		compactPeers = binary.BigEndian.AppendUint16(append(compactPeers, others[peerIndex].AsSlice()...), torrentPort)
	}
	fmt.Fprintf(writer, "d8:intervali%[1]de12:min intervali%[1]de5:peers%d:%se",
		torrentAnnounceSeconds, len(compactPeers), compactPeers)
}
