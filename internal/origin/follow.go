package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/upstream"
)

// UpstreamDirectoryName is the directory in which an origin with [Config.Upstream] keeps its copy of the archive.
const UpstreamDirectoryName = "upstream"

// upstreamURLPath, below the state directory, records the upstream that the roster got as a mirror.
const upstreamURLPath = UpstreamDirectoryName + "/url"

// replacementMarkerPath, below the state directory, exists once the swarm has published another archive than the
// upstream's.
const replacementMarkerPath = UpstreamDirectoryName + "/replaced"

// InitFollower is [Init] for an origin that follows the archive at upstreamURL, which becomes the only mirror.
func InitFollower(config InitConfig, upstreamURL string) (*index.Swarm, error) {
	if err := checkNoSwarm(config.StateDirectory); err != nil {
		return nil, err
	}
	recordPath := filepath.Join(config.StateDirectory, upstreamURLPath)
	if err := durable.MkdirAll(filepath.Dir(recordPath), 0o755); err != nil {
		return nil, err
	}
	if err := durable.WriteFile(recordPath, []byte(upstreamURL), 0o644); err != nil {
		return nil, err
	}
	config.Mirrors = []string{upstreamURL}
	swarm, err := Init(config)
	if err != nil && checkNoSwarm(config.StateDirectory) == nil {
		// A swarm that Init creates here later follows no upstream.
		_, _ = os.Remove(recordPath), os.Remove(filepath.Dir(recordPath))
	}
	return swarm, err
}

// CheckFollowerDirectory refuses the state directory of an origin without an upstream, because the first publish
// would replace that swarm's archive.
func CheckFollowerDirectory(stateDirectory string) error {
	hasFile := func(elements ...string) bool {
		_, err := os.Stat(filepath.Join(stateDirectory, filepath.Join(elements...)))
		return !errors.Is(err, os.ErrNotExist)
	}
	upstreamFiles, _ := os.ReadDir(filepath.Join(stateDirectory, UpstreamDirectoryName)) // The start reports an error.
	var remedy string
	switch {
	case !hasFile(SwarmFileName):
		return nil
	case !hasFile(UpstreamDirectoryName):
		remedy = "as after a restore, create the directory " + filepath.Join(stateDirectory, UpstreamDirectoryName)
	case hasFile(replacementMarkerPath):
		remedy = "delete " + filepath.Join(stateDirectory, replacementMarkerPath)
	case hasFile(upstreamURLPath) && hasFile(catalogFileName) && len(upstreamFiles) == 1:
		// A failed first start has left the record, and only an origin without an upstream has run since.
		remedy = "delete " + filepath.Join(stateDirectory, upstreamURLPath)
	default:
		return nil
	}
	return fmt.Errorf("it holds a swarm that follows no upstream; to replace that swarm's archive with the "+
		"upstream's, %s", remedy)
}

// ReadStoredRoster returns the roster of the state in stateDirectory, or else that of the swarm file.
func ReadStoredRoster(stateDirectory string, swarm *index.Swarm) index.Roster {
	encoded, _ := os.ReadFile(filepath.Join(stateDirectory, stateFileName))
	if state, err := swarm.VerifyState(encoded); err == nil {
		return state.Roster.Roster
	}
	return swarm.Roster
}

// openFollower leaves o.follower nil if the origin has no upstream.
func (o *origin) openFollower() error {
	if o.Upstream == nil {
		return nil
	}
	config := *o.Upstream
	directory, err := filepath.Abs(o.joinPath(UpstreamDirectoryName))
	if err != nil {
		return err
	}
	config.Directory, config.Logger, config.Origin = directory, o.Logger, followerOrigin{o}
	if o.follower, err = upstream.Open(config); err != nil {
		return fmt.Errorf("open the copy of the upstream: %w", err)
	}
	o.ArchiveDirectory = o.follower.ArchiveDirectory()
	return nil
}

func (o *origin) runFollower(ctx context.Context) {
	if o.follower == nil {
		return
	}
	// Machines can join during the first download. Each publish repeats the call.
	if err := o.updateUpstreamMirror(ctx); err != nil && ctx.Err() == nil {
		o.Logger.Warn("the upstream is not yet a mirror", "error", err)
	}
	o.follower.Run(ctx)
}

