package aptconfig

import (
	"cmp"
	_ "embed" // For the scripts.
	"strings"
)

// Files in the peer's state directory. The directory of apt's scripts has a copy of each.
const (
	// OverridesName has the hold and the withdrawals, as JSON.
	OverridesName = "apt-overrides.json"
	// WithdrawnListName has the withdrawals for the scripts, one on each line.
	WithdrawnListName = "apt-withdrawn"
	// HoldMarkerName is an empty file that exists during a hold.
	HoldMarkerName = "apt-hold"
)

// listURLsName is a file beside each archive's copy. Each line is a URL of its withdrawn hashes.
const listURLsName = "withdrawn-list-urls"

// Names of the scripts, besides a launcher for each of launchedMethods.
const (
	functionsName   = "functions"
	installHookName = "check-withdrawals"
	updateHookName  = "enforce-hold"
	cleanupHookName = "remove-plain-packages"
	pinHookName     = "keep-versions"
)

// MethodCapabilities is the first message of the http and https methods to apt, without the final empty line.
const MethodCapabilities = "100 Capabilities\nVersion: 1.2\nPipeline: true\nSend-Config: true\nSend-URI-Encoded: true\n"

// listCapabilities replaces MethodCapabilities for mirror lists.
const listCapabilities = MethodCapabilities + "Single-Instance: true\nAuxRequests: true\n"

// launchedMethod is one of apt's methods that pkgswarm wraps.
type launchedMethod struct {
	scheme string
	// capabilities is the first message to apt. If it is empty, apt's own method sends its message.
	capabilities string
}

var launchedMethods = []launchedMethod{
	{"http", MethodCapabilities}, {"https", MethodCapabilities}, {"file", ""}, {"copy", ""},
	{"mirror", listCapabilities}, {"mirror+file", listCapabilities},
	{"mirror+http", listCapabilities}, {"mirror+https", listCapabilities},
}

// The templates of the scripts have placeholders of the form @NAME@.
var (
	//go:embed scripts/functions.sh
	functionsTemplate string
	//go:embed scripts/launcher.sh
	launcherTemplate string
	//go:embed scripts/check-withdrawals.sh
	installHookTemplate string
	//go:embed scripts/enforce-hold.sh
	updateHookTemplate string
	//go:embed scripts/remove-plain-packages.sh
	cleanupHookTemplate string
	//go:embed scripts/keep-versions.sh
	pinHookTemplate string
)

// writeScripts writes the functions first, because the other scripts source them. No argument may have a quote.
func (s System) writeScripts(programPath string, archives []Settings) error {
	var directories string
	for _, archive := range archives {
		copyDirectory := System{Root: s.Root, ArchiveName: archive.Name}.LocateCopy()
		directories += archive.StateDirectory + "\n" + copyDirectory + "\n"
	}
	writeScript := func(name, template string, method launchedMethod) error {
		printCapabilities := "'/usr/lib/apt/methods/" + method.scheme + "' </dev/null"
		if method.capabilities != "" {
			printCapabilities = "echo '" + method.capabilities + "'"
		}
		script := strings.NewReplacer(
			"@PROGRAM@", programPath, "@ARCHIVE_DIRECTORIES@", directories,
			"@SCRIPT_DIRECTORY@", s.resolvePath(launcherDirectory),
			"@CACHE_DIRECTORY@", s.resolvePath(cacheDirectory), "@LIST_URLS@", listURLsName,
			"@WITHDRAWN_LIST@", WithdrawnListName, "@HOLD_MARKER@", HoldMarkerName, "@OVERRIDES@", OverridesName,
			"@PLAIN_SUFFIX@", plainSuffix, "@LEGACY_PLAIN_SUFFIX@", LegacyPlainSuffix,
			"@LEGACY_RECORD_SUFFIX@", LegacyRecordSuffix, "@DPKG_DIRECTORY@", s.resolvePath(dpkgStatusPath, ".."),
			"@LISTS_DIRECTORY@", s.resolvePath(listsDirectory), "@PLAIN_LIST@", PlainListName,
			"@PINS@", s.resolvePath(pinsPath), "@ROOT@", s.Root,
			"@AHEAD_PREFIX@", s.resolvePath(listsDirectory, aheadRecordPrefix), "@AHEAD_NAME@", aheadRecordPrefix,
			"@SAVED_LIST_PREFIX@", savedListPrefix,
			"@SCHEME@", method.scheme, "@PRINT_CAPABILITIES@", printCapabilities,
		).Replace(template)
		return writePublicFile(s.resolvePath(launcherDirectory, name), script, 0o755)
	}
	if err := writeScript(functionsName, functionsTemplate, launchedMethod{}); err != nil {
		return err
	}
	err := cmp.Or(writeScript(installHookName, installHookTemplate, launchedMethod{}),
		writeScript(updateHookName, updateHookTemplate, launchedMethod{}),
		writeScript(pinHookName, pinHookTemplate, launchedMethod{}),
		writeScript(cleanupHookName, cleanupHookTemplate, launchedMethod{}))
	for _, method := range launchedMethods {
		err = cmp.Or(err, writeScript(method.scheme, launcherTemplate, method))
	}
	return err
}

// IsMethodCommandLine reports whether commandLine, from /proc, is that of a launcher or of the method that it starts.
func IsMethodCommandLine(commandLine string) bool {
	return strings.Contains(commandLine, launcherDirectory+"/http") ||
		strings.Contains(commandLine, "\x00apt\x00method\x00http")
}
