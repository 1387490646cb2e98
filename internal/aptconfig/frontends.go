package aptconfig

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// stockMethodDirectory has apt's own methods. The launchers name it too.
const stockMethodDirectory = "/usr/lib/apt/methods"

var parentIDPattern = regexp.MustCompile(`(?m)^PPid:\s*(\d+)$`)

// removeScripts deletes apt's scripts and its copies of the overrides. A running frontend has already read the
// launchers' paths, so if there is one, each launcher becomes a link to apt's own method.
func (s System) removeScripts() error {
	directory := s.resolvePath(launcherDirectory)
	if !s.hasRunningFrontend() {
		return removeInOrder(directory)
	}
	var launcherPaths, otherPaths []string
	for _, path := range listDirectory(directory) {
		isAtPath := func(method launchedMethod) bool { return method.scheme == filepath.Base(path) }
		if slices.ContainsFunc(launchedMethods, isAtPath) {
			launcherPaths = append(launcherPaths, path)
		} else {
			otherPaths = append(otherPaths, path)
		}
	}
	for _, path := range launcherPaths {
		target, linkPath := filepath.Join(stockMethodDirectory, filepath.Base(path)), path+".link"
		if err := cmp.Or(os.RemoveAll(linkPath), os.Symlink(target, linkPath), os.Rename(linkPath, path)); err != nil {
			return removeInOrder(directory)
		}
	}
	return removeInOrder(otherPaths...)
}

// hasRunningFrontend reports whether a process with the system's /etc/apt has loaded apt's library. An apt or apt-get
// that has started this process does not count, because it has finished its downloads.
func (s System) hasRunningFrontend() bool {
	readProcessFile := func(processID, name string) []byte {
		content, _ := os.ReadFile(filepath.Join("/proc", processID, name)) // The process may have exited.
		return content
	}
	var finishedIDs []string
	for processID := fmt.Sprint(os.Getppid()); ; {
		if name := string(readProcessFile(processID, "comm")); name == "apt\n" || name == "apt-get\n" {
			finishedIDs = append(finishedIDs, processID)
		}
		match := parentIDPattern.FindSubmatch(readProcessFile(processID, "status"))
		if match == nil {
			break
		}
		processID = string(match[1])
	}
	directoryInfo, _ := os.Stat(s.resolvePath("etc/apt"))
	processPaths, _ := filepath.Glob("/proc/[0-9]*")
	return slices.ContainsFunc(processPaths, func(path string) bool {
		info, _ := os.Stat(filepath.Join(path, "root/etc/apt"))
		return os.SameFile(info, directoryInfo) && !slices.Contains(finishedIDs, filepath.Base(path)) &&
			bytes.Contains(readProcessFile(filepath.Base(path), "maps"), []byte("/libapt-pkg."))
	})
}
