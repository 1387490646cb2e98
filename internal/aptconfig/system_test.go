package aptconfig

import (
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

const mirrorURL = "http://mirror.example/lanthorn"

var testSettings = Settings{GatewayAddress: "[::1]:9977", ArchiveURLs: []string{mirrorURL}, StateDirectory: "/a b"}

func writeTestFile(t *testing.T, system System, relativePath, content string) {
	t.Helper()
	testcheck.RequireNoError(t, writePublicFile(system.resolvePath(relativePath), content, 0o644))
}

func expectContent(t *testing.T, path, expected string) {
	t.Helper()
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		t.Errorf("%s: expected %q, actual %q, error %v", path, expected, actual, err)
	}
}

// createLegacySystem returns a system as release 0.1.0 left it, and the URI of its mirror list.
func createLegacySystem(t *testing.T, addedOptions string) (system System, listURI string) {
	t.Helper()
	const listPath = legacyListDirectory + "/01234567.list"
	system = System{Root: t.TempDir()}
	writeTestFile(t, system, legacySettingsPath, "")
	writeTestFile(t, system, listPath, `# "pkgswarm apt disable" restores the second URI and removes these options:`+
		addedOptions+"\nswarm+http://127.0.0.1:7000/\tpriority:1\n"+mirrorURL+"\tpriority:2\n")
	return system, mirrorListScheme + system.resolvePath(listPath)
}

func TestDisableRestoresEveryByteOfLegacySources(t *testing.T) {
	const bothOptions = " by-hash=force pdiffs=no"
	for name, test := range map[string]struct{ addedOptions, switched, expected string }{
		"plain.list": {
			bothOptions,
			"deb [pdiffs=no] http://other.example s main\n# deb [by-hash=force pdiffs=no] @ s main # comment",
			"deb [pdiffs=no] http://other.example s main\n# deb @ s main # comment",
		},
		"options.list": {
			" by-hash=force", "deb\t[ arch=amd64 pdiffs=no  by-hash=force]  @ s\r\n",
			"deb\t[ arch=amd64 pdiffs=no ]  @ s\r\n",
		},
		"edited.list": {
			bothOptions, "# deb [by-hash=force pdiffs=no] @ s main\ndeb [by-hash=force pdiffs=no] @ next main extra\n",
			"# deb @ s main\ndeb @ next main extra\n",
		},
		"edited.list.bak": {bothOptions, "deb [by-hash=force pdiffs=no arch=i386] @ s", "deb [arch=i386] @ s"},
		"plain.sources": {
			bothOptions,
			"URIs: http://other.example\nPDiffs: no\n\nuris: @\nSigned-By:\n KEY\n .\n KEY\nBy-Hash: force\n" +
				"PDiffs: no\n",
			"URIs: http://other.example\nPDiffs: no\n\nuris: @\nSigned-By:\n KEY\n .\n KEY\n",
		},
		"modernized.sources": {bothOptions, "Types: deb\nURIs: @/\n", "Types: deb\nURIs: @/\n"},
	} {
		t.Run(name, func(t *testing.T) {
			system, listURI := createLegacySystem(t, test.addedOptions)
			sourcesPath := "etc/apt/sources.list.d/" + name
			writeTestFile(t, system, sourcesPath, strings.ReplaceAll(test.switched, "@", listURI))
			writeTestFile(t, system, filepath.Join(listsDirectory, formatListPrefix(listURI)+"s_InRelease"), "list")
			for range 2 {
				_, err := system.Disable("/usr/bin/pkgswarm")
				testcheck.RequireNoError(t, err)
			}
			expectContent(t, system.resolvePath(sourcesPath), strings.ReplaceAll(test.expected, "@", mirrorURL))
			expectContent(t, system.resolvePath(listsDirectory, "mirror.example_lanthorn_dists_s_InRelease"), "list")
			for _, path := range []string{legacySettingsPath, legacyListDirectory} {
				_, err := os.Stat(system.resolvePath(path))
				testcheck.RequireError(t, err, os.ErrNotExist)
			}
		})
	}
}

func FuzzDisablePreservesUneditedSources(f *testing.F) {
	f.Add("deb [a=b] http://a s main\n# deb-src[] x\n")
	f.Add("Types: deb\nURIs:\n http://a\n\n \n#\n:")
	f.Fuzz(func(t *testing.T, content string) {
		system, _ := createLegacySystem(t, " by-hash=force pdiffs=no")
		paths := []string{"etc/apt/sources.list.d/a.list", "etc/apt/sources.list.d/a.sources"}
		for _, path := range paths {
			writeTestFile(t, system, path, content)
		}
		_, err := system.Disable("/usr/bin/pkgswarm")
		testcheck.RequireNoError(t, err)
		for _, path := range paths {
			expectContent(t, system.resolvePath(path), content)
		}
	})
}

