package deltabench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// DownloadConfig names the Debian archives and the output directory of [DownloadPairs].
type DownloadConfig struct {
	Directory   string
	ArchiveURL  string
	SecurityURL string
	Keyring     string
	// Classes lists the values of [Pair.Class] to download.
	Classes []string
}

// profiles maps each kind of installation to the packages that it requests. The packages that only "extra" has
// give the tuning set a kernel and a large C++ program of its own.
var profiles = map[string][]string{
	"desktop": {
		"?essential", "?priority(required)", "?priority(important)", "task-gnome-desktop", "linux-image-amd64",
		"chromium", "firefox-esr", "build-essential", "git", "vim", "vlc", "gimp",
	},
	"server": {
		"?essential", "?priority(required)", "?priority(important)", "linux-image-amd64", "openssh-server", "apache2",
		"nginx", "postgresql", "mariadb-server", "redis-server", "php", "bind9", "postfix", "samba", "git", "vim",
		"curl", "rsync", "sudo", "default-jre-headless",
	},
	"workstation": {
		"task-kde-desktop", "qemu-system-x86", "ffmpeg", "imagemagick", "nodejs", "emacs", "wireshark", "ruby",
		"libssl-dev", "python3-dev", "openvpn", "strongswan", "dovecot-imapd", "squid", "haproxy", "unbound",
	},
	"extra": {"thunderbird", "linux-image-cloud-amd64"},
}

var (
	// heldOutSources matches the kernels and browsers, which are never drawn for the tuning set.
	heldOutSources = regexp.MustCompile(`^(linux|firefox|chromium)`)
	// kernelVersion matches the version within the name of a kernel package.
	kernelVersion = regexp.MustCompile(`[0-9]+\.[0-9.]+(\+deb[0-9.+]+|-[0-9]+)-`)
)

// DownloadPairs downloads, with apt, both versions of each package of some typical installations that differs
// between a release and its security updates, or between testing and unstable. It leaves the system's apt state
// unchanged and keeps files that are already present.
func DownloadPairs(ctx context.Context, config DownloadConfig) ([]Pair, error) {
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return nil, err
	}
	formatSource := func(url, suite string) string {
		return fmt.Sprintf("deb [signed-by=%s] %s %s main\n", config.Keyring, url, suite)
	}
	stable, oldStable := formatSource(config.ArchiveURL, "trixie"), formatSource(config.ArchiveURL, "bookworm")
	classes := []struct{ name, oldSources, newSources string }{
		{"security", stable, stable + formatSource(config.SecurityURL, "trixie-security")},
		{"oldstable-security", oldStable, oldStable + formatSource(config.SecurityURL, "bookworm-security")},
		{"rolling", formatSource(config.ArchiveURL, "forky"), formatSource(config.ArchiveURL, "sid")},
	}
	var pairs []Pair
	for _, class := range classes {
		if !slices.Contains(config.Classes, class.name) {
			continue
		}
		oldRoot, err := newAptRoot(ctx, directory, class.name+"-old", class.oldSources)
		if err != nil {
			return nil, err
		}
		newRoot, err := newAptRoot(ctx, directory, class.name+"-new", class.newSources)
		if err != nil {
			return nil, err
		}
		classPairs := matchPairs(class.name, oldRoot, newRoot)
		slog.Info("downloading", "class", class.name, "pair_count", len(classPairs))
		var oldPackages, newPackages []Package
		for _, pair := range classPairs {
			oldPackages = append(oldPackages, pair.Old)
			newPackages = append(newPackages, pair.New)
		}
		if err := oldRoot.downloadPackages(ctx, oldPackages); err != nil {
			return nil, err
		}
		if err := newRoot.downloadPackages(ctx, newPackages); err != nil {
			return nil, err
		}
		pairs = append(pairs, classPairs...)
		if err := WritePairs(directory, pairs); err != nil {
			return nil, err
		}
	}
	return pairs, nil
}

func matchPairs(class string, oldRoot, newRoot *aptRoot) []Pair {
	var pairs []Pair
	for _, key := range slices.Sorted(maps.Keys(newRoot.packages)) {
		newPackage := newRoot.packages[key]
		oldPackage, exists := oldRoot.packages[key]
		if !exists || oldPackage.Version == newPackage.Version {
			continue
		}
		pair := Pair{Class: class, Set: SetHeldOut, Profiles: newRoot.profiles[key], Old: oldPackage, New: newPackage}
		isDrawn := sha256.Sum256([]byte(newPackage.Source))[0]%6 == 0 && !heldOutSources.MatchString(newPackage.Source)
		if isDrawn || slices.Equal(pair.Profiles, []string{"extra"}) {
			pair.Set = SetTuning
		}
		pairs = append(pairs, pair)
	}
	return pairs
}

