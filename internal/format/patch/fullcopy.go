package patch

import (
	"io"
	"strings"
)

// NewEmptyBase returns the base of a compressed full copy.
func NewEmptyBase() *io.SectionReader { return io.NewSectionReader(strings.NewReader(""), 0, 0) }
