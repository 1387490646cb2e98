package cli

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// escapeUnprintable replaces each character that could control a terminal with its Go escape, except those in kept.
func escapeUnprintable(text, kept string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) || strings.ContainsRune(kept, character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		}
	}
	return escaped.String()
}

var shellWordPattern = regexp.MustCompile(`^[[:alnum:]%+,./:=@_-]+$`)

// quoteShellWord returns text as one word of a command that the user will copy to a shell.
func quoteShellWord(text string) string {
	if shellWordPattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(escapeUnprintable(text, ""), "'", `'\''`) + "'"
}
