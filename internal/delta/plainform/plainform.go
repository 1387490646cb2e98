// Package plainform defines the plain form of a Debian package: an ar archive with the members debian-binary,
// control.tar and data.tar. The two tar archives are the package's, decompressed. The ar headers have the time, owner
// and group 0 and the mode 100644, so the plain form depends on nothing else in the package.
//
// Archives sign hashes of this form, so its bytes must never change. They are exactly what dpkg reads from the
// package: one on which two readers could disagree has no plain form.
package plainform

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"regexp"
	"slices"
	"strings"

	"pkgswarm/internal/delta/xz"
	"pkgswarm/internal/format/debian"
)

// ErrUnsupported reports a package that has no plain form, because that could differ from what dpkg reads.
var ErrUnsupported = errors.New("package has no plain form")

// PaddingByte follows a member of odd size.
const PaddingByte = '\n'

const (
	packageFormat = "2.0\n"
	// maxMemberSize is the largest size that an ar header can state.
	maxMemberSize = 1e10 - 1
)

// The compression extensions that dpkg accepts for each member, except .bz2: Go's decoder and libbz2 build different
// Huffman codes from some tables. dpkg-deb has not written that format since 1.18.11.
var (
	controlExtensions = []string{"", ".gz", ".xz", ".zst"}
	dataExtensions    = append([]string{".lzma"}, controlExtensions...)
)

// headerPattern matches an ar header whose fields every reader parses alike. Its group is the name.
var headerPattern = regexp.MustCompile("^([a-z0-9./ -]{16})[0-9 ]{42}`\n$")

// checkFraming returns an error wrapping [ErrUnsupported] unless member is complete, and has a strict header and
// padding.
func checkFraming(deb *io.SectionReader, member debian.Member) error {
	size := member.Content.Size()
	header, padding := formatHeader(member.Name, size), make([]byte, size%2)
	if member.Offset+size+size%2 > deb.Size() {
		return fmt.Errorf("%w: member %q is truncated", ErrUnsupported, member.Name)
	}
	_, err := deb.ReadAt(header, member.Offset-int64(len(header)))
	if err == nil && len(padding) > 0 {
		_, err = io.ReadFull(io.NewSectionReader(deb, member.Offset+size, 1), padding)
	}
	if err != nil {
		return err
	}
	fields := headerPattern.FindStringSubmatch(string(header))
	if fields == nil || strings.TrimSuffix(strings.TrimRight(fields[1], " "), "/") != member.Name ||
		!slices.Equal(padding, formatPadding(size)) {
		return fmt.Errorf("%w: member with the ar header %q and the padding %q", ErrUnsupported, header, padding)
	}
	return nil
}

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
		if err := checkFraming(deb, member); err != nil {
			return control, data, err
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
	for _, member := range members[1:] {
		if err == nil && member.Content.Size() == 0 {
			err = fmt.Errorf("%w: member %s is empty", ErrUnsupported, member.Name)
		} else if err == nil {
			_, err = listBlocks(member)
		}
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
		err = fmt.Errorf("%w: member %s has %d uncompressed bytes, but its headers state %d",
			ErrUnsupported, member.Name, size, expectedSize)
	}
	return err
}

// DecompressMember writes up to maxSize uncompressed bytes of member to output, and returns their number.
// The error wraps [ErrUnsupported] if the member is not exactly one stream that the decoder accepts.
func DecompressMember(output io.Writer, member debian.Member, maxSize int64) (size int64, err error) {
	recorder := &errorRecorder{output: output}
	size, err = debian.DecompressSingleStream(recorder, member, maxSize)
	if err == nil {
		return size, nil
	}
	if _, isFileError := errors.AsType[*fs.PathError](err); !isFileError && recorder.err == nil {
		err = fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return size, fmt.Errorf("decompress member %s: %w", member.Name, err)
}

// errorRecorder keeps the error of output, which says nothing about the package.
type errorRecorder struct {
	output io.Writer
	err    error
}

func (r *errorRecorder) Write(data []byte) (count int, _ error) {
	count, r.err = r.output.Write(data)
	return count, r.err
}

// listBlocks returns the blocks of an xz member, and none for another. It refuses other filters than LZMA2, and
// chunk headers that the xz library accepts although liblzma does not.
func listBlocks(member debian.Member) ([]xz.Block, error) {
	if !strings.HasSuffix(member.Name, ".xz") {
		return nil, nil
	}
	blocks, err := xz.ListBlocks(member.Content, math.MaxInt32/2)
	if errors.Is(err, xz.ErrInvalid) {
		err = fmt.Errorf("%w: member %s: %w", ErrUnsupported, member.Name, err)
	}
	return blocks, err
}

// measureMember returns the uncompressed size of member. For an xz stream, it reads only the headers.
func measureMember(member debian.Member) (size int64, _ error) {
	blocks, err := listBlocks(member)
	for _, block := range blocks {
		size += int64(block.PlainSize)
	}
	if err == nil && blocks == nil {
		size, err = DecompressMember(io.Discard, member, maxMemberSize+1)
	}
	if err == nil && size > maxMemberSize {
		err = fmt.Errorf("%w: member %s exceeds %d uncompressed bytes", ErrUnsupported, member.Name, size-1)
	}
	return size, err
}
