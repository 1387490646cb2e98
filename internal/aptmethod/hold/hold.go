// Package hold keeps apt's package lists on the held generation.
//
// It recognizes a later version of a held suite by the content of its release file, whatever its URL. The method
// makes apt keep its lists instead. The hooks cover the transports that the method does not see.
package hold

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/foreignfile"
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
	// Only an index without an expected hash selects a generation.
	if !h.IsActive() && !isPeerOnHold || !acquire.IsIndexRequest() || acquire.HasExpectedHash() {
		return nil
	}
	if !h.isInArchive(acquire) && !h.isInLaterSuite(uri) {
		// A redirect can change the name in uri, but not that in outputPath.
		if contentPath == "" || !aptconfig.IsReleaseList(outputPath) || !h.isLaterRelease(contentPath, outputPath) {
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
	if acquire.LookupValue("Last-Modified") == "" || h.precedesPeer(acquire) {
		return []child.Message{child.NewMessage(child.StatusFailure, uri).WithHeader("Message", text)}
	}
	return []child.Message{
		child.NewMessage(child.StatusWarning, uri).WithHeader("Message", text),
		child.NewMessage(child.StatusDone, uri).WithHeader("Filename", outputPath).WithHeader("IMS-Hit", "true"),
	}
}

// precedesPeer reports whether acquire is for a local entry of the archive's mirror list, and a failure would lead apt
// to an entry for which the method asks the peer.
func (h Hold) precedesPeer(acquire child.Message) bool {
	usesHTTP := func(uri string) bool { return strings.HasPrefix(uri, "http:") || strings.HasPrefix(uri, "https:") }
	repositoryURI := acquire.LookupValue("Target-Repo-URI")
	return !usesHTTP(acquire.LookupValue("URI")) && h.archiveURLs.ContainsSource(repositoryURI) &&
		slices.ContainsFunc(aptconfig.ListLocations(repositoryURI)[1:], usesHTTP)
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
// and not dated before it. A file that cannot be identified counts as later, because apt may accept it.
func (h Hold) isLaterRelease(releasePath, outputPath string) bool {
	file, err := foreignfile.OpenResult(releasePath, outputPath)
	if err != nil {
		return !errors.Is(err, os.ErrNotExist) // After "not modified", there is no new file.
	}
	defer file.Close()
	release, err := debian.ReadReleaseIdentity(file)
	return err != nil || isLaterThanHeld(release, h.overrides.HeldReleases)
}

// isLaterThanHeld matches release by its Suite and its Codename, or else by its Suite, or else by its Codename.
func isLaterThanHeld(release debian.ReleaseIdentity, heldReleases []debian.ReleaseIdentity) bool {
	var exactDates, suiteDates, codenameDates []time.Time
	for _, held := range heldReleases {
		switch {
		case held.TextHash == release.TextHash:
			return false
		case !held.MayShareArchive(release):
		case held.IsSameSuite(release):
			exactDates = append(exactDates, held.Date)
		case held.Suite == release.Suite && held.Suite != "":
			suiteDates = append(suiteDates, held.Date)
		case held.Codename == release.Codename && held.Codename != "" && (!isPocket(held) || !isPocket(release)):
			codenameDates = append(codenameDates, held.Date)
		}
	}
	var heldDate time.Time
	switch {
	case len(exactDates) > 0:
		// Repositories in subdirectories of the archive can share one identity, so the latest Date decides.
		heldDate = slices.MaxFunc(exactDates, time.Time.Compare)
	case len(suiteDates) > 0:
		// Any of them may have got the new Codename.
		heldDate = slices.MinFunc(suiteDates, time.Time.Compare)
	case len(codenameDates) > 0:
		// Any of them may have got the new Suite.
		heldDate = slices.MinFunc(codenameDates, time.Time.Compare)
	default:
		return false
	}
	return release.Date.IsZero() || !release.Date.Before(heldDate)
}

// isPocket reports whether the Suite of release derives from its Codename, as "noble" and "noble-security" do.
// One such suite never becomes another, as "stable" becomes "oldstable".
func isPocket(release debian.ReleaseIdentity) bool {
	return strings.HasPrefix(release.Suite+"-", release.Codename+"-")
}
