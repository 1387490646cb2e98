package aptconfig

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/foreignfile"
)

// releaseOnlySettings makes an update download only release files, once each, and run no hook.
const releaseOnlySettings = `Acquire::Retries "0";
#clear Acquire::IndexTargets;
#clear APT::Update;
`

// HookQuery runs apt-get from one of apt's hooks.
type HookQuery struct {
	Configuration Configuration
	// Directory is temporary, and apt's sandbox user can enter it.
	Directory string
}

// inheritedPrefixes selects the settings that decide how apt downloads and verifies a file.
var inheritedPrefixes = []string{"acquire::", "apt::hashes::", "apt::key::", "apt::sandbox::", "dir::etc::"}

// formatInheritedSettings returns those settings in the syntax of apt.conf, because the running apt may have them from
// its command line. They can include a proxy's password, so they are no arguments.
func (c Configuration) formatInheritedSettings() (string, error) {
	var clearLines, settingLines strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c)) {
		isPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
		if !slices.ContainsFunc(inheritedPrefixes, isPrefix) {
			continue
		}
		values := []string{c[name]}
		if listName, isList := strings.CutSuffix(name, "::"); isList {
			clearLines.WriteString(`#clear "` + listName + "\";\n")
			values = strings.Split(c[name], "\n")
		}
		for _, value := range values {
			line, err := encodeSetting(`"`+name+`"`, value) // name is percent-encoded, and apt decodes it.
			if err != nil {
				return "", err
			}
			settingLines.WriteString(line)
		}
	}
	return clearLines.String() + settingLines.String(), nil
}

func (q HookQuery) runAptGet(ctx context.Context, settings string, arguments ...string) ([]string, error) {
	inheritedSettings, err := q.Configuration.formatInheritedSettings()
	if err != nil {
		return nil, err
	}
	settingsPath := filepath.Join(q.Directory, "apt.conf")
	if err := os.WriteFile(settingsPath, []byte(inheritedSettings+querySettings+settings), 0o600); err != nil {
		return nil, err
	}
	arguments = slices.Concat(q.Configuration.formatDirectoryOptions(), arguments)
	command := exec.CommandContext(ctx, "apt-get", append(arguments, "--config-file="+settingsPath)...)
	command.Env = append(os.Environ(), "PKGSWARM_USE_STOCK_METHOD=1")
	return readOutputLines(command)
}

// FetchMirrorReleases returns lists with each release file that apt accepts from its mirrors without pkgswarm.
// apt thus applies each source's keyring, credentials, mirror list and limits of validity. It also applies its
// present release file for each key of earliestDates, except that the value replaces that file's Date.
func (q HookQuery) FetchMirrorReleases(ctx context.Context, earliestDates map[string]time.Time) (Lists, error) {
	lists := Lists{Directory: filepath.Join(q.Directory, "lists")}
	if err := cmp.Or(os.Mkdir(lists.Directory, 0o755), os.Chmod(lists.Directory, 0o755)); err != nil {
		return Lists{}, err
	}
	presentLists := Lists{Directory: q.Configuration.ListsDirectory()}
	for releasePath, date := range earliestDates {
		if err := presentLists.writeBackdatedRelease(releasePath, lists, date); err != nil {
			return Lists{}, err
		}
	}
	backdatedContents := map[string][]byte{}
	for _, path := range listDirectory(lists.Directory) {
		content, err := os.ReadFile(path)
		if err != nil {
			return Lists{}, err
		}
		backdatedContents[path] = content
	}
	// The failure of one source leaves the files of the others.
	_, _ = q.runAptGet(ctx, releaseOnlySettings, "update", "--option=Dir::State::lists="+lists.Directory,
		"--option=Dir::State::status="+os.DevNull)
	for path, backdated := range backdatedContents {
		content, err := foreignfile.ReadFile(path, maxReleaseSize)
		if err == nil && bytes.Equal(content, backdated) {
			if err := os.Remove(path); err != nil {
				return Lists{}, err
			}
		}
	}
	return lists, nil
}

// PendingFile is a package that "apt full-upgrade" would download.
type PendingFile struct {
	// Path is relative to the source.
	Path string
	// SHA256 is empty if the index has none.
	SHA256 string
	uri    string
}

// ListPendingFiles returns what "apt full-upgrade" would download with the present lists.
func (q HookQuery) ListPendingFiles(ctx context.Context) (files []PendingFile, err error) {
	lines, err := q.runAptGet(ctx, `Acquire::ForceHash "SHA256";`, upgradeArguments...)
	for _, line := range lines {
		if uri, isFile := parsePrintedURI(line); isFile {
			_, hash, _ := strings.Cut(line, " SHA256:")
			files = append(files, PendingFile{SHA256: hash, uri: uri})
		}
	}
	return files, err
}

// SelectSourceFiles returns those of files that come from the source with repositoryURI, with their paths.
func SelectSourceFiles(files []PendingFile, repositoryURI string) (selected []PendingFile) {
	prefix := normalizeURI(repositoryURI) + "/"
	for _, file := range files {
		var isInSource bool
		if file.Path, isInSource = strings.CutPrefix(normalizeURI(file.uri), prefix); isInSource {
			selected = append(selected, file)
		}
	}
	return selected
}
