package debian

import (
	"archive/tar"
	"fmt"
	"io"
	"path"
	"strings"
)

// maxControlSize limits the bytes that [ReadBinaryPackage] decompresses.
const maxControlSize = 64 << 20

// BinaryPackage describes a .deb file.
type BinaryPackage struct {
	Name, Version, Architecture string
	IsEssential                 bool
}

// ReadBinaryPackage reads the control file of a .deb file.
func ReadBinaryPackage(content io.ReaderAt) (result BinaryPackage, err error) {
	for member, err := range IterateMembers(content) {
		if err != nil {
			return result, err
		}
		if !strings.HasPrefix(member.Name, "control.tar") {
			continue
		}
		if err := result.readControl(member.Name, member.Content); err != nil {
			return result, fmt.Errorf("read the control file in %s: %w", member.Name, err)
		}
		return result, nil
	}
	return result, fmt.Errorf("%w: no member control.tar", ErrMalformed)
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
