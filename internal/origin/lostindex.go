package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/storage/catalog"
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

// acceptLostIndex makes the recovered head the parent of the next generation, unless a replica may have its index.
// The paths that only that index lists would end.
func (p *publication) acceptLostIndex(ctx context.Context, recovery quorum.Recovery) error {
	head := recovery.State.Head.Head
	var snapshots []index.Blob
	for _, section := range head.Sections {
		if !p.store.IsComplete(section.Snapshot.SHA256) {
			snapshots = append(snapshots, section.Snapshot)
		}
	}
	// No replica can repair an index that is complete but unusable, and an origin commits each snapshot with its head.
	isUnlisted := func(snapshot index.Blob) bool { return !slices.Contains(recovery.Objects, snapshot) }
	if p.mayBeForged(head) &&
		(len(snapshots) == 0 || recovery.IsReplicated && slices.ContainsFunc(snapshots, isUnlisted)) {
		p.lostParent = &head
		return nil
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

// readLostParentRecords returns the entries at the archive's paths in those sections of p.lostParent that a node
// still has. They restrict the publish, because peers serve them.
func (p *publication) readLostParentRecords(
	ctx context.Context, recovery quorum.Recovery,
) (map[string]catalog.Record, error) {
	records := map[string]catalog.Record{}
	if p.lostParent == nil || p.mayBeForged(*p.lostParent) {
		return records, nil
	}
	sections := p.lostParent.Sections
	err := parallel.ForEachLimited(ctx, 0, sections, func(ctx context.Context, _ int, section index.Section) error {
		// A failure is the warning below.
		_ = p.restorer.RestoreIndexObject(ctx, recovery, index.LocateObject(section.Snapshot, section.Generation))
		return context.Cause(ctx)
	})
	if err != nil {
		return nil, err
	}
	for _, section := range sections {
		if !p.store.IsComplete(section.Snapshot.SHA256) {
			p.addWarning("no reachable node has section %q of generation %d, so its packages and dates were not "+
				"compared with the archive", section.Name, p.lostParent.Generation)
		} else if err := p.addSnapshotRecords(records, section); err != nil {
			return nil, fmt.Errorf("read section %q of generation %d: %w", section.Name, p.lostParent.Generation, err)
		}
	}
	return records, nil
}

// addSnapshotRecords adds the entries of section whose paths the archive has.
func (p *publication) addSnapshotRecords(records map[string]catalog.Record, section index.Section) error {
	snapshot, err := p.openBlob(section.Snapshot)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	comparePath := func(file archive.File, target string) int { return strings.Compare(file.Path, target) }
	for change, err := range index.ReadChanges(snapshot, section.Name) {
		if err != nil {
			return err
		}
		if _, isFound := slices.BinarySearchFunc(p.source.Files, change.Path, comparePath); isFound {
			records[change.Path] = catalog.Record{Entry: change.Entry}
		}
	}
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
