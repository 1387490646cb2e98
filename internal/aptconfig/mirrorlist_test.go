package aptconfig

import "testing"

func TestListFileNameEqualsThatOfApt(t *testing.T) {
	for uri, expected := range map[string]string{
		"mirror://list.example/a/all_mirrors.txt/":     "list.example_a_all%5fmirrors.txt",
		"mirror+https://user:secret@[::1]:8443/~l.gz/": "::1:8443_%7el.gz",
	} {
		if actual := formatListFileName(uri); actual != expected {
			t.Errorf("%s: expected %q, actual %q", uri, expected, actual)
		}
	}
}
