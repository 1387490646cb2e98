package publishlog

import (
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestLogKeepsEachRecentGenerationOnceAndOnlyTheLastDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	testcheck.RequireNoError(t, os.WriteFile(path, []byte("damage"), 0o600))
	log := Load(path)
	const lastGeneration = MaxLength + 1
	for generation := range uint64(lastGeneration) {
		testcheck.RequireNoError(t, log.RecordPublish("/first", Generation{Generation: generation + 1}, nil))
	}
	testcheck.RequireNoError(t, log.RecordPublish("/second", Generation{Generation: lastGeneration}, nil))
	content := Load(path).Content()
	if len(content.Generations) != MaxLength || content.Generations[1].Generation != lastGeneration-1 {
		t.Errorf("expected generations %d to 2, actual %v", lastGeneration, content.Generations)
	}
	if first, second := content.FindGenerationOf("/first"), content.FindGenerationOf("/second"); first != 0 ||
		second != lastGeneration {
		t.Errorf("generations of the directories: expected 0 and %d, actual %d and %d", lastGeneration, first, second)
	}
}

func TestLogOfAnEarlierReleaseOpensWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	encoded := `{"version":1,"archive_directory":"/a","generations":[{"generation":7,"file_count":3,"delta_count":2}]}`
	testcheck.RequireNoError(t, os.WriteFile(path, []byte(encoded), 0o600))
	content := Load(path).Content()
	if content.IsMigrated || content.FindGenerationOf("/a") != 7 || content.Generations[0].FileCount != 3 ||
		content.Generations[0].DeltaCount != 2 {
		t.Errorf("expected the values of %s, actual %+v", encoded, content)
	}
}
