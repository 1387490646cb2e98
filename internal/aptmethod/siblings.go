package aptmethod

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
)

// siblingTimeout limits the wait for the siblings, which are the methods that the same apt starts for other hosts.
const siblingTimeout = 2 * time.Second

// readPIDNamespace returns the identifier of this process's PID namespace, or "" without /proc.
func readPIDNamespace() string {
	identifier, _ := os.Readlink("/proc/self/ns/pid")
	return identifier
}

// formatSocketAddress returns the abstract address for name, which contains a process ID.
// Containers that share a network namespace can have equal process IDs.
func formatSocketAddress(name string) string { return "@pkgswarm-" + name + "-" + readPIDNamespace() }

func formatSiblingAddress(processID string) string {
	return formatSocketAddress("packages-" + processID)
}

// serveSiblings sends the requested packages to each sibling that connects, once apt has sent its whole list.
func (i *installation) serveSiblings() {
	i.waitForBatch(-1)
	i.input.waitUntilIdle()
	listener, err := net.Listen("unix", formatSiblingAddress(fmt.Sprint(os.Getpid())))
	if err != nil {
		return
	}
	acceptSiblings(listener, func(connection net.Conn) { _ = json.NewEncoder(connection).Encode(i.listPackages()) })
}

// acceptSiblings calls handleConnection for each sibling that connects to listener.
func acceptSiblings(listener net.Listener, handleConnection func(net.Conn)) {
	defer listener.Close()
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		if isSiblingConnection(connection) && connection.SetDeadline(time.Now().Add(siblingTimeout)) == nil {
			handleConnection(connection)
		}
		connection.Close()
	}
}

// requeueRequest makes apt send its whole queue. After the redirects of a mirror list, apt sends a method only one
// request until that has a result. A redirect to the same URI is such a result, and apt then repeats the request.
func (m *method) requeueRequest(d *download) {
	m.sendToApt(d, child.NewMessage(child.StatusRedirect, d.uri()).WithHeader("New-URI", d.uri()))
}

// waitForSiblings returns the siblings' packages once each has its requests in two scans in a row. isComplete is false
// after siblingTimeout. One scan is not atomic, so it can miss a request that moves between two processes.
func waitForSiblings() (packages []requestedPackage, isComplete bool) {
	deadline := time.Now().Add(siblingTimeout)
	for wasComplete := false; ; wasComplete = isComplete {
		isLate := time.Now().After(deadline)
		if packages, isComplete = querySiblings(); isComplete && wasComplete || !isComplete && isLate {
			return packages, isComplete
		}
		if !isComplete {
			time.Sleep(requestBatchInterval)
		}
	}
}

// querySiblings returns the siblings' packages, or none without /proc. isComplete is false while a sibling starts.
func querySiblings() (packages []requestedPackage, isComplete bool) {
	aptID, deadline := fmt.Sprint(os.Getppid()), time.Now().Add(siblingTimeout)
	isComplete = true
	for _, processID := range listChildren(aptID) {
		switch commandLine := readProcessFile(processID, "cmdline"); {
		case processID == fmt.Sprint(os.Getpid()):
		case aptconfig.IsMethodCommandLine(commandLine):
			siblingPackages, err := fetchPackages(processID, deadline)
			packages = append(packages, siblingPackages...)
			isComplete = isComplete && !errors.Is(err, syscall.ECONNREFUSED) &&
				!errors.Is(err, os.ErrDeadlineExceeded)
		case commandLine == "":
			// The process is in execve, or has exited.
			isComplete = isComplete && !isProcessBusy(processID)
		}
	}
	return packages, isComplete
}

func fetchPackages(processID string, deadline time.Time) (packages []requestedPackage, err error) {
	connection, err := dialSibling(formatSiblingAddress(processID), deadline)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	err = json.NewDecoder(connection).Decode(&packages)
	return packages, err
}

func dialSibling(address string, deadline time.Time) (net.Conn, error) {
	connection, err := net.Dial("unix", address)
	if err != nil {
		return nil, err
	}
	if !isSiblingConnection(connection) {
		connection.Close()
		return nil, fmt.Errorf("the socket %s has another owner", address)
	}
	_ = connection.SetDeadline(deadline) // This fails only on a closed socket.
	return connection, nil
}

func isSiblingConnection(connection net.Conn) (isSibling bool) {
	if socket, err := connection.(*net.UnixConn).SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { isSibling = isSiblingSocket(int(descriptor)) })
	}
	return isSibling
}

// isSiblingSocket reports whether the other end of socket has this process's user and process group.
// Any process can bind an abstract socket, or connect to one.
func isSiblingSocket(socket int) bool {
	owner, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	// The ID of a process in another PID namespace is 0.
	if err != nil || owner.Pid == 0 || int(owner.Uid) != os.Geteuid() {
		return false
	}
	groupID, err := unix.Getpgid(int(owner.Pid))
	return err == nil && groupID == unix.Getpgrp()
}

func listChildren(processID string) (childIDs []string) {
	paths, _ := filepath.Glob(filepath.Join("/proc", processID, "task/*/children"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		childIDs = append(childIDs, strings.Fields(string(content))...)
	}
	return childIDs
}

// isProcessBusy reports whether the process is runnable or waits for the disk.
func isProcessBusy(processID string) bool {
	status := readProcessFile(processID, "status")
	return strings.Contains(status, "\nState:\tR") || strings.Contains(status, "\nState:\tD")
}

// readProcessFile returns the content of /proc/processID/name, or "" if it is unreadable.
func readProcessFile(processID, name string) string {
	content, _ := os.ReadFile(filepath.Join("/proc", processID, name))
	return string(content)
}
