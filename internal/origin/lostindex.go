package origin

import (
	"context"
	"errors"
	"fmt"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/storage/store"
)

// errIndexLost reports a released head whose index no reachable node has, as after a restore of the origin together
// with the trackers. The catalog stays at its earlier generation, and a publish builds that head's child from there.
var errIndexLost = errors.New("no reachable node has it; the next publish continues without it")

// isIndexLost reports whether cause, the failure to load the index of the recovered head, is permanent.
func (o *origin) isIndexLost(ctx context.Context, recovery quorum.Recovery, cause error) bool {
	if errors.Is(cause, store.ErrMissing) && !recovery.IsReplicated || errors.Is(cause, quorum.ErrObjectLost) {
		return true
	}
	// A thief can commit an index that fails in any way, so only the failures of the trackers are temporary.
	isTemporary := ctx.Err() != nil || errors.Is(cause, quorum.ErrFetchFailed) || errors.Is(cause, quorum.ErrConflict)
	return cause != nil && !isTemporary && o.mayBeForged(recovery.State.Head.Head)
}

// acceptLostIndex makes head the parent of the next generation, unless a replica may have its index. The paths that
// only that index lists would end.
func (p *publication) acceptLostIndex(ctx context.Context, head index.Head) error {
	var snapshots []index.Blob
	for _, section := range head.Sections {
		if !p.store.IsComplete(section.Snapshot.SHA256) {
			snapshots = append(snapshots, section.Snapshot)
		}
	}
	isRecoverable, err := p.replicas.HasContents(ctx, snapshots)
	if err != nil {
		return fmt.Errorf("only a replica can have the index of generation %d: %w; start it, or run "+
			"'pkgswarm roster remove-replica'", head.Generation, err)
	}
	if isRecoverable && !p.mayBeForged(head) {
		return fmt.Errorf("a replica has the index of generation %d, but has not sent it; publish again",
			head.Generation)
	}
	p.lostParent = &head
	return nil
}

// selectParent returns the head that the next generation follows.
func (p *publication) selectParent() index.Head {
	if p.lostParent != nil {
		return *p.lostParent
	}
	head, _ := p.catalog.Head()
	return head
}
