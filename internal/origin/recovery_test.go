package origin

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/testcheck"
)

func TestOriginRecoversFromAnOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	for name, backupFiles := range map[string]string{"old": "./*", "empty": "swarm.toml signing.key"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSwarm(t)
			s.publishFiles(map[string]string{"kept": "w"})
			s.stop()
			restored := s.copyOrigin(backupFiles)
			s.startOrigin()
			s.publishFiles(map[string]string{"kept": "w", "mirrored": "x"})
			acknowledged := s.publishFiles(map[string]string{
				"kept": "w", "mirrored": "x", "archived": "y", "lost": "z",
			})
			runScript(t, s.mirrorDirectory,
				"cp -a "+s.archiveDirectory+"/. .; rm archived lost; rm -r "+s.archiveDirectory+"/*")
			s.stop()

			s.testOrigin = restored
			s.startOrigin()
			s.waitForStatus("only the files that no source has are lost", func(status Status) bool {
				return status.Generation == acknowledged.Generation &&
					slices.Equal(status.Paths, []string{"archived", "lost"})
			})
			if !s.isServing("kept", "w") || !s.isServing("mirrored", "x") {
				t.Error("expected the origin to serve the files that the mirror has")
			}
			next := s.publishFiles(map[string]string{"kept": "w", "archived": "y", "new": "v"})
			if next.Generation <= acknowledged.Generation || next.AddedPieceCount != 3 ||
				uint64(s.readExportedEntries()["new"].Key) < acknowledged.NextPieceNumber {
				t.Errorf("expected 3 new numbers after %+v, actual %+v", acknowledged, next)
			}
			s.waitForStatus("the publish has restored its files", func(status Status) bool {
				return slices.Equal(status.Paths, []string{"lost"})
			})
		})
	}
}

func TestCorruptContentIsRestoredFromTheArchive(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"a": "x"})
	runScript(t, s.config.StateDirectory,
		"printf damage 1<>$(find store -name "+s.readExportedEntries()["a"].SHA256.String()+")")
	if _, body := s.fetchPath("a"); len(body) > 0 {
		t.Errorf("expected no byte of the corrupt piece, actual %d bytes", len(body))
	}
	testcheck.WaitUntil(t, "the file is restored", func() bool { return s.isServing("a", "x") })
}

func TestFirstSwarmFileVerifiesAfterTwoRebuildsFromTheRootKey(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	revoked := s.testOrigin
	previous := s.publishFiles(map[string]string{"a": "x"})
	_, err := s.changeRoster(RosterChange{RolloutPercent: new(40)})
	testcheck.RequireNoError(t, err)
	for _, seed := range []string{"y", "z"} {
		s.testOrigin = s.copyOrigin(SwarmFileName)
		config := RotateConfig{StateDirectory: s.config.StateDirectory}
		config.OriginURL = "http://" + s.config.Listen
		config.RootKeyPath = filepath.Join(revoked.config.StateDirectory, SigningKeyFileName)
		_, err := RotateKey(t.Context(), config)
		requireErrorText(t, err, "root key")
		config.RootKeyPath = filepath.Join(revoked.config.StateDirectory, RootKeyFileName)
		_, err = RotateKey(t.Context(), config)
		testcheck.RequireNoError(t, err)
		s.startOrigin()
		next := s.publishFiles(map[string]string{"a": "x", "b": seed})
		roster := s.readExportedState().Roster
		if next.Generation <= previous.Generation || next.NextPieceNumber != previous.NextPieceNumber+3 ||
			roster.OriginURL != config.OriginURL || roster.RolloutPercent != 40 {
			t.Fatalf("expected the successor of %+v at %s, actual %+v with roster %+v",
				previous, config.OriginURL, next, roster.Roster)
		}
		previous = next
	}
	_, err = revoked.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory})
	requireErrorText(t, err, "revoked")
}

func TestReplacedTrackerVotes(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	expected := s.publishFiles(map[string]string{"a": "x"}).NextPieceNumber + 3
	s.stopTrackers[0]()
	key, keyPath := index.GenerateKey(), filepath.Join(t.TempDir(), "key")
	testcheck.RequireNoError(t, index.SaveKey(keyPath, key))
	replacement := index.Tracker{Address: allocateAddress(t), PublicKey: index.DerivePublicKey(key), Voting: true}
	_, err := s.changeRoster(RosterChange{
		RemoveTrackers: []string{s.swarm.Roster.Trackers[0].Address}, AddTrackers: []index.Tracker{replacement},
	})
	testcheck.RequireNoError(t, err)
	stateDirectory := s.startTracker(replacement.Address, keyPath)
	s.waitUntilVoting(stateDirectory)
	s.stopTrackers[1]()
	if result := s.publishFiles(map[string]string{"a": "y"}); result.NextPieceNumber != expected {
		t.Errorf("expected next piece number %d, actual %+v", expected, result)
	}
	list, err := control.Call[GenerationList](t.Context(), s.config.StateDirectory, GenerationsMethod,
		control.Empty{}, nil)
	if err != nil || len(list.Generations) != 2 || list.Generations[0].RetiredPieceCount != 3 ||
		len(list.Warnings) != 1 {
		t.Errorf("expected 2 generations and a warning about the stopped tracker, actual %+v with error %v", list, err)
	}
}

