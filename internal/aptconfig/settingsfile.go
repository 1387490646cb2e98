package aptconfig

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/sys/unix"
)

var settingLinePattern = regexp.MustCompile(`(?m)^(\S+) "(.*)";$`)

// lockSettings keeps other processes from changing the settings file until the caller calls unlock.
func (s System) lockSettings() (unlock func()) {
	return lockDirectory(s.resolvePath(settingsPath, ".."))
}

// LockArchives serializes the commands that compare an archive with the others before they call [System.Enable].
func (s System) LockArchives() (unlock func()) { return lockDirectory(s.resolvePath("etc/apt")) }

// lockDirectory does nothing without the directory at path or support for locks.
func lockDirectory(path string) (unlock func()) {
	directory, err := os.Open(path)
	if err != nil {
		return func() {}
	}
	for errors.Is(unix.Flock(int(directory.Fd()), unix.LOCK_EX), unix.EINTR) {
		continue
	}
	return func() { directory.Close() }
}

// readOtherArchives parses the settings file without apt, which fails if any other of its files is invalid.
func (s System) readOtherArchives() ([]Settings, error) {
	content, err := os.ReadFile(s.resolvePath(settingsPath))
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, unix.ENOTDIR) {
		return nil, err
	}
	configuration := Configuration{}
	for _, match := range settingLinePattern.FindAllStringSubmatch(string(content), -1) {
		configuration[strings.ToLower(match[1])] = match[2]
	}
	return omitArchive(configuration.ListArchives(), s.ArchiveName), nil
}

// formatSettings returns the content of the settings file.
func (s System) formatSettings(programPath string, archives []Settings) (string, error) {
	content := "// Written by \"pkgswarm apt enable\", and removed by \"pkgswarm apt disable\".\n"
	var encodingError error
	addSetting := func(name string, value any) {
		line, err := encodeSetting(name, fmt.Sprint(value))
		content, encodingError = content+line, cmp.Or(encodingError, err)
	}
	for _, method := range launchedMethods {
		addSetting(formatMethodKey(method.scheme), launcherPathPrefix+s.resolvePath(launcherDirectory, method.scheme))
	}
	formatHook := func(name string) string {
		return fmt.Sprintf("[ ! -x '%[1]s' ] || '%[1]s'", s.resolvePath(launcherDirectory, name))
	}
	addSetting("APT::Update::Pre-Invoke::", formatHook(updateHookName)+" before $PPID")
	addSetting("APT::Update::Post-Invoke::", formatHook(updateHookName)+" after $PPID")
	addSetting("DPkg::Pre-Install-Pkgs::", formatInstallHook(s.resolvePath(launcherDirectory, installHookName)))
	addSetting("APT::Update::Post-Invoke::", formatHook(pinHookName)+" update $PPID")
	addSetting("DPkg::Post-Invoke::", formatHook(pinHookName)+" dpkg $PPID")
	addSetting("DPkg::Tools::Options::"+hookFirstWord+"::Version", 2)
	addSetting("DPkg::Post-Invoke::", formatHook(cleanupHookName))
	for _, setting := range plainListSettings {
		addSetting(plainListKey+"::"+setting[0], setting[1])
	}
	addSetting("Acquire::Max-Pipeline-Depth", MaxPipelineDepth)
	for _, archive := range archives {
		address := archive.GatewayAddress
		parsed, err := url.Parse("//" + address)
		if err != nil || parsed.Host != address || parsed.Hostname() == "" || parsed.Port() == "" {
			return "", fmt.Errorf("gateway address %q: expected HOST:PORT", address)
		}
		for _, path := range []string{s.Root, programPath, archive.StateDirectory} {
			if strings.ContainsFunc(path, unicode.IsControl) || strings.Contains(path, "'") {
				return "", fmt.Errorf("%q: apt's scripts cannot hold a quote or a control character", path)
			}
		}
		addSetting(formatSettingKey(archive.Name, gatewayName), address)
		addSetting(formatSettingKey(archive.Name, archiveURLsName), formatURLs(archive.ArchiveURLs))
		addSetting(formatSettingKey(archive.Name, namedURLsName), formatURLs(archive.NamedURLs))
		addSetting(formatSettingKey(archive.Name, stateDirectoryName), archive.StateDirectory)
	}
	return content, encodingError
}

// encodeSetting is the only encoder of apt's configuration, whose syntax has no escape sequence.
func encodeSetting(name, value string) (line string, err error) {
	if strings.ContainsFunc(value, unicode.IsControl) || strings.Contains(value, `"`) {
		return "", fmt.Errorf("%q: apt's configuration cannot hold a quote or a control character", value)
	}
	return name + ` "` + value + "\";\n", nil
}

// spacePattern matches the printable characters that separate the URLs of a setting.
var spacePattern = regexp.MustCompile(`\pZ`)

// formatURLs returns the value of a setting with urls. It has no credentials, because the file is world-readable.
func formatURLs(urls ArchiveURLs) string {
	var words []string
	for _, archiveURL := range urls {
		words = append(words, spacePattern.ReplaceAllStringFunc(RemoveCredentials(archiveURL), url.PathEscape))
	}
	slices.Sort(words)
	return strings.Join(slices.Compact(words), " ")
}
