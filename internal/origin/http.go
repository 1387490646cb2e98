package origin

import (
	"context"
	"net"
	"net/http"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/transfer/contentserver"
)

func (o *origin) newContentServer() *contentserver.Server {
	return contentserver.New(contentserver.Config{
		Store: o.store, Logger: o.Logger, MaxTransfers: o.MaxTransfers, TrustedProxies: o.TrustedProxies,
		Handlers: map[string]http.Handler{
			index.SessionPath: transport.UpgradeHandler(o.identity, o.exchange.AddSession),
			index.SwarmPath:   http.HandlerFunc(o.serveSwarmFile),
		},
		ReadState: func() *index.SignedState {
			if !o.isStateReleased() {
				return nil
			}
			return o.states.State()
		},
		LookupPath: o.lookupPath,
		// Without a tracker majority, a restored origin cannot know that a later generation exists.
		MayLackEntries: func() bool { return o.catalog.LacksRetired() || !o.statistics.isSynchronized.Load() },
		IsRecovering:   o.isRecovering, IsKnownHash: o.isKnownHash,
		ConfirmWithdrawals: func(ctx context.Context) { o.confirmation.Confirm(ctx) },
		ConfirmGeneration:  o.confirmation.ConfirmNow,
		IsWithdrawn:        func(contentHash index.Hash) bool { return o.states.Roster().IsWithdrawn(contentHash) },
		MayBeWithdrawn:     o.mayHaveExpired,
		ReportMissing:      func(contentHash index.Hash) bool { return o.restorer.ReportMissing(contentHash) },
	})
}

// mayHaveExpired reports whether blob may be a file whose withdrawal and expiry a restored origin has missed.
func (o *origin) mayHaveExpired(blob index.Blob) bool {
	isUnapplied := o.isBehind() && o.catalog.HasUnappliedExpiry()
	return o.catalog.MayHaveExpired(blob, o.states.Roster().LastExpiry(), isUnapplied)
}

// isBehind reports whether the origin knows a later generation than that of its catalog.
func (o *origin) isBehind() bool { return o.catalog.Generation() < o.states.StateVersion().Generation }

// lookupPath finds a mutable path only in the newest generation that the origin knows.
func (o *origin) lookupPath(_ context.Context, archivePath string) (catalog.Record, bool, error) {
	if !debian.IsImmutablePath(archivePath) && o.isBehind() && !o.waitForCatalog() {
		return catalog.Record{}, false, nil
	}
	return o.catalog.Lookup(archivePath)
}

// confirmState learns what the backup of a restored origin lacks, and what a second origin has signed.
func (o *origin) confirmState(ctx context.Context) bool {
	return o.isStateReleased() && o.proposer.ConfirmState(ctx)
}

// serveContent first asks the trackers, because peers take the origin's state for current.
func (o *origin) serveContent(ctx context.Context, listener net.Listener) error {
	o.confirmation.Confirm(ctx)
	return o.server.Serve(ctx, listener)
}

// serveSwarmFile sends the swarm file as the origin has read it, and so in UTF-8.
func (o *origin) serveSwarmFile(writer http.ResponseWriter, _ *http.Request) {
	content, err := o.swarm.Encode()
	if err != nil {
		writer.WriteHeader(http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	_, _ = writer.Write(content) // An error means that the client has left.
}

// isKnownHash reports whether the catalog or a withdrawal names contentHash.
func (o *origin) isKnownHash(contentHash index.Hash) bool {
	_, isFile, _ := o.catalog.LookupHash(contentHash)
	return isFile || o.states.Roster().IsWithdrawn(contentHash)
}

// isRecovering reports whether the catalog or the store's database may lack a file that the origin has.
func (o *origin) isRecovering() bool {
	if o.isBehind() || o.catalog.Generation() == 0 && !o.statistics.isSynchronized.Load() {
		return true
	}
	return o.isStoreRebuilding()
}

// isStoreRebuilding reports whether the store's database may lack a stored file.
func (o *origin) isStoreRebuilding() bool {
	expired, cancel := context.WithTimeout(context.Background(), 0)
	defer cancel()
	return o.store.WaitForRebuild(expired) != nil
}
