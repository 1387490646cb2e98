package doctor

import (
	"context"
	"fmt"
	"os/user"
	"path/filepath"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/aptconfig"
)

// findInaccessibleDirectory returns a directory in the path of stateDirectory that apt's sandbox user cannot enter,
// and that user's name. It returns "" if there is none, or if stateDirectory does not exist, as in a container.
func findInaccessibleDirectory(
	ctx context.Context, system aptconfig.System, stateDirectory string,
) (directory, userName string) {
	resolvedPath, err := filepath.EvalSymlinks(stateDirectory)
	if err != nil {
		return "", ""
	}
	configuration, err := system.ReadConfiguration(ctx)
	if err != nil {
		return "", ""
	}
	account, err := user.Lookup(configuration.Lookup("APT::Sandbox::User"))
	if err != nil || account.Uid == "0" {
		return "", ""
	}
	for _, path := range []string{resolvedPath, stateDirectory} {
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			if isSearchDenied(path, account) {
				return path, account.Username
			}
		}
	}
	return "", ""
}

// isSearchDenied evaluates the mode of directory for account without supplementary groups, as apt's methods run.
// It returns false for a directory with an access control list.
func isSearchDenied(directory string, account *user.User) bool {
	var status unix.Stat_t
	_, aclErr := unix.Getxattr(directory, "system.posix_acl_access", nil)
	switch {
	case aclErr == nil || unix.Stat(directory, &status) != nil:
		return false
	case fmt.Sprint(status.Uid) == account.Uid:
		return status.Mode&unix.S_IXUSR == 0
	case fmt.Sprint(status.Gid) == account.Gid:
		return status.Mode&unix.S_IXGRP == 0
	default:
		return status.Mode&unix.S_IXOTH == 0
	}
}
