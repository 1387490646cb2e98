package transport

import (
	"math"
	"syscall"
)

// ReadDescriptorLimit returns the number of file descriptors that the process may have.
func ReadDescriptorLimit() int {
	var fileLimit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit) != nil {
		return math.MaxInt32
	}
	return int(min(fileLimit.Cur, math.MaxInt32))
}

// ComputeConnectionLimit returns the number of connections of one kind, at most maxCount, that leaves three quarters
// of the process's file descriptors to files and to other kinds.
func ComputeConnectionLimit(maxCount int) int { return min(ReadDescriptorLimit()/4, maxCount) }
