package debian

import (
	"archive/tar"
	"cmp"
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"
)

// The layout of an ar archive.
const (
	arSignature            = "!<arch>\n"
	arHeaderSize           = 60
	arNameEnd              = 16
	arSizeStart, arSizeEnd = 48, 58
)

// maxControlSize limits the bytes that [ReadBinaryPackage] decompresses.
const maxControlSize = 64 << 20

// BinaryPackage describes a .deb file.
type BinaryPackage struct {
	Name, Version, Architecture string
	IsEssential                 bool
}

// findMember returns the first member of an ar archive whose name starts with prefix.
func findMember(archive io.ReaderAt, prefix string) (name string, member io.Reader, err error) {
	header := make([]byte, arHeaderSize)
	if _, err := archive.ReadAt(header, 0); err != nil || !strings.HasPrefix(string(header), arSignature) {
		return "", nil, cmp.Or(err, fmt.Errorf("%w: no ar signature", ErrMalformed))
	}
	for offset := int64(len(arSignature)); ; {
		if _, err := archive.ReadAt(header, offset); err != nil {
			return "", nil, fmt.Errorf("find member %s: read the header at offset %d: %w", prefix, offset, err)
		}
		name = strings.TrimRight(string(header[:arNameEnd]), " /")
		sizeText := strings.TrimSpace(string(header[arSizeStart:arSizeEnd]))
		size, err := strconv.ParseInt(sizeText, 10, 64)
		if err != nil || size < 0 {
			return "", nil, fmt.Errorf("%w: member %q has the size %q", ErrMalformed, name, sizeText)
		}
		if strings.HasPrefix(name, prefix) {
			return name, io.NewSectionReader(archive, offset+arHeaderSize, size), nil
		}
		offset += arHeaderSize + size + size%2
	}
}

// ReadBinaryPackage reads the control file of a .deb file.
func ReadBinaryPackage(content io.ReaderAt) (result BinaryPackage, err error) {
	name, member, err := findMember(content, "control.tar")
	if err != nil {
		return result, err
	}
	if err := result.readControl(name, member); err != nil {
		return result, fmt.Errorf("read the control file in %s: %w", name, err)
	}
	return result, nil
}

func (p *BinaryPackage) readControl(memberName string, member io.Reader) error {
	content, err := Decompress(memberName, member)
	if err != nil {
		return err
	}
	defer content.Close()
	files := tar.NewReader(io.LimitReader(content, maxControlSize))
	for {
		file, err := files.Next()
		if err != nil {
			return err
		}
		if path.Clean(file.Name) == "control" {
			break
		}
	}
	return scanParagraphs(files, []string{"Package", "Version", "Architecture", "Essential"},
		func(values [][]byte) error {
			p.Name, p.Version, p.Architecture = string(values[0]), string(values[1]), string(values[2])
			p.IsEssential = string(values[3]) == "yes"
			return nil
		})
}
