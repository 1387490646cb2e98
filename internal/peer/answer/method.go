package answer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/resolver"
	"pkgswarm/internal/transfer/demand"
)

// indexCopyCount counts the peer's copy of an index, the method's and apt's.
const indexCopyCount = 3

// Generation implements [gateway.Archive].
func (a *Archive) Generation() uint64 { return a.Resolver.Catalog.Generation() }

// OpenForApt implements [gateway.Archive].
func (a *Archive) OpenForApt(ctx context.Context, request aptprotocol.Request) (gateway.File, error) {
	a.AddClientLimit(ctx, request.MaxRate)
	if request.RequiresTLS {
		ctx = demand.WithTLS(ctx)
	}
	if request.SourceTimeout == 0 {
		return a.openRequestedFile(ctx, request)
	}
	if !a.Resolver.IsOnHold() {
		// On hold, apt's mirror has usually deleted what the roster's mirrors lack.
		ctx = demand.WithClientMirror(ctx)
	}
	ctx, firstCheck := a.cancelWithoutSources(ctx, request)
	file, err := a.openRequestedFile(ctx, request)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	// A partly stored file waits for the first check, because a response that has begun can only be aborted.
	if file.WaitComplete(firstCheck) != nil && ctx.Err() != nil {
		file.Close()
		return nil, context.Cause(ctx)
	}
	return file, nil
}

func (a *Archive) openRequestedFile(ctx context.Context, request aptprotocol.Request) (gateway.File, error) {
	if request.SHA256 == "" {
		// Only a release file may exceed the store's limits.
		if name := path.Base(request.Path); name != "InRelease" && name != "Release" {
			return a.Open(ctx, request.Path)
		}
		file, err := a.openRelease(ctx, request)
		if !errors.Is(err, gateway.ErrNotFound) {
			a.RecordTLSUse(ctx) // After a change from http to https, apt keeps its lists and requests no index.
		}
		return file, err
	}
	var expectedHash index.Hash
	if err := expectedHash.UnmarshalText([]byte(request.SHA256)); err != nil {
		return nil, fmt.Errorf("%w: %w", gateway.ErrNotFound, err)
	}
	// The method or its hook asks the servers about each package while the peer is interrupted. A peer that may have
	// missed states for longer waits as well, which gives a slow server a second timeout.
	if !a.Heads.IsBrieflyInterrupted() || debian.IsIndexPath(request.Path) || !a.Store.IsComplete(expectedHash) {
		a.Heads.WaitForFirstAnswer(ctx)
	}
	if err := a.CheckWithdrawal(expectedHash); err != nil {
		return nil, err
	}
	if err := a.Resolver.CheckRollout(); err != nil {
		return nil, err
	}
	resolved, err := a.resolveContent(ctx, request, expectedHash)
	if err != nil {
		return nil, err
	}
	a.RecordTLSUse(ctx)
	if indexPath, _, isPatchIndex := strings.Cut(resolved.CanonicalPath, ".diff/Index"); isPatchIndex {
		if _, hasPatches := a.lookupPatchedIndex(indexPath, resolved); hasPatches {
			return nil, gateway.ErrPatchesUnneeded
		}
	}
	uncompressed, hasPatches := a.lookupPatchedIndex(debian.TrimCompression(resolved.CanonicalPath), resolved)
	if !hasPatches || uncompressed.SHA256 == expectedHash {
		return a.openWithinSpace(ctx, resolved, request)
	}
	file, err := a.openWithinSpace(ctx, uncompressed, request)
	return gateway.UncompressedFile{File: file}, err
}

// openWithinSpace refuses a file that the peer lacks, if its copy would take the space that request requires.
func (a *Archive) openWithinSpace(
	ctx context.Context, resolved resolver.Resolution, request aptprotocol.Request,
) (gateway.File, error) {
	requiredSpace := request.RequiredSpace
	if requiredSpace > 0 && debian.IsIndexPath(resolved.Path) {
		// The method does not know the size of the form that it will get.
		requiredSpace += indexCopyCount * resolved.Size
	}
	if !a.Store.IsComplete(resolved.SHA256) {
		if err := a.CheckFreeSpace(requiredSpace); err != nil {
			return nil, err
		}
		if request.Plain.Size > 0 {
			return a.openPlainOrPublished(ctx, resolved, request.Plain)
		}
	}
	return a.openResolved(ctx, resolved)
}

// resolveContent is like resolvePath, but finds only the version with expectedHash.
func (a *Archive) resolveContent(
	ctx context.Context, request aptprotocol.Request, expectedHash index.Hash,
) (resolver.Resolution, error) {
	ctx, cancel := a.limitSwitchWait(ctx, request.SourceTimeout)
	defer cancel()
	// After 404, apt gets its mirror's answer, so a query of the servers would only delay it.
	resolved, err := a.Resolver.ResolvePath(ctx, request.Path, 0)
	if err != nil {
		return resolved, cmp.Or(context.Cause(ctx), err)
	}
	if resolved.SHA256 != expectedHash {
		// An index of an earlier generation remains at its by-hash path. Any other file has no such path.
		resolved, err = a.Resolver.LookupPath(debian.FormatByHashPath(request.Path, expectedHash))
		if errors.Is(err, gateway.ErrNotFound) && a.Resolver.IsTrackerDisconnected() {
			err = gateway.ErrUnconfirmedAbsence
		}
	}
	return resolved, err
}

// lookupPatchedIndex returns the uncompressed index at indexPath, if peers rebuild it
// from patches and it belongs to the same Release file as sibling.
func (a *Archive) lookupPatchedIndex(
	indexPath string, sibling resolver.Resolution,
) (patched resolver.Resolution, isFound bool) {
	liveSibling, siblingError := a.Resolver.LookupPath(sibling.CanonicalPath)
	patched, err := a.Resolver.LookupPath(indexPath)
	if errors.Join(siblingError, err) != nil || liveSibling.SHA256 != sibling.SHA256 {
		return resolver.Resolution{}, false
	}
	return patched, len(patched.Patches) > 0 && patched.ShownGeneration == liveSibling.ShownGeneration
}
