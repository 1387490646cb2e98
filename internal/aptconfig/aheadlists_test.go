package aptconfig

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestOnlyListsThatAreStillAheadAreRemoved(t *testing.T) {
	lists := Lists{Directory: t.TempDir()}
	testcheck.RequireNoError(t, os.Mkdir(filepath.Join(lists.Directory, "auxfiles"), 0o755))
	for suite, recordedContents := range map[string][]string{
		"ahead": {"present"}, "failed-update": {"present", "next"}, "replaced": {"earlier"}, "unrecorded": nil,
	} {
		for _, name := range []string{"InRelease", "main_Packages"} {
			testcheck.RequireNoError(t, os.WriteFile(lists.LocateList(suite+"_"+name), []byte("present"), 0o644))
		}
		for _, content := range recordedContents {
			hash := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
			testcheck.RequireNoError(t, lists.RecordAhead("partial/"+suite+"_InRelease", "InRelease", hash))
		}
	}
	hasRemoved, err := lists.RemoveAhead()
	testcheck.RequireNoError(t, err)
	var actual []string
	for _, path := range append(listDirectory(lists.Directory), listDirectory(lists.Directory+"/auxfiles")...) {
		actual = append(actual, filepath.Base(path))
	}
	expected := []string{
		"auxfiles", "replaced_InRelease", "replaced_main_Packages", "unrecorded_InRelease", "unrecorded_main_Packages",
	}
	if !hasRemoved || !slices.Equal(actual, expected) {
		t.Errorf("expected a removal and %q, actual %t and %q", expected, hasRemoved, actual)
	}
}
