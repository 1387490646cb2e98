package doctor

import (
	"context"
	"fmt"
	"os/user"
	"path/filepath"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/aptprotocol"
)

// findInaccessiblePath returns a directory in the path of stateDirectory that apt's sandbox user cannot enter, or a
// file there that it needs and cannot read, and that user's name. It returns "" if there is none, as in a container.
func findInaccessiblePath(
	ctx context.Context, system aptconfig.System, stateDirectory string,
) (deniedPath, userName string) {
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
			if isAccessDenied(path, account, unix.S_IXOTH) {
				return path, account.Username
			}
		}
	}
	for _, name := range []string{aptconfig.OverridesName, aptprotocol.SignedStateName} {
		if path := filepath.Join(stateDirectory, name); isAccessDenied(path, account, unix.S_IROTH) {
			return path, account.Username
		}
	}
	return "", ""
}

// isAccessDenied evaluates the mode of path for account without supplementary groups, as apt's methods run.
// otherBit is the permission's mode bit for other users. It returns false for a path with an access control list.
func isAccessDenied(path string, account *user.User, otherBit uint32) bool {
	var status unix.Stat_t
	_, aclErr := unix.Getxattr(path, "system.posix_acl_access", nil)
	switch {
	case aclErr == nil || unix.Stat(path, &status) != nil:
		return false
	case fmt.Sprint(status.Uid) == account.Uid:
		return status.Mode&(otherBit<<6) == 0
	case fmt.Sprint(status.Gid) == account.Gid:
		return status.Mode&(otherBit<<3) == 0
	default:
		return status.Mode&otherBit == 0
	}
}
