package patch

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"io"
	"testing"

	"pgregory.net/rapid"
)

func newSection(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

func encodeAndVerify(t rapid.TB, base, target []byte) []byte {
	t.Helper()
	var encoded, rebuilt bytes.Buffer
	if err := Encode(&encoded, newSection(base), newSection(target), 1); err != nil {
		t.Fatal(err)
	}
	if err := Apply(&rebuilt, newSection(base), bytes.NewReader(encoded.Bytes()), int64(len(target))); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(rebuilt.Bytes(), target) {
		t.Fatalf("the %d rebuilt bytes differ from the %d-byte target", rebuilt.Len(), len(target))
	}
	return encoded.Bytes()
}

// generatePackages returns an index in which every 50th package has changedRevision.
func generatePackages(packageCount, changedRevision int) []byte {
	var content []byte
	for packageIndex := range packageCount {
		revision := 1
		if packageIndex%50 == 7 {
			revision = changedRevision
		}
		nameHash := md5.Sum(fmt.Append(nil, packageIndex))
		name := fmt.Sprintf("lib%x", nameHash[:5])
		file := fmt.Appendf(nil, "pool/main/l/%s/%s_1.%d-%d_amd64.deb", name, name, nameHash[6], revision)
		digest := sha256.Sum256(file)
		content = fmt.Appendf(content, "Package: %s\nVersion: 1.%d-%d\nArchitecture: amd64\nPriority: optional\n"+
			"Description: library %s\nDescription-md5: %x\nFilename: %s\nSize: %d%d\nMD5sum: %x\nSHA256: %x\n\n",
			name, nameHash[6], revision, name, nameHash, file, digest[0], digest[1], md5.Sum(file), digest)
	}
	return content
}

func TestApplyRebuildsAnyTarget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fragments := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 40), 1, 20).Draw(t, "fragments")
		fragments = append(fragments, bytes.Repeat([]byte("long"), maxLineLength))
		lines := rapid.SliceOfN(rapid.SampledFrom(fragments), 0, 40)
		encodeAndVerify(t, bytes.Join(lines.Draw(t, "base"), []byte("\n")),
			bytes.Join(lines.Draw(t, "target"), []byte("\n")))
	})
}

func TestPatchSizeIsProportionalToTheChange(t *testing.T) {
	const changedCount, sizeLimitPerPackage = 100, 110
	encoded := encodeAndVerify(t, generatePackages(5000, 1), generatePackages(5000, 2))
	if len(encoded) > changedCount*sizeLimitPerPackage {
		t.Errorf("patch size: expected at most %d, actual %d", changedCount*sizeLimitPerPackage, len(encoded))
	}
}

func TestOutputIsIndependentOfTheWorkerCount(t *testing.T) {
	target := generatePackages(15000, 1)
	var actual bytes.Buffer
	if err := Encode(&actual, newSection(nil), newSection(target), 8); err != nil {
		t.Fatal(err)
	}
	if expected := encodeAndVerify(t, nil, target); !bytes.Equal(expected, actual.Bytes()) {
		t.Errorf("8 workers wrote %d bytes that differ from the %d bytes of the minimum", actual.Len(), len(expected))
	}
}

func TestApplyRejectsMismatchedInputs(t *testing.T) {
	base, target := generatePackages(60, 1), generatePackages(60, 2)
	encoded := encodeAndVerify(t, base, target)
	for name, input := range map[string]struct {
		base, patch []byte
		targetSize  int
	}{
		"short base":        {base[:100], encoded, len(target)},
		"truncated patch":   {base, encoded[:len(encoded)-1], len(target)},
		"unknown version":   {base, append([]byte{9}, encoded[1:]...), len(target)},
		"small target size": {base, encoded, len(target) - 1},
		"large target size": {base, encoded, len(target) + 1},
		"zero target size":  {base, encoded, 0},
	} {
		if Apply(io.Discard, newSection(input.base), bytes.NewReader(input.patch), int64(input.targetSize)) == nil {
			t.Errorf("%s: expected an error, actual nil", name)
		}
	}
}

func FuzzApply(f *testing.F) {
	base, target := generatePackages(9, 1), generatePackages(9, 2)
	f.Add(encodeAndVerify(f, base, target))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var output bytes.Buffer
		err := Apply(&output, newSection(base), bytes.NewReader(encoded), int64(len(target)))
		if output.Len() > len(target) || err == nil && output.Len() != len(target) {
			t.Errorf("output size: expected %d, actual %d with error %v", len(target), output.Len(), err)
		}
	})
}

func BenchmarkTwoPercentOf60000Packages(b *testing.B) {
	base, target := generatePackages(60000, 1), generatePackages(60000, 2)
	encoded := encodeAndVerify(b, base, target)
	for name, operation := range map[string]func() error{
		"encode": func() error { return Encode(io.Discard, newSection(base), newSection(target), 1) },
		"apply": func() error {
			return Apply(io.Discard, newSection(base), bytes.NewReader(encoded), int64(len(target)))
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(target)))
			for b.Loop() {
				if err := operation(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(encoded)), "patch-bytes")
		})
	}
}
