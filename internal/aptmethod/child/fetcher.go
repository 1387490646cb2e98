package child

import (
	"net/url"
	"os"
	"strings"

	"pkgswarm/internal/aptconfig"
)

const maxRedirectCount = 10

// Fetcher makes the requests that apt has not asked for, under apt's configuration.
type Fetcher struct {
	Proxies aptconfig.ProxySelector
}

// CanFetchFile reports whether [Fetcher.FetchFile] supports the scheme of uri.
func CanFetchFile(uri string) bool {
	scheme, _, _ := strings.Cut(uri, ":")
	return scheme == "http" || scheme == "https" || scheme == "file"
}

// FetchFile is like FetchWithRedirects, but also accepts a file: URI. It reports whether parseFile accepts the file.
func (f *Fetcher) FetchFile(acquire Message, pool *Pool, parseFile func(path string) bool) bool {
	uri, outputPath := acquire.LookupValue("URI"), acquire.LookupValue("Filename")
	if target, err := url.Parse(uri); err == nil && target.Scheme == "file" {
		return !f.Proxies.Configuration.IsSchemeDisabled(uri) && parseFile(target.Path)
	}
	os.Remove(outputPath) // apt's own method would resume it.
	result := f.FetchWithRedirects(f.ReplaceURI(acquire, uri), pool.SelectClient)
	return result.HasStatus(StatusDone) && parseFile(outputPath)
}

// FetchWithRedirects makes a request of this process's own. Like apt, it follows redirects except from https
// to http, and uses the method of each URI's scheme, which has that scheme's settings. It returns "" for a
// disabled scheme.
func (f *Fetcher) FetchWithRedirects(
	acquire Message, selectClient func(usesTLS bool) (*Client, error),
) (result Message) {
	for range maxRedirectCount {
		if f.Proxies.Configuration.IsSchemeDisabled(acquire.LookupValue("URI")) {
			return ""
		}
		usesTLS := strings.HasPrefix(acquire.LookupValue("URI"), "https:")
		client, err := selectClient(usesTLS)
		if err != nil {
			return ""
		}
		result = client.waitForResult(acquire)
		uri := result.LookupValue("New-URI")
		if !IsRedirectAllowed(acquire.LookupValue("URI"), uri) {
			break
		}
		acquire = f.ReplaceURI(acquire, uri)
	}
	return result
}

// ReplaceURI returns acquire for uri. apt's Proxy header applies only to the scheme and host of the previous URI.
func (f *Fetcher) ReplaceURI(acquire Message, uri string) Message {
	var proxy string
	if target, err := url.Parse(uri); err == nil {
		proxy = f.Proxies.SelectProxy(target)
	}
	return acquire.ReplaceHeader("URI", uri).ReplaceHeader("Proxy", proxy)
}

// IsRedirectAllowed reports whether targetURI uses https, or uses http like uri.
func IsRedirectAllowed(uri, targetURI string) bool {
	return strings.HasPrefix(targetURI, "https:") ||
		strings.HasPrefix(targetURI, "http:") && !strings.HasPrefix(uri, "https:")
}
