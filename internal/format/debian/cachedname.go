package debian

import (
	"net/url"
	"strings"
)

// ParseCachedName parses apt's name for a package's file, NAME_VERSION_ARCHITECTURE.deb.
func ParseCachedName(fileName string) (name, version, architecture string, isValid bool) {
	baseName, isPackage := strings.CutSuffix(fileName, ".deb")
	fields := strings.Split(baseName, "_")
	for fieldIndex, field := range fields {
		decoded, err := url.PathUnescape(field)
		if err != nil {
			return "", "", "", false
		}
		fields[fieldIndex] = decoded
	}
	if !isPackage || len(fields) != 3 {
		return "", "", "", false
	}
	return strings.ToLower(fields[0]), fields[1], fields[2], true
}
