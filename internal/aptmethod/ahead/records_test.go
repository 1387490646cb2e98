package ahead

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/testing/testcheck"
)

func createRecords(t *testing.T) Records {
	t.Helper()
	records := Records{aptconfig.Lists{Directory: t.TempDir()}}
	testcheck.RequireNoError(t, os.Mkdir(filepath.Join(records.Lists.Directory, "auxfiles"), 0o755))
	return records
}

func writeFile(t *testing.T, path, content string) string {
	t.Helper()
	testcheck.RequireNoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func formatRelease(day int) string {
	return "Suite: s\nDate: " + describeRelease(day).Date.Format(time.RFC1123) + "\n"
}

func listNames(records Records) (names []string) {
	for _, directory := range []string{records.Lists.Directory, records.Lists.Directory + "/auxfiles"} {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
	}
	return names
}

func TestOnlyListsThatAreStillAheadAreRemoved(t *testing.T) {
	records, peerPath := createRecords(t), filepath.Join(t.TempDir(), "peer")
	for suite, recordedContents := range map[string][]string{
		"ahead": {"present"}, "failed-update": {"present", "next"}, "replaced": {"earlier"}, "unrecorded": nil,
		"ahead_nested": nil, "of-0.3.0": nil,
	} {
		for _, name := range []string{"InRelease", "main_Packages"} {
			writeFile(t, records.Lists.LocateList(suite+"_"+name), "present")
		}
		for _, content := range recordedContents {
			record := Record{ListPath: "partial/" + suite + "_InRelease", ArchivePath: "InRelease"}
			testcheck.RequireNoError(t, records.Save(record, writeFile(t, peerPath, content)))
		}
	}
	writeFile(t, records.Lists.LocateAheadRecord("of-0.3.0_InRelease"),
		fmt.Sprintf("InRelease\n%x\n", sha256.Sum256([]byte("present"))))
	hasRemoved, err := records.RemoveLists()
	testcheck.RequireNoError(t, err)
	expected := []string{
		"ahead_Release.gpg", "ahead_nested_InRelease", "ahead_nested_main_Packages", "auxfiles",
		"failed-update_Release.gpg", "replaced_InRelease", "replaced_main_Packages",
		"unrecorded_InRelease", "unrecorded_main_Packages",
	}
	if actual := listNames(records); !hasRemoved || !slices.Equal(actual, expected) {
		t.Errorf("expected a removal and %q, actual %t and %q", expected, hasRemoved, actual)
	}
}

func TestRecordKeepsTheLatestDateOfTheSourceUntilTheMirrorCatchesUp(t *testing.T) {
	records := createRecords(t)
	listPath := writeFile(t, records.Lists.LocateList("s_InRelease"), formatRelease(3))
	goAhead := func(peerDay, mirrorDay int) func() error {
		return func() error {
			peerPath := writeFile(t, filepath.Join(t.TempDir(), "peer"), formatRelease(peerDay))
			defer writeFile(t, listPath, formatRelease(peerDay))
			return records.Save(Record{ListPath: listPath, MirrorDate: describeRelease(mirrorDay).Date}, peerPath)
		}
	}
	observe := func(mirror debian.ReleaseIdentity) func() error {
		return func() error { return records.ObserveMirror(listPath, mirror) }
	}
	otherSuite := describeRelease(20)
	otherSuite.Suite = "other"
	for stepIndex, step := range []struct {
		run func() error
		// expectedDay is 0 if the suite is not ahead.
		expectedDay int
	}{
		{goAhead(8, 2), 3}, {goAhead(9, 4), 4}, {goAhead(9, 1), 4}, {observe(describeRelease(6)), 6},
		{observe(describeRelease(5)), 6}, {observe(debian.ReleaseIdentity{}), 6}, {observe(otherSuite), 6},
		{observe(describeRelease(9)), 0},
	} {
		testcheck.RequireNoError(t, step.run())
		actualDay := 0
		if record, isAhead := records.Read(listPath); isAhead {
			actualDay = record.MirrorDate.UTC().Day()
		}
		if actualDay != step.expectedDay {
			t.Fatalf("day of the mirror after step %d: expected %d, actual %d", stepIndex, step.expectedDay, actualDay)
		}
	}
}

func TestReturnLeavesOnlyTheMirrorsFilesUnlessAptDownloadsNoIndex(t *testing.T) {
	for hasDownloaded, expected := range map[bool][]string{
		true:  {"auxfiles", "s_Release", "s_Release.gpg", "s_other_Packages"},
		false: {"auxfiles", "s_InRelease", "s_main_Packages", "pkgswarm-ahead_s_InRelease"},
	} {
		records, mirrorLists := createRecords(t), aptconfig.Lists{Directory: t.TempDir()}
		listPath := writeFile(t, records.Lists.LocateList("s_InRelease"), formatRelease(5))
		writeFile(t, records.Lists.LocateList("s_main_Packages"), "Package: a")
		testcheck.RequireNoError(t, records.Save(Record{ListPath: listPath}, listPath))
		for _, name := range []string{"s_Release", "s_Release.gpg", "other_InRelease"} {
			writeFile(t, mirrorLists.LocateList(name), formatRelease(4))
		}
		record, _ := records.Read(listPath)
		testcheck.RequireNoError(t, records.ReturnToMirror(record, mirrorLists))
		if hasDownloaded {
			writeFile(t, records.Lists.LocateList("s_other_Packages"), "Package: b")
		}
		_, err := records.Lists.RestoreSuites()
		testcheck.RequireNoError(t, err)
		if _, isAhead := records.Read(listPath); isAhead == hasDownloaded {
			t.Errorf("hasDownloaded %t: isAhead: expected %t, actual %t", hasDownloaded, !hasDownloaded, isAhead)
		}
		testcheck.RequireNoError(t, records.RemoveObsolete())
		if actual := listNames(records); !slices.Equal(actual, expected) {
			t.Errorf("hasDownloaded %t: expected %q, actual %q", hasDownloaded, expected, actual)
		}
	}
}