// handlePublish implements [PublishMethod]. Another archive would replace that of a follower, unnoticed by it.
func (o *origin) handlePublish(
	ctx context.Context, request PublishRequest, reportProgress control.ProgressFunc,
) (PublishResult, error) {
	if o.follower != nil && request.DryRun && request.ArchiveDirectory == o.ArchiveDirectory {
		request.IsPartial, request.AllowExpired = true, o.Upstream.Suites
	} else if o.follower != nil {
		return PublishResult{}, fmt.Errorf("serve publishes only its upstream %s, and does so by itself; "+
			"to publish a directory, run 'pkgswarm origin' instead; --dry-run accepts %s",
			o.Upstream.URL, o.ArchiveDirectory)
	}
	if _, err := os.Stat(o.joinPath(UpstreamDirectoryName)); err == nil && !request.DryRun {
		if err := durable.WriteFile(o.joinPath(replacementMarkerPath), nil, 0o644); err != nil {
			return PublishResult{}, err
		}
	}
	return o.publishArchive(ctx, request, reportProgress)
}

// followerOrigin implements [upstream.Origin].
type followerOrigin struct{ *origin }

func (o followerOrigin) Synchronize(ctx context.Context) error {
	p := &publication{
		origin: o.origin, request: PublishRequest{ArchiveDirectory: o.ArchiveDirectory},
		reportProgress: func(control.Progress) {},
	}
	return o.withPublishLock(ctx, func() error {
		if err := p.catchUp(ctx); err != nil {
			return err
		}
		recovery, err := o.synchronizeCatalog(ctx)
		if errors.Is(err, errIndexLost) {
			return p.acceptLostIndex(ctx, recovery)
		}
		return err
	})
}

func (o followerOrigin) GetIndexLossTime() *time.Time { return o.statistics.indexLossTime.Load() }

func (o followerOrigin) LookupFile(filePath string) (index.Hash, bool) {
	if o.startsEpoch() {
		if isTrusted, _ := o.isCatalogEpochTrusted(o.states.State().Certificate.Epoch); !isTrusted {
			return index.Hash{}, false
		}
	}
	if record, isFound, _ := o.catalog.Lookup(filePath); isFound && !record.Retired {
		return record.SHA256, true
	}
	return index.Hash{}, false
}

func (o followerOrigin) OpenContent(contentHash index.Hash) (io.ReadCloser, error) {
	return o.store.OpenContent(contentHash)
}

func (o followerOrigin) RequestRestore(contentHash index.Hash) bool {
	return o.restorer.ReportMissing(contentHash)
}

func (o followerOrigin) IsWithdrawn(contentHash index.Hash) bool {
	return o.store.IsWithdrawn(contentHash)
}

func (o followerOrigin) Publish(
	ctx context.Context, archiveDirectory string, retainedSuites, olderSuites []string,
) error {
	if err := o.updateUpstreamMirror(ctx); err != nil {
		return fmt.Errorf("add the upstream to the mirrors: %w", err)
	}
	// The follower verifies each signature on arrival. With a keyring here, one suite that has the signature of a
	// replaced key would block the others.
	_, err := o.publishArchive(ctx, PublishRequest{
		ArchiveDirectory: archiveDirectory, AllowExpired: retainedSuites, AllowOlderDate: olderSuites, IsPartial: true,
	}, func(control.Progress) {})
	return err
}

// updateUpstreamMirror replaces the previous upstream among the roster's mirrors. It acts once for each new URL, so
// that the operator can remove the mirror.
func (o *origin) updateUpstreamMirror(ctx context.Context) error {
	recordPath := o.joinPath(upstreamURLPath)
	previousURL, err := os.ReadFile(recordPath)
	if string(previousURL) == o.Upstream.URL || err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if roster := o.states.Roster(); !slices.Contains(roster.Mirrors, o.Upstream.URL) {
		change := RosterChange{AddMirrors: []string{o.Upstream.URL}}
		if slices.Contains(roster.Mirrors, string(previousURL)) {
			change.RemoveMirrors = []string{string(previousURL)}
			change.MirrorRates = map[string]int64{o.Upstream.URL: roster.MirrorRates[string(previousURL)]}
		}
		if _, err := o.changeRoster(ctx, change, nil); err != nil {
			return err
		}
	}
	return durable.WriteFile(recordPath, []byte(o.Upstream.URL), 0o644)
}
