package account

import (
	"path/filepath"
	"testing"
	"time"

	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/testing/testcheck"
)

func TestMergedCopyRestoresTheHistoryAndCountsNoReportTwice(t *testing.T) {
	lost := openAccount(t, filepath.Join(t.TempDir(), "lost"))
	repeated := []*trackerpb.RelayedUsageReport{newReport(1, 1, 1000)}
	lost.AddReports(startTime, largeSwarm, repeated)
	copied, err := lost.EncodeCopy()
	testcheck.RequireNoError(t, err)

	rebuilt := openAccount(t, filepath.Join(t.TempDir(), "rebuilt"))
	laterTime := startTime.Add(time.Hour)
	rebuilt.AddReports(laterTime, largeSwarm, []*trackerpb.RelayedUsageReport{newReport(2, 1, 20)})
	for range 2 {
		testcheck.RequireNoError(t, rebuilt.MergeCopy(laterTime, copied))
		rebuilt = saveAndReopen(t, rebuilt)
		rebuilt.AddReports(laterTime, largeSwarm, repeated)
		total, hours := rebuilt.Total(), rebuilt.ListHours(time.Time{})
		if total.PackageBytes != 1020 || total.ServerBytesByURL[mirrorURL] != 510 || len(hours) != 2 {
			t.Fatalf("expected 1020 bytes, 510 from the mirror, in 2 hours; actual %+v in %d", total, len(hours))
		}
	}
	if rebuilt.MergeCopy(laterTime, copied[:len(copied)/2]) == nil {
		t.Error("expected an error for a truncated copy")
	}
}
