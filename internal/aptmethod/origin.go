package aptmethod

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
)

// The method waits for a busy origin with delays that double from the first value to the second, 31 s in all.
const (
	minOriginRetryDelay = time.Second
	maxOriginRetryDelay = 16 * time.Second
)

// probeOutputPath cannot be created, so no response to a probe leaves a file.
const probeOutputPath = os.DevNull + "/probe"

// missingFileReasons lists the stock method's reasons for a file that a mirror lacks, or has in another version.
var missingFileReasons = []string{"HttpError403", "HttpError404", "HttpError410", "MaximumSizeExceeded"}

// startOriginMethods must run before the process drops its privileges, so that the stock methods can open auth.conf.
func (m *method) startOriginMethods() error {
	if originURL := m.readOverrides().OriginURL; originURL != "" {
		_, err := m.originStocks.SelectClient(strings.HasPrefix(originURL, "https:"))
		return err
	}
	// Without the state directory, the origin's scheme is not known yet.
	return m.originStocks.LoadCredentials()
}

// resolveOriginURL returns the origin's URL, or "". Without the state directory, it can block for the peer timeout.
func (m *method) resolveOriginURL() string {
	if overrides := m.readOverrides(); overrides.OriginURL != "" || len(overrides.GatewayKey) > 0 {
		return overrides.OriginURL
	}
	return m.fetchOriginURL()
}

// requestOriginURL returns the origin's URL according to the gateway, or else to [SaveSwarmIdentity], or "".
func (m *method) requestOriginURL() (originURL string) {
	if !m.gateway.isDisabled {
		originURL = aptprotocol.FetchOverrides(context.Background(), m.gateway.address).OriginURL
	}
	return cmp.Or(originURL, aptprotocol.ReadOverrides(m.Proxies.Configuration.LocateScripts()).OriginURL)
}

// parseOrigin returns originURL, and whether d may be requested there.
func (d *download) parseOrigin(originURL string) (origin *url.URL, isAllowed bool) {
	origin, err := url.Parse(originURL)
	return origin, err == nil && (origin.Scheme == "https" || origin.Scheme == "http" && d.allowsClearText())
}

func (d *download) allowsClearText() bool {
	// An http source may have redirected to https.
	return !d.RequiresTLS || strings.HasPrefix(d.acquire.LookupValue("Target-Repo-URI"), "http:")
}

// mustFollowMirror reports whether the release file d has to come from apt's mirror. The peer's lists could
// name files that the mirror lacks, and that neither a stopped peer nor a clear-text origin can supply.
func (m *method) mustFollowMirror(d *download) bool {
	overrides := m.readOverrides()
	_, isAllowed := d.parseOrigin(overrides.OriginURL)
	return overrides.OriginURL != "" && !isAllowed && !overrides.IsOnHold
}

// findOriginURI returns the location of d at the origin, or "" if the origin is no source for it.
// Unless prefersHash is set, that is the file's archive path.
func (m *method) findOriginURI(d *download, prefersHash bool) string {
	if !d.hasExpectedHash() || d.isAbsentFromSwarm || !d.belongsTo(m.settings.ArchiveURLs) {
		return ""
	}
	origin, isAllowed := d.parseOrigin(m.resolveOriginURL())
	if !isAllowed {
		return ""
	}
	// The hash also finds an earlier version, and a file whose path a redirect has hidden.
	originPath := d.Path
	if contentHash, err := index.ParseHash(d.SHA256); err == nil && prefersHash {
		originPath = index.FormatObjectPath(contentHash)
	} else if originPath == "" {
		return ""
	}
	origin.Path, origin.RawPath = path.Join("/", origin.Path, originPath), ""
	return origin.String()
}

// useOrigin asks the origin for a file that apt's mirror lacks, because lists from the peer can be ahead of
// that mirror. In every other case, and if the origin fails too, apt gets the mirror's result.
func (m *method) useOrigin(d *download) {
	isMissing := d.stockFailure.HasStatus(child.StatusDone) || d.isAbsentFromRedirectTarget ||
		slices.Contains(missingFileReasons, d.stockFailure.LookupValue("FailReason"))
	if !isMissing && !d.usesMirrorList() {
		m.toApt.WriteMessage(d.stockFailure)
		return
	}
	go func() {
		failover := m.failover.queryState(d)
		if failover.isOriginDeferred {
			d.RequiresTLS = false // The method that deferred the request has accepted the origin's scheme.
		}
		var uri string
		if isMissing || failover.isOriginDeferred {
			uri = m.findOriginURI(d, true)
		}
		canDefer := m.canDeferOrigin(d, failover)
		// A firewall that blocks the trackers probably blocks the origin too.
		if uri == "" || d.isAbsenceUnconfirmed && !failover.isOriginDeferred && !m.probeOrigin() {
			m.toApt.WriteMessage(d.stockFailure)
			return
		}
		if canDefer && !m.probeOrigin() {
			m.deferOrigin(d)
			return
		}
		result := m.downloadOriginFile(d, uri, !canDefer)
		if canDefer && isOriginBusy(result) {
			os.Remove(d.formatOriginOutputPath())
			m.deferOrigin(d)
		} else if !m.deliverOriginFile(d, result) {
			m.toApt.WriteMessage(d.stockFailure)
		}
	}()
}