func TestDisableKeepsLegacySettingsWhileASourceCannotBeRestored(t *testing.T) {
	system, listURI := createLegacySystem(t, "")
	writeTestFile(t, system, "etc/apt/sources.list", "deb "+listURI+" s main\n")
	testcheck.RequireNoError(t, os.WriteFile(strings.TrimPrefix(listURI, mirrorListScheme), nil, 0o644))
	if _, err := system.Disable("/usr/bin/pkgswarm"); err == nil || !strings.Contains(err.Error(), listURI) {
		t.Errorf("expected an error that names %s, actual %v", listURI, err)
	}
	expectContent(t, system.resolvePath(legacySettingsPath), "")
}

func TestAptReadsTheSettingsThatEnableWrites(t *testing.T) {
	if _, err := exec.LookPath("apt-get"); err != nil {
		t.Skip(err)
	}
	system, listURI := createLegacySystem(t, "")
	writeTestFile(t, system, "etc/apt/sources.list", "deb "+listURI+" s main\n")
	expectState := func(expected State) {
		t.Helper()
		if actual, err := system.ReadState(t.Context()); err != nil || !reflect.DeepEqual(expected, actual) {
			t.Errorf("expected state %+v, actual %+v, error %v", expected, actual, err)
		}
	}
	expectState(State{
		Settings:         Settings{GatewayAddress: "127.0.0.1:7000", ArchiveURLs: []string{mirrorURL}},
		HasLegacySources: true, BypassedSchemes: schemes, SourceURIs: []string{listURI + "/"},
	})
	_, err := system.Enable("/usr/bin/pkgswarm", testSettings)
	testcheck.RequireNoError(t, err)
	expectState(State{Settings: testSettings, SourceURIs: []string{mirrorURL + "/"}})
}

func TestEnableRejectsValuesThatWouldBreakApt(t *testing.T) {
	for _, settings := range []Settings{
		{GatewayAddress: "localhost"},
		{GatewayAddress: "localhost:1", ArchiveURLs: []string{`http://mirror.example/"`}},
	} {
		system := System{Root: t.TempDir()}
		if _, err := system.Enable("/usr/bin/pkgswarm", settings); err == nil || listDirectory(system.Root) != nil {
			t.Errorf("%+v: expected an error and no files, actual error %v", settings, err)
		}
	}
}

func TestFindPathAcceptsOnlyTheArchive(t *testing.T) {
	system := System{Root: t.TempDir()}
	writeTestFile(t, system, "list", "# comment\nhttp://second.example/\tpriority:1\n"+mirrorURL+"/\n")
	listURI := mirrorListScheme + system.resolvePath("list") + "/"
	for _, test := range []struct{ repositoryURI, uri, expected string }{
		{mirrorURL + "/", mirrorURL + "/pool/a%2bb%253a.deb", "pool/a+b%3a.deb"},
		{"https://u:p@Mirror.example/lanthorn/", "https://u:p@Mirror.example/lanthorn/a", "a"},
		{mirrorURL + "/extra/", mirrorURL + "/extra/a", ""},
		{"http://mirror.example:80/./lanthorn/", "http://mirror.example:80/./lanthorn/a", "a"},
		{mirrorURL + "/", "http://redirected.example/a", ""},
		{"", mirrorURL + "/a.dsc", "a.dsc"},
		{"", mirrorURL + "-security/a.dsc", ""},
		{listURI, listURI + "a", "a"},
		{listURI, "http://second.example/a", "a"},
		{"mirror+http://list.example/", mirrorURL + "/a", "a"},
		{"http://second.example/", "http://second.example/a", ""},
	} {
		if actual, _ := testSettings.ArchiveURLs.FindPath(test.repositoryURI, test.uri); actual != test.expected {
			t.Errorf("%s of source %q: expected path %q, actual %q",
				test.uri, test.repositoryURI, test.expected, actual)
		}
	}
}

func TestConfigurationAppliesAptsDefaults(t *testing.T) {
	configuration := ParseConfiguration([]string{"acquire::HTTP::Dl-Limit=100", timeoutKey + "=invalid"})
	if actual := configuration.DownloadLimit("https"); actual != 102400 {
		t.Errorf("limit of https: expected that of http, 102400, actual %d", actual)
	}
	if actual := configuration.PeerTimeout(); actual != 4*time.Second {
		t.Errorf("timeout: expected 4s, actual %v", actual)
	}
}
