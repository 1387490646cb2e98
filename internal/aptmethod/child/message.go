// Package child implements apt's method protocol, and runs apt's own methods as child processes.
package child

import (
	"bufio"
	"io"
	"strings"
	"sync"
	"unicode"

	"pkgswarm/internal/aptconfig"
)

// Status lines of apt's method protocol.
const (
	StatusCapabilities  = "100 Capabilities"
	StatusRedirect      = "103 Redirect"
	StatusWarning       = "104 Warning"
	StatusStart         = "200 URI Start"
	StatusDone          = "201 URI Done"
	StatusAuxiliary     = "351 Aux Request"
	StatusFailure       = "400 URI Failure"
	StatusAcquire       = "600 URI Acquire"
	StatusConfiguration = "601 Configuration"
)

// Message is a status line and its header lines, each with a final newline. Its values come from apt, from apt's own
// methods, or from encodeHeader. Never build one by concatenation: apt installs whatever a "201 URI Done" names.
type Message string

// NewMessage returns a message with status about uri.
func NewMessage(status, uri string) Message { return Message(status+"\n").WithHeader("URI", uri) }

// ReadMessage returns the lines before the next empty line.
func ReadMessage(reader *bufio.Reader) (Message, error) {
	var lines strings.Builder
	for {
		line, err := reader.ReadString('\n')
		switch {
		case err != nil:
			return "", err
		case line != "\n":
			lines.WriteString(line)
		case lines.Len() > 0:
			return Message(lines.String()), nil
		}
	}
}

// HasStatus reports whether m has the status line status.
func (m Message) HasStatus(status string) bool { return strings.HasPrefix(string(m), status) }

// ListValues returns the value of each header with name.
func (m Message) ListValues(name string) []string {
	var values []string
	for line := range strings.SplitSeq(string(m), "\n") {
		if value, hasName := strings.CutPrefix(line, name+": "); hasName {
			values = append(values, value)
		}
	}
	return values
}

// LookupValue returns the value of the first header with name, or "".
func (m Message) LookupValue(name string) string { return append(m.ListValues(name), "")[0] }

// ParseConfiguration returns the settings in a message with [StatusConfiguration].
func (m Message) ParseConfiguration() aptconfig.Configuration {
	return aptconfig.ParseConfiguration(m.ListValues("Config-Item"))
}

// SelectArchive returns the configuration message m, with the archive with name selected.
func (m Message) SelectArchive(name string) Message {
	return m.WithHeader("Config-Item", aptconfig.SelectionKey+"="+name)
}

// ListArchiveSelections returns the result of [Message.SelectArchive] for each archive of the configuration message m.
func (m Message) ListArchiveSelections() (selections []Message) {
	for _, archive := range m.ParseConfiguration().ListArchives() {
		selections = append(selections, m.SelectArchive(archive.Name))
	}
	return selections
}

// WithHeader returns m with one more header. Control characters in value become spaces.
func (m Message) WithHeader(name, value string) Message { return m + encodeHeader(name, value) }

// ReplaceHeader returns m with value in its only header with name, or without that header if value is empty.
func (m Message) ReplaceHeader(name, value string) Message {
	if value == "" {
		return m.ReplaceLines(name, nil)
	}
	return m.ReplaceLines(name, []string{value})
}

// LookupLines returns the lines of the header with name. Each further line of a header starts with a space.
func (m Message) LookupLines(name string) []string {
	_, lines := m.cutHeaders(name)
	return lines
}

// ReplaceLines is like ReplaceHeader for a header with several lines.
func (m Message) ReplaceLines(name string, lines []string) Message {
	remainder, _ := m.cutHeaders(name)
	if len(lines) == 0 {
		return remainder
	}
	return remainder + encodeHeader(name, lines...)
}

// cutHeaders returns m without the headers with name, and their nonempty lines. Like apt, it ignores a name's case.
func (m Message) cutHeaders(name string) (remainder Message, lines []string) {
	var kept strings.Builder
	var isSelected bool
	for line := range strings.Lines(string(m)) {
		value, isContinuation := strings.CutPrefix(line, " ")
		if !isContinuation {
			lineName, lineValue, _ := strings.Cut(line, ":")
			isSelected, value = strings.EqualFold(lineName, name), strings.TrimPrefix(lineValue, " ")
		}
		if !isSelected {
			kept.WriteString(line)
		} else if value != "\n" {
			lines = append(lines, strings.TrimSuffix(value, "\n"))
		}
	}
	return Message(kept.String()), lines
}

// encodeHeader is the only encoder of apt's protocol. No element of lines can end its line, and so none can add a
// line, a header or a message: each run of control characters becomes a space. Like apt, it permits a tab.
func encodeHeader(name string, lines ...string) Message {
	isControl := func(character rune) bool { return unicode.IsControl(character) && character != '\t' }
	encoded := name + ":"
	for _, line := range lines {
		encoded += " " + strings.Join(strings.FieldsFunc(line, isControl), " ") + "\n"
	}
	return Message(encoded)
}

// IsResult reports whether m is a method's last message about a request.
func (m Message) IsResult() bool {
	return m.HasStatus(StatusDone) || m.HasStatus(StatusFailure) || m.HasStatus(StatusRedirect)
}

// Writer is safe for concurrent use.
type Writer struct {
	mu     sync.Mutex
	Output io.Writer
}

// WriteMessage sends m.
func (w *Writer) WriteMessage(m Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, _ = io.WriteString(w.Output, string(m)+"\n") // The receiver has exited, so its output ends too.
}
