package account

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/format/wire/trackerpb"
)

const mirrorURL = "http://mirror.example"

var (
	startTime  = time.Date(2027, 1, 1, 0, 30, 0, 0, time.UTC)
	largeSwarm = Swarm{ServerURLs: []string{mirrorURL}, ArchiveBytes: 90e9, OnlinePeerCount: 200_000}
)

func openAccount(t testing.TB, path string) *Account {
	account := Open(path, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { account.Close() })
	return account
}

func saveAndReopen(t testing.TB, account *Account) *Account {
	t.Helper()
	if err := account.Save(); err != nil {
		t.Fatal(err)
	}
	account.Close()
	return openAccount(t, account.config.Path)
}

// newReport returns a report of byteCount for each figure, from an address that only reporterID has.
func newReport(reporterID uint64, serial uint32, byteCount uint64) *trackerpb.RelayedUsageReport {
	return &trackerpb.RelayedUsageReport{SourceHash: uint32(reporterID), Report: &trackerpb.UsageReport{
		Receipt:      &trackerpb.UsageReceipt{ReporterId: reporterID, Serial: serial},
		PackageBytes: byteCount, BytesFromPeers: byteCount, BytesFromServers: byteCount,
		BytesSavedWithDeltas: byteCount,
		BytesByServer:        map[uint32]uint64{usage.HashServerURL(mirrorURL): byteCount / 2},
		WaitBuckets:          []uint32{40},
	}}
}

func addReport(account *Account, now time.Time, report *trackerpb.RelayedUsageReport) {
	account.AddReports(now, largeSwarm, []*trackerpb.RelayedUsageReport{report})
}

func sumHours(account *Account) (total Period) {
	for _, hour := range account.ListHours(time.Time{}) {
		total.AddPeriod(hour.Period)
	}
	return total
}

func TestRepetitionsAndCrashesCountEachReportOnce(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), startTime
	account := openAccount(t, filepath.Join(t.TempDir(), "account.db"))
	// Each reporter repeats the report after its last confirmed serial. There are enough to compact the log.
	confirmedSerials := make([]uint32, 1500)
	sendReports := func(selectsReporter func() bool) (reporterIDs []int) {
		for reporterID, serial := range confirmedSerials {
			if selectsReporter() {
				addReport(account, now, newReport(uint64(reporterID), serial+1, 10))
				addReport(account, now, newReport(uint64(reporterID), serial, 10))
				reporterIDs = append(reporterIDs, reporterID)
			}
		}
		return reporterIDs
	}
	for range 40 {
		now = now.Add(time.Hour)
		reporterIDs := sendReports(func() bool { return random.IntN(2) == 0 })
		if random.IntN(4) == 0 {
			account.Close()
			account = openAccount(t, account.config.Path)
			continue
		}
		account = saveAndReopen(t, account)
		for _, reporterID := range reporterIDs {
			confirmedSerials[reporterID] += uint32(random.IntN(2)) // Half of the receipts are lost.
		}
	}
	sendReports(func() bool { return true })
	expected := int64(0)
	for _, serial := range confirmedSerials {
		expected += 10 * int64(serial+1)
	}
	for name, actual := range map[string]Figures{"hours": sumHours(account).Figures, "total": account.Total()} {
		if actual.PackageBytes != expected || actual.ServerBytesByURL[mirrorURL] != expected/2 ||
			actual.ServerBytesByURL[OtherServers] != expected/2 {
			t.Errorf("%s: expected %d bytes, half of them from the mirror, actual %+v", name, expected, actual)
		}
	}
	if limit := 3*len(confirmedSerials) + minCompactedCount; account.loggedCount > limit {
		t.Errorf("logged cursors: expected at most %d, actual %d", limit, account.loggedCount)
	}
}

func TestLyingAddressGetsASmallShare(t *testing.T) {
	for _, falseBytes := range []uint64{1e6, 1e9, 1e12, usage.MaxByteCount} {
		account, honestBytes := openAccount(t, filepath.Join(t.TempDir(), "account.db")), int64(0)
		for minute := range 24 * 60 {
			now := startTime.Add(time.Duration(minute) * time.Minute)
			for repetition := range 20 {
				lie := newReport(uint64(1e6+20*minute+repetition), 1, falseBytes)
				lie.SourceHash, lie.Report.WaitBuckets = 0, []uint32{100}
				addReport(account, now, lie)
			}
			for machine := range 5 {
				addReport(account, now, newReport(uint64(1+5*minute+machine), 1, 100e6))
				honestBytes += 100e6
			}
		}
		total := sumHours(account)
		if actual := total.BytesFromServers; actual < honestBytes || float64(actual) > 1.06*float64(honestBytes) {
			t.Errorf("reports of %d bytes: expected %d bytes and at most 6%% more, actual %d",
				falseBytes, honestBytes, actual)
		}
		if actual := usage.FindBucket(total.Waits.ComputePercentile(99)); actual != 40 {
			t.Errorf("reports of %d bytes: bucket of the p99 wait: expected 40, actual %d", falseBytes, actual)
		}
	}
}

