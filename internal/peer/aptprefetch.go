package peer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/prefetch"
)

// prefetchListsName is a temporary directory in the state directory.
const prefetchListsName = "prefetch-lists"

// planUpgrades asks the apt that owns the dpkg status file. If that apt does
// not use the archive, the plan comes from the indexes that clients requested.
func (p *peer) planUpgrades(ctx context.Context) (prefetch.Plan, error) {
	plan, err := p.queryApt(ctx)
	if !errors.Is(err, prefetch.ErrNoAptSource) {
		return plan, err
	}
	if system, isFound := aptconfig.FindSystem(p.config.DpkgStatusPath); isFound && system.HasUnreadableSources() {
		// Only apt's request for an index shows the scheme of such a source. The first one starts another pass.
		isSchemeKnown := slices.ContainsFunc(p.usedIndexes.ListPaths(), prefetch.IsPackagesPath) &&
			!system.HasChangedSourcesSinceUpdate()
		plan.RequiresTLS = plan.RequiresTLS || p.local.State().HasTLSSource
		if !isSchemeKnown && !plan.RequiresTLS {
			return plan, nil
		}
	}
	suites, err := p.selectPrefetchSuites(p.catalog.Reader)
	if err == nil {
		plan.Paths, err = prefetch.ListUpgrades(ctx, p.config.DpkgStatusPath, suites, p.fetcher.ReadEntry)
	}
	return plan, err
}

// followsHostApt reports whether the prefetch is for the apt of the peer's own host, as it is by default.
// That apt may not use the peer. Whoever names another root has chosen it for the peer.
func (p *peer) followsHostApt() bool {
	system, isFound := aptconfig.FindSystem(p.config.DpkgStatusPath)
	return isFound && system.Root == "/"
}

func (p *peer) queryApt(ctx context.Context) (prefetch.Plan, error) {
	system, isFound := aptconfig.FindSystem(p.config.DpkgStatusPath)
	if !isFound {
		return prefetch.Plan{}, prefetch.ErrNoAptSource
	}
	listsDirectory, err := filepath.Abs(p.formatStatePath(prefetchListsName))
	if err != nil {
		return prefetch.Plan{}, err
	}
	roster := p.states.Roster()
	return prefetch.AptQuery{
		System:         system,
		ArchiveURLs:    append([]string{roster.OriginURL}, roster.Mirrors...),
		Swarm:          aptprotocol.Overrides{SwarmName: p.swarm.Name, RootKey: p.swarm.RootKey},
		GatewayURL:     "http://" + p.gatewayAddress,
		RequiresUse:    p.followsHostApt(),
		ListsDirectory: listsDirectory,
		CopyFile:       p.copyIndex,
	}.Run(ctx)
}

// copyIndex implements [prefetch.AptQuery.CopyFile]. Later switches fetch the index in advance.
func (p *peer) copyIndex(ctx context.Context, archivePath, outputPath string) error {
	if err := p.switcher.LoadSection(ctx, debian.InferSection(archivePath)); err != nil {
		return err
	}
	resolved, err := p.resolver.LookupPath(archivePath)
	if errors.Is(err, gateway.ErrNotFound) {
		return fs.ErrNotExist
	} else if err != nil {
		return err
	}
	p.usedIndexes.AddRequest(archivePath)
	return p.fetcher.ReadEntry(ctx, resolved.Entry, func(content io.Reader) error {
		file, err := os.Create(outputPath)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Close())
	})
}
