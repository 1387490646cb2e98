package aptconfig

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// querySettings keeps apt from writing files, taking locks and running hooks.
const querySettings = `Dir::Cache::pkgcache ""; Dir::Cache::srcpkgcache ""; Dir::Log "/dev/null";
Debug::NoLocking "true";
#clear AptCli::Hooks;
#clear APT::Install::Pre-Invoke;
#clear APT::Install::Post-Invoke-Success;
`

// upgradeArguments makes apt-get print what "apt full-upgrade" would download.
var upgradeArguments = []string{
	"dist-upgrade", "--print-uris", "-qq", "--allow-downgrades", "--allow-remove-essential", "--allow-unauthenticated",
}

// chrootDetectionFailed is an exit code of ischroot(1).
const chrootDetectionFailed = 2

// IndexTarget is an index that "apt update" downloads if the repository has it.
type IndexTarget struct {
	// Identifier is the kind of the index, such as "Packages".
	Identifier string
	// RepositoryURI is the URI of the source, and URI that of the uncompressed index.
	RepositoryURI, URI string
	// MetaKey is the index's path relative to its Release file.
	MetaKey string
	// ListPath is where apt keeps the uncompressed index.
	ListPath string
}

// ReadConfiguration returns apt's effective configuration.
func (s System) ReadConfiguration(ctx context.Context) (Configuration, error) {
	items, err := s.runQuery(ctx, "apt-config", "dump", "--no-empty", "--format=%F=%V%n")
	return ParseConfiguration(items).SelectArchive(s.ArchiveName), err
}

// ListIndexTargets returns the indexes of every source.
func (s System) ListIndexTargets(ctx context.Context) ([]IndexTarget, error) {
	const format = "--format=$(IDENTIFIER)\t$(REPO_URI)\t$(URI)\t$(METAKEY)\t$(FILENAME)"
	lines, err := s.runQuery(ctx, "apt-get", "indextargets", "--no-release-info", format)
	var targets []IndexTarget
	for _, line := range lines {
		if fields := strings.Split(line, "\t"); len(fields) == 5 {
			targets = append(targets, IndexTarget{fields[0], fields[1], fields[2], fields[3], fields[4]})
		}
	}
	return targets, err
}

// ListUpgradeURIs returns what "apt full-upgrade" would download if its package lists were those in listsPath,
// and its cache were archivesPath. apt deletes each package in archivesPath whose size is not the listed one.
func (s System) ListUpgradeURIs(ctx context.Context, listsPath, archivesPath string) ([]string, error) {
	arguments := slices.Concat(upgradeArguments,
		[]string{"--option=Dir::State::lists=" + listsPath, "--option=Dir::Cache::archives=" + archivesPath})
	// apt starts a method only for its capabilities. A launcher's path may be valid only inside the system's root.
	for _, method := range launchedMethods {
		arguments = append(arguments, "--option="+formatMethodKey(method.scheme)+"="+method.scheme)
	}
	// apt includes every phased update if "ischroot -t" succeeds. It also does if it may not inspect process 1,
	// which root's apt may.
	if detection := exec.CommandContext(ctx, "ischroot"); detection.Run() != nil &&
		detection.ProcessState.ExitCode() == chrootDetectionFailed {
		arguments = append(arguments, "--option=Dir::Bin::ischroot=/bin/false")
	}
	lines, err := s.runQuery(ctx, "apt-get", arguments...)
	var uris []string
	for _, line := range lines {
		if uri, isFile := parsePrintedURI(line); isFile {
			uris = append(uris, uri)
		}
	}
	return uris, err
}

// parsePrintedURI returns the URI in a line of "apt-get --print-uris".
func parsePrintedURI(line string) (uri string, isFile bool) {
	quoted, isFile := strings.CutPrefix(line, "'")
	uri, _, _ = strings.Cut(quoted, "' ")
	return uri, isFile
}

// runQuery runs one of apt's programs on the system, and returns the lines of its output.
func (s System) runQuery(ctx context.Context, program string, arguments ...string) (lines []string, err error) {
	if err := s.streamQuery(ctx, collectLines(&lines), program, arguments...); err != nil {
		return nil, err
	}
	return lines, nil
}

// streamQuery is like runQuery, but passes the output to readOutput.
func (s System) streamQuery(
	ctx context.Context, readOutput func(io.Reader) error, program string, arguments ...string,
) error {
	// apt reads APT_CONFIG before apt.conf.d, and --config-file after it.
	command := exec.CommandContext(ctx, program, append(arguments, "--config-file=/proc/self/fd/3")...)
	command.Env = append(os.Environ(), "LC_ALL=C") // The callers parse English headings.
	contents := []string{querySettings}
	if s.Root != "/" {
		command.Env = append(command.Env, "APT_CONFIG=/proc/self/fd/4")
		rootLine, err := encodeSetting("Dir", s.Root+"/")
		if err != nil {
			return err
		}
		statusLine, _ := encodeSetting("Dir::State::status", s.resolvePath(dpkgStatusPath)) // The root is valid.
		contents = append(contents, rootLine+statusLine)
	}
	for _, content := range contents {
		descriptor, err := unix.MemfdCreate("apt.conf", unix.MFD_CLOEXEC)
		if err != nil {
			return fmt.Errorf("create the configuration of %s: %w", program, err)
		}
		file := os.NewFile(uintptr(descriptor), "apt.conf")
		defer file.Close()
		if _, err := file.WriteString(content); err != nil {
			return err
		}
		command.ExtraFiles = append(command.ExtraFiles, file)
	}
	return streamOutput(command, readOutput)
}

func collectLines(lines *[]string) func(io.Reader) error {
	return func(output io.Reader) error {
		content, err := io.ReadAll(output)
		*lines = strings.Split(string(content), "\n")
		return err
	}
}

func readOutputLines(command *exec.Cmd) (lines []string, err error) {
	if err := streamOutput(command, collectLines(&lines)); err != nil {
		return nil, err
	}
	return lines, nil
}

func streamOutput(command *exec.Cmd, readOutput func(io.Reader) error) error {
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err == nil {
		err = readOutput(output)
		output.Close() // The program must not block after an error of readOutput.
		err = cmp.Or(err, command.Wait())
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w: %s", command.Args[0], command.Args[1], err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	return nil
}
