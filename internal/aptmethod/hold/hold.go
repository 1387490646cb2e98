// Package hold keeps apt's package lists on the held generation.
//
// It recognizes a later version of a held suite by the content of its release file, whatever its URL. The method
// makes apt keep its lists instead. The hooks cover the transports that the method does not see.
package hold

import (
	"context"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
)

// Hold is the saved hold, which may be inactive. It is safe for concurrent use.
type Hold struct {
	overrides aptprotocol.Overrides
	// archiveURLs has the roster's servers too.
	archiveURLs aptconfig.ArchiveURLs
	// laterSuiteURIs has a key for the directory of each release file that was refused for its content.
	laterSuiteURIs *sync.Map
	// isOtherList, which may be nil, selects the lists of other archives. Their suites may have the same identities.
	isOtherList func(listName string) bool
}

// Read returns the hold of the archive that configuration selects. It should precede [child.DropPrivileges].
func Read(configuration aptconfig.Configuration) Hold {
	overrides := aptprotocol.LoadOverrides(configuration)
	archiveURLs := slices.Concat(configuration.Settings().ArchiveURLs, overrides.ListServerURLs(), overrides.MirrorURLs)
	isOtherList := configuration.MatchOtherLists(context.Background(), aptprotocol.ReadMirrorList)
	return Hold{overrides, archiveURLs, new(sync.Map), isOtherList}
}

// IsActive reports whether the peer is on hold, or may be because the record is unreadable.
func (h Hold) IsActive() bool { return h.overrides.IsOnHold || h.overrides.IsHoldUnknown }

// FindRefusal returns the messages that answer acquire instead of a server's file, or nil if the hold permits it.
// contentPath is the downloaded file, or "" before the request. isPeerOnHold is what a running peer has reported.
// After a refusal apt keeps its version of the file. If it has none, the download fails.
func (h Hold) FindRefusal(acquire child.Message, contentPath string, isPeerOnHold bool) []child.Message {
	uri, outputPath := acquire.LookupValue("URI"), acquire.LookupValue("Filename")
	isIndex := acquire.LookupValue("Index-File") == "true" || path.Base(uri) == "Release.gpg"
	hasExpectedHash := acquire.LookupValue("Expected-SHA256")+acquire.LookupValue("Expected-SHA512") != ""
	// Only an index without an expected hash selects a generation.
	if !h.IsActive() && !isPeerOnHold || !isIndex || hasExpectedHash {
		return nil
	}
	if !h.isInArchive(acquire) && !h.isInLaterSuite(uri) {
		if contentPath == "" || !h.isLaterRelease(contentPath) {
			return nil
		}
		h.laterSuiteURIs.Store(strings.TrimSuffix(uri, path.Base(uri)), nil)
	}
	if contentPath != "" {
		os.Remove(outputPath) // contentPath differs for a file: source, whose file must stay.
	}
	text := "not updated, because the pkgswarm peer is on hold and does not deliver this file"
	if h.overrides.IsHoldUnknown && !isPeerOnHold {
		text = "not updated, because " + aptconfig.OverridesName + " is unreadable and the pkgswarm peer may be on " +
			"hold; restart the peer, or run 'pkgswarm doctor'"
	}
	if acquire.LookupValue("Last-Modified") == "" {
		return []child.Message{child.NewMessage(child.StatusFailure, uri).WithHeader("Message", text)}
	}
	return []child.Message{
		child.NewMessage(child.StatusWarning, uri).WithHeader("Message", text),
		child.NewMessage(child.StatusDone, uri).WithHeader("Filename", outputPath).WithHeader("IMS-Hit", "true"),
	}
}

// isInArchive reports whether acquire names the archive itself. That covers what has no recorded identity:
// a suite that is later than the hold, and one whose release file the peer has not read.
func (h Hold) isInArchive(acquire child.Message) bool {
	repositoryURI := acquire.LookupValue("Target-Repo-URI")
	// A mirror list may name another repository in a subdirectory.
	archivePath, _ := h.archiveURLs.FindPath(repositoryURI, acquire.LookupValue("URI"))
	return h.archiveURLs.ContainsSource(repositoryURI) || strings.HasPrefix(archivePath, "dists/")
}

// isInLaterSuite reports whether uri names an index of a suite whose release file was refused. With trusted=yes,
// apt continues without that file. A release file below the suite's directory belongs to another repository.
func (h Hold) isInLaterSuite(uri string) bool {
	if slices.Contains([]string{"InRelease", "Release", "Release.gpg"}, path.Base(uri)) {
		return false
	}
	for suiteURI := range h.laterSuiteURIs.Range {
		if strings.HasPrefix(uri, suiteURI.(string)) {
			return true
		}
	}
	return false
}

// isLaterRelease reports whether the file at releasePath is a version of a held suite that is not the held one,
// and not dated before it. It accepts what it cannot parse, which apt rejects.
func (h Hold) isLaterRelease(releasePath string) bool {
	file, err := os.Open(releasePath)
	if err != nil {
		return false
	}
	defer file.Close()
	release, err := debian.ReadReleaseIdentity(file)
	return err == nil && isLaterThanHeld(release, h.overrides.HeldReleases)
}

func isLaterThanHeld(release debian.ReleaseIdentity, heldReleases []debian.ReleaseIdentity) bool {
	var isHeldSuite bool
	// Repositories in subdirectories of the archive can share one identity, so the latest Date decides.
	var heldDate time.Time
	for _, held := range heldReleases {
		if held.TextHash == release.TextHash {
			return false
		}
		if held.IsSameSuite(release) {
			isHeldSuite = true
			if held.Date.After(heldDate) {
				heldDate = held.Date
			}
		}
	}
	return isHeldSuite && (release.Date.IsZero() || !release.Date.Before(heldDate))
}
