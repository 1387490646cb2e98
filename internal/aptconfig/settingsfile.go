package aptconfig

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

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
	addSetting := func(name string, value any) { content += fmt.Sprintf("%s \"%v\";\n", name, value) }
	for _, method := range launchedMethods {
		addSetting(formatMethodKey(method.scheme), s.resolvePath(launcherDirectory, method.scheme))
	}
	formatHook := func(name string) string {
		return fmt.Sprintf("[ ! -x '%[1]s' ] || '%[1]s'", s.resolvePath(launcherDirectory, name))
	}
	addSetting("APT::Update::Pre-Invoke::", formatHook(updateHookName)+" before")
	addSetting("APT::Update::Post-Invoke::", formatHook(updateHookName)+" after")
	addSetting("DPkg::Pre-Install-Pkgs::", hookFirstWord+" && "+formatHook(installHookName)+" $PPID")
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
		archiveURLs, namedURLs := formatURLs(archive.ArchiveURLs), formatURLs(archive.NamedURLs)
		for _, value := range []string{s.Root, programPath, address, archive.StateDirectory, archiveURLs, namedURLs} {
			if strings.ContainsAny(value, "'\"\n") {
				return "", fmt.Errorf("%q: apt's configuration cannot hold a quote or a newline", value)
			}
		}
		addSetting(formatSettingKey(archive.Name, gatewayName), address)
		addSetting(formatSettingKey(archive.Name, archiveURLsName), archiveURLs)
		addSetting(formatSettingKey(archive.Name, namedURLsName), namedURLs)
		addSetting(formatSettingKey(archive.Name, stateDirectoryName), archive.StateDirectory)
	}
	return content, nil
}

// formatURLs returns the value of a setting with urls. It has no credentials, because the file is world-readable.
func formatURLs(urls ArchiveURLs) string {
	var words []string
	for _, archiveURL := range urls {
		words = append(words, RemoveCredentials(archiveURL))
	}
	slices.Sort(words)
	return strings.Join(slices.Compact(words), " ")
}
