package withdrawal

import (
	"context"
	"maps"
	"sync"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/quorum"
)

// These divide the peer timeout. The comments give the results for its default of 4 s.
const (
	// confirmationTimeoutDivisor limits the wait for the peer's first answer: 1 s.
	confirmationTimeoutDivisor = 4
	// graceTimeDivisor limits the wait for the other servers after the origin's answer: 0.1 s.
	graceTimeDivisor = 40
)

// query learns the newest withdrawals. Only one goroutine may call fetchWithdrawals, once.
type query struct {
	firstMessage  child.Message
	configuration aptconfig.Configuration
	saved         aptprotocol.Overrides

	// mutex guards servers, which is nil until loadCredentials or fetchWithdrawals needs it.
	mutex   sync.Mutex
	servers []*httpServer
}

func newQuery(firstMessage child.Message) *query {
	configuration := firstMessage.ParseConfiguration()
	return &query{
		firstMessage: firstMessage, configuration: configuration, saved: aptprotocol.LoadOverrides(configuration),
	}
}

// loadCredentials starts apt's methods if auth.conf exists. It must precede [child.DropPrivileges].
func (q *query) loadCredentials(ctx context.Context) {
	system := aptconfig.System{Root: q.configuration.Lookup("Dir")}
	// A sources file can have passwords too.
	if q.configuration.HasCredentialFiles() || system.HasPrivateSources() {
		for _, server := range q.listServers(ctx, q.saved, "") {
			_ = server.methods.LoadCredentials() // The request starts the method again.
		}
	}
}

// listServers returns the origin, the replicas and apt's mirrors, or none if the swarm is unknown.
// fileMirrorURL replaces apt's mirrors if they cannot be listed. The first call decides.
func (q *query) listServers(ctx context.Context, known aptprotocol.Overrides, fileMirrorURL string) []*httpServer {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.servers != nil || known.SwarmName == "" {
		return q.servers
	}
	mirrorURLs := listArchiveMirrors(ctx, q.configuration)
	if len(mirrorURLs) == 0 && child.CanFetchFile(fileMirrorURL) {
		mirrorURLs = []string{fileMirrorURL}
	}
	q.servers = newHTTPServers(q.firstMessage, known.ListServerURLs(), mirrorURLs)
	return q.servers
}

func (q *query) interruptMethods() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, server := range q.servers {
		server.interrupt()
	}
}

func (q *query) askPeer(
	ctx context.Context, timeout time.Duration, confirmation aptprotocol.Confirmation,
) (aptprotocol.Overrides, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return aptprotocol.NewGateway(q.configuration).FetchOverrides(ctx, confirmation)
}

// fetchWithdrawals returns the withdrawals of the peer if it is current, and otherwise those of the newest
// signed state that this machine or a server has. It never fails: without an answer, the known ones apply.
func (q *query) fetchWithdrawals(ctx context.Context, fileMirrorURL string) aptprotocol.Withdrawals {
	// A mirror may count an idle connection against a limit for each client.
	defer q.interruptMethods()
	timeout := q.configuration.PeerTimeout()
	if q.saved.SwarmName != "" {
		timeout /= confirmationTimeoutDivisor // The servers can replace the peer.
	}
	answer, err := q.askPeer(ctx, timeout, aptprotocol.ConfirmWithoutQuery)
	if answer.IsCurrent {
		return answer.Withdrawals
	}
	known, isPeerOffline := q.saved, err == nil
	if isPeerOffline && (known.SwarmName == "" || known.IsSameSwarm(answer)) {
		known = answer
	}
	states := openKnownStates(known, q.configuration.Settings().StateDirectory)
	before := aptprotocol.ListWithdrawals(states.Roster())
	servers := q.listServers(ctx, known, fileMirrorURL)
	q.askServers(ctx, states, servers, isPeerOffline)
	return combineWithdrawals(known, before, aptprotocol.ListWithdrawals(states.Roster()))
}

// combineWithdrawals returns newest, and each withdrawal of known that it has not ended. before belongs to the signed
// states that were known; a withdrawal that they lack may be later than newest. On hold only the peer ends one,
// because it may still have an expired file in its generation.
func combineWithdrawals(known aptprotocol.Overrides, before, newest aptprotocol.Withdrawals) aptprotocol.Withdrawals {
	withdrawals := aptprotocol.Withdrawals{}
	for contentHash, reason := range known.Withdrawals {
		if _, wasSigned := before[contentHash]; !wasSigned || known.IsOnHold {
			withdrawals[contentHash] = reason
		}
	}
	maps.Copy(withdrawals, newest)
	return withdrawals
}

// openKnownStates returns a holder that writes no file. Its states make it ignore older rosters and revoked keys.
func openKnownStates(known aptprotocol.Overrides, stateDirectory string) *index.StateHolder {
	states := index.NewStateHolder(&index.Swarm{Name: known.SwarmName, RootKey: known.RootKey})
	receiveStates(states, known.SignedStates...)
	receiveStates(states, aptprotocol.ReadSignedStates(known, stateDirectory)...)
	return states
}

// receiveStates ignores invalid states. The roster of a valid one is merged even if its head conflicts.
func receiveStates(states *index.StateHolder, encodedStates ...[]byte) {
	for _, encodedState := range encodedStates {
		_ = states.Receive(encodedState)
	}
}

// askServers merges the states of servers and of the trackers into states, with concurrent requests. An offline peer
// repeats its own query meanwhile, because it may have other routes.
//
// It waits until all have answered, for at most the peer timeout. The source timeout applies instead if the peer is
// offline, a mirror's request has ended or a server has answered. The origin's answer leaves the others a grace time.
func (q *query) askServers(ctx context.Context, states *index.StateHolder, servers []*httpServer, isPeerOffline bool) {
	timeout := q.configuration.PeerTimeout()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sourceDeadline := time.Now().Add(timeout / aptprotocol.SourceTimeoutDivisor)
	applySourceTimeout := func() { time.AfterFunc(max(time.Until(sourceDeadline), timeout/graceTimeDivisor), cancel) }
	var requests sync.WaitGroup
	if isPeerOffline {
		applySourceTimeout()
		requests.Go(func() {
			answer, _ := q.askPeer(ctx, timeout, aptprotocol.ConfirmAfterQuery)
			receiveStates(states, answer.SignedStates...)
		})
	}
	for _, server := range servers {
		requests.Go(func() {
			hasAnswered := server.fetchState(states)
			if hasAnswered && server.isOrigin {
				time.AfterFunc(timeout/graceTimeDivisor, cancel)
			} else if hasAnswered || server.isMirror {
				applySourceTimeout()
			}
		})
	}
	if identity, err := transport.NewIdentity(); err == nil && len(servers) > 0 {
		for _, tracker := range states.Roster().Trackers {
			requests.Go(func() {
				if answer, err := quorum.QueryState(ctx, identity, tracker, states.StateVersion()); err == nil {
					receiveStates(states, append([][]byte{answer.EncodedState}, answer.UnmergedStates...)...)
					applySourceTimeout()
				}
			})
		}
	}
	go func() {
		requests.Wait()
		cancel()
	}()
	<-ctx.Done()
}
