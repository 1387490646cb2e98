package origin

import (
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestRestartedOriginAdvancesTheHeadOnlyOfAnArchiveWithTheCurrentFiles(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		script     string
		isAdvanced bool
	}{
		"interrupted export": {"true", true},
		"missing package":    {"rm new.deb", false},
		"earlier content":    {"cp old.deb mutable", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, backupDirectory := startSwarm(t), t.TempDir()
			expected := s.publishFiles(map[string]string{"old.deb": "x", "mutable": "x"}).Generation
			runScript(t, s.archiveDirectory, "cp -a .pkgswarm "+backupDirectory)
			current := s.publishFiles(map[string]string{"old.deb": "x", "mutable": "y", "new.deb": "z"}).Generation
			if testCase.isAdvanced {
				expected = current
			}
			s.stop()
			runScript(t, s.archiveDirectory, "rm -r .pkgswarm; mv "+backupDirectory+"/.pkgswarm .; "+testCase.script)
			s.startOrigin()
			_, err := s.changeRoster(RosterChange{RolloutPercent: new(50)})
			testcheck.RequireNoError(t, err)
			if state := s.readExportedState(); state.Head.Generation != expected || state.Roster.RolloutPercent != 50 {
				t.Errorf("expected generation %d and rollout 50, actual %d and %d",
					expected, state.Head.Generation, state.Roster.RolloutPercent)
			}
		})
	}
}
