package peer

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/transfer/demand"
)

// Methods of the control socket, besides [control.StatusMethod].
const (
	GetMethod    = "get"
	ListMethod   = "list"
	HoldMethod   = "hold"
	VerifyMethod = "verify"
	CleanMethod  = "clean"
	ImportMethod = "import"
	// TakeSavingsMethod returns the usagemeter.Totals since its previous result.
	TakeSavingsMethod = "take-savings"
)

const progressInterval = 200 * time.Millisecond

// GetRequest lists archive paths to store.
type GetRequest struct {
	Paths []string `json:"paths"`
}

// FileTotals counts files and their bytes.
type FileTotals struct {
	FileCount int   `json:"file_count"`
	TotalSize int64 `json:"total_size"`
}

// HoldRequest puts the peer on hold or releases it.
type HoldRequest struct {
	OnHold bool `json:"on_hold"`
}

// HoldResponse names the current generation.
type HoldResponse struct {
	Generation uint64 `json:"generation"`
}

// CleanRequest selects the files to delete.
type CleanRequest struct {
	// IncludesEarlierLists adds the files of every served generation but the last.
	IncludesEarlierLists bool `json:"includes_earlier_lists"`
}

func (p *peer) newControlServer() *control.Server {
	server := control.NewServer()
	control.Handle(server, control.StatusMethod, p.handleStatus)
	control.Handle(server, GetMethod, p.handleGet)
	control.HandleStream(server, ListMethod, p.handleList)
	control.Handle(server, HoldMethod, p.handleHold)
	control.Handle(server, VerifyMethod, p.handleVerify)
	control.Handle(server, CleanMethod, p.handleClean)
	control.Handle(server, ImportMethod, p.handleImport)
	control.Handle(server, TakeSavingsMethod, p.handleTakeSavings)
	return server
}

func (p *peer) handleGet(
	ctx context.Context, request GetRequest, reportProgress control.ProgressFunc,
) (FileTotals, error) {
	ctx = demand.WithClient(ctx, demand.NewClient(), 0)
	entries, err := p.resolvePaths(ctx, request.Paths)
	if err != nil {
		return FileTotals{}, err
	}
	p.heads.Confirmation().StartQuery().Wait(ctx)
	totals := FileTotals{FileCount: len(entries)}
	for _, entry := range entries {
		totals.TotalSize += entry.Size
	}
	var startedSize, completedSize atomic.Int64
	result := make(chan error, 1)
	go func() {
		result <- content.FetchEach(ctx, entries, func(ctx context.Context, entry index.Entry) error {
			startedSize.Add(entry.Size)
			defer completedSize.Add(entry.Size)
			return p.storeRequestedEntry(ctx, entry)
		})
	}()
	for {
		select {
		case err := <-result:
			if err == nil {
				err = p.checkStored(entries)
			}
			return totals, p.archive.TranslateFetchError(err)
		case <-time.After(progressInterval):
			// RemainingBytes includes the downloads of other clients, so this is a lower bound.
			receivedSize := max(completedSize.Load(), startedSize.Load()-p.exchange.Stats().RemainingBytes)
			reportProgress(control.Progress{
				Stage: "downloading", Completed: receivedSize, Total: totals.TotalSize, Unit: control.UnitBytes,
			})
		}
	}
}

// checkStored returns an error if one of entries has left the store, as a retired file does to make room for another.
func (p *peer) checkStored(entries []index.Entry) error {
	for _, entry := range entries {
		if !p.store.IsComplete(entry.SHA256) {
			return cmp.Or(p.archive.CheckWithdrawal(entry.SHA256), fmt.Errorf(
				"%s was deleted before all %d files were complete; request fewer files, or raise max-store-size",
				entry.Path, len(entries)))
		}
	}
	return nil
}

// storeRequestedEntry calls storeEntry, and counts a package as delivered.
func (p *peer) storeRequestedEntry(ctx context.Context, entry index.Entry) error {
	finish := p.usage.StartRequest(entry.Path)
	if err := p.storeEntry(ctx, entry); err != nil {
		finish(0)
		return err
	}
	finish(entry.Size)
	return nil
}

// storeEntry returns nil once entry is stored, intact and not withdrawn.
func (p *peer) storeEntry(ctx context.Context, entry index.Entry) error {
	err := p.archive.CheckWithdrawal(entry.SHA256)
	if err == nil {
		err = p.store.VerifyContent(entry.SHA256)
	}
	if err == nil {
		if err := p.fetcher.FetchEntry(ctx, entry); err != nil {
			return err
		}
		err = p.archive.CheckWithdrawal(entry.SHA256)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", entry.Path, err)
	}
	return nil
}

// resolvePaths returns the entries at paths. Mutable paths come from the newest
// generation if the peer can reach it, and otherwise from the current one.
func (p *peer) resolvePaths(ctx context.Context, paths []string) ([]index.Entry, error) {
	if err := p.resolver.CheckRollout(); err != nil {
		return nil, err
	}
	for _, archivePath := range paths {
		if err := p.resolver.WaitForMissedState(ctx, path.Clean("/" + archivePath)[1:]); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(paths, func(archivePath string) bool {
		_, err := p.resolver.LookupPath(archivePath)
		return err != nil || !debian.IsImmutablePath(archivePath)
	}) {
		if err := p.resolver.WaitForNewestGeneration(ctx); err != nil && p.catalog.Generation() == 0 {
			return nil, err
		}
	}
	entries := make([]index.Entry, len(paths))
	for pathIndex, archivePath := range paths {
		resolved, err := p.resolver.ResolveInAnySection(ctx, path.Clean("/" + archivePath)[1:])
		if err != nil {
			return nil, err
		}
		entries[pathIndex] = resolved.Entry
	}
	return entries, nil
}

func (p *peer) handleHold(ctx context.Context, request HoldRequest, _ control.ProgressFunc) (HoldResponse, error) {
	if p.replica != nil && request.OnHold {
		return HoldResponse{}, errReplicaHold
	}
	heldGeneration, err := p.switcher.SetHold(request.OnHold)
	if err == nil {
		p.applyPolicy() // The end of a hold ends the expired withdrawals.
		err = p.saveOverrides()
	}
	if err == nil {
		_ = p.readHeldReleases(ctx) // runHeldReleaseReads reports a failure, and tries again.
		err = p.saveOverrides()
	}
	p.changes.NotifyAll()
	p.regenerator.StoreHeldSnapshots()
	return HoldResponse{heldGeneration}, err
}

func (p *peer) handleClean(ctx context.Context, request CleanRequest, _ control.ProgressFunc) (FileTotals, error) {
	if request.IncludesEarlierLists {
		p.local.UpdateOrLog((*localstate.State).ClearServedHistory)
	}
	result, err := p.store.Collect(ctx)
	return FileTotals{result.RemovedCount, result.RemovedBytes}, err
}
