package debian

import (
	"bytes"
	"fmt"
	"io"
	"regexp"
	"slices"
)

// relationFieldNames are the fields of a binary package that apt parses during an update.
var relationFieldNames = []string{
	"Depends", "Pre-Depends", "Recommends", "Suggests", "Conflicts", "Breaks", "Replaces", "Enhances", "Provides",
}

// relationPattern matches a list of relations. apt allows a final separator and any text between the parentheses, and
// neither architectures nor profiles.
var relationPattern = regexp.MustCompile(`^(?:[^\s(),|\[\]<>]+\s*(?:\([^)]*\)\s*)?(?:[,|]\s*|$))*$`)

// versionlessConstraints are the texts between parentheses in which apt finds no version.
var versionlessConstraints = []string{"", "=", "!=", "<", "<<", "<=", ">", ">>", ">="}

// minConstraintLength is the number of bytes that apt 2.6 requires from a constraint's start to the field's end.
const minConstraintLength = 4

// CheckPackagesSyntax returns an error for the defects of a Packages file that make apt's update fail, and that
// [ReadPackages] ignores: a comment that is not a valid field of a package, and a malformed relation.
func CheckPackagesSyntax(content io.Reader) error {
	fieldNames := append(slices.Clone(relationFieldNames), "Package")
	content = &commentMasker{content: content, isLineStart: true}
	return scanParagraphs(content, fieldNames, func(values [][]byte) error {
		if len(values[len(relationFieldNames)]) == 0 {
			return fmt.Errorf("%w: apt requires a Package field, also in a paragraph of comments", ErrMalformed)
		}
		for fieldIndex, fieldName := range relationFieldNames {
			if !isRelationList(bytes.TrimSpace(values[fieldIndex])) {
				return fmt.Errorf("%w: apt cannot parse %s: %.200q", ErrMalformed, fieldName, values[fieldIndex])
			}
		}
		return nil
	})
}

func isRelationList(value []byte) bool {
	for remaining := value; ; {
		_, tail, hasConstraint := bytes.Cut(remaining, []byte("("))
		if !hasConstraint {
			return relationPattern.Match(value)
		}
		var constraint []byte
		constraint, remaining, _ = bytes.Cut(tail, []byte(")"))
		if len(bytes.TrimSpace(tail)) < minConstraintLength ||
			slices.Contains(versionlessConstraints, string(bytes.TrimSpace(constraint))) {
			return false
		}
	}
}

// commentMasker replaces "#" at the start of a line, because apt parses such a line of an index as a field.
type commentMasker struct {
	content     io.Reader
	isLineStart bool
}

func (m *commentMasker) Read(buffer []byte) (int, error) {
	length, err := m.content.Read(buffer)
	for offset, character := range buffer[:length] {
		if m.isLineStart && character == '#' {
			buffer[offset] = '_'
		}
		m.isLineStart = character == '\n'
	}
	return length, err
}
