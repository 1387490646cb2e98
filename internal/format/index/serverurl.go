package index

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// ValidateServerURL returns an error unless serverURL can be passed to apt as the base URL of a server.
//
// Decoding a roster does not call it: a node must still open, merge and replace a signed roster with such a URL.
// The origin calls it for each URL that it adds, and each reader that passes one on calls it again.
func ValidateServerURL(serverURL string) error {
	isForbidden := func(character rune) bool {
		return !unicode.IsPrint(character) || character == utf8.RuneError || strings.ContainsRune(` "#`, character)
	}
	if strings.ContainsFunc(serverURL, isForbidden) {
		return fmt.Errorf("URL %q must not have a control character, a space, a double quote or a #", serverURL)
	}
	if parsed, err := url.Parse(serverURL); err != nil || parsed.Host == "" ||
		parsed.Scheme != "http" && parsed.Scheme != "https" {
		return fmt.Errorf("URL %q must start with http://HOST or https://HOST", serverURL)
	}
	return nil
}

// CheckPublicURL returns an error unless serverURL is an http or https URL without a part that may hold a secret.
// The error does not repeat serverURL.
func CheckPublicURL(serverURL string) error {
	const expectation = "expected http://HOST[/PATH] or https://HOST[/PATH]"
	switch parsed, err := url.Parse(serverURL); {
	case err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https":
		return fmt.Errorf("the URL is invalid: %s", expectation)
	case parsed.User != nil:
		return fmt.Errorf("the URL has credentials, but a swarm and its URLs are public: %s", expectation)
	case parsed.RawQuery != "" || parsed.Fragment != "":
		return fmt.Errorf("the URL has a query or a fragment: %s", expectation)
	}
	return nil
}

// SelectValidURLs returns those of serverURLs that pass [ValidateServerURL].
func SelectValidURLs(serverURLs []string) []string {
	isInvalid := func(serverURL string) bool { return ValidateServerURL(serverURL) != nil }
	return slices.DeleteFunc(slices.Clone(serverURLs), isInvalid)
}

// ValidateAddedURLs calls [CheckPublicURL] and [ValidateServerURL] for each URL of r that previous lacks.
func (r Roster) ValidateAddedURLs(previous Roster) error {
	previousURLs := slices.Concat(previous.ContentServerURLs(), previous.Mirrors)
	for _, serverURL := range slices.Concat(r.ContentServerURLs(), r.Mirrors) {
		err := cmp.Or(CheckPublicURL(serverURL), ValidateServerURL(serverURL))
		if err != nil && !slices.Contains(previousURLs, serverURL) {
			return err
		}
	}
	return nil
}
