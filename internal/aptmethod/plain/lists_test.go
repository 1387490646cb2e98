package plain

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
	"pkgswarm/internal/testing/testcheck"
)

var (
	publishedHash = index.Hash{1}
	signedForm    = plainlist.Form{SHA256: index.Hash{2}, Size: 100}
)

// listFiles maps the names of apt's lists to their contents.
type listFiles map[string][]byte

func formatPackages(name, version, architecture string) []byte {
	return fmt.Appendf(nil, "Package: other\nVersion: 1\n\nPackage: %s\nVersion: %s\nArchitecture: %s\n",
		name, version, architecture)
}

// formatSuite returns the lists of a signed suite that has app 1:2, and the Plain-Hashes index list.
func formatSuite(host string, list []byte) listFiles {
	return listFiles{
		host + "_dists_stable_main_binary-amd64_Packages":     formatPackages("app", "1:2", "amd64"),
		host + "_dists_stable_main_binary-amd64_Plain-Hashes": list,
		host + "_dists_stable_InRelease": fmt.Appendf(nil, "SHA256:\n %x %d main/binary-amd64/Plain-Hashes\n",
			sha256.Sum256(list), len(list)),
	}
}

func encodeList(form plainlist.Form) []byte {
	return plainlist.Encode(map[index.Hash]plainlist.Form{publishedHash: form})
}

func lookupForm(t *testing.T, sources ...listFiles) plainlist.Form {
	t.Helper()
	lists := &Lists{partialDirectory: "/partial", listsDirectory: t.TempDir(), contents: map[component][][]byte{}}
	for _, files := range sources {
		for name, content := range files {
			testcheck.RequireNoError(t, os.WriteFile(filepath.Join(lists.listsDirectory, name), content, 0o600))
		}
	}
	lists.aptStartTime = time.Now()
	acquire := child.Message("600 URI Acquire\nFilename: /partial/app_1%3a2_amd64.deb\n" +
		"Target-Repo-URI: http://first/\nTarget-Release: stable\nTarget-Component: main\n" +
		"Expected-SHA256: " + publishedHash.String() + "\n")
	return lists.Lookup(acquire, "pool/app.deb")
}

func TestEverySourceOfTheVersionMustVouchForTheForm(t *testing.T) {
	const otherList = "second_dists_stable_main_binary-amd64_Packages"
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(formatPackages("app", "1:2", "amd64"))
	testcheck.RequireNoError(t, writer.Close())
	for name, test := range map[string]struct {
		other       listFiles
		expectsForm bool
	}{
		"no other source":          {nil, true},
		"same form":                {formatSuite("second", encodeList(signedForm)), true},
		"other version":            {listFiles{otherList: formatPackages("app", "1:3", "amd64")}, true},
		"other architecture":       {listFiles{otherList: formatPackages("app", "1:2", "i386")}, true},
		"other form":               {formatSuite("second", encodeList(plainlist.Form{Size: 100})), false},
		"no list":                  {listFiles{otherList: formatPackages("app", "1:2", "amd64")}, false},
		"other spelling":           {listFiles{otherList: formatPackages("App", "01:02-0", "all")}, false},
		"flat repository":          {listFiles{"second_._Packages": formatPackages("app", "1:2", "amd64")}, false},
		"compressed Packages list": {listFiles{otherList + ".gz": compressed.Bytes()}, false},
		"unreadable Packages list": {listFiles{otherList + ".xz": []byte("corrupt")}, false},
	} {
		actual := lookupForm(t, formatSuite("first", encodeList(signedForm)), test.other)
		if (actual == signedForm) != test.expectsForm {
			t.Errorf("%s: has the signed form: expected %t, actual %+v", name, test.expectsForm, actual)
		}
	}
}

func TestListOfRelease030PermitsNoForm(t *testing.T) {
	list := "Plain-Hashes 1\n" + plainlist.FormatLine(publishedHash, signedForm)
	if actual := lookupForm(t, formatSuite("first", []byte(list))); actual != (plainlist.Form{}) {
		t.Errorf("expected no form, actual %+v", actual)
	}
}