// aptRoot is a private apt configuration without installed packages. Both maps are keyed by the package's name
// without a kernel version.
type aptRoot struct {
	directory string
	packages  map[string]Package
	profiles  map[string][]string
}

func newAptRoot(ctx context.Context, parent, name, sources string) (*aptRoot, error) {
	root := &aptRoot{filepath.Join(parent, name), map[string]Package{}, map[string][]string{}}
	aptDirectory := filepath.Join(root.directory, "apt")
	for _, path := range []string{"etc/apt/apt.conf.d", "etc/apt/preferences.d", "var/lib/apt", "var/cache/apt"} {
		if err := os.MkdirAll(filepath.Join(aptDirectory, path), 0o755); err != nil {
			return nil, err
		}
	}
	// The system's Acquire options name its proxy, if any.
	acquireOptions, err := exec.CommandContext(ctx, "apt-config", "dump", "Acquire::http", "Acquire::https").Output()
	if err != nil {
		return nil, fmt.Errorf("apt-config dump: %w", err)
	}
	configuration := fmt.Sprintf(`Dir "%s"; Dir::State::status "/dev/null";
APT::Architecture "amd64"; APT::Sandbox::User "root"; Acquire::Languages "none"; Acquire::Retries "3";
%s`, aptDirectory, acquireOptions)
	for path, content := range map[string]string{"apt.conf": configuration, "etc/apt/sources.list": sources} {
		if err := os.WriteFile(filepath.Join(aptDirectory, path), []byte(content), 0o644); err != nil {
			return nil, err
		}
	}
	if _, err := root.runCommand(ctx, "apt-get", "update", "--error-on=any"); err != nil {
		return nil, err
	}
	for _, profile := range slices.Sorted(maps.Keys(profiles)) {
		if err := root.resolveProfile(ctx, profile); err != nil {
			return nil, fmt.Errorf("resolve profile %s in %s: %w", profile, name, err)
		}
	}
	return root, nil
}

func (r *aptRoot) runCommand(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = r.directory
	command.Env = append(os.Environ(), "LC_ALL=C", "APT_CONFIG="+filepath.Join(r.directory, "apt", "apt.conf"))
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w: %s", program, arguments[0], err, &stderr)
	}
	return output, nil
}

// resolveProfile records the packages that apt would install for profile.
func (r *aptRoot) resolveProfile(ctx context.Context, profile string) error {
	plan, err := r.runCommand(ctx, "apt-get", append([]string{"install", "--simulate"}, profiles[profile]...)...)
	if err != nil {
		return err
	}
	arguments := []string{"show", "--no-all-versions"}
	for line := range strings.Lines(string(plan)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0] == "Inst" {
			arguments = append(arguments, fields[1])
		}
	}
	output, err := r.runCommand(ctx, "apt-cache", arguments...)
	if err != nil {
		return err
	}
	for paragraph := range strings.SplitSeq(strings.TrimSpace(string(output)), "\n\n") {
		fields := map[string]string{}
		for line := range strings.SplitSeq(paragraph, "\n") {
			name, value, _ := strings.Cut(line, ": ")
			fields[name] = value
		}
		name, version := fields["Package"], fields["Version"]
		size, err := strconv.ParseInt(fields["Size"], 10, 64)
		if err != nil {
			return fmt.Errorf("size of package %q: %w", name, err)
		}
		fileName := fmt.Sprintf("%s_%s_%s.deb", name, strings.ReplaceAll(version, ":", "%3a"), fields["Architecture"])
		key := kernelVersion.ReplaceAllString(name, "*")
		r.profiles[key] = append(r.profiles[key], profile)
		r.packages[key] = Package{
			Name:    name,
			Version: version,
			Source:  strings.Fields(fields["Source"] + " " + name)[0],
			Path:    filepath.Join(filepath.Base(r.directory), fileName),
			Size:    size,
		}
	}
	return nil
}

func (r *aptRoot) downloadPackages(ctx context.Context, packages []Package) error {
	arguments := []string{"download"}
	for _, entry := range packages {
		arguments = append(arguments, entry.Name+"="+entry.Version)
	}
	_, err := r.runCommand(ctx, "apt-get", arguments...)
	return err
}
