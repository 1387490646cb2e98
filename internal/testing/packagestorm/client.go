package packagestorm

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// Client is the command with which each machine upgrades.
type Client string

// The values of Client.
const (
	// ClientDownload is "apt-get --download-only", which gets the published files.
	ClientDownload Client = "download"
	// ClientInstall is an installation until apt would start dpkg. It may get plain packages.
	ClientInstall Client = "install"
)

// runApt relies on [upgrader.verifyCache]. It sets result.AttemptCount.
func (u *upgrader) runApt(ctx context.Context, upgrade workload.Upgrade, result *MachineResult) error {
	// An option follows the hooks of the configuration files, so this hook is the last step before dpkg.
	markerPath := u.joinPath("ready-for-dpkg")
	arguments := []string{
		"--option=DPkg::Pre-Install-Pkgs::=: >'" + markerPath + "'; exit 1",
		"--option=APT::Keep-Downloaded-Packages=false", // The default of apt, which plain packages need.
		"install",
	}
	if u.Client == ClientDownload {
		arguments = append(arguments, "--download-only")
	}
	for _, file := range upgrade.Files {
		arguments = append(arguments, u.pairs[file.PackageIndex].New.Name)
	}
	return testbed.WaitUntil(ctx, u.Timeout, func(ctx context.Context) error {
		result.AttemptCount++
		_, err := u.apt.RunAptGet(ctx, arguments...)
		if _, statErr := os.Stat(markerPath); statErr == nil {
			return nil
		}
		return err
	})
}

// verifyCache returns an error unless apt's cache has each package of upgrade in a form that the client permits.
// It returns the published size of those in the plain form.
func (u *upgrader) verifyCache(upgrade workload.Upgrade) (plainBytes int64, err error) {
	for _, file := range upgrade.Files {
		expected := u.pairs[file.PackageIndex].New
		paths, _ := filepath.Glob(u.joinPath("root/var/cache/apt/archives", expected.Name+"_*.deb"))
		plainPaths, _ := filepath.Glob(u.joinPath("root/var/cache/apt/archives/partial", expected.Name+"_*.plain.deb"))
		if paths = append(paths, plainPaths...); len(paths) != 1 {
			return 0, fmt.Errorf("files of %s in apt's cache: expected 1, actual %d", expected.Name, len(paths))
		}
		switch actualHash, err := hashFile(paths[0]); {
		case err != nil:
			return 0, err
		case actualHash == expected.Plain.SHA256 && u.Client == ClientInstall:
			plainBytes += expected.Size
		case actualHash != expected.SHA256:
			return 0, fmt.Errorf("SHA-256 of %s: expected %s, actual %s", paths[0], expected.SHA256, actualHash)
		}
	}
	return plainBytes, nil
}

func hashFile(path string) (index.Hash, error) {
	file, err := os.Open(path)
	if err != nil {
		return index.Hash{}, err
	}
	hasher := sha256.New()
	_, err = io.Copy(hasher, file)
	return index.Hash(hasher.Sum(nil)), errors.Join(err, file.Close())
}
