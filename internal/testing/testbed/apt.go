package testbed

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/testing/workload"
)

// aptConfigFormat confines apt and dpkg to the directory that is its only argument.
const aptConfigFormat = `Dir "%[1]s/";
Dir::State::status "%[1]s/var/lib/dpkg/status";
APT::Architecture "` + workload.Architecture + `";
APT::Architectures { "` + workload.Architecture + `"; };
APT::Sandbox::User "root";
Acquire::ForceIPv4 "true";
Acquire::EnableSrvRecords "false";
DPkg::Options { "--root=%[1]s"; "--log=%[1]s/var/log/dpkg.log"; "--force-not-root"; "--force-script-chrootless"; "--force-architecture"; };
`

// AptRoot is a private directory tree for the machine's real apt and dpkg. It needs no privileges.
type AptRoot struct {
	Host *Host
	// Directory is an absolute path.
	Directory string
}

// NewAptRoot creates an apt root beside the peer's state directory, with the
// shipped configuration: the peer's gateway first, then fallbackMirrors. Its
// source is [workload.Suite], verified with the OpenPGP keys in keyring.
func (n *Node) NewAptRoot(keyring []byte, fallbackMirrors ...*Mirror) (*AptRoot, error) {
	var mirrorURLs []string
	for _, mirror := range fallbackMirrors {
		url := mirror.URL()
		if address := netip.MustParseAddrPort(mirror.Address); address.Addr() == loopbackAddress {
			// After a refused connection, apt avoids that host name on every port.
			url = fmt.Sprintf("http://localhost:%d/", address.Port())
		}
		mirrorURLs = append(mirrorURLs, url)
	}
	return createAptRoot(n.Host, n.StateDirectory+"-apt", keyring, aptconfig.Settings, aptconfig.FormatMirrorList(n.GatewayAddress, mirrorURLs))
}

// NewStockAptRoot creates an apt root that uses only serverURL, with apt's default settings.
func NewStockAptRoot(host *Host, directory string, keyring []byte, serverURL string) (*AptRoot, error) {
	return createAptRoot(host, directory, keyring, "", serverURL+"\n")
}

func createAptRoot(host *Host, directory string, keyring []byte, settings, mirrorList string) (*AptRoot, error) {
	const keyringPath, mirrorListPath = "etc/apt/archive.gpg", "etc/apt/swarm.list"
	sourceLine := aptconfig.FormatSourceLine(filepath.Join(directory, mirrorListPath), filepath.Join(directory, keyringPath), workload.Suite, workload.Component)
	return &AptRoot{Host: host, Directory: directory}, writeFiles(directory, map[string]string{
		"apt.conf":                        fmt.Sprintf(aptConfigFormat, directory),
		keyringPath:                       string(keyring),
		mirrorListPath:                    mirrorList,
		"etc/apt/apt.conf.d/50pkgswarm":   settings,
		"etc/apt/sources.list":            sourceLine,
		"etc/apt/preferences.d/":          "",
		"etc/apt/sources.list.d/":         "",
		"var/cache/apt/archives/partial/": "",
		"var/lib/apt/lists/partial/":      "",
		"var/lib/dpkg/status":             "",
		"var/log/apt/":                    "",
	})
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
	var status []byte
	for _, file := range files {
		status = fmt.Appendf(status, "%sStatus: install ok installed\n\n", archive.FormatControl(file))
	}
	return os.WriteFile(r.StatusPath(), status, 0o644)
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
		if err := VerifyFile(archive, file, filepath.Join(r.Directory, "var/cache/apt/archives", filepath.Base(archive.FormatPath(file)))); err != nil {
			return err
		}
	}
	return nil
}
