// Package withdrawal finds out whether the publisher has withdrawn a file, for apt's method and its hook.
package withdrawal

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
)

// PeerStatus is what the method knows about the peer when it checks a file.
type PeerStatus int

const (
	// PeerNotAsked means that the check uses only the saved withdrawals.
	PeerNotAsked PeerStatus = iota
	// PeerAnswered means that the peer has answered without the file.
	PeerAnswered
	// PeerOffline means that the peer has answered that it reaches no server.
	PeerOffline
	// PeerSilent means that the peer is stopped or hung.
	PeerSilent
)

// File describes one of apt's requests.
type File struct {
	Acquire child.Message
	// Path is relative to the archive's root. It is empty for a file of another repository.
	Path string
	// SHA256 is the hexadecimal hash that apt expects, or "".
	SHA256 string
	// ContentPath is the location of the downloaded file, or "" before the download.
	ContentPath string
}

func (f File) isIndex() bool {
	return f.Acquire.LookupValue("Index-File") == "true" || path.Base(f.Acquire.LookupValue("URI")) == "Release.gpg"
}

// Check is the withdrawal check of one method process. It is safe for concurrent use.
type Check struct {
	firstMessage  child.Message
	configuration aptconfig.Configuration
	readOverrides func() aptprotocol.Overrides
	// originMethods and mirrorMethods have opened auth.conf.
	originMethods, mirrorMethods *child.Pool
	isPeerIsolated               func() bool
	// query sets missedWithdrawals, which maps a hash to the publisher's reason.
	query             sync.Once
	missedWithdrawals map[string]string
}

// NewCheck returns the check for the apt that has sent firstMessage. The process must still be able to open auth.conf.
func NewCheck(firstMessage child.Message) *Check {
	configuration := firstMessage.ParseConfiguration()
	check := &Check{
		firstMessage: firstMessage, configuration: configuration,
		readOverrides: aptprotocol.NewOverridesReader(configuration.Settings().StateDirectory),
		originMethods: child.NewTemporaryPool(firstMessage), mirrorMethods: child.NewTemporaryPool(firstMessage),
	}
	check.isPeerIsolated = sync.OnceValue(check.requestPeerIsolation)
	// The downloads do not depend on these processes.
	_, _ = check.originMethods.LoadCredentials(), check.mirrorMethods.LoadCredentials()
	return check
}

// Close ends the check's processes.
func (c *Check) Close() {
	c.originMethods.Stop()
	c.mirrorMethods.Stop()
}

// FindWithdrawal reports whether file is withdrawn, and the publisher's reason. Unless peerStatus is [PeerNotAsked],
// it can block for the peer timeout.
func (c *Check) FindWithdrawal(file File, peerStatus PeerStatus) (reason string, isWithdrawn bool) {
	withdrawals, hash := c.readOverrides().Withdrawals, file.SHA256
	if hash == "" && file.ContentPath != "" && len(withdrawals) > 0 && !file.isIndex() {
		hash = hashFile(file.ContentPath)
	}
	reason, isWithdrawn = withdrawals[hash]
	if isWithdrawn || peerStatus == PeerNotAsked || !c.bypassesHook(file) ||
		peerStatus == PeerAnswered && !c.isPeerIsolated() {
		return reason, isWithdrawn
	}
	c.query.Do(func() { c.missedWithdrawals = c.queryServers(file, peerStatus != PeerSilent) })
	reason, isWithdrawn = c.missedWithdrawals[hash]
	return reason, isWithdrawn
}

// bypassesHook reports whether the method has to check file as the hook would. The hook sees no file outside apt's
// cache, and does not run after --download-only.
func (c *Check) bypassesHook(file File) bool {
	isInCache := filepath.Base(filepath.Dir(file.Acquire.LookupValue("Filename"))) == "partial"
	return !file.isIndex() && (!isInCache || c.configuration.IsDownloadOnly())
}

// requestPeerIsolation reports whether the peer answers that it may have missed a withdrawal.
func (c *Check) requestPeerIsolation() bool {
	saved := c.readOverrides()
	if saved.SwarmName == "" {
		return false // No query could follow.
	}
	timeout := c.configuration.PeerTimeout() / hookPeerTimeoutDivisor
	overrides, err := fetchConfirmedOverrides(c.configuration.Settings().GatewayAddress, saved, timeout)
	return err == nil && !overrides.IsCurrent
}

// queryServers returns the withdrawals according to the origin and the mirror of file.
func (c *Check) queryServers(file File, isPeerCutOff bool) map[string]string {
	// The mirror may count an idle connection against a limit for each client.
	defer c.mirrorMethods.InterruptProcesses()
	segments := strings.Split(file.Acquire.LookupValue("URI"), "/")
	mirrorURL := strings.Join(segments[:max(0, len(segments)-1-strings.Count(file.Path, "/"))], "/")
	query := newWithdrawalQuery(c.firstMessage, c.readOverrides(), []string{mirrorURL})
	query.credentialStocks = map[string]*child.Pool{mirrorURL: c.mirrorMethods}
	query.credentialStocks[query.overrides.OriginURL] = c.originMethods
	return query.fetchWithdrawals(context.Background(), isPeerCutOff)
}

// hashFile returns the hexadecimal SHA-256 hash of the file at path, or "" if it is unreadable.
func hashFile(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	hasher := sha256.New()
	if _, err := io.Copy(hasher, file); err != nil {
		return ""
	}
	return hex.EncodeToString(hasher.Sum(nil))
}