func TestOfficeBehindOneAddressIsCountedWhole(t *testing.T) {
	account := openAccount(t, filepath.Join(t.TempDir(), "account.db"))
	for machine := range uint64(1000) {
		report := newReport(machine, 1, 2e9)
		report.SourceHash, report.SourcePeerCount = 7, 1000
		addReport(account, startTime, report)
	}
	if total := sumHours(account); total.PackageBytes != 2e12 || total.Waits.CountSamples() != 1000 {
		t.Errorf("expected 2 TB and 1000 waits, actual %+v and %d", total.Figures, total.Waits.CountSamples())
	}
}

func TestHoursAreKeptForTheRetentionAndTheTotalForGood(t *testing.T) {
	account := openAccount(t, filepath.Join(t.TempDir(), "account.db"))
	retainedCount, now := int(Retention/time.Hour), startTime
	for hourIndex := range retainedCount + 100 {
		now = startTime.Add(time.Duration(hourIndex) * time.Hour)
		addReport(account, now, newReport(uint64(hourIndex), 1, 10))
		if hourIndex == 200 {
			account = saveAndReopen(t, account)
		}
	}
	account = saveAndReopen(t, account)
	if actual := len(account.ListHours(time.Time{})); actual != retainedCount+1 {
		t.Errorf("hours: expected %d, actual %d", retainedCount+1, actual)
	}
	if actual := len(account.ListHours(now.Add(-90 * 24 * time.Hour))); actual != 90*24+1 {
		t.Errorf("hours of 90 days: expected %d, actual %d", 90*24+1, actual)
	}
	if expected, actual := int64(10*(retainedCount+100)), account.Total().PackageBytes; actual != expected {
		t.Errorf("total: expected %d, actual %d", expected, actual)
	}
}

func TestUnwritableOrDamagedFileIsReplaced(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing")
	path := filepath.Join(directory, "account.db")
	account := openAccount(t, path)
	addReport(account, startTime, newReport(1, 1, 10))
	if account.Save() == nil {
		t.Fatal("Save without a directory: expected an error, actual nil")
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte("not a database"), 0o600); err != nil {
		t.Fatal(err)
	}
	if actual := saveAndReopen(t, account).Total().PackageBytes; actual != 10 {
		t.Errorf("package bytes: expected 10, actual %d", actual)
	}
}

func TestSpreadKeepsTheFirstTimeOfEachShare(t *testing.T) {
	account := openAccount(t, filepath.Join(t.TempDir(), "account.db"))
	for minute, share := range []float64{0.1, 0.6, 0.4, 0.995, 1} {
		age := time.Duration(minute) * time.Minute
		ages := map[uint64]time.Duration{5: age, 4: age + time.Hour}
		account.RecordSpreads(ages, func(uint64) float64 { return share })
		account = saveAndReopen(t, account)
	}
	if actual := account.FindSpread(5); !reflect.DeepEqual(actual, Spread{new(int64(60)), new(int64(180))}) {
		t.Errorf("expected 60 s and 180 s, actual %+v", actual)
	}
	if actual := account.FindSpread(4); actual != (Spread{}) {
		t.Errorf("publish before the first observation: expected no spread, actual %+v", actual)
	}
}

func FuzzAddReports(f *testing.F) {
	encoded, _ := proto.Marshal(newReport(1, 1, 10))
	f.Add(encoded)
	account := openAccount(f, filepath.Join(f.TempDir(), "account.db"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if report := new(trackerpb.RelayedUsageReport); proto.Unmarshal(encoded, report) == nil {
			addReport(account, startTime, report)
		}
		if total := account.Total(); min(total.PackageBytes, total.BytesFromServers, total.ExcludedBytes) < 0 {
			t.Fatalf("expected no negative sum, actual %+v", total)
		}
	})
}

// BenchmarkStorm counts and saves one report of each of 200,000 peers, in batches of 10,000.
func BenchmarkStorm(b *testing.B) {
	account, serial := openAccount(b, filepath.Join(b.TempDir(), "account.db")), uint32(0)
	reports := make([]*trackerpb.RelayedUsageReport, largeSwarm.OnlinePeerCount)
	for reporterID := range reports {
		reports[reporterID] = newReport(uint64(reporterID), 0, 1e6)
	}
	for b.Loop() {
		serial++
		for _, report := range reports {
			report.Report.Receipt.Serial = serial
		}
		for offset := 0; offset < len(reports); offset += 10_000 {
			account.AddReports(startTime, largeSwarm, reports[offset:offset+10_000])
			if err := account.Save(); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(account.database.Size())/1e6, "file-MB")
	b.ReportMetric(float64(proto.Size(reports[len(reports)-1])), "B/report")
}
