package mirrormetadata

import (
	"strconv"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/origintest"
	"pkgswarm/internal/testing/testcheck"
)

func TestPublishedEntriesExcludeReleaseFileWithForgedDate(t *testing.T) {
	for _, path := range []string{"dists/stable/Release", "dists/stable/InRelease"} {
		genuine := index.Entry{Path: path, ModTime: time.Unix(1000, 0)}
		forged := index.Entry{Path: path, ModTime: time.Unix(1001, 0)}
		published := PublishedEntries{computeEntryDigest(genuine): true}
		if !published.HasEntry(genuine) || published.HasEntry(forged) {
			t.Errorf("%s: expected only the genuine entry, actual genuine %t and forged %t",
				path, published.HasEntry(genuine), published.HasEntry(forged))
		}
	}
}

func TestEncodedEntriesAlwaysIncludeTheLiveOnesAndStayBounded(t *testing.T) {
	const fileCount = 30
	storage, files := origintest.OpenStorage(t, store.Options{}), map[string]string{}
	for fileIndex := range fileCount {
		files[strconv.Itoa(fileIndex)] = "first" + strconv.Itoa(fileIndex)
	}
	storage.CommitGeneration(files)
	var encoder EntryEncoder
	var content []byte
	for step := range fileCount {
		filePath, parent := strconv.Itoa(step), storage.Catalog.Generation()
		storage.CommitGeneration(map[string]string{filePath: "second" + filePath})
		testcheck.RequireNoError(t, storage.Catalog.PruneRetired(t.Context(), 1, nil))
		record, _, err := storage.Catalog.Lookup(filePath)
		testcheck.RequireNoError(t, err)
		if step == 10 {
			continue // Another origin has published this generation.
		} else if step == 20 {
			content[len(content)-1] ^= 1
		}
		change := Change{parent, parent + 1, []index.Entry{record.Entry}}
		content, err = encoder.Encode(content, storage.Catalog.Reader, change)
		testcheck.RequireNoError(t, err)
		published := DecodePublishedEntries(content)
		for entry, err := range storage.Catalog.Entries("") {
			testcheck.RequireNoError(t, err)
			if !published.HasEntry(entry) || len(published) > fileCount*3/2 {
				t.Fatalf("step %d: expected %s among at most %d digests, actual %t among %d",
					step, entry.Path, fileCount*3/2, published.HasEntry(entry), len(published))
			}
		}
	}
}
