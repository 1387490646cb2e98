package aptmethod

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
	statusCapabilities  = "100 Capabilities"
	statusRedirect      = "103 Redirect"
	statusWarning       = "104 Warning"
	statusStart         = "200 URI Start"
	statusDone          = "201 URI Done"
	statusAuxiliary     = "351 Aux Request"
	statusFailure       = "400 URI Failure"
	statusAcquire       = "600 URI Acquire"
	statusConfiguration = "601 Configuration"
)

// message is a status line and its header lines, each with a final newline.
type message string

func newMessage(status, uri string) message { return message(status + "\nURI: " + uri + "\n") }

// readMessage returns the lines before the next empty line.
func readMessage(reader *bufio.Reader) (message, error) {
	var lines strings.Builder
	for {
		line, err := reader.ReadString('\n')
		switch {
		case err != nil:
			return "", err
		case line != "\n":
			lines.WriteString(line)
		case lines.Len() > 0:
			return message(lines.String()), nil
		}
	}
}

func (m message) hasStatus(status string) bool { return strings.HasPrefix(string(m), status) }

// listValues returns the value of each header with name.
func (m message) listValues(name string) []string {
	var values []string
	for line := range strings.SplitSeq(string(m), "\n") {
		if value, hasName := strings.CutPrefix(line, name+": "); hasName {
			values = append(values, value)
		}
	}
	return values
}

// lookupValue returns the value of the first header with name, or "".
func (m message) lookupValue(name string) string { return append(m.listValues(name), "")[0] }

func (m message) parseConfiguration() aptconfig.Configuration {
	return aptconfig.ParseConfiguration(m.listValues("Config-Item"))
}

// withHeader returns m with one more header. Control characters in value become spaces.
func (m message) withHeader(name, value string) message {
	return m + message(name+": "+replaceControlCharacters(value)+"\n")
}

// replaceHeader returns m with value in its only header with name, or without that header if value is empty.
func (m message) replaceHeader(name, value string) (result message) {
	for line := range strings.Lines(string(m)) {
		if !strings.HasPrefix(line, name+": ") {
			result += message(line)
		}
	}
	if value == "" {
		return result
	}
	return result.withHeader(name, value)
}

// isResult reports whether m is a method's last message about a request.
func (m message) isResult() bool {
	return m.hasStatus(statusDone) || m.hasStatus(statusFailure) || m.hasStatus(statusRedirect)
}

func replaceControlCharacters(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}

// messageWriter is safe for concurrent use.
type messageWriter struct {
	mu     sync.Mutex
	output io.Writer
}

func (w *messageWriter) writeMessage(m message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, _ = io.WriteString(w.output, string(m)+"\n") // The receiver has exited, so its output ends too.
}
