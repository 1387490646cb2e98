package patch

import (
	"bytes"
	"io"
	"testing"

	"pgregory.net/rapid"
)

type memoryFile struct{ bytes.Buffer }

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.Bytes()).ReadAt(buffer, offset)
}

func (f *memoryFile) Close() error {
	f.Reset()
	return nil
}

// followVersions patches each version into the next, and returns the peak size of the scratch files between patches.
func followVersions(t rapid.TB, versions [][]byte) (peakScratchSize int) {
	var files []*memoryFile
	chain := NewChain(newSection(versions[0]), func() (ScratchFile, error) {
		files = append(files, &memoryFile{})
		return files[len(files)-1], nil
	})
	defer chain.Close()
	for baseIndex, target := range versions[1:] {
		err := chain.AddPatch(bytes.NewReader(encodeAndVerify(t, versions[baseIndex], target)), int64(len(target)))
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := io.ReadAll(chain.Content()); err != nil || !bytes.Equal(actual, target) {
			t.Fatalf("version %d: the %d bytes read differ from the %d-byte target, error %v",
				baseIndex+1, len(actual), len(target), err)
		}
		scratchSize := 0
		for _, file := range files {
			scratchSize += file.Len()
		}
		peakScratchSize = max(peakScratchSize, scratchSize)
	}
	return peakScratchSize
}

func TestChainRebuildsEveryVersion(t *testing.T) {
	stanzas := bytes.SplitAfter(generatePackages(30, 1), []byte("\n\n"))
	rapid.Check(t, func(t *rapid.T) {
		versions := make([][]byte, rapid.IntRange(2, 6).Draw(t, "version count"))
		for versionIndex := range versions {
			for range rapid.IntRange(0, 5).Draw(t, "range count") {
				start := rapid.IntRange(0, len(stanzas)).Draw(t, "start")
				end := rapid.IntRange(start, len(stanzas)).Draw(t, "end")
				versions[versionIndex] = append(versions[versionIndex], bytes.Join(stanzas[start:end], nil)...)
			}
		}
		followVersions(t, versions)
	})
}

func TestChainWritesOnlyTheChangedRanges(t *testing.T) {
	versions := [][]byte{generatePackages(1000, 1), generatePackages(1000, 2), generatePackages(1000, 3)}
	if actual, limit := followVersions(t, versions), len(versions[0])/20; actual > limit {
		t.Errorf("scratch bytes: expected at most %d, actual %d", limit, actual)
	}
}

func TestLongChainOfUnrelatedVersionsReleasesItsScratchFiles(t *testing.T) {
	const versionSize = 10_000
	var versions [][]byte
	for _, letter := range []byte("abcdefgh") {
		versions = append(versions, bytes.Repeat([]byte{letter}, versionSize))
	}
	if actual := followVersions(t, versions); actual > 2*versionSize {
		t.Errorf("scratch bytes: expected at most %d, actual %d", 2*versionSize, actual)
	}
}
