// Package usage defines the values from which the origin builds its account of the swarm.
// See docs/reference/tracker-protocol.md.
package usage

import (
	"hash/crc32"
	"time"

	"pkgswarm/internal/format/wire/trackerpb"
)

// Protocol is the ALPN name under which a tracker passes the peers' reports to the origin.
const Protocol = "pkgswarm-usage/1"

const (
	// MaxServerCount and MaxWaitCount limit the lists of one report.
	MaxServerCount = 128
	MaxWaitCount   = 16
	// MaxByteCount limits each figure of one report, so that no sum of them overflows.
	MaxByteCount = 1 << 50
	// MaxAnswerSize limits a tracker's frame.
	MaxAnswerSize = 4 << 20
	// MaxRepetitionAge is the time for which a peer repeats a report. The origin recognizes it for longer.
	MaxRepetitionAge = 6 * 24 * time.Hour
)

// HashServerURL returns the key of a mirror or a content server in a report.
func HashServerURL(serverURL string) uint32 { return crc32.ChecksumIEEE([]byte(serverURL)) }

// IsValidReport reports whether report has a receipt and is within the limits.
func IsValidReport(report *trackerpb.UsageReport) bool {
	if report.GetReceipt() == nil || len(report.BytesByServer) > MaxServerCount ||
		len(report.WaitBuckets) > MaxWaitCount {
		return false
	}
	for _, bucket := range report.WaitBuckets {
		if bucket >= BucketCount {
			return false
		}
	}
	remainingBytes := report.BytesFromServers
	for _, byteCount := range report.BytesByServer {
		if byteCount > remainingBytes {
			return false
		}
		remainingBytes -= byteCount
	}
	return max(report.PackageBytes, report.BytesFromPeers, report.BytesFromServers,
		report.BytesSavedWithDeltas) <= MaxByteCount
}
