package index_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/testing/testcheck"
)

func TestEditedFilesGiveOneResultHoweverTheyWereSaved(t *testing.T) {
	swarm, path := indextest.NewSwarm(t, "localhost:1"), filepath.Join(t.TempDir(), "file")
	swarm.Name = "Zürich"
	testcheck.RequireNoError(t, index.SaveKey(path, swarm.SigningKey))
	keyText, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	for name, convert := range map[string]func(string) (string, error){
		"UTF-8 with BOM":   unicode.UTF8BOM.NewEncoder().String,
		"UTF-16LE":         unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String,
		"UTF-16BE":         unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String,
		"CRLF":             func(text string) (string, error) { return strings.ReplaceAll(text, "\n", " \r\n"), nil },
		"no final newline": func(text string) (string, error) { return strings.TrimSpace(text), nil },
	} {
		writeText := func(text []byte) string {
			converted, err := convert(string(text))
			testcheck.RequireNoError(t, err)
			testcheck.RequireNoError(t, os.WriteFile(path, []byte(converted), 0o600))
			return path
		}
		if actual, err := index.LoadSwarm(
			writeText(encodeSwarm(t, swarm.Swarm)),
		); err != nil ||
			actual.ID() != swarm.ID() {
			t.Errorf("%s: expected swarm %+v, actual %+v, error %v", name, swarm.Swarm, actual, err)
		}
		if actual, err := index.LoadKey(writeText(keyText)); !swarm.SigningKey.Equal(actual) {
			t.Errorf("%s: expected the saved key, error %v", name, err)
		}
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		region := flags.String("region", "", "")
		if err := config.ApplyFile(flags, writeText([]byte("region = 'Zürich'\n"))); *region != swarm.Name {
			t.Errorf("%s: expected region %q, actual %q, error %v", name, swarm.Name, *region, err)
		}
	}
}

func TestUnicodeNormalizationOfTheSwarmFileKeepsTheID(t *testing.T) {
	swarm := indextest.NewSwarm(t, "localhost:1")
	for _, name := range []string{"Z\u00fcrich", "Zu\u0308rich \"'\\\n"} {
		swarm.Name = name
		for _, form := range []norm.Form{norm.NFC, norm.NFD} {
			actual, err := index.ParseSwarm(form.Bytes(encodeSwarm(t, swarm.Swarm)))
			testcheck.RequireNoError(t, err)
			if actual.ID() != swarm.ID() {
				t.Errorf("expected the ID of name %+q, actual name %+q", name, actual.Name)
			}
		}
	}
}
