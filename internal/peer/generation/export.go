package generation

import (
	"context"
	"errors"
	"fmt"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/export"
	"pkgswarm/internal/storage/catalog"
)

var errExportAhead = errors.New("the export never returns to an earlier generation")

// readExportedState returns nil unless the export directory shows a generation of this swarm.
func (s *Switcher) readExportedState() *index.SignedState {
	if s.config.Exporter == nil {
		return nil
	}
	encoded, err := s.config.Exporter.ReadState()
	if err != nil {
		return nil
	}
	state, _ := s.config.Swarm.VerifyState(encoded)
	return state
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
		return err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return s.exportGeneration(ctx, s.config.Catalog.Reader, nil, true)
}

// removeWithdrawnFromOtherExport applies the withdrawals to an export that the catalog does not describe.
func (s *Switcher) removeWithdrawnFromOtherExport(ctx context.Context) {
	withdrawn := s.config.States.Roster().Withdrawn
	if s.config.Exporter == nil || len(withdrawn) == 0 || s.isCurrentGenerationExported() {
		return
	}
	if err := s.config.Exporter.RemoveContents(ctx, withdrawn); err != nil && ctx.Err() == nil {
		s.config.Logger.Error("cannot delete withdrawn files from the export", "error", err)
	}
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
	exported := s.readExportedState()
	if exported.Version().Generation > head.Generation {
		return fmt.Errorf("%w: it shows generation %d and the peer %d; run 'pkgswarm unhold' if the peer is on hold",
			errExportAhead, exported.Head.Generation, head.Generation)
	}
	newest := s.config.States.State()
	for _, candidate := range []*index.SignedState{newest, switchState, exported} {
		if !hasHead(candidate, head) {
			continue
		}
		state := *candidate
		if newest.Version().CertificateSerial == state.Certificate.Serial {
			state.Roster = newest.Roster
		}
		return s.config.Exporter.ExportGeneration(ctx, export.Generation{
			Catalog: generation, State: &state, AllowsMissingFiles: allowsMissingFiles,
			Objects: content.ListKnownObjects(ctx, s.config.Store, head),
		})
	}
	return fmt.Errorf("the signed head of generation %d is no longer known; the export starts with the next generation",
		head.Generation)
}
