package plainform

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

// buildArchive returns an ar archive from alternating names and contents.
func buildArchive(members ...string) *io.SectionReader {
	archive := []byte("!<arch>\n")
	for ; len(members) > 0; members = members[2:] {
		name, content := members[0], members[1]
		archive = fmt.Appendf(archive, "%-16s1700000000  1     2     100600  %-10d`\n%s%s",
			name, len(content), content, "\n"[:len(content)%2])
	}
	return io.NewSectionReader(bytes.NewReader(archive), 0, int64(len(archive)))
}

func compressMember(t *testing.T, extension, content string) string {
	t.Helper()
	var output bytes.Buffer
	var writer io.WriteCloser
	var err error
	switch extension {
	case "":
		return content
	case ".gz":
		writer = gzip.NewWriter(&output)
	case ".xz":
		writer, err = xz.NewWriter(&output)
	case ".zst":
		writer, err = zstd.NewWriter(&output)
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := io.WriteString(writer, content); errors.Join(err, writer.Close()) != nil {
		t.Fatalf("compress with %s: %v", extension, err)
	}
	return output.String()
}

func TestPlainFormDependsOnlyOnTheUncompressedMembers(t *testing.T) {
	const expected = "!<arch>\n" +
		"debian-binary   0           0     0     100644  4         `\n2.0\n" +
		"control.tar     0           0     0     100644  7         `\ncontrol\n" +
		"data.tar        0           0     0     100644  5         `\nfiles\n"
	for _, extension := range controlExtensions {
		var actual bytes.Buffer
		err := Write(&actual, buildArchive("debian-binary", "2.0\n",
			"control.tar"+extension, compressMember(t, extension, "control"),
			"data.tar"+extension, compressMember(t, extension, "files")))
		if err != nil || actual.String() != expected {
			t.Errorf("extension %q: expected %q, actual %q with error %v", extension, expected, &actual, err)
		}
	}
}

func TestPackageWhosePlainFormWouldLoseDataIsRefused(t *testing.T) {
	stream := compressMember(t, ".xz", "files")
	whole := buildArchive("debian-binary", "2.0\n", "control.tar", "", "data.tar", "files")
	for name, deb := range map[string]*io.SectionReader{
		"signature":   buildArchive("debian-binary", "2.0\n", "control.tar", "", "data.tar", "", "_gpgorigin", ""),
		"format":      buildArchive("debian-binary", "2.0\nmore\n", "control.tar", "", "data.tar", ""),
		"compression": buildArchive("debian-binary", "2.0\n", "control.tar", "", "data.tar.br", ""),
		"no data":     buildArchive("debian-binary", "2.0\n", "control.tar", ""),
		"two streams": buildArchive("debian-binary", "2.0\n", "control.tar", "", "data.tar.xz", stream+stream),
		"truncated":   io.NewSectionReader(whole, 0, whole.Size()-2),
		"empty":       io.NewSectionReader(whole, 0, 0),
	} {
		if err := Write(io.Discard, deb); !errors.Is(err, ErrUnsupported) {
			t.Errorf("%s: expected error %v, actual %v", name, ErrUnsupported, err)
		}
	}
}

func TestCorruptMemberIsAnError(t *testing.T) {
	stream := bytes.Replace([]byte(compressMember(t, ".xz", "files")), []byte("files"), []byte("Files"), 1)
	deb := buildArchive("debian-binary", "2.0\n", "control.tar", "", "data.tar.xz", string(stream))
	if err := Write(io.Discard, deb); err == nil {
		t.Error("expected an error for a member with a wrong checksum")
	}
}
