package origin

import (
	"context"
	"fmt"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archivedir"
	"pkgswarm/internal/origin/mirrormetadata"
)

// archiveSigner is the origin as a [mirrormetadata.Signer].
type archiveSigner struct{ origin *origin }

func (s archiveSigner) State() *index.SignedState { return s.origin.states.State() }

func (s archiveSigner) SignHead(state *index.SignedState, head index.Head) (*index.SignedState, error) {
	return s.origin.swarm.SignState(s.origin.key, state.Certificate, state.Roster.Roster, &head)
}

func (s archiveSigner) MergeArchivedState(archived *index.SignedState) {
	s.origin.mergeArchivedState(archived)
}

func (o *origin) newArchiveDirectory() *archivedir.Directory {
	return &archivedir.Directory{
		ConfiguredPath: o.ArchiveDirectory, Log: o.log, CheckSigningKey: o.checkSigningKey, Logger: o.Logger,
		Writer: &mirrormetadata.Writer{
			Swarm: o.swarm, Signer: archiveSigner{o}, Catalog: o.catalog, Store: o.store,
			ListIndexObjects: func(ctx context.Context) []index.Blob {
				_, kept := o.collector.ListIndexObjects(ctx)
				return kept
			},
		},
	}
}

// mergeArchivedState does nothing if archived is nil.
func (o *origin) mergeArchivedState(archived *index.SignedState) {
	if archived == nil {
		return
	}
	if err := o.inheritArchivedWithdrawals(archived); err != nil {
		o.Logger.Error("withdrawals of the archive were not merged", "error", err)
	}
	if err := o.adoptState(archived); err != nil {
		o.Logger.Debug("state of the archive was not merged", "error", err)
	}
}

// deliverRoster writes a changed roster to the archive directory, and adds to result what mirrors miss.
func (o *origin) deliverRoster(ctx context.Context, result *RosterResult) {
	if err := o.archive.Refresh(ctx); err != nil {
		result.Warnings = append(result.Warnings,
			fmt.Sprintf("mirrors get the roster only when the origin can update the archive: %v", err))
	}
	if len(result.Withdrawn) == 0 || len(o.states.Roster().Mirrors) == 0 {
		return
	}
	if err := o.archive.CheckHead(ctx); err != nil {
		result.MirrorError = fmt.Sprintf("the withdrawal is in effect, but mirrors may not get it: %v; "+
			"mount or publish the directory that they copy, or name it in the origin's setting archive-directory, "+
			"and withdraw again", err)
	}
}
