package discovery

// Sharing states to whom a peer uploads. The values are part of the tracker protocol.
type Sharing uint8

const (
	// SharingInternet exchanges pieces with every peer.
	SharingInternet Sharing = iota
	// SharingLAN exchanges pieces only with peers on the same LAN.
	SharingLAN
	// SharingOff uploads to nobody.
	SharingOff
)
