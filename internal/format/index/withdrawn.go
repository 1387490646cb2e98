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

// ExpirySetting has no value. Its change time is that of the last expiry of a withdrawal.
var ExpirySetting = Setting{deriveSettingKey("expiry")}

// LastExpiryTime returns a time after which no withdrawal has expired.
func (r Roster) LastExpiryTime() time.Time {
	return time.UnixMilli(int64(r.changeTimes.lookup(ExpirySetting.key)))
}

// MayHaveExpired reports whether the withdrawal of contentHash, which r lacks, may have ended by an expiry.
// Otherwise it was undone after the last expiry.
func (r Roster) MayHaveExpired(contentHash Hash) bool {
	expiryTime := r.changeTimes.lookup(ExpirySetting.key)
	return expiryTime > 0 && expiryTime >= r.changeTimes.lookup(deriveWithdrawalKey(contentHash))
}
