package index

import (
	"fmt"
	"time"
)

// WithdrawnPath is where servers keep the result of [Roster.EncodeWithdrawn]. The file is not signed.
// Only apt's scripts read it, where pkgswarm cannot start, and only to refuse packages.
const WithdrawnPath = ".pkgswarm/withdrawn"

// EncodeWithdrawn returns one line for each withdrawn file, with its SHA-256 hash in lowercase hexadecimal.
func (r Roster) EncodeWithdrawn() []byte {
	lines := []byte{}
	for _, contentHash := range r.Withdrawn {
		lines = fmt.Appendln(lines, contentHash.String())
	}
	return lines
}

// ExpirySetting names [Roster.LastExpiredGeneration]. Its change time is that of the last expiry of a withdrawal.
var ExpirySetting = Setting{deriveSettingKey("expiry")}

// Expiry describes the last expiry of a withdrawal.
type Expiry struct {
	// Time is one after which no withdrawal has expired.
	Time time.Time `json:"time"`
	// LastExpiredGeneration is that of the roster.
	LastExpiredGeneration uint64 `json:"last_expired_generation"`
}

// LastExpiry returns what a node that has missed a withdrawal and its expiry can know of them.
func (r Roster) LastExpiry() Expiry {
	return Expiry{time.UnixMilli(int64(r.changeTimes.lookup(ExpirySetting.key))), r.LastExpiredGeneration}
}

// MayHaveExpired reports whether the withdrawal of contentHash, which r lacks, may have ended by an expiry.
// Otherwise it was undone after the last expiry.
func (r Roster) MayHaveExpired(contentHash Hash) bool {
	expiryTime := r.changeTimes.lookup(ExpirySetting.key)
	return expiryTime > 0 && expiryTime >= r.changeTimes.lookup(deriveWithdrawalKey(contentHash))
}
