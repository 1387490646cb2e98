package listing

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

func TestListingHasOneGenerationEvenWithoutASpoolFile(t *testing.T) {
	for _, spoolDirectory := range []string{t.TempDir(), filepath.Join(t.TempDir(), "missing")} {
		archive := peertest.NewArchive(t)
		archive.Publish(map[string]string{"retired": "retired"})
		archive.Publish(map[string]string{"b": "stored", "a": "missing"})
		storedHash := archive.FindEntry("b").SHA256
		isStored := func(contentHash index.Hash) bool { return contentHash == storedHash }
		lister := Lister{archive.Catalog.Reader, spoolDirectory, isStored}
		var actual []string
		testcheck.RequireNoError(t, lister.SendFiles(func(item json.RawMessage) error {
			archive.Publish(map[string]string{"later": "later"})
			var file File
			err := json.Unmarshal(item, &file)
			actual = append(actual, fmt.Sprintf("%s %d %t", file.Path, file.Size, file.Complete))
			return err
		}))
		if expected := []string{"a 7 false", "b 6 true"}; !slices.Equal(expected, actual) {
			t.Errorf("spool directory %s: expected %v, actual %v", spoolDirectory, expected, actual)
		}
	}
}
