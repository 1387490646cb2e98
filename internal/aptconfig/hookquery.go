package aptconfig

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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

func (q HookQuery) runAptGet(ctx context.Context, settings string, arguments ...string) ([]string, error) {
	settingsPath := filepath.Join(q.Directory, "apt.conf")
	if err := os.WriteFile(settingsPath, []byte(querySettings+settings), 0o600); err != nil {
		return nil, err
	}
	arguments = slices.Concat(q.Configuration.formatDirectoryOptions(), arguments)
	command := exec.CommandContext(ctx, "apt-get", append(arguments, "--config-file="+settingsPath)...)
	command.Env = append(os.Environ(), "PKGSWARM_USE_STOCK_METHOD=1")
	return readOutputLines(command)
}

// FetchMirrorReleases returns lists with each release file that apt accepts from its mirrors without pkgswarm.
// apt thus applies each source's keyring, credentials, mirror list and limits of validity.
func (q HookQuery) FetchMirrorReleases(ctx context.Context) Lists {
	lists := Lists{Directory: filepath.Join(q.Directory, "lists")}
	if os.Mkdir(lists.Directory, 0o755) == nil && os.Chmod(lists.Directory, 0o755) == nil {
		// The failure of one source leaves the files of the others.
		_, _ = q.runAptGet(ctx, releaseOnlySettings, "update", "--option=Dir::State::lists="+lists.Directory,
			"--option=Dir::State::status="+os.DevNull)
	}
	return lists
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
