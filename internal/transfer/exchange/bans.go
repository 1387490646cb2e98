package exchange

import (
	"net/netip"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pkgswarm/internal/format/discovery"
)

const (
	maxBans     = 1024
	banDuration = time.Hour
	// addressBanThreshold is the number of banned peers that bans their public
	// address too. A peer gets a new ID by restarting, but many honest peers may
	// share an address with one offender.
	addressBanThreshold = 3
)

type ban struct {
	address   netip.Addr
	expiresAt time.Time
}

// banList holds the peers that sent corrupt data or broke the protocol. It is safe for concurrent use.
type banList struct {
	bans *lru.Cache[discovery.PeerID, ban]
}

func newBanList() *banList {
	bans, _ := lru.New[discovery.PeerID, ban](maxBans)
	return &banList{bans}
}

func (l *banList) addBan(id discovery.PeerID, address netip.Addr) {
	l.bans.Add(id, ban{address, time.Now().Add(banDuration)})
}

// countBanned removes the expired bans and counts the others.
func (l *banList) countBanned() int {
	for {
		id, oldest, isFound := l.bans.GetOldest()
		if !isFound || time.Now().Before(oldest.expiresAt) {
			return l.bans.Len()
		}
		l.bans.Remove(id)
	}
}

func (l *banList) isBanned(id discovery.PeerID, address netip.Addr) bool {
	bannedPeerCount := 0
	if l.countBanned() >= addressBanThreshold && address.IsGlobalUnicast() && !address.IsPrivate() {
		for _, entry := range l.bans.Values() {
			if entry.address == address {
				bannedPeerCount++
			}
		}
	}
	return bannedPeerCount >= addressBanThreshold || l.bans.Contains(id)
}
