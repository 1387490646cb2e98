package aptconfig

import (
	"cmp"
	"context"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// formatDirectoryOptions returns the arguments that make another apt-get read the files that c names.
func (c Configuration) formatDirectoryOptions() (arguments []string) {
	for _, name := range []string{
		"Dir", "Dir::Etc", "Dir::Etc::sourcelist", "Dir::Etc::sourceparts", "Dir::State", "Dir::State::lists",
		"Dir::State::status",
	} {
		arguments = append(arguments, "--option="+name+"="+c.Lookup(name))
	}
	return arguments
}

// formatSelectionOptions returns the arguments that make another apt-get select the indexes that c selects.
func (c Configuration) formatSelectionOptions() (arguments []string) {
	for _, name := range slices.Sorted(maps.Keys(c)) {
		if strings.HasPrefix(name, "acquire::indextargets::") && !strings.HasSuffix(name, "::") {
			arguments = append(arguments, "--option="+name+"="+c[name])
		}
	}
	for _, name := range []string{"APT::Architecture", "APT::Architectures", "Acquire::Languages"} {
		// A value with commas overrides the items of a list.
		if value := cmp.Or(c.Lookup(name), strings.ReplaceAll(c.Lookup(name+"::"), "\n", ",")); value != "" {
			arguments = append(arguments, "--option="+name+"="+value)
		}
	}
	return arguments
}

// querySources returns a line in format for each index of the sources in the files that c names, without duplicates.
// It reads the package lists in listsDirectory.
func (c Configuration) querySources(
	ctx context.Context, listsDirectory, format string, arguments ...string,
) ([]string, error) {
	arguments = append(slices.Concat(c.formatDirectoryOptions(), arguments), "indextargets", "--format="+format,
		"--option=Dir::State::lists="+listsDirectory, "--option=Dir::Cache::pkgcache=",
		"--option=Dir::Cache::srcpkgcache=")
	// runQuery needs /proc, which a chroot may lack. indextargets takes no lock, writes no log and runs no hook.
	lines, err := readOutputLines(exec.CommandContext(ctx, "apt-get", arguments...))
	slices.Sort(lines)
	return slices.DeleteFunc(slices.Compact(lines), func(line string) bool { return line == "" }), err
}

// ListSourceURIs returns the URI of each source in the files that c names. It reads no package list.
func (c Configuration) ListSourceURIs(ctx context.Context) ([]string, error) {
	return c.querySources(ctx, os.DevNull, "$(REPO_URI)", "--no-release-info",
		"--option=Dir::State::status="+os.DevNull)
}

// ListSelectedLists returns the uncompressed name of each list that the sources select. It reads no package list.
func (c Configuration) ListSelectedLists(ctx context.Context) (names []string, err error) {
	// apt 3 takes dpkg's foreign architectures from the directory of Dir::State::status, so that keeps its value.
	paths, err := c.querySources(ctx, os.DevNull, "$(FILENAME)",
		append(c.formatSelectionOptions(), "--no-release-info")...)
	for _, path := range paths {
		names = append(names, strings.TrimPrefix(path, os.DevNull)) // apt appends no slash to that directory.
	}
	return names, err
}

// ListUnverifiedSources returns the URI of each source with trusted=yes, without credentials. apt reports the trust
// only of a source that has lists, and trusts any that has a signature, so it gets empty lists without one.
func (s System) ListUnverifiedSources(ctx context.Context) (uris []string, err error) {
	targets, err := s.ListIndexTargets(ctx)
	if err != nil {
		return nil, err
	}
	listsDirectory, err := os.MkdirTemp("", "pkgswarm-lists-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(listsDirectory)
	for _, target := range targets {
		if err := os.WriteFile(Lists{Directory: listsDirectory}.LocateList(target.ListPath), nil, 0o600); err != nil {
			return nil, err
		}
	}
	lines, err := s.runQuery(ctx, "apt-get", "indextargets", "--format=$(TRUSTED) $(REPO_URI)",
		"--option=Dir::State::lists="+listsDirectory, "--option=Dir::State::status="+os.DevNull)
	for _, line := range lines {
		if uri, isTrusted := strings.CutPrefix(line, "yes "); isTrusted {
			uris = append(uris, RemoveCredentials(uri))
		}
	}
	slices.Sort(uris)
	return slices.Compact(uris), err
}

// ReadValidityEnd returns the time after which apt rejects a release file with these fields, or zero for never.
// It applies apt's settings, but not the options of a source.
func (c Configuration) ReadValidityEnd(date, validUntil time.Time) time.Time {
	if c.isFalse("Acquire::Check-Date") || c.isFalse("Acquire::Check-Valid-Until") {
		return time.Time{}
	}
	addSetting := func(name string) time.Time { return date.Add(time.Duration(c.lookupInteger(name, 0)) * time.Second) }
	if earliest := addSetting("Acquire::Min-ValidTime"); !validUntil.IsZero() && validUntil.Before(earliest) {
		validUntil = earliest
	}
	latest := addSetting("Acquire::Max-ValidTime")
	if !date.IsZero() && latest.After(date) && (validUntil.IsZero() || validUntil.After(latest)) {
		return latest
	}
	return validUntil
}
