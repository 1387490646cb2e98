package deltaworker

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The memory that one thread of the codec is designed to use, in bytes.
const (
	RebuildMemory    = 200e6
	GenerationMemory = 2e9
)

const (
	// A worker exits if its resident size exceeds memoryLimitFactor times the design value.
	memoryLimitFactor   = 2
	memoryCheckInterval = 100 * time.Millisecond
	// workerNice lets the daemon's transfers and apt run before a worker.
	workerNice = 5
	// The arguments of ioprio_set(2) for one thread and the idle class.
	ioPriorityProcess = 1
	ioPriorityIdle    = 3 << 13
)

// LimitThreadCount returns threadCount, or the smaller positive number of threads of threadMemory bytes that fit
// a quarter of the machine's memory.
func LimitThreadCount(threadCount int, threadMemory uint64) int {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return 1
	}
	totalMemory := float64(system.Totalram) * float64(system.Unit)
	return max(1, min(threadCount, int(totalMemory/4/float64(threadMemory))))
}

func (t task) computeMemoryLimit() int64 {
	if t.TargetHash != nil {
		return memoryLimitFactor * GenerationMemory * int64(t.MaxThreadCount)
	}
	return memoryLimitFactor * RebuildMemory * int64(t.MaxThreadCount)
}

// watchMemory returns an error when the resident size exceeds limit or ctx ends. A resource limit would count the
// address space that the Go runtime reserves.
func watchMemory(ctx context.Context, limit *atomic.Int64) error {
	for ticks := time.Tick(memoryCheckInterval); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
		}
		var totalPages, residentPages int64
		statistics, _ := os.ReadFile("/proc/self/statm")
		if _, err := fmt.Sscan(string(statistics), &totalPages, &residentPages); err != nil {
			return fmt.Errorf("read /proc/self/statm: %w", err)
		}
		if residentSize := residentPages * int64(os.Getpagesize()); residentSize > limit.Load() {
			return fmt.Errorf("resident size %d exceeds the limit of %d bytes", residentSize, limit.Load())
		}
	}
}

// lowerPriority makes this process the first choice of the OOM killer, and lowers the priority of its threads.
// It ignores failures, which affect only the speed of other processes.
func lowerPriority(isBackground bool) {
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	// A new thread inherits from its creator. The second pass finds those created during the first.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, workerNice)
			if isBackground {
				_ = unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
				_, _, _ = unix.Syscall(unix.SYS_IOPRIO_SET, ioPriorityProcess, uintptr(threadID), ioPriorityIdle)
			}
		}
	}
}
