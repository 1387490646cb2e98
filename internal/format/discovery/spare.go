package discovery

// UnlimitedBytes is the size of a [SpareGrant] for mirrors without a rate limit.
const UnlimitedBytes = 1 << 40

// MirrorVote is a waiting peer's measurement of the mirrors. The values are part of the tracker protocol.
type MirrorVote uint8

const (
	// MirrorsUnmeasured means that the peer has not used the mirrors at their full rate.
	MirrorsUnmeasured MirrorVote = iota
	// MirrorsFast means that the mirrors delivered a substantial part of the peer's bytes.
	MirrorsFast
	// MirrorsCongested means that the mirrors were much slower than the peer's neighbors.
	MirrorsCongested
)

// WaitReport tells the tracker whether a client waits for the sender's downloads.
type WaitReport struct {
	IsWaiting bool
	// NeededBytes is the size of the grant that the sender expects to use before its next report.
	NeededBytes int64
	// Vote covers the time since the last report.
	Vote MirrorVote
}

// SpareGrant answers a [WaitReport]. It permits awaited downloads to request
// from mirrors what peers could also deliver.
type SpareGrant struct {
	// Bytes adds to the unused part of earlier grants. It may be zero.
	Bytes int64
	// IsRefused cancels earlier grants.
	IsRefused bool
	// IsStanding marks an unlimited grant that needs no renewal. It lasts until the next one, which may be unprompted.
	IsStanding bool
}
