package aptconfig

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const testGateway = "127.0.0.1:9977"

var testArchiveURLs = []string{"https://mirror.example/lanthorn/"}

func createSystem(t *testing.T, sourcesName, content string) (system System, sourcesPath string) {
	t.Helper()
	system = System{Root: t.TempDir()}
	sourcesPath = system.resolvePath(filepath.Join(sourcesDirectory, sourcesName))
	if err := writeFiles(map[string]string{sourcesPath: content}); err != nil {
		t.Fatal(err)
	}
	return system, sourcesPath
}

// expectContent compares the file at path with expected, in which each switched URI is "SWARM".
func expectContent(t *testing.T, path, expected string, operationError error) {
	t.Helper()
	content, err := os.ReadFile(path)
	actual := regexp.MustCompile(`mirror\+file:\S+/pkgswarm/\S+`).ReplaceAllString(string(content), "SWARM")
	if operationError != nil || err != nil || actual != expected {
		t.Fatalf("expected:\n%q\nactual:\n%q\nerrors: %v, %v", expected, actual, operationError, err)
	}
}

func TestEnableAndDisableAreIdempotentAndRestoreEveryByte(t *testing.T) {
	const uri = "http://mirror.example/lanthorn"
	const otherLines = "deb-src " + uri + " s main\n# deb " + uri + " old main\ndeb []  " + uri + "-extra s main\ndeb http://u:p@mirror.example/lanthorn s main\n"
	const otherStanzas = "Types: deb\nURIs: http://other.example\n\nEnabled: no\nTypes: deb\nURIs: " + uri + "\n\nTypes: deb-src\nURIs: " + uri + "\n\n"
	for name, test := range map[string]struct{ original, expected string }{
		"plain.list":   {otherLines + "deb " + uri + " s main # comment", otherLines + "deb [by-hash=force pdiffs=no] SWARM s main # comment"},
		"options.list": {"deb\t[ arch=amd64 pdiffs=no ]  " + uri + "/ s main\r\n", "deb\t[ arch=amd64 pdiffs=no  by-hash=force]  SWARM s main\r\n"},
		"plain.sources": {
			otherStanzas + "Types: deb deb-src\n# URIs: " + uri + "\nuris: " + uri + "\nSigned-By:\n KEY\n .\n KEY\n",
			otherStanzas + "Types: deb deb-src\n# URIs: " + uri + "\nuris: SWARM\nSigned-By:\n KEY\n .\n KEY\nBy-Hash: force\nPDiffs: no\n",
		},
		"several-uris.sources": {"Types: deb\nURIs: http://other.example\n\t" + uri, "Types: deb\nURIs: http://other.example\n\tSWARM"},
	} {
		t.Run(name, func(t *testing.T) {
			system, path := createSystem(t, name, test.original)
			for _, gateway := range []string{"[::1]:1", testGateway} {
				_, err := system.Enable(gateway, testArchiveURLs)
				expectContent(t, path, test.expected, err)
				if state, err := system.ReadState(); err != nil || state.GatewayAddress != gateway || !state.HasCurrentSettings || len(state.SourcesPaths) != 1 {
					t.Errorf("expected one file that uses %s, actual state %+v, error %v", gateway, state, err)
				}
			}
			for range 2 {
				_, err := system.Disable()
				expectContent(t, path, test.original, err)
			}
			for _, path := range []string{settingsPath, mirrorListDirectory} {
				if _, err := os.Stat(system.resolvePath(path)); err == nil {
					t.Errorf("%s exists after Disable", path)
				}
			}
		})
	}
}

func TestDisableKeepsLaterEdits(t *testing.T) {
	system, path := createSystem(t, "a.list", "deb http://mirror.example/lanthorn s main\n")
	if _, err := system.Enable(testGateway, testArchiveURLs); err != nil {
		t.Fatal(err)
	}
	line, _ := os.ReadFile(path)
	if err := writeFiles(map[string]string{path: "# " + string(line) + strings.Replace(string(line), "s main", "next main extra", 1)}); err != nil {
		t.Fatal(err)
	}
	_, err := system.Disable()
	expectContent(t, path, "# deb http://mirror.example/lanthorn s main\ndeb http://mirror.example/lanthorn next main extra\n", err)
}

func TestEnableWithoutMatchingSourceChangesNothing(t *testing.T) {
	system, _ := createSystem(t, "a.list", "deb http://other.example s main\n")
	_, err := system.Enable(testGateway, testArchiveURLs)
	if state, _ := system.ReadState(); err == nil || !strings.Contains(err.Error(), "--archive-url") || state.HasCurrentSettings {
		t.Errorf("expected an error that names the fix, actual error %v, state %+v", err, state)
	}
}

func FuzzEditorsPreserveUneditedSources(f *testing.F) {
	f.Add("deb [a=b] http://a s main\n# deb-src[] x\n")
	f.Add("Types: deb\nURIs:\n http://a\n\n \n#\n:")
	f.Fuzz(func(t *testing.T, content string) {
		for _, editContent := range []func(string, func(source)) string{editOneLineSources, editDeb822Sources} {
			actual := editContent(content, func(entry source) {
				for _, uri := range entry.listURIs() {
					if entry.isActive() {
						entry.replaceURI(uri, uri)
					}
				}
			})
			if actual != content {
				t.Errorf("expected %q, actual %q", content, actual)
			}
		}
	})
}
