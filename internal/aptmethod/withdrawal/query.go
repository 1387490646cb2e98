package withdrawal

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
)

// withdrawalQuery requests the signed state through apt's own methods, for a peer that cannot report it.
type withdrawalQuery struct {
	child.Fetcher
	overrides aptprotocol.Overrides
	// stocks is keyed by the server's URL. Each has its own pool, because a stock method answers in order.
	stocks map[string]*child.Pool
	// credentialStocks has the same keys. It is nil if stocks can open auth.conf.
	credentialStocks map[string]*child.Pool
}

// newWithdrawalQuery returns a query of the origin and mirrorURLs. It has no server if overrides lacks the root key.
func newWithdrawalQuery(firstMessage child.Message, overrides aptprotocol.Overrides, mirrorURLs []string) *withdrawalQuery {
	query := &withdrawalQuery{overrides: overrides, stocks: map[string]*child.Pool{}}
	query.Proxies.Configuration = firstMessage.ParseConfiguration()
	if overrides.SwarmName != "" && len(mirrorURLs) > 0 {
		for _, serverURL := range append([]string{overrides.OriginURL}, mirrorURLs...) {
			query.stocks[serverURL] = child.NewTemporaryPool(firstMessage)
		}
	}
	return query
}

func (q *withdrawalQuery) interruptMethods() {
	for _, stocks := range q.stocks {
		stocks.InterruptProcesses()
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
	configuration := q.Proxies.Configuration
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
	sourceDeadline := time.Now().Add(configuration.PeerTimeout() / aptprotocol.SourceTimeoutDivisor)
	if isPeerCutOff {
		time.AfterFunc(time.Until(sourceDeadline), cancel)
	}
	var requests sync.WaitGroup
	requestCount := 0
	for serverURL, stocks := range q.stocks {
		requestCount++
		uri := strings.TrimSuffix(serverURL, "/") + "/" + index.StatePath
		// Index-File makes the stock method ask a caching proxy to revalidate.
		acquire := child.NewMessage(child.StatusAcquire, uri).WithHeader("Index-File", "true").
			WithHeader("Filename", filepath.Join(outputDirectory, strconv.Itoa(requestCount))).
			WithHeader("Maximum-Size", strconv.Itoa(index.MaxStateSize))
		requests.Go(func() {
			isValid := q.FetchFile(acquire, 0, stocks, q.credentialStocks[serverURL], func(statePath string) bool {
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
	saved, err := index.OpenStateHolder(swarm, filepath.Join(stateDirectory, aptprotocol.SignedStateName))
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
