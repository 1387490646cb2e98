package testbed

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// PinProcess restricts every thread of a process to coreCount cores, starting at firstCore.
func PinProcess(processID, firstCore, coreCount int) error {
	var cores unix.CPUSet
	for offset := range coreCount {
		cores.Set((firstCore + offset) % runtime.NumCPU())
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	if err != nil {
		return err
	}
	for _, thread := range threads {
		var threadID int
		if _, err := fmt.Sscan(thread.Name(), &threadID); err != nil {
			return err
		}
		if err := unix.SchedSetaffinity(threadID, &cores); err != nil {
			return fmt.Errorf("pin thread %d to %d cores: %w", threadID, coreCount, err)
		}
	}
	return nil
}
