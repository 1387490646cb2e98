package transport

import "syscall"

// ComputeConnectionLimit returns the number of HTTP connections, at most maxCount, that leaves three quarters of the
// process's file descriptors to files and sessions.
func ComputeConnectionLimit(maxCount int) int {
	var fileLimit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit) != nil {
		return maxCount
	}
	return int(min(fileLimit.Cur/4, uint64(maxCount)))
}
