package debian

import (
	"bytes"
	"fmt"
	"io"
	"regexp"
)

// relationFieldNames are the fields of a binary package that apt parses during an update.
var relationFieldNames = []string{
	"Depends", "Pre-Depends", "Recommends", "Suggests", "Conflicts", "Breaks", "Replaces", "Enhances", "Provides",
}

// relationPattern matches a list of relations. apt allows a final separator, and neither architectures nor profiles.
var relationPattern = regexp.MustCompile(
	`^(?:[^\s(),|\[\]<>]+\s*(?:\(\s*[<>=]*\s*[^\s()<>=]+\s*\)\s*)?(?:[,|]\s*|$))*$`)

// CheckPackagesSyntax returns an error for the defects of a Packages file that make apt's update fail, and that
// [ReadPackages] ignores: a comment line, and a malformed relation.
func CheckPackagesSyntax(content io.Reader) error {
	content = io.TeeReader(content, &commentDetector{isLineStart: true})
	return scanParagraphs(content, relationFieldNames, func(values [][]byte) error {
		for fieldIndex, value := range values {
			if !relationPattern.Match(bytes.TrimSpace(value)) {
				return fmt.Errorf("%w: apt cannot parse %s: %.200q",
					ErrMalformed, relationFieldNames[fieldIndex], value)
			}
		}
		return nil
	})
}

// commentDetector is a writer that fails at a line that starts with "#".
type commentDetector struct{ isLineStart bool }

func (d *commentDetector) Write(data []byte) (int, error) {
	if d.isLineStart && bytes.HasPrefix(data, []byte("#")) || bytes.Contains(data, []byte("\n#")) {
		return 0, fmt.Errorf("%w: apt allows no comment line in an index", ErrMalformed)
	}
	d.isLineStart = bytes.HasSuffix(data, []byte("\n"))
	return len(data), nil
}
