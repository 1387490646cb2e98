package usagemeter

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/format/wire/trackerpb"
)

type testMeter struct {
	*Meter
	fromPeers, uploaded atomic.Int64
	stop                func()

	reportMutex sync.Mutex
	reports     []*trackerpb.UsageReport
}

func startMeter(t *testing.T, path string) *testMeter {
	m := &testMeter{}
	m.Meter = New(Config{
		Path: path, Logger: slog.New(slog.DiscardHandler),
		ReadCounters: func() Counters { return Counters{FromPeers: m.fromPeers.Load(), Uploaded: m.uploaded.Load()} },
		Send: func(_ *trackerpb.UsageProfile, report *trackerpb.UsageReport, _ time.Duration) {
			m.reportMutex.Lock()
			defer m.reportMutex.Unlock()
			if report != nil {
				m.reports = append(m.reports, report)
			}
		},
	})
	ctx, cancel := context.WithCancel(t.Context())
	var run sync.WaitGroup
	run.Go(func() { m.Run(ctx) })
	m.stop = func() {
		cancel()
		run.Wait()
	}
	t.Cleanup(m.stop)
	return m
}

// expectReports waits for duration, and returns the reports since the previous call.
func (m *testMeter) expectReports(t *testing.T, duration time.Duration, expectedCount int) []*trackerpb.UsageReport {
	t.Helper()
	time.Sleep(duration)
	synctest.Wait()
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	reports := m.reports
	if m.reports = nil; len(reports) != expectedCount {
		t.Fatalf("reports within %v: expected %d, actual %v", duration, expectedCount, reports)
	}
	return reports
}

func TestReportIsRepeatedUnchangedUntilItsReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMeter(t, filepath.Join(t.TempDir(), "usage.json"))
		m.expectReports(t, time.Hour, 0)
		m.fromPeers.Add(100)
		first := m.expectReports(t, reportInterval, 1)[0]
		m.fromPeers.Add(20)
		m.HandleConnect()
		m.HandleReceipt(&trackerpb.UsageReceipt{ReporterId: first.Receipt.ReporterId, Serial: 9})
		for _, repeated := range m.expectReports(t, repetitionInterval, 2) {
			if !proto.Equal(repeated, first) || first.BytesFromPeers != 100 {
				t.Errorf("expected %v with 100 bytes, actual %v", first, repeated)
			}
		}
		m.HandleReceipt(first.Receipt)
		if second := m.expectReports(t, 0, 1)[0]; second.BytesFromPeers != 20 || second.Receipt.Serial != 2 {
			t.Errorf("expected serial 2 with 20 bytes, actual %v", second)
		}
	})
}

func TestCrashKeepsTheSealedAndTheOpenReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		m := startMeter(t, filepath.Join(directory, "usage.json"))
		m.StartRequest("a.deb")(100)
		first := m.expectReports(t, maxRequestGap, 1)[0]
		m.StartRequest("a.deb")(20)
		m.expectReports(t, maxRequestGap, 0)
		if err := os.Link(m.config.Path, filepath.Join(directory, "crashed.json")); err != nil {
			t.Fatal(err)
		}
		restarted := startMeter(t, filepath.Join(directory, "crashed.json"))
		restarted.HandleConnect()
		if repeated := restarted.expectReports(t, 0, 1)[0]; !proto.Equal(repeated, first) {
			t.Errorf("expected %v, actual %v", first, repeated)
		}
		restarted.HandleReceipt(first.Receipt)
		second := restarted.expectReports(t, reportInterval, 1)[0]
		if second.PackageBytes != 20 || second.Receipt.ReporterId == first.Receipt.ReporterId {
			t.Errorf("expected 20 bytes under a new reporter ID, actual %v after %v", second, first)
		}
	})
}

func TestConsecutiveRequestsFormOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMeter(t, filepath.Join(t.TempDir(), "usage.json"))
		for _, indexPath := range []string{"dists/stable/InRelease", "debian/dists/sid/Contents.gz", "Packages.xz"} {
			m.StartRequest(indexPath)(10)
		}
		m.StartRequest("a.deb")(0)
		time.Sleep(2 * maxRequestGap)
		for range 3 {
			finish := m.StartRequest("a.deb")
			time.Sleep(1500 * time.Millisecond)
			finish(10)
			time.Sleep(maxRequestGap / 2)
		}
		expected := []uint32{usage.FindBucket(5500)}
		if report := m.expectReports(t, maxRequestGap, 1)[0]; !slices.Equal(report.WaitBuckets, expected) {
			t.Errorf("wait buckets: expected %v, actual %v", expected, report.WaitBuckets)
		}
	})
}

func TestUploadsCountForADayAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMeter(t, filepath.Join(t.TempDir(), "usage.json"))
		m.uploaded.Add(1e6)
		m.stop()
		m = startMeter(t, m.config.Path)
		for _, expected := range []uint32{usage.FindBucket(1e6), 0} {
			m.expectReports(t, 13*time.Hour, 0)
			if actual := m.Profile().UploadBucket; actual != expected {
				t.Errorf("upload bucket: expected %d, actual %d", expected, actual)
			}
		}
	})
}

func TestTotalsAndTheirIncreaseSurviveRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMeter(t, filepath.Join(t.TempDir(), "usage.json"))
		m.fromPeers.Add(100)
		if actual := m.TakeIncrease(); actual != (Totals{}) {
			t.Errorf("without a delivery: expected no increase, actual %+v", actual)
		}
		for _, expected := range []int64{100, 7} {
			m.stop()
			m = startMeter(t, m.config.Path)
			m.StartRequest("a.deb")(10)
			if actual := m.TakeIncrease(); actual.PeerBytes != expected || actual.PackageBytes != 10 {
				t.Errorf("increase: expected %d bytes from peers and 10 delivered, actual %+v", expected, actual)
			}
			m.fromPeers.Add(7)
		}
		if actual := m.Totals(); actual.PeerBytes != 114 || actual.PackageBytes != 20 {
			t.Errorf("totals: expected 114 bytes from peers and 20 delivered, actual %+v", actual)
		}
	})
}
