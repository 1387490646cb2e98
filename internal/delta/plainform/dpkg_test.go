package plainform

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// compressors lists commands that write each format that has a plain form, also without a checksum, which
// would hide differences.
var compressors = []struct{ extension, command string }{
	{"", "cat"}, {".gz", "gzip"}, {".lzma", "xz --format=lzma -0"},
	{".xz", "xz -0"}, {".xz", "xz -0 --check=none --block-size=300"},
	{".zst", "zstd"}, {".zst", "zstd --no-check"},
}

const skippableZstdFrame = "\x50\x2a\x4d\x18\x04\x00\x00\x00skip"

func runCompressor(t *testing.T, commandLine, content string) string {
	t.Helper()
	words := strings.Fields(commandLine)
	command := exec.Command(words[0], words[1:]...)
	command.Stdin = strings.NewReader(content)
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v", commandLine, err)
	}
	return string(output)
}

func generateText(random *rand.Rand, wordCount int) (text string) {
	for range wordCount {
		text += fmt.Sprintf("word%d \x00\x00\x00", random.IntN(30))
	}
	return text
}

func buildPackageBytes(controlName, control, dataName, data string) []byte {
	content, _ := io.ReadAll(buildArchive("debian-binary", "2.0\n", controlName, control, dataName, data))
	return content
}

// compareWithDpkg fails the test if deb has a plain form other than what dpkg-deb reads. It reports whether it has one.
func compareWithDpkg(t *testing.T, description string, deb []byte) (hasPlainForm bool) {
	t.Helper()
	var actual bytes.Buffer
	if err := Write(&actual, io.NewSectionReader(bytes.NewReader(deb), 0, int64(len(deb)))); err != nil {
		if !errors.Is(err, ErrUnsupported) {
			t.Errorf("%s: expected error %v, actual %v", description, ErrUnsupported, err)
		}
		return false
	}
	path := filepath.Join(t.TempDir(), "package.deb")
	if err := os.WriteFile(path, deb, 0o600); err != nil {
		t.Fatal(err)
	}
	control, controlErr := exec.Command("dpkg-deb", "--ctrl-tarfile", path).Output()
	data, dataErr := exec.Command("dpkg-deb", "--fsys-tarfile", path).Output()
	beforeControl, beforeData, afterData := FormatFraming(int64(len(control)), int64(len(data)))
	expected := slices.Concat(beforeControl, control, beforeData, data, afterData)
	if err := errors.Join(controlErr, dataErr); err != nil {
		t.Errorf("%s: %q has a plain form, but dpkg-deb refuses it: %v", description, deb, err)
	} else if actual.String() != string(expected) {
		t.Errorf("%s: plain form of %q: expected %q, actual %q", description, deb, expected, &actual)
	}
	return true
}

func TestOnlyOneStreamWithoutOtherBytesHasAPlainForm(t *testing.T) {
	for _, compressor := range compressors[1:] {
		stream, empty := runCompressor(t, compressor.command, "files"), runCompressor(t, compressor.command, "")
		for name, member := range map[string]string{
			"one stream": stream, "two streams": stream + stream, "empty member": "",
			"empty stream before": empty + stream, "empty stream after": stream + empty,
			"skippable frame before": skippableZstdFrame + stream, "skippable frame after": stream + skippableZstdFrame,
			"padding": stream + "\x00\x00\x00\x00", "one byte after": stream + "\x00", "footer after": stream + "abYZ",
			"truncated": stream[:len(stream)-1], "uncompressed": "files",
		} {
			description := compressor.command + ", " + name
			deb := buildPackageBytes("control.tar", "control", "data.tar"+compressor.extension, member)
			if actual := compareWithDpkg(t, description, deb); actual != (member == stream) {
				t.Errorf("%s: has a plain form: expected %t, actual %t", description, !actual, actual)
			}
		}
	}
}

func TestFormatWhoseDecoderDiffersFromDpkgsHasNoPlainForm(t *testing.T) {
	for extension, command := range map[string]string{".bz2": "bzip2", ".xz": "xz --x86 --lzma2=preset=0"} {
		deb := buildPackageBytes("control.tar", "control", "data.tar"+extension, runCompressor(t, command, "files"))
		if compareWithDpkg(t, command, deb) {
			t.Errorf("%s: expected no plain form, actual one", command)
		}
	}
}

// mutate changes, inserts or deletes a few bytes. Most new bytes are those that the parsers of ar treat specially.
func mutate(random *rand.Rand, content []byte) []byte {
	const specialBytes = " /\x00\n\t+-_`0179."
	content = slices.Clone(content)
	for range 1 + random.IntN(2) {
		offset, value := random.IntN(len(content)), specialBytes[random.IntN(len(specialBytes))]
		switch random.IntN(8) {
		case 0:
			content = slices.Insert(content, offset+1, value)
		case 1:
			content = slices.Delete(content, offset, offset+1)
		case 2, 3, 4:
			content[offset] = value
		default:
			content[offset] ^= 1 << random.IntN(8)
		}
	}
	return content
}

func TestPlainFormOfMutatedMemberIsWhatDpkgReads(t *testing.T) {
	const mutationCount = 300
	for seed, compressor := range compressors[1:] {
		t.Run(compressor.command, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			stream := runCompressor(t, compressor.command, generateText(random, 60))
			for mutationIndex := range mutationCount {
				member := string(mutate(random, []byte(stream)))
				deb := buildPackageBytes("control.tar", "control", "data.tar"+compressor.extension, member)
				if mutationIndex%2 == 1 && slices.Contains(controlExtensions, compressor.extension) {
					deb = buildPackageBytes("control.tar"+compressor.extension, member, "data.tar", "files")
				}
				compareWithDpkg(t, fmt.Sprintf("seed %d, mutation %d", seed, mutationIndex), deb)
			}
		})
	}
}

func TestPlainFormOfMutatedArchiveIsWhatDpkgReads(t *testing.T) {
	const mutationCount = 1500
	random := rand.New(rand.NewPCG(1, 1))
	original := buildPackageBytes("control.tar/", "control", "data.tar", "files")
	acceptedCount := 0
	for mutationIndex := range mutationCount {
		if compareWithDpkg(t, fmt.Sprintf("mutation %d", mutationIndex), mutate(random, original)) {
			acceptedCount++
		}
	}
	if acceptedCount < mutationCount/50 {
		t.Errorf("archives with a plain form: expected at least %d, actual %d", mutationCount/50, acceptedCount)
	}
}
