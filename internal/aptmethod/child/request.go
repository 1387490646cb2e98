package child

import (
	"path/filepath"
	"strings"
)

// A server's redirect sets the URI of apt's next request, but no other header. These methods therefore ignore the URI.

// IsIndexRequest reports whether the request m is for a release file, its signature or an index.
func (m Message) IsIndexRequest() bool {
	// apt sends no Index-File for a signature.
	return m.LookupValue("Index-File") == "true" || m.IsRequestFor("Release.gpg")
}

// IsRequestFor reports whether the request m is for a suite's file with name, for which apt knows no hash.
func (m Message) IsRequestFor(name string) bool {
	return !m.HasExpectedHash() && strings.HasSuffix(filepath.Base(m.LookupValue("Filename")), "_"+name)
}

// HasExpectedHash reports whether the request m has a hash that apt trusts.
func (m Message) HasExpectedHash() bool {
	return m.LookupValue("Expected-SHA256") != "" || m.LookupValue("Expected-SHA512") != ""
}
