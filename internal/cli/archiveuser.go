package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/durable"
)

// The packaged peer of each named archive has its own user, so that it can use no other peer's files and control
// socket. DynamicUser would move the state directory to where apt's sandbox user cannot read it.

// formatUserName returns at most the 32 characters that useradd permits. No archive's name has an underscore.
func (n archiveName) formatUserName() string {
	const prefix, maxLength = "pkgswarm-peer-", 32
	if len(prefix)+len(n) <= maxLength {
		return prefix + string(n)
	}
	return fmt.Sprintf("%s%.9s_%.4x", prefix, string(n), sha256.Sum256([]byte(n)))
}

func (n archiveName) locateUserDropIn() string {
	return filepath.Join("/etc/systemd/system", n.formatUnitName()+".d", "15-user.conf")
}

// createUser makes the named archive's unit run as its own user, to whom systemd then gives the state directory.
// It leaves a peer that has an export or a key, because those files belong to its present user.
func (n archiveName) createUser(ctx context.Context) error {
	flags := newPeerCommand().Flags()
	if !hasUnitFile(n.formatUnitName()) || config.ApplyFile(flags, n.locateConfigFile()) != nil ||
		flags.Changed("export-directory") || flags.Changed("key") {
		return nil
	}
	for _, arguments := range [][]string{
		{"--quiet", "--system", "--group", "--no-create-home", "--home", "/nonexistent", n.formatUserName()},
		// That group may read the machine's shared settings.
		{"--quiet", n.formatUserName(), "pkgswarm-peer"},
	} {
		if output, err := exec.CommandContext(ctx, "/usr/sbin/adduser", arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("create the user %s: %w\n%s", n.formatUserName(), err, bytes.TrimSpace(output))
		}
	}
	if err := durable.MkdirAllPublic(filepath.Dir(n.locateUserDropIn())); err != nil {
		return err
	}
	content := "# Written by \"pkgswarm join\".\n[Service]\nUser=" + n.formatUserName() + "\n"
	return durable.WriteFile(n.locateUserDropIn(), []byte(content), 0o644)
}

// removeUserDropIn keeps the user, whose ID must not pass to another while it may own files.
func (n archiveName) removeUserDropIn(root string) error {
	path := filepath.Join(root, n.locateUserDropIn())
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	_ = os.Remove(filepath.Dir(path)) // It stays with the operator's own files.
	return nil
}
