package config

import (
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadTextFile returns the result of DecodeText for a file that a user may have edited.
func ReadTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return DecodeText(content), err
}

// DecodeText removes a byte order mark, converts from UTF-16 if the mark selects that, and ends lines with LF.
// It keeps invalid UTF-8, so that a parser reports it instead of using a changed value.
func DecodeText(content []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content) // The decoders never fail.
	return []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))
}
