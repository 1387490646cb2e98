package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// debianImageDirectory holds one installation of each of DebianSuites. .ci/create-apt-roots fills it.
const debianImageDirectory = "/var/cache/pkgswarm-test"

// enterScriptFormat takes the path of a mount table and of a Debian installation.
const enterScriptFormat = `#!/bin/sh
umask 022
exec unshare --mount sh -c 'mount --all --fstab "%s" && exec chroot "%s" "$@"' sh "$@"
`

// DebianSuites lists Debian 12, which has apt 2.6, and Debian 13, which has apt 3.
var DebianSuites = []string{"bookworm", "trixie"}

// privateDirectories lists what each [DebianRoot] has its own copy of.
var privateDirectories = []string{
	"etc/apt", "run", "tmp", "usr/local/bin", "var/cache/apt", "var/lib/apt", "var/lib/dpkg",
	"var/lib/unattended-upgrades", "var/log",
}

// DebianRoot is a chroot into a shared Debian installation, with its own apt
// configuration and state, and no installed packages in dpkg's database.
type DebianRoot struct {
	// Directory holds the private directories, such as Directory/etc/apt.
	Directory string
	// EnterPath is a program that runs its arguments in the chroot.
	EnterPath string
}

// CheckDebianRootSupport returns an error unless [NewDebianRoot] can work.
func CheckDebianRootSupport() error {
	if os.Geteuid() != 0 {
		return errors.New("a chroot requires root")
	}
	for _, suite := range DebianSuites {
		if _, err := os.Stat(filepath.Join(debianImageDirectory, suite)); err != nil {
			return fmt.Errorf("run .ci/create-apt-roots: %w", err)
		}
	}
	return nil
}

// NewDebianRoot creates a root of suite in directory. sharedDirectories have the same absolute paths inside it.
func NewDebianRoot(ctx context.Context, suite, directory string, sharedDirectories ...string) (*DebianRoot, error) {
	image := filepath.Join(debianImageDirectory, suite)
	contents := map[string]string{
		"enter":                   fmt.Sprintf(enterScriptFormat, filepath.Join(directory, "fstab"), image),
		"etc/apt/apt.conf.d/":     "",
		"etc/apt/preferences.d/":  "",
		"etc/apt/sources.list.d/": "",
		"var/lib/dpkg/status":     "",
		"var/lib/dpkg/updates/":   "",
	}
	addMount := func(source, target string) {
		contents["fstab"] += fmt.Sprintln(source, filepath.Join(image, target), "none rbind,X-mount.mkdir")
	}
	for _, relativePath := range privateDirectories {
		contents[relativePath+"/"] = ""
		addMount(filepath.Join(directory, relativePath), relativePath)
	}
	for _, path := range append([]string{"/dev", "/proc"}, sharedDirectories...) {
		addMount(path, path)
	}
	if err := writeFiles(directory, contents); err != nil {
		return nil, err
	}
	// A copy by another process avoids ETXTBSY, which a concurrent fork of this one can cause.
	command := NewCommand(ctx, "sh", "-ec", "chmod -R a+rX .; chmod 1777 tmp; install enter enter.sh")
	command.Dir = directory
	_, err := NewLoopbackHost().RunCommand(command)
	return &DebianRoot{Directory: directory, EnterPath: filepath.Join(directory, "enter.sh")}, err
}

// NewShellCommand returns a command that runs script with "sh -e" in the chroot.
func (r *DebianRoot) NewShellCommand(ctx context.Context, script string) *exec.Cmd {
	return NewCommand(ctx, r.EnterPath, "sh", "-ec", "PATH=/usr/local/bin:$PATH\n"+script)
}
