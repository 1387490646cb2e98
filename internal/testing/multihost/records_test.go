package multihost

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pkgswarm/internal/testing/bench"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
)

func TestCompactListingIsLosslessAndDetectsOtherContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var published, listed []checker.ListedFile
		for packageIndex := range rapid.IntRange(1, 9).Draw(t, "packageCount") {
			file := checker.ListedFile{
				Path: fmt.Sprintf("pool/%d.deb", packageIndex), Content: checker.Content{Size: 1, SHA256: "ab"},
			}
			published = append(published, file)
			file.FirstPieceNumber = rapid.Uint64().Draw(t, "first")
			file.PieceCount = rapid.Uint64().Draw(t, "count")
			file.Complete = rapid.Bool().Draw(t, "complete")
			listed = append(listed, file)
		}
		listed = append(listed, checker.ListedFile{Path: "dists/InRelease", PieceCount: 1})
		packagesByDigest := map[string][]checker.ListedFile{digestPackages(published): published}
		if actual, _ := compressListing(0, listed).expandFiles(packagesByDigest); !slices.Equal(actual, listed) {
			t.Fatalf("expected %v, actual %v", listed, actual)
		}
		listed[rapid.IntRange(0, len(published)-1).Draw(t, "changedIndex")].SHA256 = "cd"
		if _, isKnown := compressListing(0, listed).expandFiles(packagesByDigest); isKnown {
			t.Fatalf("%v was accepted as %v", listed, published)
		}
	})
}

func TestJournalContinuesAfterATruncatedLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	if err := os.WriteFile(path, []byte("{\"Time\":1}\n{\"Ti"), 0o644); err != nil {
		t.Fatal(err)
	}
	journal, _, err := openJournal(path)
	if err != nil {
		t.Fatal(err)
	}
	journal.appendRecord(record{Time: 2})
	if err := journal.writeResult(path + resultSuffix); err != nil {
		t.Fatal(err)
	}
	if actual, err := readResult(path + resultSuffix); err != nil ||
		!slices.Equal(actual, []record{{Time: 1}, {Time: 2}}) {
		t.Errorf("expected the times 1 and 2, actual %v, error %v", actual, err)
	}
}

func TestSeriesContinuesCountersAcrossARestart(t *testing.T) {
	newSample := func(second, sentBytes int64) record {
		return record{
			Time:   time.Duration(second) * time.Second,
			Sample: &bench.HostSample{Link: testbed.Counters{SentBytes: sentBytes}},
		}
	}
	start := time.Unix(1, 0)
	records := []record{
		{StartTime: start}, newSample(10, 100), newSample(11, 150), {Time: 13500 * time.Millisecond, StartTime: start},
		newSample(14, 7),
	}
	var actual []int64
	for _, sample := range buildSeries(records, 10*time.Second, 15*time.Second) {
		actual = append(actual, sample.Link.SentBytes)
	}
	if expected := []int64{100, 150, 150, 150, 157, 157}; !slices.Equal(actual, expected) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}

const validHosts = "192.0.2.1 origin east\n192.0.2.2 tracker east\n192.0.2.3 peer west\n"

func validateHosts(text string) (plan Plan, err error) {
	plan = NewPlan()
	plan.Hosts, err = ParseHosts(text)
	if err == nil {
		err = plan.validate()
	}
	return plan, err
}

func TestPlanRejectsInvalidHosts(t *testing.T) {
	if _, err := validateHosts(validHosts); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{
		"192.0.2.4 peer", "name peer east", "192.0.2.4 seed east", "192.0.2.3 peer east", "192.0.2.4 origin east",
		"2001:db8::1 peer east",
	} {
		if _, err := validateHosts(validHosts + line); err == nil {
			t.Errorf("line %q: expected an error", line)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add(validHosts)
	f.Fuzz(func(t *testing.T, text string) {
		if plan, err := validateHosts(text); err == nil && !plan.findOrigin().Address.Is4() {
			t.Errorf("%q was accepted without an IPv4 origin", text)
		}
	})
}
