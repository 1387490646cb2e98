// Package debian reads the files of a Debian archive and of dpkg: Release,
// Packages, Sources and the status database. Every reader streams its input.
package debian

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxFieldSize limits one line, and one field together with its continuation lines.
const maxFieldSize = 16 << 20

// ErrMalformed reports a control file that violates its format.
var ErrMalformed = errors.New("malformed control file")

// scanParagraphs calls visit for each paragraph of a deb822 file, with the values
// of fieldNames in the same order. An absent field has an empty value. Other fields
// are skipped without allocation. The values are valid only during the call.
func scanParagraphs(content io.Reader, fieldNames []string, visit func(values [][]byte) error) error {
	scanner := bufio.NewScanner(content)
	scanner.Buffer(make([]byte, 64<<10), maxFieldSize)
	values := make([][]byte, len(fieldNames))
	fieldIndex, firstLineNumber := -1, 0
	// For apt, the name of a field extends to the next colon. nameLineNumber is the start of such a name, or zero.
	nameLineNumber := 0
	endParagraph := func() error {
		if firstLineNumber == 0 {
			return nil
		}
		if err := visit(values); err != nil {
			return fmt.Errorf("paragraph at line %d: %w", firstLineNumber, err)
		}
		for valueIndex := range values {
			values[valueIndex] = values[valueIndex][:0]
		}
		fieldIndex, firstLineNumber = -1, 0
		return nil
	}
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		switch line := scanner.Bytes(); {
		case nameLineNumber != 0:
			if bytes.IndexByte(line, ':') >= 0 {
				nameLineNumber = 0
			}
		case len(line) == 0:
			if err := endParagraph(); err != nil {
				return err
			}
		case line[0] == '#':
		case line[0] == ' ' || line[0] == '\t':
			if fieldIndex < 0 {
				continue
			}
			values[fieldIndex] = append(append(values[fieldIndex], '\n'), bytes.TrimSpace(line)...)
			if len(values[fieldIndex]) > maxFieldSize {
				return fmt.Errorf("%w: field %s exceeds %d bytes at line %d",
					ErrMalformed, fieldNames[fieldIndex], maxFieldSize, lineNumber)
			}
		default:
			name, value, found := bytes.Cut(line, []byte{':'})
			if firstLineNumber == 0 {
				firstLineNumber = lineNumber
			}
			if !found {
				fieldIndex, nameLineNumber = -1, lineNumber
				continue
			}
			fieldIndex = slices.IndexFunc(fieldNames, func(fieldName string) bool {
				return len(fieldName) == len(name) && strings.EqualFold(fieldName, string(name))
			})
			if fieldIndex >= 0 {
				values[fieldIndex] = append(values[fieldIndex][:0], bytes.TrimSpace(value)...)
			}
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("read control file: %w", err)
	}
	if nameLineNumber != 0 {
		return fmt.Errorf("%w: line %d has no colon", ErrMalformed, nameLineNumber)
	}
	return endParagraph()
}
