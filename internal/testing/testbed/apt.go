package testbed

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pkgswarm/internal/testing/workload"
)

// aptRootFormat confines apt to the directory that is its only argument.
const aptRootFormat = `Dir "%[1]s/";
Dir::State::status "%[1]s/var/lib/dpkg/status";
`

// aptSettingsFormat confines dpkg to that directory. With AddrConfig, apt
// would not connect to 127.0.0.1 on a host that has no other IPv4 address.
const aptSettingsFormat = `APT::Architecture "` + workload.Architecture + `";
APT::Architectures { "` + workload.Architecture + `"; };
APT::Sandbox::User "root";
Acquire::Connect::AddrConfig "false";
Acquire::EnableSrvRecords "false";
DPkg::Options { "--root=%[1]s"; "--log=%[1]s/var/log/dpkg.log"; };
DPkg::Options { "--force-not-root"; "--force-script-chrootless"; "--force-architecture"; };
`

// AptRoot is a private directory tree for the machine's real apt and dpkg. It needs no privileges.
type AptRoot struct {
	Host *Host
	// Directory is an absolute path.
	Directory string
}

// NewAptRoot creates an apt root beside the peer's state directory, and runs "pkgswarm apt enable" on it.
// Its source is the first of fallbackMirrors, or else the peer's gateway as a plain mirror.
func (n *Node) NewAptRoot(keyring []byte, fallbackMirrors ...*Mirror) (*AptRoot, error) {
	sourceURL := "http://" + n.GatewayAddress + "/"
	if len(fallbackMirrors) > 0 {
		sourceURL = fallbackMirrors[0].URL()
	}
	root, err := NewStockAptRoot(n.Host, n.StateDirectory+"-apt", keyring, sourceURL)
	if err != nil {
		return nil, err
	}
	_, err = n.Host.RunCommand(NewCommand(context.Background(), n.Binary, "apt", "enable",
		"--apt-root", root.Directory, "--gateway", n.GatewayAddress, "--archive-url", sourceURL))
	return root, err
}

// NewStockAptRoot creates an apt root with apt's default settings. Its source
// is [workload.Suite] at serverURL, verified with the OpenPGP keys in keyring.
func NewStockAptRoot(host *Host, directory string, keyring []byte, serverURL string) (*AptRoot, error) {
	const keyringPath = "etc/apt/archive.gpg"
	sourceLine := fmt.Sprintf("deb [signed-by=%s] %s %s %s\n",
		filepath.Join(directory, keyringPath), serverURL, workload.Suite, workload.Component)
	return &AptRoot{Host: host, Directory: directory}, writeFiles(directory, map[string]string{
		"apt.conf":                        fmt.Sprintf(aptRootFormat, directory),
		keyringPath:                       string(keyring),
		"etc/apt/apt.conf.d/10testbed":    fmt.Sprintf(aptSettingsFormat, directory),
		"etc/apt/sources.list":            sourceLine,
		"etc/apt/preferences.d/":          "",
		"etc/apt/sources.list.d/":         "",
		"var/cache/apt/archives/partial/": "",
		"var/lib/apt/lists/partial/":      "",
		"var/lib/dpkg/status":             "",
		"var/log/apt/":                    "",
	})
}

// AddContainerSettings adds the settings of docs/guides/fleet.md for a source that is a gateway.
func (r *AptRoot) AddContainerSettings() error {
	const settings = `Acquire::http { Timeout "120"; Pipeline-Depth "1000"; };
Acquire::Max-Pipeline-Depth "1000";
`
	return writeFiles(r.Directory, map[string]string{"etc/apt/apt.conf.d/30gateway": settings})
}

// writeFiles creates contents, keyed by relative path, under directory. A path with a final slash is a directory.
func writeFiles(directory string, contents map[string]string) error {
	for relativePath, content := range contents {
		parent, name := filepath.Split(relativePath)
		err := os.MkdirAll(filepath.Join(directory, parent), 0o755)
		if err == nil && name != "" {
			err = os.WriteFile(filepath.Join(directory, relativePath), []byte(content), 0o644)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// StatusPath returns the path of dpkg's status file.
func (r *AptRoot) StatusPath() string { return filepath.Join(r.Directory, "var/lib/dpkg/status") }

// SetInstalled makes dpkg's status list exactly files, without unpacking them.
// That is sufficient for "apt-get --download-only upgrade".
func (r *AptRoot) SetInstalled(archive *workload.Archive, files []workload.File) error {
	return os.WriteFile(r.StatusPath(), FormatDpkgStatus(archive, files), 0o644)
}

// FormatDpkgStatus returns a status file of dpkg that lists exactly files as installed.
func FormatDpkgStatus(archive *workload.Archive, files []workload.File) (status []byte) {
	for _, file := range files {
		status = fmt.Appendf(status, "%sStatus: install ok installed\n\n", archive.FormatControl(file))
	}
	return status
}

// RunAptGet runs "apt-get --yes ARGUMENTS" and returns its standard output.
func (r *AptRoot) RunAptGet(ctx context.Context, arguments ...string) ([]byte, error) {
	command := NewCommand(ctx, "apt-get", append([]string{"--yes"}, arguments...)...)
	command.Env = append(command.Env, "APT_CONFIG="+filepath.Join(r.Directory, "apt.conf"))
	return r.Host.RunCommand(command)
}

// Refresh runs "apt-get update" and returns the archive generation of apt's lists.
func (r *AptRoot) Refresh(ctx context.Context, archive *workload.Archive) (generation int, err error) {
	if _, err := r.RunAptGet(ctx, "update", "--error-on=any"); err != nil {
		return 0, err
	}
	pattern := filepath.Join(r.Directory, "var/lib/apt/lists/*_InRelease")
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) != 1 {
		return 0, fmt.Errorf("expected 1 file that matches %s, actual %d", pattern, len(paths))
	}
	inRelease, err := os.ReadFile(paths[0])
	if err != nil {
		return 0, err
	}
	release, err := archive.VerifyRelease(inRelease)
	return release.Generation, err
}

// Download marks an earlier version of each of files as installed, runs
// "apt-get --download-only upgrade" and verifies the result.
func (r *AptRoot) Download(ctx context.Context, archive *workload.Archive, files []workload.File) error {
	earlierFiles := slices.Clone(files)
	for fileIndex := range earlierFiles {
		earlierFiles[fileIndex].Generation--
	}
	if err := r.SetInstalled(archive, earlierFiles); err != nil {
		return err
	}
	if _, err := r.RunAptGet(ctx, "--download-only", "upgrade"); err != nil {
		return err
	}
	return r.VerifyDownloads(archive, files)
}

// VerifyDownloads returns an error unless apt's cache has the right content for each of files.
func (r *AptRoot) VerifyDownloads(archive *workload.Archive, files []workload.File) error {
	for _, file := range files {
		err := VerifyFile(archive, file,
			filepath.Join(r.Directory, "var/cache/apt/archives", filepath.Base(archive.FormatPath(file))))
		if err != nil {
			return err
		}
	}
	return nil
}
