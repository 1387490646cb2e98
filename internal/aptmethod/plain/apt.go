package plain

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// /proc/PID/stat has the start time, in units of clockTick, at startTimeIndex among the fields after the name.
const (
	startTimeIndex = 19
	clockTick      = 10 * time.Millisecond
)

// volatileSourcePattern matches an argument that apt may take for a source of packages.
var volatileSourcePattern = regexp.MustCompile(`(?s)\.(deb|ddeb|changes)\b|^[./].*Packages`)

// inspectApt returns the start time of the parent process. usesOnlyLists is false unless that is the program
// binaryName, and has no file on its command line: such a source cannot vouch for a plain form.
// apt's configuration has only the first 300 bytes of the command line.
func inspectApt(binaryName string) (startTime time.Time, usesOnlyLists bool) {
	processPath := filepath.Join("/proc", strconv.Itoa(os.Getppid()))
	commandLine, _ := os.ReadFile(filepath.Join(processPath, "cmdline"))
	arguments := strings.Split(string(commandLine), "\x00")
	if filepath.Base(arguments[0]) != binaryName ||
		slices.ContainsFunc(arguments[1:], volatileSourcePattern.MatchString) {
		return time.Time{}, false
	}
	status, _ := os.ReadFile(filepath.Join(processPath, "stat"))
	fields := strings.Fields(string(status[bytes.LastIndexByte(status, ')')+1:]))
	if len(fields) <= startTimeIndex {
		return time.Time{}, false
	}
	tickCount, err := strconv.ParseInt(fields[startTimeIndex], 10, 64)
	now := time.Now() // It precedes uptime, so that a delay makes startTime earlier.
	var uptime unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil {
		return time.Time{}, false
	}
	return now.Add(time.Duration(tickCount)*clockTick - time.Duration(uptime.Nano())), true
}

// hasChanged reports whether an update may have replaced the lists from which the running apt selected its versions.
func (l *Lists) hasChanged() bool {
	info, err := os.Stat(l.listsDirectory)
	return err != nil || !info.ModTime().Before(l.aptStartTime)
}
