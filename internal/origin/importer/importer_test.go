package importer

import (
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/origintest"
	"pkgswarm/internal/testing/testcheck"
)

func createConfig(t *testing.T) (Config, *origintest.Storage) {
	storage := origintest.OpenStorage(t, store.Options{})
	return Config{
		Store: storage.Store, Catalog: storage.Catalog, TemporaryDirectory: t.TempDir(),
		OnNewContent: func(index.Hash) {}, Logger: slog.Default(),
	}, storage
}

func importContent(t *testing.T, config Config, withdrawn []index.Hash, content string) {
	importer := New(config, withdrawn)
	defer importer.Release()
	blob, err := importer.Import(strings.NewReader(content), int64(len(content)))
	if err != nil || blob.SHA256 != origintest.HashContent(content) {
		t.Fatalf("import of %q: expected its hash, actual %s, error %v", content, blob.SHA256, err)
	}
	_, err = importer.CommitImports()
	testcheck.RequireNoError(t, err)
}

func TestWithdrawnContentAndADryRunAreHashedButNotStored(t *testing.T) {
	config, storage := createConfig(t)
	withdrawn := []index.Hash{origintest.HashContent("withdrawn")}
	testcheck.RequireNoError(t, storage.Store.Withdraw(withdrawn))
	for content, expected := range map[string]bool{"stored": true, "withdrawn": false, "dry run": false} {
		config.IsDryRun = content == "dry run"
		importContent(t, config, withdrawn, content)
		if actual := storage.Store.IsComplete(origintest.HashContent(content)); actual != expected {
			t.Errorf("presence of %q: expected %t, actual %t", content, expected, actual)
		}
	}
}

func TestCorruptCopyNeedsAnImportWhichKeepsItsKey(t *testing.T) {
	config, storage := createConfig(t)
	storage.CommitGeneration(map[string]string{"a": "content"})
	contentHash := origintest.HashContent("content")
	testcheck.RequireNoError(t, os.WriteFile(storage.Store.FormatPath(contentHash), []byte("corrupt"), 0o600))
	config.TrustsStore = true
	if blob, found := New(config, nil).Lookup(contentHash); !found || blob.Size != int64(len("content")) {
		t.Fatalf("lookup with TrustsStore: expected the recorded blob, actual %+v", blob)
	}
	config.TrustsStore = false
	if _, found := New(config, nil).Lookup(contentHash); found {
		t.Fatal("lookup of a corrupt copy: expected no result, actual one")
	}
	importContent(t, config, nil, "content")
	if blob, found := storage.Store.LookupComplete(1); !found || blob.SHA256 != contentHash {
		t.Errorf("expected hash %s under key 1, actual %s", contentHash, blob.SHA256)
	}
}

func TestPatchChainIsBoundedAndAcyclic(t *testing.T) {
	for _, testCase := range []struct {
		patchCount, expectedCount int
		fullCopy                  index.Patch
	}{
		{5, 5, index.Patch{Blob: index.Blob{Size: 50}}},
		{5, 4, index.Patch{Blob: index.Blob{Size: 49}}},
		{5, 0, index.Patch{Blob: index.Blob{Size: 9}}},
		{5, 2, index.Patch{Blob: index.Blob{Size: 50}, Target: index.Hash{3}}},
		{40, maxPatchChainLength, index.Patch{Blob: index.Blob{Size: 1000}}},
	} {
		var chain []index.Patch
		for patchIndex := range testCase.patchCount {
			chain = append(chain, index.Patch{Base: index.Hash{byte(patchIndex + 1)}, Blob: index.Blob{Size: 10}})
		}
		actual := trimPatchChain(chain, testCase.fullCopy)
		if !slices.Equal(actual, chain[len(chain)-testCase.expectedCount:]) {
			t.Errorf("%+v: actual length %d", testCase, len(actual))
		}
	}
}

func TestLargeImportsAreDurableAndReportedBeforeTheLastOne(t *testing.T) {
	config, storage := createConfig(t)
	committed := make(chan []index.Hash, 1)
	config.OnEarlyCommit = func(hashes ...index.Hash) { committed <- hashes }
	importer := New(config, nil)
	defer importer.Release()
	importText := func(content string) index.Hash {
		blob, err := importer.Import(strings.NewReader(content), int64(len(content)))
		testcheck.RequireNoError(t, err)
		return blob.SHA256
	}
	expected := []index.Hash{importText("first"), importText(strings.Repeat("\x00", minEarlyCommitSize))}
	if actual := <-committed; !slices.Equal(expected, actual) || !storage.Store.IsComplete(expected[0]) {
		t.Fatalf("early commit: expected the complete contents %v, actual %v", expected, actual)
	}
	lastHash := importText("last")
	if hashes, err := importer.CommitImports(); err != nil || len(hashes) != 3 || !storage.Store.IsComplete(lastHash) {
		t.Errorf("final commit: expected 3 complete contents, actual %v, error %v", hashes, err)
	}
}
