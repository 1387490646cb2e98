package index_test

import (
	"reflect"
	"strings"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
)

func encodeSwarm(t testing.TB, swarm *index.Swarm) []byte {
	t.Helper()
	content, err := swarm.Encode()
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestSwarmFileRoundTrip(t *testing.T) {
	swarm := indextest.NewSwarm(t, "localhost:1", "[::1]:2")
	swarm.Roster.Mirrors, swarm.Roster.Withdrawn = []string{"https://localhost/debian"}, []index.Hash{{1}}
	if loaded, err := index.LoadSwarm(swarm.WriteFile()); !reflect.DeepEqual(loaded, swarm.Swarm) {
		t.Errorf("expected %+v, actual %+v, error %v", swarm.Swarm, loaded, err)
	}
}

func TestParseSwarmNamesInvalidValue(t *testing.T) {
	content := string(encodeSwarm(t, indextest.NewSwarm(t, "localhost:1", "localhost:2").Swarm))
	for _, test := range []struct{ original, replacement, expectedMessage string }{
		{"format-version = 1", "format-version = 2", "format-version 2"},
		{"voting", "votes", "votes"},
		{"http://", "ftp://", "ftp://"},
		{"localhost:2", "localhost", `"localhost" must be HOST:PORT`},
		{"localhost:2", "localhost:1", "same address"},
		{"= 100", "= 101", "percentage 101"},
		{"root-key = '", "root-key = 'x", "hexadecimal"},
	} {
		_, err := index.ParseSwarm([]byte(strings.Replace(content, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("%s: expected error with %q, actual %v", test.replacement, test.expectedMessage, err)
		}
	}
}

func FuzzParseSwarm(f *testing.F) {
	f.Add(encodeSwarm(f, indextest.NewSwarm(f, "localhost:1").Swarm))
	f.Fuzz(func(t *testing.T, content []byte) {
		swarm, err := index.ParseSwarm(content)
		if err != nil {
			return
		}
		if parsed, err := index.ParseSwarm(encodeSwarm(t, swarm)); err != nil || parsed.ID() != swarm.ID() {
			t.Errorf("expected %+v, actual %+v, error %v", swarm, parsed, err)
		}
	})
}
