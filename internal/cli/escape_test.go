package cli

import (
	"os/exec"
	"testing"
)

func TestQuotedWordIsLiteralInShell(t *testing.T) {
	for _, expected := range []string{"http://a:1/b", "http://a/;exit", "http://a/$(exit)'`exit`&", "http://[::1]/"} {
		script := "printf %s/ " + quoteShellWord(expected)
		actual, err := exec.CommandContext(t.Context(), "sh", "-c", script).Output()
		if string(actual) != expected+"/" {
			t.Errorf("%s: expected %q, actual %q, error %v", script, expected+"/", actual, err)
		}
	}
}
