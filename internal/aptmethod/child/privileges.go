package child

import (
	"errors"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// lookupSandboxUser returns zeros if this process and its children keep their user.
func lookupSandboxUser(userName string) (userID, groupID int, err error) {
	if userName == "" || userName == "root" || os.Getuid() != 0 {
		return 0, 0, nil
	}
	account, err := user.Lookup(userName)
	if err != nil {
		return 0, 0, err
	}
	userID, userError := strconv.Atoi(account.Uid)
	groupID, groupError := strconv.Atoi(account.Gid)
	return userID, groupID, errors.Join(userError, groupError)
}

// GrantDirectory lets the methods that a root process starts as userName write to the directory at path.
func GrantDirectory(path, userName string) error {
	userID, groupID, err := lookupSandboxUser(userName)
	if err != nil || userID == 0 {
		return err
	}
	return os.Lchown(path, userID, groupID)
}

// DropPrivileges switches a root process to userName, which apt leaves empty to disable its sandbox.
func DropPrivileges(userName string) error {
	userID, groupID, err := lookupSandboxUser(userName)
	if err != nil || userID == 0 {
		return err
	}
	if err := syscall.Setgroups([]int{groupID}); err != nil {
		return err
	}
	if err := syscall.Setgid(groupID); err != nil {
		return err
	}
	return syscall.Setuid(userID)
}
