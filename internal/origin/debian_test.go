package origin

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/patch"
	"pkgswarm/internal/testing/testcheck"
)

const packagesPath = "dists/s/main/binary-amd64/Packages"

// buildArchive runs an archive tool, whose state is in toolDirectory.
func (s *testSwarm) buildArchive(tool, toolDirectory string, version int) {
	if _, err := exec.LookPath(tool); err != nil {
		s.Skip(err)
	}
	script, err := filepath.Abs("testdata/build-archive")
	testcheck.RequireNoError(s, err)
	runScript(s, toolDirectory, fmt.Sprintf("%q %s %d %s", script, tool, version, s.archiveDirectory))
}

// applyExportedPatch returns the verified result of step, which it reads from the metadata directory.
func (s *testSwarm) applyExportedPatch(base []byte, step index.Patch) []byte {
	encoded, err := os.ReadFile(filepath.Join(s.archiveDirectory, index.FormatObjectPath(step.SHA256)))
	testcheck.RequireNoError(s, err)
	var target bytes.Buffer
	testcheck.RequireNoError(s, patch.Apply(&target, io.NewSectionReader(bytes.NewReader(base), 0, int64(len(base))),
		bytes.NewReader(encoded), step.TargetSize))
	if actual := sha256.Sum256(target.Bytes()); actual != step.Target {
		s.Fatalf("patch from %s: expected hash %s, actual %x", step.Base, step.Target, actual)
	}
	return target.Bytes()
}

// checkMirrorCompleteness requires that a copy of the archive directory can supply every entry and its piece hashes.
func (s *testSwarm) checkMirrorCompleteness(entries map[string]index.Entry) {
	isAvailable := map[index.Hash]bool{{}: true}
	for _, entry := range entries {
		for _, filePath := range []string{entry.Path, index.FormatObjectPath(entry.PieceRoot)} {
			content, _ := os.ReadFile(filepath.Join(s.archiveDirectory, filePath))
			isAvailable[sha256.Sum256(content)] = true
		}
		if copyIndex := slices.IndexFunc(entry.Patches, index.Patch.IsFullCopy); copyIndex >= 0 {
			isAvailable[sha256.Sum256(s.applyExportedPatch(nil, entry.Patches[copyIndex]))] = true
		}
	}
	for _, entry := range entries {
		_, body := s.fetchPath(entry.Path)
		if !isAvailable[entry.SHA256] || !isAvailable[entry.PieceRoot] || sha256.Sum256(body) != entry.SHA256 {
			s.Errorf("%s: expected a mirror and the origin to supply content %s", entry.Path, entry.SHA256)
		}
	}
}

func TestArchivesOfRealToolsArePublished(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"reprepro", "aptly", "apt-ftparchive"} {
		t.Run(tool, func(t *testing.T) {
			t.Parallel()
			s, toolDirectory := startSwarm(t), t.TempDir()
			var packages []byte
			for version := 1; version <= 3; version++ {
				s.buildArchive(tool, toolDirectory, version)
				request := newKeyringRequest(t, s.archiveDirectory, filepath.Join(toolDirectory, "keyring.gpg"))
				request.DryRun = true
				planned, err := s.requestPublish(request)
				testcheck.RequireNoError(t, err)
				actual := s.publishDirectory(s.archiveDirectory)
				if actual.ChangeSummary != planned.ChangeSummary || !s.publishDirectory(s.archiveDirectory).Unchanged {
					t.Errorf("version %d: expected changes %+v and then none, actual %+v", version, planned, actual)
				}
				entries := s.readExportedEntries()
				s.checkMirrorCompleteness(entries)
				checkSections(t, entries)
				entry := entries[packagesPath]
				if len(entry.Patches) != version ||
					entries[debian.FormatByHashPath(packagesPath, entry.SHA256)].Key != entry.Key {
					t.Fatalf("version %d: expected %[1]d patches and a by-hash path, actual entry %+v", version, entry)
				}
				packages = s.applyExportedPatch(packages, entry.Patches[max(version-2, 0)])
			}

			runScript(t, s.archiveDirectory, "cp -aL . "+s.mirrorDirectory)
			s.stop()
			s.testOrigin = s.copyOrigin("swarm.toml signing.key")
			s.startOrigin()
			live := s.readExportedEntries()
			isLive := func(path string) bool { return live[path].Path != "" }
			s.waitForStatus("only retired files, which the mirror lacks, are lost", func(status Status) bool {
				_, body := s.fetchPath(packagesPath)
				return bytes.Equal(body, packages) && status.Count > 0 && !slices.ContainsFunc(status.Paths, isLive) &&
					!status.Restoring
			})
			if result := s.publishDirectory(s.archiveDirectory); !result.Unchanged {
				t.Errorf("expected an unchanged archive after the recovery, actual %+v", result)
			}
		})
	}
}

