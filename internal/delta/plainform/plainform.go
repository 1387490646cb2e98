// Package plainform defines the plain form of a Debian package: an ar archive with the members debian-binary,
// control.tar and data.tar. The two tar archives are the package's, decompressed. The ar headers have the time, owner
// and group 0 and the mode 100644, so the plain form depends on nothing else in the package.
//
// Archives sign hashes of this form. Its definition must never change.
package plainform

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"pkgswarm/internal/delta/xz"
	"pkgswarm/internal/format/debian"
)

// ErrUnsupported reports a package that has no plain form, because that would drop or change a member.
var ErrUnsupported = errors.New("package has no plain form")

// PaddingByte follows a member of odd size.
const PaddingByte = '\n'

const (
	packageFormat = "2.0\n"
	// maxMemberSize is the largest size that an ar header can state.
	maxMemberSize = 1e10 - 1
)

// The compression extensions that dpkg accepts for each member.
var (
	controlExtensions = []string{"", ".gz", ".xz", ".zst"}
	dataExtensions    = append([]string{".bz2", ".lzma"}, controlExtensions...)
)

func formatHeader(name string, size int64) []byte {
	return fmt.Appendf(nil, "%-16s0           0     0     100644  %-10d`\n", name, size)
}

func formatPadding(size int64) []byte { return []byte{PaddingByte}[:size%2] }

// FormatFraming returns the bytes of the plain form around two tar archives of the given sizes.
func FormatFraming(controlSize, dataSize int64) (beforeControl, beforeData, afterData []byte) {
	beforeControl = slices.Concat([]byte(debian.ArSignature), formatHeader("debian-binary", int64(len(packageFormat))),
		[]byte(packageFormat), formatHeader("control.tar", controlSize))
	return beforeControl, append(formatPadding(controlSize), formatHeader("data.tar", dataSize)...),
		formatPadding(dataSize)
}

// FindMembers returns the control and data members of deb, or an error wrapping [ErrUnsupported].
func FindMembers(deb *io.SectionReader) (control, data debian.Member, _ error) {
	var members []debian.Member
	var names []string
	for member, err := range debian.IterateMembers(deb) {
		if errors.Is(err, debian.ErrMalformed) {
			err = fmt.Errorf("%w: %w", ErrUnsupported, err)
		}
		if err != nil {
			return control, data, err
		}
		if member.Offset+member.Content.Size() > deb.Size() {
			return control, data, fmt.Errorf("%w: member %q is truncated", ErrUnsupported, member.Name)
		}
		if members, names = append(members, member), append(names, member.Name); len(members) > 3 {
			break
		}
	}
	hasName := func(index int, stem string, extensions []string) bool {
		extension, hasStem := strings.CutPrefix(names[index], stem)
		return hasStem && slices.Contains(extensions, extension)
	}
	if len(members) != 3 || names[0] != "debian-binary" ||
		!hasName(1, "control.tar", controlExtensions) || !hasName(2, "data.tar", dataExtensions) {
		return control, data, fmt.Errorf("%w: expected the members debian-binary, control.tar and data.tar, actual %q",
			ErrUnsupported, names)
	}
	format, err := io.ReadAll(io.LimitReader(members[0].Content, int64(len(packageFormat))+1))
	if err == nil && string(format) != packageFormat {
		err = fmt.Errorf("%w: expected the format %q, actual %q", ErrUnsupported, packageFormat, format)
	}
	return members[1], members[2], err
}

// Write writes the plain form of deb to output. It verifies the checksums of the compressed members.
func Write(output io.Writer, deb *io.SectionReader) error {
	control, data, err := FindMembers(deb)
	if err != nil {
		return err
	}
	controlSize, controlErr := measureMember(control)
	dataSize, dataErr := measureMember(data)
	if err := errors.Join(controlErr, dataErr); err != nil {
		return err
	}
	beforeControl, beforeData, afterData := FormatFraming(controlSize, dataSize)
	if err := writeMember(output, beforeControl, control, controlSize); err != nil {
		return err
	}
	if err := writeMember(output, beforeData, data, dataSize); err != nil {
		return err
	}
	_, err = output.Write(afterData)
	return err
}

func writeMember(output io.Writer, framing []byte, member debian.Member, expectedSize int64) error {
	if _, err := output.Write(framing); err != nil {
		return err
	}
	size, err := DecompressMember(output, member, expectedSize+1)
	if err == nil && size != expectedSize {
		err = fmt.Errorf("%w: member %s has more than one stream", ErrUnsupported, member.Name)
	}
	return err
}

// DecompressMember writes up to maxSize uncompressed bytes of member to output, and returns their number.
func DecompressMember(output io.Writer, member debian.Member, maxSize int64) (size int64, err error) {
	content, err := debian.Decompress(member.Name, io.NewSectionReader(member.Content, 0, member.Content.Size()))
	if err == nil {
		defer content.Close()
		size, err = io.Copy(output, io.LimitReader(content, maxSize))
	}
	if err != nil {
		return size, fmt.Errorf("decompress member %s: %w", member.Name, err)
	}
	return size, nil
}

// measureMember returns the uncompressed size of member. For the usual xz stream, it reads only the headers.
func measureMember(member debian.Member) (size int64, err error) {
	if blocks, listErr := xz.ListBlocks(member.Content, math.MaxInt32/2); listErr == nil {
		for _, block := range blocks {
			size += int64(block.PlainSize)
		}
	} else {
		size, err = DecompressMember(io.Discard, member, maxMemberSize+1)
	}
	if err == nil && size > maxMemberSize {
		err = fmt.Errorf("%w: member %s exceeds %d uncompressed bytes", ErrUnsupported, member.Name, size-1)
	}
	return size, err
}