// formatOriginOutputPath differs from apt's Filename, because the stock method would resume the mirror's bytes.
func (d *download) formatOriginOutputPath() string {
	return d.acquire.LookupValue("Filename") + ".origin"
}

// downloadOriginFile requests d from uri at the origin, and returns the result. See fetchFromOrigin for mustRetry.
func (m *method) downloadOriginFile(d *download, uri string, mustRetry bool) child.Message {
	outputPath := d.formatOriginOutputPath()
	os.Remove(outputPath)
	acquire := d.acquire.ReplaceHeader("Filename", outputPath).ReplaceHeader("Last-Modified", "")
	result := m.fetchFromOrigin(m.ReplaceURI(acquire, uri), mustRetry)
	// A package proxy, such as apt-cacher-ng, refuses the object path.
	if result.LookupValue("FailReason") == "HttpError403" {
		if archiveURI := m.findOriginURI(d, false); archiveURI != "" && archiveURI != uri {
			result = m.fetchFromOrigin(m.ReplaceURI(acquire, archiveURI), mustRetry)
		}
	}
	return result
}

// deliverOriginFile answers apt if result, from downloadOriginFile, has the expected file. It reports whether it did.
func (m *method) deliverOriginFile(d *download, result child.Message) bool {
	requestedPath, outputPath := d.acquire.LookupValue("Filename"), d.formatOriginOutputPath()
	if !result.HasStatus(child.StatusDone) || d.isMismatch(result) || os.Rename(outputPath, requestedPath) != nil {
		os.Remove(outputPath)
		return false
	}
	m.reportDone(d, result.ReplaceHeader("URI", d.uri()).ReplaceHeader("Filename", requestedPath))
	return true
}

// deferOrigin makes apt try the next mirror of its list, whose method takes over the request to the origin.
func (m *method) deferOrigin(d *download) {
	m.failover.recordOriginDeferral(d)
	m.toApt.WriteMessage(d.stockFailure)
}

// canDeferOrigin reports whether another method will be able to request d from the origin.
func (m *method) canDeferOrigin(d *download, failover failoverState) bool {
	// After a wrong hash or size, apt may skip the other mirrors.
	hasNextRequest := failover.hasNextMethodRequest &&
		strings.HasPrefix(d.stockFailure.LookupValue("FailReason"), "HttpError")
	// The next method must find the file at the origin even after a redirect.
	canTakeOver := failover.isHostListed && d.SHA256 != "" &&
		m.settings.ArchiveURLs.ContainsSource(d.acquire.LookupValue("Target-Repo-URI"))
	return hasNextRequest && canTakeOver
}

func isOriginBusy(result child.Message) bool {
	return result.LookupValue("FailReason") == "HttpError503"
}

// originProbe is the state of [method.probeOrigin].
type originProbe struct {
	// stocks is separate from the downloads' pool, because a stock method answers in order.
	stocks *child.Pool
	mutex  sync.Mutex
	// pending is nil unless a request is open. The result cancels it before its deadline.
	pending context.Context
}

// probeOrigin reports whether a request to the origin ends within the source timeout. Concurrent calls share one
// request. It names an absent object, because a stock method cannot cancel a download.
func (m *method) probeOrigin() bool {
	probe := &m.originProbe
	probe.mutex.Lock()
	if probe.pending == nil {
		ctx, cancel := context.WithTimeout(context.Background(), m.requestTemplate.SourceTimeout)
		probe.pending = ctx
		go func() {
			defer cancel()
			uri := strings.TrimSuffix(m.resolveOriginURL(), "/") + "/" + index.FormatObjectPath(index.Hash{})
			acquire := m.ReplaceURI(child.NewMessage(child.StatusAcquire, uri), uri).WithHeader("Filename", probeOutputPath)
			m.FetchWithRedirects(acquire, 0, probe.stocks.SelectClient)
			probe.mutex.Lock()
			defer probe.mutex.Unlock()
			probe.pending = nil
		}()
	}
	pending := probe.pending
	probe.mutex.Unlock()
	<-pending.Done()
	return errors.Is(pending.Err(), context.Canceled)
}

// fetchFromOrigin repeats acquire while the origin is busy, if mustRetry is set. apt cannot do that,
// because it treats a transient failure differently from the mirror's result.
func (m *method) fetchFromOrigin(acquire child.Message, mustRetry bool) child.Message {
	for delay := minOriginRetryDelay; ; delay *= 2 {
		m.transfers.waitForTransfer(originSource)
		result := m.FetchWithRedirects(acquire, 0, m.originStocks.SelectClient)
		m.transfers.finishTransfer()
		if !mustRetry || !isOriginBusy(result) || delay > maxOriginRetryDelay {
			return result
		}
		time.Sleep(delay)
	}
}
