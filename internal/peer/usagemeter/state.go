package usagemeter

import (
	"encoding/json"
	"maps"
	"os"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/format/wire/trackerpb"
)

const uploadHourCount = 24

// figures is the content of one report.
type figures struct {
	PackageBytes    int64            `json:"package_bytes"`
	FromPeers       int64            `json:"bytes_from_peers"`
	FromServers     int64            `json:"bytes_from_servers"`
	SavedWithDeltas int64            `json:"bytes_saved_with_deltas"`
	ByServer        map[uint32]int64 `json:"bytes_by_server,omitempty"`
	WaitBuckets     []uint32         `json:"wait_buckets,omitempty"`
}

// sumFigures returns a number that grows with every addition.
func (f *figures) sumFigures() int64 {
	return f.PackageBytes + f.FromPeers + f.FromServers + f.SavedWithDeltas + int64(len(f.WaitBuckets))
}

func (f *figures) isEmpty() bool { return f.sumFigures() == 0 }

func (f *figures) addServerBytes(serverHash uint32, byteCount int64) {
	if byteCount <= 0 || len(f.ByServer) >= usage.MaxServerCount && f.ByServer[serverHash] == 0 {
		return
	}
	if f.ByServer == nil {
		f.ByServer = map[uint32]int64{}
	}
	f.ByServer[serverHash] += byteCount
}

type sealedReport struct {
	figures
	ReporterID uint64    `json:"reporter_id"`
	Serial     uint32    `json:"serial"`
	Time       time.Time `json:"time"`
}

func (s *sealedReport) hasReceipt(receipt *trackerpb.UsageReceipt) bool {
	return receipt != nil && receipt.ReporterId == s.ReporterID && receipt.Serial == s.Serial
}

func (s *sealedReport) encode() *trackerpb.UsageReport {
	report := &trackerpb.UsageReport{
		Receipt:      &trackerpb.UsageReceipt{ReporterId: s.ReporterID, Serial: s.Serial},
		PackageBytes: uint64(s.PackageBytes), BytesFromPeers: uint64(s.FromPeers),
		BytesFromServers: uint64(s.FromServers), BytesSavedWithDeltas: uint64(s.SavedWithDeltas),
		BytesByServer: map[uint32]uint64{}, WaitBuckets: s.WaitBuckets,
	}
	// The counters are not read atomically, so the parts may be ahead of their sum.
	remainingBytes := s.FromServers
	for serverHash, byteCount := range s.ByServer {
		byteCount = min(byteCount, remainingBytes)
		report.BytesByServer[serverHash] = uint64(byteCount)
		remainingBytes -= byteCount
	}
	return report
}

// savedState is the content of the meter's file.
type savedState struct {
	Open   figures       `json:"open"`
	Sealed *sealedReport `json:"sealed,omitempty"`
	// TakenTotals is the value of Totals at the last [Meter.TakeIncrease].
	Totals      Totals `json:"totals"`
	TakenTotals Totals `json:"taken_totals"`
	// UploadsByHour is keyed by the hours since the Unix epoch.
	UploadsByHour map[int64]int64 `json:"uploads_by_hour,omitempty"`
}

// loadState returns an empty state if the file at path is missing or damaged.
func loadState(path string) savedState {
	var state savedState
	encoded, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(encoded, &state) != nil ||
		!usage.IsValidReport((&sealedReport{figures: state.Open}).encode()) ||
		state.Sealed != nil && !usage.IsValidReport(state.Sealed.encode()) {
		return savedState{}
	}
	return state
}

// save deletes the file if it cannot replace it. After a restart, its open figures would otherwise be sent twice.
func (s *savedState) save(path string) error {
	encoded, err := json.Marshal(s)
	if err == nil {
		err = durable.WriteFile(path, encoded, 0o600)
	}
	if err != nil {
		_ = os.Remove(path) // The first error names the cause.
	}
	return err
}

func (s *savedState) addUploads(now time.Time, byteCount int64) {
	if byteCount <= 0 {
		return
	}
	if s.UploadsByHour == nil {
		s.UploadsByHour = map[int64]int64{}
	}
	s.UploadsByHour[now.Unix()/3600] += byteCount
}

// sumUploads drops all but the last uploadHourCount hours, and returns their bytes.
func (s *savedState) sumUploads(now time.Time) (byteCount int64) {
	currentHour := now.Unix() / 3600
	maps.DeleteFunc(s.UploadsByHour, func(hour, _ int64) bool {
		return hour <= currentHour-uploadHourCount || hour > currentHour
	})
	for _, hourBytes := range s.UploadsByHour {
		byteCount += hourBytes
	}
	return byteCount
}
