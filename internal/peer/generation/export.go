package generation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/export"
	"pkgswarm/internal/storage/catalog"
)

// exportCheckInterval is the time between two checks that the export directory still exists.
const exportCheckInterval = 5 * time.Second

// rosterStateSuffix follows Config.ExportStatePath in the path of the copy of the last exported state without a head.
const rosterStateSuffix = ".roster"

var (
	errExportAhead      = errors.New("the export never returns to an earlier generation")
	errStoreNotRestored = errors.New("cannot link the exported files into the store")
)

// readExportedState returns nil unless the export directory shows a generation of this swarm.
func (s *Switcher) readExportedState() *index.SignedState {
	if s.config.Exporter == nil {
		return nil
	}
	return s.config.Exporter.ReadHeadState(s.config.Swarm)
}

// readExportedGeneration returns the generation of this swarm that the export directory shows, or zero.
// The marker distinguishes a tree with a damaged state from a tree of another swarm.
func (s *Switcher) readExportedGeneration() uint64 {
	if state := s.readExportedState(); state != nil || s.config.Exporter == nil {
		return state.Version().Generation
	}
	return s.config.Exporter.ReadMarkedGeneration(s.config.Swarm, s.config.States.State())
}

// isExportAhead reports whether the export shows a later generation than the catalog, as after a restore of that.
func (s *Switcher) isExportAhead() bool {
	return s.readExportedGeneration() > s.config.Catalog.Generation()
}

// adoptExportedFiles keeps the retired files of an export that is ahead of the catalog. It stages the entries of the
// signed retired lists, and stores the exported files that those omit for a whole retention.
func (s *Switcher) adoptExportedFiles(ctx context.Context, incoming *catalog.Incoming) error {
	// An entry would shorten the retention of an apt index in a rebuilt catalog.
	includesIndexes := s.config.Catalog.Generation() > 0
	openObject := func(ctx context.Context, object index.Location) (io.ReadCloser, error) {
		s.restoreObject(ctx, object.Blob)
		return content.NewStoredObjectOpener(s.config.Store)(ctx, object)
	}
	if err := incoming.AddRetiredEntries(ctx, openObject, func(entry index.Entry) bool {
		return !debian.IsIndexPath(entry.Path) || includesIndexes && debian.IsImmutablePath(entry.Path)
	}); err != nil {
		return err
	}
	incoming.RestartHistory()
	s.config.ApplyWithdrawals()
	if err := s.config.Exporter.RestoreStore(ctx, incoming.Reader); err != nil {
		return err
	}
	return s.config.Exporter.RestoreUnlistedFiles(ctx, incoming.Reader)
}

// readSavedExportState returns the state that saveExportState wrote to path, or nil if that is missing or invalid.
func (s *Switcher) readSavedExportState(path string) *index.SignedState {
	encoded, _ := os.ReadFile(path)
	state, _ := s.config.Swarm.VerifyState(encoded)
	return state
}

// saveExportState keeps state outside the exported tree. After a later publish, no other node has its signed head.
func (s *Switcher) saveExportState(path string, state *index.SignedState) {
	encoded := state.Encode()
	if saved, _ := os.ReadFile(path); bytes.Equal(saved, encoded) {
		return
	}
	if err := durable.WriteFile(path, encoded, 0o644); err != nil {
		s.config.Logger.Warn("cannot save the signed state of the export", "error", err)
	}
}

func hasHead(state *index.SignedState, head index.Head) bool {
	return state != nil && state.Head != nil && state.Head.Hash() == head.Hash()
}

func (s *Switcher) isCurrentGenerationExported() bool {
	head, _ := s.config.Catalog.Head()
	return hasHead(s.readExportedState(), head)
}

