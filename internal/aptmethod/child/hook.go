package child

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
)

// ReadHookConfiguration converts the first section of version 2 of apt's hook protocol to a method's first message.
func ReadHookConfiguration(input io.Reader) (Message, error) {
	const versionLine = "VERSION 2\n"
	section, err := ReadMessage(bufio.NewReader(input))
	items, hasVersion := strings.CutPrefix(string(section), versionLine)
	if !hasVersion {
		return "", errors.Join(fmt.Errorf("hook input: expected %q, actual %.40q", versionLine, section), err)
	}
	var headers strings.Builder
	for item := range strings.Lines(items) {
		headers.WriteString(string(encodeHeader("Config-Item", item)))
	}
	return Message(StatusConfiguration + "\n" + headers.String()), nil
}
