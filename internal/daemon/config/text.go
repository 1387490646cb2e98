package config

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadTextFile returns the result of DecodeText for a file that a user may have edited.
func ReadTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return DecodeText(content), err
}

// DecodeText returns content as UTF-8 without a byte order mark, which may select UTF-16.
// Invalid bytes, as in a Latin-1 comment, become U+FFFD.
func DecodeText(content []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), content) // The decoders never fail.
	return text
}
