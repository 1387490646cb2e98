package aptmethod

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
)

// SignedStateName is the file in the peer's state directory that has the signed state.
const SignedStateName = "state"

// withdrawalQuery requests the signed state through apt's own methods, for a peer that cannot report it.
type withdrawalQuery struct {
	stockFetcher
	overrides Overrides
	// stocks is keyed by the server's URL. Each has its own pool, because a stock method answers in order.
	stocks map[string]*stockPool
	// credentialStocks has the same keys. It is nil if stocks can open auth.conf.
	credentialStocks map[string]*stockPool
}

// newWithdrawalQuery returns a query of the origin and mirrorURLs. It has no server if overrides lacks the root key.
func newWithdrawalQuery(firstMessage message, overrides Overrides, mirrorURLs []string) *withdrawalQuery {
	query := &withdrawalQuery{overrides: overrides, stocks: map[string]*stockPool{}}
	query.proxies.Configuration = firstMessage.parseConfiguration()
	if overrides.SwarmName != "" && len(mirrorURLs) > 0 {
		for _, serverURL := range append([]string{overrides.OriginURL}, mirrorURLs...) {
			query.stocks[serverURL] = newTemporaryPool(firstMessage)
		}
	}
	return query
}

func (q *withdrawalQuery) interruptMethods() {
	for _, stocks := range q.stocks {
		stocks.interruptProcesses()
	}
}

// fetchWithdrawals returns the withdrawals of the newest verified roster. It waits until the origin delivers a state,
// all requests have ended, or ctx ends. The source timeout applies too, once a mirror's request has ended or if
// isPeerCutOff is set.
func (q *withdrawalQuery) fetchWithdrawals(ctx context.Context, isPeerCutOff bool) map[string]string {
	defer q.interruptMethods()
	if len(q.stocks) == 0 {
		return nil
	}
	configuration := q.proxies.Configuration
	swarm := &index.Swarm{Name: q.overrides.SwarmName, RootKey: q.overrides.RootKey}
	states, err := copySavedState(swarm, configuration.Settings().StateDirectory)
	if err != nil {
		return nil
	}
	// TMPDIR may be private to the user who started apt.
	outputDirectory, err := os.MkdirTemp("/tmp", "pkgswarm-state-")
	if err != nil {
		return nil
	}
	defer os.RemoveAll(outputDirectory)
	ctx, cancel := context.WithTimeout(ctx, configuration.PeerTimeout())
	defer cancel()
	sourceDeadline := time.Now().Add(configuration.PeerTimeout() / sourceTimeoutDivisor)
	if isPeerCutOff {
		time.AfterFunc(time.Until(sourceDeadline), cancel)
	}
	var requests sync.WaitGroup
	requestCount := 0
	for serverURL, stocks := range q.stocks {
		requestCount++
		uri := strings.TrimSuffix(serverURL, "/") + "/" + index.StatePath
		// Index-File makes the stock method ask a caching proxy to revalidate.
		acquire := newMessage(statusAcquire, uri).withHeader("Index-File", "true").
			withHeader("Filename", filepath.Join(outputDirectory, strconv.Itoa(requestCount))).
			withHeader("Maximum-Size", strconv.Itoa(index.MaxStateSize))
		requests.Go(func() {
			isValid := q.fetchFile(acquire, 0, stocks, q.credentialStocks[serverURL], func(statePath string) bool {
				return receiveState(states, statePath) == nil
			})
			if serverURL != q.overrides.OriginURL {
				time.AfterFunc(time.Until(sourceDeadline), cancel)
			} else if isValid {
				cancel()
			}
		})
	}
	go func() {
		requests.Wait()
		cancel()
	}()
	<-ctx.Done()
	roster, withdrawals := states.Roster(), map[string]string{}
	for _, contentHash := range roster.Withdrawn {
		withdrawals[contentHash.String()] = roster.WithdrawalReasons[contentHash]
	}
	return withdrawals
}

// copySavedState returns a holder that writes no file. The peer's state makes it ignore older rosters and revoked keys.
func copySavedState(swarm *index.Swarm, stateDirectory string) (*index.StateHolder, error) {
	saved, err := index.OpenStateHolder(swarm, filepath.Join(stateDirectory, SignedStateName))
	if err != nil {
		return nil, err
	}
	states := index.NewStateHolder(swarm)
	err = states.Merge(saved.State())
	for _, encodedState := range saved.EncodeUnmerged() {
		_ = states.Receive(encodedState) // The roster is merged even if the head conflicts.
	}
	return states, err
}

func receiveState(states *index.StateHolder, statePath string) error {
	file, err := os.Open(statePath)
	if err != nil {
		return err
	}
	defer file.Close()
	encodedState, err := io.ReadAll(io.LimitReader(file, index.MaxStateSize))
	if err != nil {
		return err
	}
	return states.Receive(encodedState)
}

// handlePeerFailure passes d, which the peer has not answered, to the stock method.
func (m *method) handlePeerFailure(d *download) {
	if !m.bypassesHook(d) || m.gateway.isDisabled || !m.refuseMissedWithdrawal(d, false) {
		m.useStockMethod(d)
	}
}

// bypassesHook reports whether the method has to check d as the hook would. The hook sees no file outside apt's cache,
// and does not run after --download-only.
func (m *method) bypassesHook(d *download) bool {
	isInCache := filepath.Base(filepath.Dir(d.acquire.lookupValue("Filename"))) == "partial"
	return !d.isIndex() && (!isInCache || m.proxies.Configuration.IsDownloadOnly())
}

// requestPeerIsolation reports whether the peer answers that it may have missed a withdrawal.
func (m *method) requestPeerIsolation() bool {
	saved := m.readOverrides()
	if saved.SwarmName == "" {
		return false // No query could follow.
	}
	overrides, err := fetchConfirmedOverrides(m.gateway.address, saved, m.gateway.timeout/hookPeerTimeoutDivisor)
	return err == nil && !overrides.IsCurrent
}

// refuseMissedWithdrawal fails d if a server has its withdrawal, and reports whether it did. The first call waits for
// a query of the origin and the mirror of d.
func (m *method) refuseMissedWithdrawal(d *download, isPeerCutOff bool) bool {
	m.withdrawalFetch.Do(func() {
		segments := strings.Split(d.uri(), "/")
		mirrorURL := strings.Join(segments[:max(0, len(segments)-1-strings.Count(d.Path, "/"))], "/")
		query := newWithdrawalQuery(m.firstMessage, m.readOverrides(), []string{mirrorURL})
		query.credentialStocks = map[string]*stockPool{mirrorURL: m.redirectStocks}
		query.credentialStocks[query.overrides.OriginURL] = m.originStocks
		if m.queryStocks != nil {
			// The mirror may count an idle connection against a limit for each client.
			defer m.queryStocks.interruptProcesses()
			query.credentialStocks[mirrorURL] = m.queryStocks
		}
		m.missedWithdrawals = query.fetchWithdrawals(context.Background(), isPeerCutOff)
	})
	reason, isWithdrawn := m.missedWithdrawals[d.SHA256]
	if isWithdrawn {
		m.reportWithdrawal(d, reason)
	}
	return isWithdrawn
}