func TestRolloutAndWithdrawalNeedNoMajorityButPublishDoes(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"good": "x", "bad": "y"})
	s.stopTrackers[0]()
	s.stopTrackers[1]()
	result, err := s.changeRoster(RosterChange{RolloutPercent: new(0), Withdraw: []string{"bad"}})
	testcheck.RequireNoError(t, err)
	roster := s.readExportedState().Roster
	if roster.RolloutPercent != 0 || !roster.IsWithdrawn(sha256.Sum256(generateContent("y"))) ||
		len(result.Warnings) > 0 {
		t.Errorf("expected rollout 0 and one withdrawal, actual %+v with warnings %q", roster.Roster, result.Warnings)
	}
	_, err = s.requestPublish(PublishRequest{ArchiveDirectory: s.archiveDirectory})
	requireErrorText(t, err, "majority")
	if statusCode, _ := s.fetchPath("bad"); statusCode != http.StatusNotFound || !s.isServing("good", "x") {
		t.Errorf("expected status 404 for the withdrawn file only, actual %d", statusCode)
	}
}

func TestWithdrawnContentIsOmittedUnderEveryPath(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	expected := s.publishFiles(map[string]string{"good": "x", "bad": "y"}).Generation + 1
	_, err := s.changeRoster(RosterChange{Withdraw: []string{s.readExportedEntries()["bad"].SHA256.String()}})
	testcheck.RequireNoError(t, err)
	s.stop()
	s.startOrigin()
	for _, result := range []PublishResult{
		s.publishFiles(map[string]string{"good": "x", "bad": "y", "renamed": "y"}),
		s.publishDirectory(s.archiveDirectory),
	} {
		if result.Generation != expected || result.FileCount != 1 || len(result.Warnings) != 2 ||
			s.isServing("bad", "y") {
			t.Errorf("expected generation %d with 1 file and 2 warnings, actual %+v", expected, result)
		}
	}
}

func TestInvalidRosterChangesAreRefused(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	runScript(t, s.archiveDirectory, "touch zero-length")
	s.publishDirectory(s.archiveDirectory)
	trackers := s.swarm.Roster.Trackers
	initial, err := s.changeRoster(RosterChange{})
	testcheck.RequireNoError(t, err)
	for cause, change := range map[string]RosterChange{
		"101":         {RolloutPercent: new(101)},
		"ftp://a":     {AddMirrors: []string{"ftp://a"}},
		"no mirror":   {RemoveMirrors: []string{"http://127.0.0.1:1"}},
		"no tracker":  {RemoveTrackers: []string{"127.0.0.1:1"}},
		"vot":         {RemoveTrackers: []string{trackers[0].Address, trackers[1].Address}},
		"missing.deb": {Withdraw: []string{"missing.deb"}},
		"empty":       {Withdraw: []string{"zero-length"}},
		"index":       {Withdraw: []string{s.readExportedState().Head.Sections[0].Snapshot.SHA256.String()}},
	} {
		_, err := s.changeRoster(change)
		requireErrorText(t, err, cause)
	}
	if result, err := s.changeRoster(RosterChange{}); err != nil || result.Roster.Sequence != initial.Roster.Sequence {
		t.Errorf("expected the initial roster, actual %+v with error %v", result, err)
	}
}

func TestFileThatOnlyAPeerHasIsRestored(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	generation := s.publishFiles(map[string]string{"held": "x", "lost": "y"}).Generation
	config := peer.NewDefaultConfig()
	config.StateDirectory, config.SwarmPath = t.TempDir(), filepath.Join(s.config.StateDirectory, SwarmFileName)
	config.Listen, config.HTTPListen = allocateAddress(t), allocateAddress(t)
	startDaemon(t, func(ctx context.Context, logger *slog.Logger) error { return peer.Run(ctx, config, logger) })
	// The gateway and the status method answer as the origin's do.
	gateway := &testOrigin{TB: t, config: Config{StateDirectory: config.StateDirectory, Listen: config.HTTPListen}}
	gateway.waitForStatus("the peer has the index", func(status Status) bool { return status.Generation == generation })
	testcheck.WaitUntil(t, "the peer has the file", func() bool { return gateway.isServing("held", "x") })
	s.stop()
	runScript(t, s.archiveDirectory, "rm -r held lost "+index.MetadataDirectory)

	s.testOrigin = s.copyOrigin("swarm.toml signing.key")
	s.startOrigin()
	s.waitForStatus("only the other file is lost", func(status Status) bool {
		return slices.Equal(status.Paths, []string{"lost"})
	})
	if !s.isServing("held", "x") {
		t.Error("expected the origin to serve the peer's file")
	}
}
