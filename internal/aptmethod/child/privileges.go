package child

import (
	"errors"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// DropPrivileges switches a root process to userName, which apt leaves empty to disable its sandbox.
func DropPrivileges(userName string) error {
	if userName == "" || userName == "root" || os.Getuid() != 0 {
		return nil
	}
	account, err := user.Lookup(userName)
	if err != nil {
		return err
	}
	userID, userError := strconv.Atoi(account.Uid)
	groupID, groupError := strconv.Atoi(account.Gid)
	if err := errors.Join(userError, groupError); err != nil {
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
