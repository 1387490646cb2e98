package child

import (
	"net/url"
	"os"
	"strings"
	"time"

	"pkgswarm/internal/aptconfig"
)

const MaxRedirectCount = 10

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
// If stocks gets a refusal, credentialStocks, which has opened auth.conf or is nil, repeats the request.
// It does not get the first one, because it cannot be interrupted if the server is silent.
func (f *Fetcher) FetchFile(
	acquire Message, responseTimeout time.Duration, stocks, credentialStocks *Pool,
	parseFile func(path string) bool,
) bool {
	uri, outputPath := acquire.LookupValue("URI"), acquire.LookupValue("Filename")
	if target, err := url.Parse(uri); err == nil && target.Scheme == "file" {
		return parseFile(target.Path)
	}
	for ; ; stocks = credentialStocks {
		os.Remove(outputPath) // The stock method would resume it.
		result := f.FetchWithRedirects(f.ReplaceURI(acquire, uri), responseTimeout, stocks.SelectClient)
		if result.HasStatus(StatusDone) && parseFile(outputPath) {
			return true
		}
		if credentialStocks == nil || stocks == credentialStocks || !mayNeedCredentials(result) ||
			!f.Proxies.Configuration.HasCredentialFiles() {
			return false
		}
		stocks.InterruptProcesses() // The server may allow one connection for each client.
	}
}

// mayNeedCredentials reports whether result can be a refusal or a login page. For a proxy's refusal of an https
// tunnel, and for that of a SOCKS proxy, the stock method reports no FailReason. It does not translate the latter.
func mayNeedCredentials(result Message) bool {
	text := result.LookupValue("Message")
	return result.HasStatus(StatusDone) || result.HasStatus(StatusRedirect) ||
		strings.HasPrefix(result.LookupValue("FailReason"), "HttpError4") ||
		strings.Contains(text, " 407 ") || strings.Contains(text, "SOCKS proxy ") && strings.Contains(text, " auth")
}

// FetchWithRedirects makes a request of this process's own. Like apt, it follows redirects except from https
// to http, and uses the method of each URI's scheme, which has that scheme's settings. It returns "" for a
// disabled scheme.
func (f *Fetcher) FetchWithRedirects(
	acquire Message, responseTimeout time.Duration, selectStock func(usesTLS bool) (*Client, error),
) (result Message) {
	for range MaxRedirectCount {
		if f.Proxies.Configuration.IsSchemeDisabled(acquire.LookupValue("URI")) {
			return ""
		}
		usesTLS := strings.HasPrefix(acquire.LookupValue("URI"), "https:")
		stock, err := selectStock(usesTLS)
		if err != nil {
			return ""
		}
		result = stock.waitForResult(acquire, responseTimeout)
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
