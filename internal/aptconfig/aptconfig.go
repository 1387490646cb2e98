// Package aptconfig generates the configuration that points unmodified apt at a
// peer's gateway, and switches a system's sources to and from it.
package aptconfig

import (
	"fmt"
	"strings"
)

// Settings is the content of the file in apt.conf.d. It registers apt's own
// http method under a second name, so that the gateway has its own settings.
const Settings = `// Settings for the pkgswarm gateway. "swarm+http" is apt's own http method.
Dir::Bin::Methods::swarm+http "http";
Acquire::swarm+http::Proxy "DIRECT";
Acquire::swarm+http::Timeout "120";
// A deep pipeline shows the gateway the whole download list.
Acquire::swarm+http::Pipeline-Depth "1000";
Acquire::Max-Pipeline-Depth "1000";
// The peer rebuilds uncompressed indexes from small patches. Other repositories
// answer 404 for an uncompressed index, and apt continues with the next type.
Acquire::IndexTargets::deb::Packages::CompressionTypes "uncompressed xz bz2 lzma gz lz4 zst";
Acquire::IndexTargets::deb::Translations::CompressionTypes "uncompressed xz bz2 lzma gz lz4 zst";
`

// FormatMirrorList returns a list for apt's mirror method: first the gateway at
// gatewayAddress (HOST:PORT), then each of mirrorURLs in order.
func FormatMirrorList(gatewayAddress string, mirrorURLs []string) string {
	var list strings.Builder
	for i, url := range append([]string{"swarm+http://" + gatewayAddress + "/"}, mirrorURLs...) {
		fmt.Fprintf(&list, "%s\tpriority:%d\n", url, i+1)
	}
	return list.String()
}

// FormatSourceLine returns a one-line source that uses the mirror list at
// mirrorListPath and trusts the keyring at keyringPath. Both paths are absolute.
func FormatSourceLine(mirrorListPath, keyringPath, suite string, components ...string) string {
	return fmt.Sprintf("deb [signed-by=%s by-hash=force pdiffs=no] mirror+file:%s %s %s\n",
		keyringPath, mirrorListPath, suite, strings.Join(components, " "))
}
