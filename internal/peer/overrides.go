package peer

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/localstate"
)

const (
	overridesRetryInterval = time.Second
	// firstAnswerTimeout lets the hook of a container get the stored withdrawals within its timeout.
	firstAnswerTimeout = 2 * time.Second
)

func (p *peer) isOnHold() bool { return p.local.State().HeldHead != nil }

// readLocalDefaults returns what the apt method's copy records of the local state. A hold applies to the catalog's
// head. With an empty catalog that head is zero, so that the peer shows no generation until the hold ends.
func (p *peer) readLocalDefaults() (defaults localstate.Defaults) {
	saved := aptprotocol.ReadOverrides(p.config.StateDirectory)
	head, _ := p.catalog.Head()
	_, err := os.Stat(p.formatStatePath(storeName))
	defaults.HasStore = err == nil
	if saved.IsOnHold {
		defaults.HeldHead = &head
	}
	// The copy has no checksum, and a number above the newest generation would prevent every switch.
	if saved.ServedGeneration <= head.Generation || saved.ServedGeneration <= p.readSignedGeneration() {
		defaults.ServedGeneration = saved.ServedGeneration
	}
	return defaults
}

// readSignedGeneration returns the generation of the saved signed state, or zero. It does not use p.states,
// which writes files, and so must not be opened before the local state has proved the directory's swarm.
func (p *peer) readSignedGeneration() uint64 {
	encoded, _ := os.ReadFile(p.formatStatePath(signedStateName))
	state, _ := p.swarm.VerifyState(encoded)
	return state.Version().Generation
}

func (p *peer) buildOverrides() aptprotocol.Overrides {
	hasState, roster := p.states.State() != nil, p.states.Roster()
	overrides := aptprotocol.Overrides{
		IsOnHold: p.isOnHold(), Withdrawals: aptprotocol.Withdrawals{}, OriginURL: roster.OriginURL,
		ServerURLs: roster.ContentServerURLs(), MirrorURLs: roster.Mirrors,
		GatewayIdentity: aptprotocol.GatewayIdentity{
			GatewayKey: p.local.State().GatewayKey.Public().(ed25519.PublicKey),
		},
		SwarmName: p.swarm.Name, RootKey: p.swarm.RootKey, ServedGeneration: p.local.State().ServedGeneration,
	}
	for contentHash, reason := range p.listWithdrawals(roster) {
		overrides.Withdrawals[contentHash.String()] = reason
	}
	overrides.HeldGeneration, overrides.HeldReleases = p.listHeldReleases()
	if !hasState {
		// The loss of the signed state ends no withdrawal.
		overrides.Withdrawals = aptprotocol.ReadOverrides(p.config.StateDirectory).Withdrawals
	}
	return overrides
}

// newAdminHandler returns the handler of the gateway's paths below /-/.
func (p *peer) newAdminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", monitoring.NewHandler(p.config.StateDirectory))
	mux.HandleFunc("GET "+aptprotocol.OverridesPath, p.serveOverrides)
	mux.HandleFunc("GET /-/recent.json", p.serveRecentPackages)
	return mux
}

// serveOverrides answers apt's withdrawal check, and an apt that cannot read the state directory, as in a container.
func (p *peer) serveOverrides(writer http.ResponseWriter, request *http.Request) {
	confirmation := aptprotocol.Confirmation(request.URL.Query().Get(aptprotocol.ConfirmParameter))
	isCurrent := confirmation != aptprotocol.NoConfirmation && p.confirmWithdrawals(request.Context(), confirmation)
	writer.Header().Set("Content-Type", "application/json")
	overrides := p.buildOverrides()
	overrides.IsCurrent, overrides.SignedStates = isCurrent, aptprotocol.EncodeStates(p.states)
	overrides.GatewayIdentity, overrides.ServedGeneration = aptprotocol.GatewayIdentity{}, 0
	if archivePath := request.URL.Query().Get(aptprotocol.HashParameter); archivePath != "" {
		if record, isFound, _ := p.catalog.Lookup(archivePath); isFound && !record.Retired {
			overrides.FileHashes = map[string]index.Hash{archivePath: record.SHA256}
		}
	}
	content, _ := json.Marshal(overrides)
	if challenge := request.Header.Get(aptprotocol.ChallengeHeader); challenge != "" {
		aptprotocol.SignContent(writer.Header(), p.local.State().GatewayKey, challenge, content)
	}
	_, _ = writer.Write(content) // An error means that the client has left.
}

// confirmWithdrawals waits for the withdrawals that the peer may have missed, and reports whether it has them.
func (p *peer) confirmWithdrawals(ctx context.Context, confirmation aptprotocol.Confirmation) bool {
	isOffline := p.network.HasUnreportedSuspension() || p.heads.IsInterrupted() || p.heads.IsIsolated()
	if isOffline && confirmation == aptprotocol.ConfirmWithoutQuery {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	if !isOffline {
		p.heads.WaitForFirstAnswer(ctx)
	}
	return ctx.Err() == nil && p.heads.ConfirmWithdrawalsByAuthority(ctx)
}

// saveOverrides durably updates the apt method's copy of the hold and the withdrawals.
func (p *peer) saveOverrides() error {
	p.overridesMutex.Lock()
	defer p.overridesMutex.Unlock()
	if err := p.buildOverrides().Save(p.config.StateDirectory); err != nil {
		return fmt.Errorf("save the hold and the withdrawals for apt: %w", err)
	}
	return nil
}

// runOverrideExport calls saveOverrides after each change, and a last time when ctx is canceled.
func (p *peer) runOverrideExport(ctx context.Context) {
	for isStopping, hasFailed := false, false; !isStopping; {
		isStopping = ctx.Err() != nil
		state, isOnHold, servedGeneration := p.states.State(), p.isOnHold(), p.local.State().ServedGeneration
		err := p.saveOverrides()
		if err != nil && !hasFailed {
			p.logger.Warn("apt may miss a change while the peer is stopped", "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			notify.WaitForDelay(ctx, overridesRetryInterval)
			continue
		}
		_ = p.changes.WaitUntil(ctx, func() bool {
			return p.states.State() != state || p.isOnHold() != isOnHold ||
				p.local.State().ServedGeneration != servedGeneration
		})
	}
}
