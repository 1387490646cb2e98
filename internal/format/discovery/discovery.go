// Package discovery defines the values that peers and trackers exchange to find
// sources. It has no I/O, so the scheduler, the tracker's source table and the
// simulator share it.
package discovery

import (
	"net/netip"
	"time"

	"pkgswarm/internal/format/index"
)

// PeerID identifies one run of a peer process. It is derived from the process's TLS key.
type PeerID uint64

// Contact is what a peer needs to open a session with another peer.
type Contact struct {
	ID      PeerID
	Address netip.AddrPort
	// Reachable is set if Address accepts inbound connections. Otherwise a
	// session needs a connect-back or a hole punch through the tracker.
	Reachable bool
	// Local is set if the contact is on the receiver's LAN.
	Local bool
	// SiteProof is zero unless the contact and the receiver have site names and the same public address.
	SiteProof SiteProof `json:"-"`
}

// FileRequest registers its sender as a downloader of one blob.
type FileRequest struct {
	Key  index.BlobKey
	Size int64
	// SourceCount is the number of holders or downloaders of the blob that the
	// sender's neighbor set should contain. It may be zero.
	SourceCount int
	// MirrorMiss reports that no mirror delivered the blob to the sender.
	MirrorMiss bool
	// Slow asks for a supplementary lease because neighbors deliver the blob too slowly.
	Slow bool
	// Relay is set if the sender only forwards the blob. A relay gets origin access but no lease.
	Relay bool
}

// Announce is an incremental update from a peer to its tracker.
type Announce struct {
	Requests []FileRequest
	// Completed lists blobs of which the sender is now a holder.
	Completed []index.BlobKey
	// Removed lists blobs that the sender neither holds nor downloads any more.
	Removed []index.BlobKey
	// Neighbors lists the sender's sessions. They count toward each SourceCount
	// and are omitted from the reply.
	Neighbors []PeerID
	// UploadRate is the sender's measured uplink in bytes per second, or zero if unknown.
	UploadRate int64
	Punches    PunchOutcome
	// Wait is nil if the sender has nothing new to report.
	Wait *WaitReport
	// IsBackground is set if no client awaits Requests. A busy tracker drops them, and sends RetryAfter.
	IsBackground bool
}

// PunchOutcome is what a peer has observed of its hole punches. The values are part of the tracker protocol.
type PunchOutcome uint8

// The values of [PunchOutcome].
const (
	PunchesUnknown PunchOutcome = iota
	PunchesSucceed
	PunchesFail
)

// FileReply is the tracker's view of one requested blob.
type FileReply struct {
	Key index.BlobKey
	// HolderCount and DownloaderCount exclude the receiver and saturate at the table's cap.
	HolderCount     int
	DownloaderCount int
	// BlockedCount is the number of those with which NATs probably prevent a session.
	BlockedCount int
	// LeaseBytes is the number of further bytes of the blob that the receiver may fetch from servers.
	LeaseBytes int64
	// OriginAccess permits the receiver to request the blob on a session with the origin.
	OriginAccess bool
}

// Reply is a message from a tracker to a peer. One announce may cause any number
// of replies, and a tracker also sends replies unprompted.
type Reply struct {
	Contacts []Contact
	Files    []FileReply
	// Spare is nil if the permission to use spare mirror capacity is unchanged.
	Spare *SpareGrant
	// RetryAfter, unless zero, is the time after which the receiver repeats its background requests.
	RetryAfter time.Duration
	// SwarmSize, unless zero, estimates the number of online peers.
	SwarmSize int
}
