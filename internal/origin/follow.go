package origin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/upstream"
)

// UpstreamDirectoryName is the directory in which an origin with [Config.Upstream] keeps its copy of the archive.
const UpstreamDirectoryName = "upstream"

// upstreamURLPath, below the state directory, records the upstream that the roster got as a mirror.
const upstreamURLPath = UpstreamDirectoryName + "/url"

// InitFollower is [Init] for an origin that follows the archive at upstreamURL, which becomes the only mirror.
func InitFollower(config InitConfig, upstreamURL string) (*index.Swarm, error) {
	recordPath := filepath.Join(config.StateDirectory, upstreamURLPath)
	if err := durable.MkdirAll(filepath.Dir(recordPath), 0o755); err != nil {
		return nil, err
	}
	if err := durable.WriteFile(recordPath, []byte(upstreamURL), 0o644); err != nil {
		return nil, err
	}
	config.Mirrors = []string{upstreamURL}
	return Init(config)
}

// CheckFollowerDirectory refuses the state directory of an origin without an upstream, because the first publish
// would replace that swarm's archive.
func CheckFollowerDirectory(stateDirectory string) error {
	copyDirectory := filepath.Join(stateDirectory, UpstreamDirectoryName)
	_, swarmErr := os.Stat(filepath.Join(stateDirectory, SwarmFileName))
	if _, err := os.Stat(copyDirectory); swarmErr == nil && errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("it holds a swarm that follows no upstream; to replace that swarm's archive with the "+
			"upstream's, as after a restore, create the directory %s", copyDirectory)
	}
	return nil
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
	config.Directory, config.Logger, config.Publish = directory, o.Logger, o.publishUpstream
	if o.follower, err = upstream.Open(config); err != nil {
		return fmt.Errorf("open the copy of the upstream: %w", err)
	}
	o.ArchiveDirectory = o.follower.ArchiveDirectory()
	return nil
}

func (o *origin) runFollower(ctx context.Context) {
	if o.follower != nil {
		o.follower.Run(ctx)
	}
}

// handlePublish implements [PublishMethod]. Another archive would replace that of a follower, unnoticed by it.
func (o *origin) handlePublish(
	ctx context.Context, request PublishRequest, reportProgress control.ProgressFunc,
) (PublishResult, error) {
	if o.follower != nil {
		return PublishResult{}, fmt.Errorf("serve publishes only its upstream %s, and does so by itself; "+
			"to publish a directory, run 'pkgswarm origin' instead", o.Upstream.URL)
	}
	return o.publishArchive(ctx, request, reportProgress)
}

func (o *origin) publishUpstream(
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
	if mirrorURLs := o.states.Roster().Mirrors; !slices.Contains(mirrorURLs, o.Upstream.URL) {
		change := RosterChange{AddMirrors: []string{o.Upstream.URL}}
		if slices.Contains(mirrorURLs, string(previousURL)) {
			change.RemoveMirrors = []string{string(previousURL)}
		}
		if _, err := o.changeRoster(ctx, change, nil); err != nil {
			return err
		}
	}
	return durable.WriteFile(recordPath, []byte(o.Upstream.URL), 0o644)
}
