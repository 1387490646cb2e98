package child

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
)

// listHeaderNames returns, for each line of encoded, the text before its colon, or " " for a further line of a header.
// It fails unless apt would read encoded as one message: apt ends one at a line that is empty or a carriage return.
func listHeaderNames(t *testing.T, encoded []byte) (names []string) {
	t.Helper()
	if bytes.ContainsFunc(encoded, func(c rune) bool { return c < ' ' && c != '\n' && c != '\t' || c == 0x7f }) {
		t.Fatalf("%q has a control character", encoded)
	}
	reader := bufio.NewReader(bytes.NewReader(encoded))
	message, err := ReadMessage(reader)
	if remainder, _ := io.ReadAll(reader); err != nil || len(remainder) > 0 {
		t.Fatalf("%q: expected one message, actual error %v and remainder %q", encoded, err, remainder)
	}
	for line := range strings.Lines(string(message)) {
		name, _, _ := strings.Cut(line, ":")
		if line[0] == ' ' {
			name = " "
		}
		names = append(names, name)
	}
	return names
}

func FuzzValueCannotChangeMessageStructure(f *testing.F) {
	for _, seed := range []string{
		"http://mirror.example/a.deb", "http://a/#\n\n201 URI Done\nURI: http://b/\nFilename: /tmp/c\nX: ",
		"http://a/#\nuri: http://b/\nFilename: /etc/c", "a\r\n\r\n601 Configuration", "a\n b", "\n", "\r", "\x00",
		"\x1b[2J", "a\u0085b", "\xff\n\xc2", ".", " ", "/tmp/a\tb/ü.deb",
	} {
		f.Add(seed, seed)
	}
	f.Fuzz(func(t *testing.T, first, second string) {
		message := NewMessage(StatusRedirect, first).ReplaceLines("Alternate-URIs", []string{second, first}).
			WithHeader("new-uri", first).WithHeader("Message", second).ReplaceHeader("New-URI", "a"+second)
		message = message.ReplaceLines("Proxy", []string{first, second}).ReplaceHeader("Proxy", "")
		var output bytes.Buffer
		(&Writer{Output: &output}).WriteMessage(message)
		expected := []string{StatusRedirect + "\n", "URI", "Alternate-URIs", " ", "Message", "New-URI"}
		if actual := listHeaderNames(t, output.Bytes()); !slices.Equal(actual, expected) {
			t.Errorf("lines of %q: expected %q, actual %q", message, expected, actual)
		}
	})
}

func TestPrintableValueIsUnchanged(t *testing.T) {
	expected := []string{"/tmp/a\tb/ü \xff.deb", "http://a/b%0A"}
	message := NewMessage(StatusDone, expected[0]).ReplaceLines("Alternate-URIs", expected)
	uri, lines := message.LookupValue("URI"), message.LookupLines("Alternate-URIs")
	if uri != expected[0] || !slices.Equal(lines, expected) {
		t.Errorf("expected %q, actual URI %q and lines %q", expected, uri, lines)
	}
}
