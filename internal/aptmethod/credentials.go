package aptmethod

import (
	"bytes"
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/aptconfig"
)

// credentialCopyPath is where a child process opens the first of its [os/exec.Cmd.ExtraFiles].
const credentialCopyPath = "/proc/self/fd/3"

// credentialFiles are auth.conf and the files of auth.conf.d, in apt's order. They stay open until the process exits.
type credentialFiles []*os.File

// openCredentialFiles omits each file that it cannot open. It must precede dropPrivileges.
func openCredentialFiles(configuration aptconfig.Configuration) (files credentialFiles) {
	for _, path := range configuration.ListCredentialFiles() {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			continue
		}
		if file, err := os.Open(path); err == nil {
			files = append(files, file)
		}
	}
	return files
}

// createCopy returns the concatenated files as an anonymous file, which the sandbox user can open through /proc.
func (f credentialFiles) createCopy() (*os.File, error) {
	var content bytes.Buffer
	for _, file := range f {
		if _, err := content.ReadFrom(io.NewSectionReader(file, 0, math.MaxInt64)); err != nil {
			return nil, err
		}
		content.WriteByte('\n')
	}
	descriptor, err := unix.MemfdCreate("auth.conf", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	copied := os.NewFile(uintptr(descriptor), "auth.conf")
	if _, err := content.WriteTo(copied); err != nil {
		copied.Close()
		return nil, err
	}
	return copied, nil
}

// selectCredentialPool returns a pool that has the passwords, and a function to call after its use.
// That is redirectStocks unless one of its requests has timed out, because a stock method answers in order.
func (m *method) selectCredentialPool() (stocks *stockPool, releasePool func()) {
	hasProcFileSystem := readPIDNamespace() != ""
	if !m.redirectStocks.hasTimedOutRequest() || !hasProcFileSystem {
		return m.redirectStocks, func() {}
	}
	copied, err := m.credentialFiles.createCopy()
	if err != nil {
		return m.redirectStocks, func() {}
	}
	stocks = newTemporaryPool(m.firstMessage.withHeader("Config-Item", "Dir::Etc::netrc="+credentialCopyPath))
	stocks.extraFiles = []*os.File{copied}
	return stocks, func() {
		stocks.interruptProcesses()
		copied.Close()
	}
}
