// Package child implements apt's method protocol, and runs apt's own methods as child processes.
package child

import (
	"bufio"
	"io"
	"regexp"
	"slices"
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

// Message is a status line and its header lines, each with a final newline.
type Message string

// NewMessage returns a message with status about uri.
func NewMessage(status, uri string) Message { return Message(status + "\nURI: " + uri + "\n") }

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
func (m Message) WithHeader(name, value string) Message {
	return m + Message(name+": "+replaceControlCharacters(value)+"\n")
}

// ReplaceHeader returns m with value in its only header with name, or without that header if value is empty.
func (m Message) ReplaceHeader(name, value string) (result Message) {
	for line := range strings.Lines(string(m)) {
		if !strings.HasPrefix(line, name+": ") {
			result += Message(line)
		}
	}
	if value == "" {
		return result
	}
	return result.WithHeader(name, value)
}

// LookupLines returns the lines of the header with name. Each further line of a header starts with a space.
func (m Message) LookupLines(name string) []string {
	_, value, _ := m.cutHeader(name)
	return slices.DeleteFunc(strings.Split(value, "\n "), func(line string) bool { return line == "" })
}

// ReplaceLines is like ReplaceHeader for a header with several lines.
func (m Message) ReplaceLines(name string, lines []string) Message {
	before, _, after := m.cutHeader(name)
	if len(lines) == 0 {
		return before + after
	}
	return before + after + Message(name+": "+strings.Join(lines, "\n ")+"\n")
}

// cutHeader splits m around the header with name, and returns its value without the final newline.
func (m Message) cutHeader(name string) (before Message, value string, after Message) {
	indexes := regexp.MustCompile(`(?m)^` + name + `: ?(.*(?:\n .*)*)\n`).FindStringSubmatchIndex(string(m))
	if indexes == nil {
		return m, "", ""
	}
	return m[:indexes[0]], string(m[indexes[2]:indexes[3]]), m[indexes[1]:]
}

// IsResult reports whether m is a method's last message about a request.
func (m Message) IsResult() bool {
	return m.HasStatus(StatusDone) || m.HasStatus(StatusFailure) || m.HasStatus(StatusRedirect)
}

func replaceControlCharacters(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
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
