package origin

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

// requireWithdrawal withdraws target, which must reach the archive unless expectedError is part of the MirrorError.
func (s *testSwarm) requireWithdrawal(target, expectedError string) {
	s.Helper()
	result, err := s.changeRoster(RosterChange{Withdraw: []string{target}})
	testcheck.RequireNoError(s, err)
	if !result.Roster.IsWithdrawn(result.Withdrawn[0]) || (result.MirrorError == "") != (expectedError == "") ||
		!strings.Contains(result.MirrorError, expectedError) {
		s.Fatalf("expected a withdrawal of %s with mirror error %q, actual %+v", target, expectedError, result)
	}
	list, _ := os.ReadFile(filepath.Join(s.archiveDirectory, index.WithdrawnPath))
	isArchived := s.readExportedState().Roster.IsWithdrawn(result.Withdrawn[0])
	if expectedError == "" && (!isArchived || !strings.Contains(string(list), result.Withdrawn[0].String()+"\n")) {
		s.Fatalf("expected %s in the archive's state and list, actual %t and %q", result.Withdrawn[0], isArchived, list)
	}
}

func TestWithdrawalReportsADirectoryFromWhichTheUnchangedArchiveHasMoved(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"a": "x", "b": "y"})
	backupDirectory, copyDirectory := t.TempDir(), t.TempDir()
	s.stop()
	runScript(t, s.config.StateDirectory, "cp -a . "+backupDirectory)
	runScript(t, s.archiveDirectory, "cp -a . "+copyDirectory)
	s.archiveDirectory = copyDirectory
	s.startOrigin()
	s.publishDirectory(copyDirectory)
	if !s.publishDirectory(copyDirectory).Unchanged {
		t.Error("repeated publish: expected an unchanged archive, actual a new generation")
	}
	s.stop()
	runScript(t, s.config.StateDirectory, "rm -rf ./*; cp -a "+backupDirectory+"/. .")
	s.startOrigin()
	s.requireWithdrawal("a", "archive-directory")
	s.stop()
	s.config.ArchiveDirectory = copyDirectory
	s.startOrigin()
	s.requireWithdrawal("a", "")
}

func TestOriginKeepsTheDirectoryThatAnEarlierReleaseStoredInTheRoster(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"a": "x", "b": "y"})
	s.stop()
	signingKey, keyErr := index.LoadKey(filepath.Join(s.config.StateDirectory, SigningKeyFileName))
	testcheck.RequireNoError(t, keyErr)
	key, _ := hkdf.Key(sha256.New, signingKey.Seed(), nil, "pkgswarm archive path", sha256.Size)
	block, _ := aes.NewCipher(key)
	pathCipher, _ := cipher.NewGCMWithRandomNonce(block)
	state := s.readExportedState()
	roster := state.Roster.Clone()
	roster.EncryptedArchivePath = string(pathCipher.Seal(nil, nil, []byte(s.archiveDirectory), nil))
	roster.Sequence++
	state, err := s.swarm.SignState(signingKey, state.Certificate, roster, &state.Head.Head)
	testcheck.RequireNoError(t, err)
	runScript(t, s.config.StateDirectory, "rm "+publishLogFileName)
	statePath := filepath.Join(s.config.StateDirectory, stateFileName)
	testcheck.RequireNoError(t, os.WriteFile(statePath, state.Encode(), 0o600))
	for _, target := range []string{"a", "b"} {
		s.startOrigin()
		s.requireWithdrawal(target, "")
		s.stop()
	}
	if path := s.readExportedState().Roster.EncryptedArchivePath; path != "" {
		t.Errorf("expected a roster without a path, actual %q", path)
	}
}