// exportStoredFiles updates the export of the current generation, even if files are missing.
func (s *Switcher) exportStoredFiles(ctx context.Context) error {
	// The update would delete the exported copies of the files that the store has lost.
	if err := s.config.Exporter.RestoreStore(ctx, s.config.Catalog.Reader); err != nil {
		return fmt.Errorf("%w: %w", errStoreNotRestored, err)
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.exportGeneration(ctx, s.config.Catalog.Reader, nil, true)
}

// VerifyExport returns the number of stored files that are missing or wrong in the export, and starts their repair.
// The files that an incomplete export lacks are in pendingCount instead, because a refresh may not have added them yet.
func (s *Switcher) VerifyExport(ctx context.Context) (damagedCount, pendingCount int, err error) {
	if heldHead := s.config.Local.State().HeldHead; heldHead != nil &&
		heldHead.Generation <= s.config.Catalog.Generation() && s.isExportAhead() {
		return 0, 0, s.verifyExportAheadOfHold(ctx)
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.detectDeletedExport()
	if s.config.Exporter == nil || s.replica.complete.Load() == nil && !s.isCurrentGenerationExported() {
		if exportedGeneration := s.readExportedGeneration(); exportedGeneration > 0 {
			return 0, 0, fmt.Errorf("cannot verify the export of generation %d, whose index or signed state "+
				"the peer lacks; run 'pkgswarm unhold' if the peer is on hold", exportedGeneration)
		}
		return 0, 0, nil
	}
	damagedCount = 1 // The state file is damaged, unless it names the current generation.
	if s.isCurrentGenerationExported() {
		damagedCount, pendingCount, err = s.config.Exporter.Verify(ctx, s.config.Catalog.Reader, s.config.Selection)
	}
	// An export becomes complete only under commitMutex, so it was complete during the whole verification.
	if _, incompleteErr := s.CheckReplica(); incompleteErr == nil {
		damagedCount, pendingCount = damagedCount+pendingCount, 0
	}
	if damagedCount+pendingCount > 0 || err != nil {
		s.replica.lossCount.Add(1)
	}
	s.RequestRefresh() // The refresh also restores index objects, and deletes foreign files.
	return damagedCount, pendingCount, err
}

// verifyExportAheadOfHold removes the corrupt files of an export that shows a later generation than the held one.
// It always returns an error, because the peer can neither find nor add that export's missing files.
func (s *Switcher) verifyExportAheadOfHold(ctx context.Context) error {
	exportedGeneration := s.readExportedGeneration()
	var generation *catalog.Reader
	outcome := "cannot check the packages without its index"
	if incoming := s.stageExportedGeneration(ctx, exportedGeneration); incoming != nil {
		defer incoming.Abort() // Until then, the catalog's write lock excludes a switch.
		generation, outcome = &incoming.Reader, "cannot restore any"
	}
	removedCount, err := s.config.Exporter.RemoveCorruptFiles(ctx, s.config.Swarm, generation)
	if err != nil {
		return fmt.Errorf("remove the corrupt files of the export: %w", err)
	}
	return fmt.Errorf("the export shows generation %d, which is later than the held one: removed %d corrupt files, "+
		"and %s; run 'pkgswarm unhold'", exportedGeneration, removedCount, outcome)
}

// stageExportedGeneration returns nil if the signed head or the index of exportedGeneration is unavailable.
func (s *Switcher) stageExportedGeneration(ctx context.Context, exportedGeneration uint64) *catalog.Incoming {
	state := cmp.Or(s.readExportedState(), s.config.States.State())
	if state.Version().Generation != exportedGeneration {
		return nil
	}
	incoming, err := s.config.Catalog.CatchUp(ctx, state.Head.Head, s.usesSection, s.config.Exporter.OpenObject)
	if err != nil {
		return nil
	}
	if incoming.AddRetiredEntries(ctx, s.config.Exporter.OpenObject, func(entry index.Entry) bool {
		return debian.IsImmutablePath(entry.Path)
	}) != nil {
		incoming.Abort()
		return nil
	}
	return incoming
}

// restoreObject links an index object that the store lacks from the export, which may be ahead of the catalog.
func (s *Switcher) restoreObject(ctx context.Context, object index.Blob) {
	if s.config.Exporter != nil && s.config.Exporter.IsPresent() {
		_ = s.config.Exporter.RestoreObject(ctx, object) // After an error the object is downloaded.
	}
}

// RepairExport returns once the export of the current generation, if there is one, has every stored file.
func (s *Switcher) RepairExport(ctx context.Context) error {
	if !s.isCurrentGenerationExported() {
		return nil
	}
	return s.exportStoredFiles(ctx)
}

// detectDeletedExport starts a refresh if an export that counts as complete has disappeared.
func (s *Switcher) detectDeletedExport() {
	complete := s.replica.complete.Load()
	if complete != nil && s.config.Exporter != nil && s.config.Exporter.IsDeleted() &&
		s.replica.complete.CompareAndSwap(complete, nil) {
		s.changes.NotifyAll()
	}
}

// readUnrefreshedRoster identifies the withdrawals that no refresh applies to the export. It returns zero
// if there are none.
func (s *Switcher) readUnrefreshedRoster() replicaTarget {
	target := s.readReplicaInput(s.config.Catalog.Reader).replicaTarget
	if target.withdrawnCount == 0 {
		return replicaTarget{}
	}
	last := s.replica.lastFailure.Load()
	hasFailed := last != nil && (errors.Is(last.err, errStoreNotRestored) || !s.isCurrentGenerationExported())
	if s.readRefreshTarget() != (replicaTarget{}) && !hasFailed && !s.config.Catalog.IsCorrupt() {
		return replicaTarget{}
	}
	return target
}

// removeWithdrawnFromOtherExport applies the withdrawals to an export that the catalog does not describe.
func (s *Switcher) removeWithdrawnFromOtherExport(ctx context.Context, _ replicaTarget) {
	s.removeWithdrawn(ctx, s.config.Exporter.RemoveContents)
}

// removeWithdrawn calls removeContents until it succeeds.
func (s *Switcher) removeWithdrawn(ctx context.Context, removeContents func(context.Context, []index.Hash) error) {
	for failureCount := 1; ; failureCount++ {
		err := removeContents(ctx, s.config.States.Roster().Withdrawn)
		if err == nil || ctx.Err() != nil {
			return
		}
		s.config.Logger.Error("cannot delete withdrawn files from the export", "error", err)
		notify.WaitForDelay(ctx, s.computeRetryDelay(failureCount))
	}
}

// readWithdrawalVersion identifies the withdrawals. It returns zero if there are none.
func (s *Switcher) readWithdrawalVersion() replicaTarget {
	target := s.readReplicaInput(s.config.Catalog.Reader).replicaTarget
	if target.withdrawnCount == 0 {
		return replicaTarget{}
	}
	target.version.Generation, target.sectionCount = 0, 0
	return target
}

// removeWithdrawnFromPreserved applies the withdrawals to the files that the exporter has preserved.
func (s *Switcher) removeWithdrawnFromPreserved(ctx context.Context, _ replicaTarget) {
	s.config.ApplyWithdrawals() // The exporter preserves no content that the store refuses.
	s.removeWithdrawn(ctx, s.config.Exporter.RemovePreservedContents)
}

// selectRosterState returns newest without its head if a later key than that of headState has changed the withdrawals,
// and otherwise nil. A state has one key, so the export can show peers either the head or these withdrawals.
func (s *Switcher) selectRosterState(headState, newest *index.SignedState) *index.SignedState {
	if newest.Version().CertificateSerial <= headState.Certificate.Serial {
		return nil
	}
	encoded, _ := s.config.Exporter.ReadState()
	shown, _ := s.config.Swarm.VerifyState(encoded)
	saved := s.readSavedExportState(s.config.ExportStatePath + rosterStateSuffix)
	// A peer that has seen the later certificate ignores headState, and so would miss an undo.
	if max(shown.Version().CertificateSerial, saved.Version().CertificateSerial) <= headState.Certificate.Serial &&
		slices.Equal(newest.Roster.Withdrawn, headState.Roster.Withdrawn) {
		return nil
	}
	return &index.SignedState{Certificate: newest.Certificate, Roster: newest.Roster}
}

// exportGeneration updates the export directory, if there is one. switchState may
// be nil, or the state that signed generation. The caller holds commitMutex.
func (s *Switcher) exportGeneration(
	ctx context.Context, generation catalog.Reader, switchState *index.SignedState, allowsMissingFiles bool,
) error {
	if s.config.Exporter == nil {
		return nil
	}
	head, _ := generation.Head()
	if exportedGeneration := s.readExportedGeneration(); exportedGeneration > head.Generation {
		return fmt.Errorf("%w: it shows generation %d and the peer %d; run 'pkgswarm unhold' if the peer is on hold",
			errExportAhead, exportedGeneration, head.Generation)
	}
	newest, exported := s.config.States.State(), s.readExportedState()
	// Damage can make a tree of 0.2 look like another swarm's. No tree of this swarm is ahead of its newest head.
	if marked := s.config.Exporter.ReadUnidentifiedGeneration(); marked > head.Generation &&
		(!s.config.IsStateCurrent() || !hasHead(newest, head)) {
		return fmt.Errorf("%w: it shows generation %d of an unknown swarm, and %d is not confirmed as the newest",
			errExportAhead, marked, head.Generation)
	}
	saved := s.readSavedExportState(s.config.ExportStatePath)
	for _, candidate := range []*index.SignedState{newest, switchState, exported, saved} {
		if !hasHead(candidate, head) {
			continue
		}
		state := *candidate
		if newest.Version().CertificateSerial == state.Certificate.Serial {
			state.Roster = newest.Roster
		}
		rosterState := s.selectRosterState(&state, newest)
		err := s.config.Exporter.ExportGeneration(ctx, export.Generation{
			Catalog: generation, SwarmID: s.config.Swarm.ID(), State: &state, AllowsMissingFiles: allowsMissingFiles,
			Objects: content.ListKnownObjects(ctx, s.config.Store, head), IsExported: hasHead(exported, head),
			RosterState: rosterState, Selection: s.config.Selection,
		})
		if err == nil || errors.Is(err, export.ErrCleanup) {
			s.saveExportState(s.config.ExportStatePath, &state)
			if rosterState != nil {
				s.saveExportState(s.config.ExportStatePath+rosterStateSuffix, rosterState)
			}
		}
		return err
	}
	return fmt.Errorf("the signed head of generation %d is no longer known; the export starts with the next generation",
		head.Generation)
}
