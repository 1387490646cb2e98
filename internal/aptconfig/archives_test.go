package aptconfig

import (
	"os"
	"reflect"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestEachRequestBelongsToAtMostOneArchive(t *testing.T) {
	system := System{Root: t.TempDir()}
	writeTestFile(t, system, "mixed", "http://host.example/debian\nhttp://host.example/debian/company\n")
	archives := []Settings{
		{ArchiveURLs: []string{"http://host.example/debian"}},
		{Name: "company", ArchiveURLs: []string{"http://host.example/debian/company"}},
	}
	for _, test := range []struct{ repositoryURI, uri, expected string }{
		{"http://host.example/debian/", "http://host.example/debian/company/pool/a.deb", ""},
		{"http://host.example/debian/company/", "http://host.example/debian/company/pool/a.deb", "company"},
		{"http://host.example/debian/company/", "http://redirected.example/a.deb", "company"},
		{"", "http://host.example/debian/company/pool/a.dsc", "company"},
		{"", "http://host.example/debian/pool/a.dsc", ""},
		{"http://host.example/debian/vendor/", "http://host.example/debian/vendor/pool/a.deb", NoArchive},
		{"mirror+file:" + system.resolvePath("mixed"), "http://host.example/debian/pool/a.deb", NoArchive},
	} {
		if actual := FindArchiveName(archives, test.repositoryURI, test.uri); actual != test.expected {
			t.Errorf("%+v: actual archive %q", test, actual)
		}
	}
}

func TestEnableAndDisableKeepTheOtherArchives(t *testing.T) {
	root := t.TempDir()
	selectArchive := func(name string) System { return System{Root: root, ArchiveName: name} }
	var expected []Settings
	for _, name := range []string{"", "a", "b-2"} {
		urls := []string{"http://x/" + name, "http://y/" + name}
		settings := Settings{name, "127.0.0.1:1", urls, urls[:1], "/state " + name}
		_, err := selectArchive(name).Enable("/usr/bin/pkgswarm", settings)
		testcheck.RequireNoError(t, err)
		expected = append(expected, settings)
	}
	for len(expected) > 0 {
		if actual, err := selectArchive(NoArchive).readOtherArchives(); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("expected archives %+v, actual %+v, error %v", expected, actual, err)
		}
		_, err := selectArchive(expected[0].Name).Disable("/usr/bin/pkgswarm")
		testcheck.RequireNoError(t, err)
		expected = expected[1:]
	}
	if _, err := os.Stat(selectArchive("").LocateCopy()); !os.IsNotExist(err) {
		t.Errorf("after the last archive: expected no scripts, actual error %v", err)
	}
}

func TestRemoteMirrorListBelongsToTheOnlyArchiveAmongItsEntries(t *testing.T) {
	configuration := ParseConfiguration([]string{
		formatSettingKey("", archiveURLsName) + "=http://a.example/debian",
		formatSettingKey("company", archiveURLsName) + "=http://a.example/debian/company",
	})
	for content, expected := range map[string]string{
		"http://b.example\nhttp://a.example/debian/":               "",
		"http://a.example/debian/company":                          "company",
		"http://a.example/debian\nhttp://a.example/debian/company": NoArchive,
		"http://a.example/debian/vendor":                           NoArchive,
		"":                                                         NoArchive,
	} {
		readMirrorList := func(string) ([]Mirror, error) { return ParseMirrorList(content), nil }
		actual := configuration.findSourceArchive("mirror+http://c.example/list/", readMirrorList)
		if actual != expected {
			t.Errorf("list %q: expected archive %q, actual %q", content, expected, actual)
		}
	}
}
