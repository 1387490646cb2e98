package cli

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/daemon/monitoring"
)

func TestPackagedConfigurationAndItsExamplesAreValid(t *testing.T) {
	for _, role := range []string{"origin", "peer", "tracker"} {
		content, err := os.ReadFile("../../packaging/config/" + role + ".toml")
		if err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), role+".toml")
		if err := os.WriteFile(path, regexp.MustCompile(`(?m)^#(\w)`).ReplaceAll(content, []byte("$1")),
			0o644); err != nil {
			t.Fatal(err)
		}
		command, _, err := NewRootCommand().Find([]string{role})
		if err == nil {
			err = config.ApplyFile(command.Flags(), path)
		}
		if err != nil {
			t.Error(err)
		}
	}
}

func TestStatusTableKeepsOrderAndShowsUnitsAndRates(t *testing.T) {
	parseSample := func(encoded string, seconds int64) statusSample {
		fields, err := monitoring.ParseFields([]byte(encoded))
		if err != nil {
			t.Fatal(err)
		}
		return statusSample{fields: fields, time: time.Unix(seconds, 0)}
	}
	actual := formatStatus(
		parseSample(`{"role":"peer","number":18446744073709551615,"on_hold":false,"error":"",`+
			`"bytes_uploaded":5000000,"peers_by_age":{"10":1,"9":2}}`, 2),
		parseSample(`{"bytes_uploaded":1000000}`, 0))
	const expected = `Role            peer
Number          18446744073709551615
On hold         no
Bytes uploaded  5.0 MB (2.0 MB/s)
Peers by age    9: 2, 10: 1
`
	if actual != expected {
		t.Errorf("expected:\n%sactual:\n%s", expected, actual)
	}
}

func TestStatusSelectsTheDaemonThatRuns(t *testing.T) {
	stopped, running := t.TempDir(), t.TempDir()
	if actual := selectStateDirectory(stopped, running); actual != stopped {
		t.Errorf("without a daemon: expected %s, actual %s", stopped, actual)
	}
	t.Chdir(running) // A socket's path has at most 108 bytes.
	listener, err := net.Listen("unix", control.SocketName)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if actual := selectStateDirectory(stopped, running); actual != running {
		t.Errorf("expected %s, actual %s", running, actual)
	}
}

func TestInvalidConfigurationFileGivesTheExitCodeThatPreventsRestarts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "peer.toml")
	if err := os.WriteFile(path, []byte(`sharing = "all"`), 0o644); err != nil {
		t.Fatal(err)
	}
	root := NewRootCommand()
	root.SetArgs([]string{"peer", "--config", path})
	root.SetErr(t.Output())
	expected := fmt.Sprintf("\nRestartPreventExitStatus=%d\n", Execute(root))
	if unit, err := os.ReadFile("../../packaging/systemd/common.conf"); !strings.Contains(string(unit), expected) {
		t.Errorf("expected %q in the units' settings; read error: %v", expected, err)
	}
}

func TestMirrorURLMayDifferInItsFinalSlash(t *testing.T) {
	mirrors := []string{"http://a", "http://b/", "http://c", "http://c/"}
	for argument, expected := range map[string]string{
		"http://a/": "http://a", "http://b": "http://b/", "http://c/": "http://c/", "http://d/": "http://d/",
	} {
		if actual := resolveMirrorURL(mirrors, argument); actual != expected {
			t.Errorf("%s: expected %s, actual %s", argument, expected, actual)
		}
	}
}
