package debian

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"strconv"
	"strings"
)

// ArSignature starts an ar archive, and therefore a .deb file.
const ArSignature = "!<arch>\n"

// The layout of the header of an ar member.
const (
	arHeaderSize           = 60
	arNameEnd              = 16
	arSizeStart, arSizeEnd = 48, 58
)

// Member is a member of an ar archive.
type Member struct {
	Name string
	// Offset locates Content in the archive. Content ends early if the archive is truncated.
	Offset  int64
	Content *io.SectionReader
}

// IterateMembers yields the members of an ar archive, and ends after an error.
func IterateMembers(archive io.ReaderAt) iter.Seq2[Member, error] {
	return func(yield func(Member, error) bool) {
		signature := make([]byte, len(ArSignature))
		if _, err := archive.ReadAt(signature, 0); string(signature) != ArSignature {
			if err == nil || errors.Is(err, io.EOF) {
				err = fmt.Errorf("%w: no ar signature", ErrMalformed)
			}
			yield(Member{}, err)
			return
		}
		for offset := int64(len(signature)); ; {
			member, err := readMember(archive, offset)
			if errors.Is(err, io.EOF) || !yield(member, err) || err != nil {
				return
			}
			offset = member.Offset + member.Content.Size() + member.Content.Size()%2
		}
	}
}

// readMember returns io.EOF if the archive ends at offset.
func readMember(archive io.ReaderAt, offset int64) (Member, error) {
	header := make([]byte, arHeaderSize)
	if count, err := archive.ReadAt(header, offset); count < len(header) {
		if count > 0 && errors.Is(err, io.EOF) {
			err = ErrMalformed
		}
		return Member{}, fmt.Errorf("read the ar header at offset %d: %w", offset, err)
	}
	name := strings.TrimRight(string(header[:arNameEnd]), " /")
	sizeText := strings.TrimSpace(string(header[arSizeStart:arSizeEnd]))
	size, err := strconv.ParseInt(sizeText, 10, 64)
	if err != nil || size < 0 {
		return Member{}, fmt.Errorf("%w: member %q has the size %q", ErrMalformed, name, sizeText)
	}
	offset += arHeaderSize
	return Member{name, offset, io.NewSectionReader(archive, offset, size)}, nil
}
