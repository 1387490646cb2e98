// Package withdrawal finds out whether the publisher has withdrawn a file, for apt's method and its hook.
package withdrawal

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"path/filepath"
	"strings"
	"sync"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/aptprotocol"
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
	// IsDenied is set if the origin or a replica has answered 404, as it does for a withdrawn file.
	IsDenied bool
}

func (f File) isIndex() bool { return f.Acquire.IsIndexRequest() }

// locateMirror returns the URL of the archive's root on the file's server, or "" for a file of another repository.
func (f File) locateMirror() string {
	if f.Path == "" {
		return ""
	}
	segments := strings.Split(f.Acquire.LookupValue("URI"), "/")
	return strings.Join(segments[:max(0, len(segments)-1-strings.Count(f.Path, "/"))], "/")
}

// Check is the withdrawal check of one method process. It is safe for concurrent use.
type Check struct {
	configuration aptconfig.Configuration
	query         *query
	// readSaved shows the withdrawals that the peer saves while apt runs.
	readSaved func() aptprotocol.Overrides

	// queryOnce sets newest.
	queryOnce sync.Once
	newest    aptprotocol.Withdrawals
}

// NewCheck returns the check for the apt that has sent firstMessage. The process must still be able to open auth.conf.
func NewCheck(firstMessage child.Message) *Check {
	configuration := firstMessage.ParseConfiguration()
	check := &Check{
		configuration: configuration, query: newQuery(firstMessage),
		readSaved: aptprotocol.NewOverridesReader(configuration.Settings().StateDirectory),
	}
	if !configuration.IsUpdateCommand() {
		check.query.loadCredentials(context.Background())
	}
	return check
}

// Close ends the check's processes.
func (c *Check) Close() { c.query.interruptMethods() }

// Start begins the query that [Check.FindWithdrawal] would wait for, so that it overlaps the download.
func (c *Check) Start(file File) {
	if c.needsQuery(file) {
		go c.waitForQuery(file)
	}
}

// FindWithdrawal reports whether file is withdrawn, and the publisher's reason. It can block for the peer timeout.
func (c *Check) FindWithdrawal(file File) (reason string, isWithdrawn bool) {
	saved, initial := c.readSaved().Withdrawals, c.query.saved.Withdrawals
	if file.isIndex() {
		reason, isWithdrawn = saved[file.SHA256]
		return reason, isWithdrawn
	}
	var newest aptprotocol.Withdrawals
	if c.needsQuery(file) {
		newest = c.waitForQuery(file)
	}
	contentHash := file.SHA256
	if contentHash == "" && file.ContentPath != "" && len(saved)+len(initial)+len(newest) > 0 {
		contentHash = file.hashContent()
	}
	if _, wasWithdrawn := initial[contentHash]; wasWithdrawn {
		newest = c.waitForQuery(file) // The publisher may have undone it.
	} else if reason, isWithdrawn = saved[contentHash]; isWithdrawn {
		return reason, true
	}
	reason, isWithdrawn = newest[contentHash]
	return reason, isWithdrawn
}

func (c *Check) waitForQuery(file File) aptprotocol.Withdrawals {
	c.queryOnce.Do(func() { c.newest = c.query.fetchWithdrawals(context.Background(), file.locateMirror()) })
	return c.newest
}

// needsQuery is false only for an index, and if the hook is certain to make the one query of this run of apt.
// Two queries would double the delay of an isolated machine.
func (c *Check) needsQuery(file File) bool {
	isInCache := filepath.Dir(file.Acquire.LookupValue("Filename")) ==
		filepath.Join(c.configuration.ArchivesDirectory(), "partial")
	return !file.isIndex() && (file.IsDenied || !isInCache || !c.configuration.RunsInstallHook())
}

// hashContent returns the hexadecimal SHA-256 hash of the file at ContentPath, or "" if it is unreadable.
func (f File) hashContent() string {
	file, err := foreignfile.OpenResult(f.ContentPath, f.Acquire.LookupValue("Filename"))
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
