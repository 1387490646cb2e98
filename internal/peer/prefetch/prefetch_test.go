package prefetch

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/storage/catalog"
)

// formatPackages takes items of the form NAME_VERSION_ARCHITECTURE, which are also their paths.
func formatPackages(items ...string) (packages string) {
	for _, item := range items {
		fields := strings.Split(item, "_")
		packages += fmt.Sprintf("Package: %s\nVersion: %s\nArchitecture: %s\nFilename: %s\nSize: 1\n\n",
			fields[0], fields[1], fields[2], item)
	}
	return packages
}

func formatStatus(status string, items ...string) string {
	return strings.ReplaceAll(formatPackages(items...), "Size: 1", "Status: "+status)
}

func stageArchive(t *testing.T, contents map[string]string) catalog.Reader {
	t.Helper()
	files, err := catalog.Open(filepath.Join(t.TempDir(), "catalog"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { files.Close() })
	request := catalog.BuildRequest{
		Generation: 1, NextPieceNumber: 100, Put: func(index.Blob, []byte, *io.SectionReader) error { return nil },
	}
	for path, content := range contents {
		request.Entries = append(request.Entries,
			indextest.NewEntry(t, path, index.BlobKey(len(request.Entries)+1), []byte(content)))
	}
	incoming, err := files.Build(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(incoming.Abort)
	return incoming.Reader
}

func TestPredictionFollowsTheSuitesThatAptUses(t *testing.T) {
	const indexPath = "/main/binary-amd64/Packages"
	contents := map[string]string{
		"dists/stable/InRelease":    "Suite: stable\n",
		"dists/unstable/InRelease":  "Suite: unstable\n",
		"dists/backports/InRelease": "NotAutomatic: yes\n",
		"dists/stable" + indexPath: formatPackages("tool_1.9_amd64", "tool_1.10_amd64", "same_1_amd64", "held_2_amd64",
			"removed_2_amd64",
			"absent_2_amd64", "epoch_9_amd64", "candidate_1~rc1_amd64", "foreign_2_amd64", "portable_2_all") +
			"Phased-Update-Percentage: 10\n" + formatPackages("phased_2_amd64"),
		"dists/unstable" + indexPath:  formatPackages("tool_3_amd64"),
		"dists/backports" + indexPath: formatPackages("tool_2_amd64"),
	}
	generation, statusPath := stageArchive(t, contents), filepath.Join(t.TempDir(), "status")
	status := formatStatus("install ok installed", "tool_1.2_amd64", "same_1_amd64", "epoch_1:1_amd64",
		"candidate_1_amd64", "foreign_1_i386", "portable_1_amd64", "phased_1_amd64") +
		formatStatus("hold ok installed", "held_1_amd64") + formatStatus("deinstall ok config-files", "removed_1_amd64")
	if err := os.WriteFile(statusPath, []byte(status), 0o644); err != nil {
		t.Fatal(err)
	}
	for usedSuites, expected := range map[string][]string{
		"":                 nil,
		"stable":           {"portable_2_all", "tool_1.10_amd64"},
		"stable backports": {"portable_2_all", "tool_1.10_amd64"},
		"stable unstable":  {"portable_2_all", "tool_3_amd64"},
	} {
		var usedPaths []string
		for suite := range strings.FieldsSeq(usedSuites) {
			usedPaths = append(usedPaths, "dists/"+suite+indexPath+".xz")
		}
		suites, err := SelectSuites(generation, usedPaths)
		if err != nil {
			t.Fatal(err)
		}
		actual, err := ListUpgrades(t.Context(), statusPath, suites,
			func(_ context.Context, entry index.Entry, read func(io.Reader) error) error {
				return read(strings.NewReader(contents[entry.Path]))
			})
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("suites %q: expected %v, actual %v with error %v", usedSuites, expected, actual, err)
		}
	}
}