func checkSections(t *testing.T, entries map[string]index.Entry) {
	for _, entry := range entries {
		for suffix, expected := range map[string]string{
			"_all.deb": "", "_amd64.deb": "amd64", "_arm64.deb": "arm64", "InRelease": "", "arm64/Packages": "arm64",
		} {
			if strings.HasSuffix(entry.Path, suffix) && entry.Section != expected {
				t.Errorf("%s: expected section %q, actual %q", entry.Path, expected, entry.Section)
			}
		}
		if directory := path.Dir(entry.Path); directory == "conf" || directory == "db" {
			t.Errorf("%s: expected reprepro's private files to be omitted", entry.Path)
		}
	}
}

func TestInconsistentArchiveIsRefusedWithPathAndCause(t *testing.T) {
	t.Parallel()
	s, toolDirectory := startSwarm(t), t.TempDir()
	s.buildArchive("apt-ftparchive", toolDirectory, 1)
	generation := s.publishDirectory(s.archiveDirectory).Generation
	const relistPool = "rm -r dists; mkdir -p dists/s/main/binary-amd64; apt-ftparchive packages pool >" + packagesPath
	const writeRelease = "; apt-ftparchive release dists/s >dists/s/Release"
	byHashPath := debian.FormatByHashPath(packagesPath, s.readExportedEntries()[packagesPath].SHA256)
	for _, damage := range []struct{ script, path, cause string }{
		{"rm pool/stable*", "pool/stable_1_all.deb", "missing"},
		{"truncate -s 10 pool/stable*", "pool/stable_1_all.deb", "size is 10"},
		{"printf x 1<>pool/stable_1_all.deb", "pool/stable_1_all.deb", "SHA256 hash is"},
		{"rm " + packagesPath + ".xz", packagesPath + ".xz", "missing"},
		{"printf x 1<>" + packagesPath + ".xz", packagesPath + ".xz", "SHA256 hash is"},
		{"echo stale >" + packagesPath, packagesPath, "size is 6"},
		{"mkdir -p " + path.Dir(byHashPath) + "; touch " + byHashPath, byHashPath, "SHA256 hash is"},
		{"rm dists/s/*Release", packagesPath, "no InRelease"},
		{"truncate -s 300 dists/s/InRelease", "dists/s/InRelease", "truncated"},
		{"sed -i '/arm64/d' dists/s/Release", "dists/s/InRelease", "differs"},
		{"sed -i '2,$d' dists/s/Release", "dists/s/InRelease", "differs"},
		{"sed -i 's/^Date:.*/Date: Mon, 01 Jan 2024 00:00:00 UTC/' dists/s/*Release", "dists/s/InRelease", "older"},
		{"ln -s ../.. pool/outside", "pool/outside", "leaves the tree"},
		{
			relistPool + "; sed -i 's|^Filename: |&../|' " + packagesPath + writeRelease, "../pool/",
			"leaves the archive",
		},
		{
			"cp pool/foreign_1_arm64.deb pool/stable_1_all.deb; " + relistPool + writeRelease, "pool/stable_1_all.deb",
			"new version",
		},
	} {
		directory := t.TempDir()
		runScript(t, directory, "cp -a "+s.archiveDirectory+"/. .; "+damage.script)
		for _, isDryRun := range []bool{true, false} {
			_, err := s.requestPublish(PublishRequest{ArchiveDirectory: directory, DryRun: isDryRun})
			requireErrorText(t, err, damage.path, damage.cause)
		}
	}
	if result := s.publishDirectory(s.archiveDirectory); !result.Unchanged || result.Generation != generation {
		t.Errorf("expected generation %d to stay current, actual %+v", generation, result)
	}
}

// newKeyringRequest names the keyring by a path that the origin cannot open.
func newKeyringRequest(t *testing.T, archiveDirectory, keyringPath string) PublishRequest {
	t.Helper()
	content, err := os.ReadFile(keyringPath)
	testcheck.RequireNoError(t, err)
	return PublishRequest{ArchiveDirectory: archiveDirectory, Keyring: "unreadable.gpg", KeyringContent: content}
}

func TestKeyringRefusesUnknownModifiedAndUnsignedSuites(t *testing.T) {
	t.Parallel()
	s, toolDirectory := startSwarm(t), t.TempDir()
	s.buildArchive("apt-ftparchive", toolDirectory, 1)
	for _, step := range []struct{ script, keyring string }{
		{"touch " + toolDirectory + "/empty.gpg", "empty.gpg"},
		{"sed -i 's/^Date:/Label: modified\\nDate:/' dists/s/InRelease", "keyring.gpg"},
		{"cp dists/s/Release dists/s/InRelease", "keyring.gpg"},
		{"rm dists/s/InRelease", "keyring.gpg"},
	} {
		runScript(t, s.archiveDirectory, step.script)
		_, err := s.requestPublish(newKeyringRequest(t, s.archiveDirectory, filepath.Join(toolDirectory, step.keyring)))
		requireErrorText(t, err, "Release: no valid signature")
	}
}
