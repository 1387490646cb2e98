// Package aptconfig installs pkgswarm's apt method in a system's apt configuration, and queries that configuration.
package aptconfig

import (
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Names of the settings of each archive.
const (
	gatewayName        = "Gateway"
	archiveURLsName    = "Archive-URLs"
	namedURLsName      = "Named-URLs"
	stateDirectoryName = "State-Directory"
)

const timeoutKey = settingsPrefix + "Timeout"

const (
	defaultTimeout   = 4 * time.Second
	mirrorListScheme = "mirror+file:"
)

// Configuration holds apt's settings, keyed by lowercase name.
type Configuration map[string]string

// ParseConfiguration parses items of the form NAME=VALUE, in which VALUE is percent-encoded.
// The items of a list, whose NAME ends with "::", become the lines of one value.
func ParseConfiguration(items []string) Configuration {
	configuration := Configuration{}
	for _, item := range items {
		name, value, _ := strings.Cut(item, "=")
		name, value = strings.ToLower(name), decodePercents(value)
		if previous := configuration[name]; previous != "" && strings.HasSuffix(name, "::") {
			value = previous + "\n" + value
		}
		configuration[name] = value
	}
	configuration.resolveRootDirectory()
	return configuration
}

// Lookup returns the value of the setting name, or "".
func (c Configuration) Lookup(name string) string { return c[strings.ToLower(name)] }

// integerPattern matches the part of a value that apt reads with strtol.
var integerPattern = regexp.MustCompile(`^(0[xX][[:xdigit:]]+|0[0-7]*|[0-9]+)`)

// DownloadLimit returns the Dl-Limit of scheme in bytes per second, or 0 for no limit.
func (c Configuration) DownloadLimit(scheme string) int64 {
	for _, method := range []string{scheme, "http"} {
		if limit, isSet := c.parseDownloadLimit(method); isSet {
			return limit
		}
	}
	return 0
}

func (c Configuration) parseDownloadLimit(scheme string) (limit int64, isSet bool) {
	number := integerPattern.FindString(strings.TrimLeft(c.Lookup("Acquire::"+scheme+"::Dl-Limit"), " \t+"))
	kibibytes, err := strconv.ParseUint(number, 0, 31)
	return int64(kibibytes) << 10, err == nil
}

// HasStableQueues reports whether apt passes all requests of scheme for one host to the same method process.
// With a Dl-Limit of scheme itself, the first requests share one process, and later ones go to one for each host.
func (c Configuration) HasStableQueues(scheme string) bool {
	limit, _ := c.parseDownloadLimit(scheme)
	return limit == 0 || strings.EqualFold(c.Lookup("Acquire::Queue-Mode"), "access")
}

// HasCredentialFiles reports whether auth.conf, or a file in auth.conf.d, exists.
func (c Configuration) HasCredentialFiles() bool {
	_, err := os.Stat(c.resolveDirectory("Dir::Etc::netrc"))
	return err == nil || len(listDirectory(c.resolveDirectory("Dir::Etc::netrcparts"))) > 0
}

// IsSchemeDisabled reports whether the administrator has disabled apt's method for uri.
func (c Configuration) IsSchemeDisabled(uri string) bool {
	scheme, _, _ := strings.Cut(uri, ":")
	return path.Base(c.Lookup(formatMethodKey(scheme))) == "false"
}

// PeerTimeout returns the time without a response after which the method stops using the peer.
func (c Configuration) PeerTimeout() time.Duration {
	if timeout, err := time.ParseDuration(c.Lookup(timeoutKey) + "s"); err == nil && timeout >= time.Second {
		return timeout
	}
	return defaultTimeout
}

// Settings returns the settings that [System.Enable] wrote for the selected archive.
func (c Configuration) Settings() Settings { return c.lookupSettings(c.Lookup(SelectionKey)) }

func (c Configuration) lookupSettings(archiveName string) Settings {
	return Settings{
		Name:           archiveName,
		GatewayAddress: c.Lookup(formatSettingKey(archiveName, gatewayName)),
		ArchiveURLs:    strings.Fields(c.Lookup(formatSettingKey(archiveName, archiveURLsName))),
		NamedURLs:      slices.Collect(strings.FieldsSeq(c.Lookup(formatSettingKey(archiveName, namedURLsName)))),
		StateDirectory: c.Lookup(formatSettingKey(archiveName, stateDirectoryName)),
	}
}

// Settings tells the method which peer to use for which sources.
type Settings struct {
	// Name is empty for the default archive.
	Name string
	// GatewayAddress is the peer's HOST:PORT.
	GatewayAddress string
	ArchiveURLs    ArchiveURLs
	// NamedURLs has those ArchiveURLs that the machine's owner has named. The others may come from the swarm's roster,
	// so their sources get only release files with a valid signature.
	NamedURLs ArchiveURLs
	// StateDirectory is the peer's. The method reads the hold and the withdrawals there.
	StateDirectory string
}

// ArchiveURLs lists locations of the swarm's archive. Comparisons ignore
// credentials, default ports, redundant slashes and the difference between http and https.
type ArchiveURLs []string

// ContainsSource reports whether the source with repositoryURI is the archive. A
// mirror list is the archive if one of its mirrors is.
func (a ArchiveURLs) ContainsSource(repositoryURI string) bool {
	locations := ListLocations(repositoryURI)
	return slices.ContainsFunc(a, func(archiveURL string) bool {
		expected := normalizeURI(archiveURL)
		isExpected := func(uri string) bool { return normalizeURI(uri) == expected }
		return expected != "" && slices.ContainsFunc(locations, isExpected)
	})
}

// FindPath returns the decoded archive path of uri, a file of the source with repositoryURI.
func (a ArchiveURLs) FindPath(repositoryURI, uri string) (archivePath string, isFound bool) {
	var baseURIs []string
	if a.ContainsSource(repositoryURI) {
		baseURIs = ListLocations(repositoryURI)
	}
	if repositoryURI == "" { // apt names no source for a source package.
		for _, archiveURL := range a {
			baseURIs = append(baseURIs, ListLocations(archiveURL)...)
		}
	} else if strings.HasPrefix(repositoryURI, "mirror") { // A remote mirror list is known only by its redirects.
		baseURIs = append(baseURIs, a...)
	}
	for _, baseURI := range baseURIs {
		if archivePath, isFound = strings.CutPrefix(normalizeURI(uri), normalizeURI(baseURI)+"/"); isFound {
			return archivePath, true
		}
	}
	return "", false
}

// ListLocations returns repositoryURI and, if that is a readable local mirror list, its mirrors.
func ListLocations(repositoryURI string) []string {
	locations := []string{repositoryURI}
	listPath, isMirrorList := strings.CutPrefix(normalizeURI(repositoryURI), mirrorListScheme)
	if !isMirrorList {
		return locations
	}
	content, _ := os.ReadFile(listPath) // apt reports an unreadable list.
	for _, mirror := range ParseMirrorList(string(content)) {
		locations = append(locations, mirror.URI)
	}
	return locations
}

var credentialsPattern = regexp.MustCompile(`^([^/]*//)[^/]*@`)

// RemoveCredentials returns uri without its user name and password.
func RemoveCredentials(uri string) string { return credentialsPattern.ReplaceAllString(uri, "$1") }

// normalizeURI returns the form of uri that [ArchiveURLs] compares.
func normalizeURI(uri string) string {
	uri = decodePercents(strings.TrimRight(RemoveCredentials(uri), "/"))
	scheme, location, _ := strings.Cut(uri, "://")
	if scheme != "http" && scheme != "https" {
		return uri
	}
	host, _, _ := strings.Cut(location, "/")
	defaultPort := map[string]string{"http": ":80", "https": ":443"}[scheme]
	return path.Clean(strings.TrimSuffix(strings.ToLower(host), defaultPort) + location[len(host):])
}

// decodePercents returns text unchanged if it has an invalid escape sequence.
func decodePercents(text string) string {
	if decoded, err := url.PathUnescape(text); err == nil {
		return decoded
	}
	return text
}
