package aptmethod

import (
	"context"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/plain"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

// queryIndexes returns what the peer says about each index of release, its version of d, that apt would request.
// The keys are the names of the uncompressed lists. It omits skippedNames.
func (m *method) queryIndexes(
	d *download, release *debian.Release, skippedNames []string,
) map[string]aptprotocol.Availability {
	// The present lists stand for the sources that the sandbox user cannot read.
	selectedNames := slices.Concat(m.listSelectedLists(), m.listPresentIndexes(d))
	formsByName := map[string][]debian.File{}
	for _, file := range slices.Backward(release.Files) {
		name := d.listPrefix() + aptconfig.FormatListName(debian.TrimCompression(file.Path))
		if slices.Contains(selectedNames, name) && !slices.Contains(skippedNames, name) && !plain.IsListPath(name) {
			formsByName[name] = append(formsByName[name], file)
		}
	}
	results := map[string]aptprotocol.Availability{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for name, forms := range formsByName {
		queries.Go(func() {
			availability := m.queryIndex(d, forms)
			mutex.Lock()
			defer mutex.Unlock()
			results[name] = availability
		})
	}
	queries.Wait()
	return results
}

// listPrefix returns the start of the name of each list in the suite of the release file d.
func (d *download) listPrefix() string {
	return aptconfig.CutReleaseName(filepath.Base(d.outputPath()))
}

// listPresentIndexes returns the uncompressed name of each list in the suite of the release file d.
func (m *method) listPresentIndexes(d *download) (names []string) {
	for _, listPath := range m.lists.ListIndexes(d.outputPath()) {
		names = append(names, debian.TrimCompression(filepath.Base(listPath)))
	}
	return names
}

func isAvailable(availability aptprotocol.Availability) bool {
	return availability == aptprotocol.AvailabilityListed || availability == aptprotocol.AvailabilityStored
}

func areAvailable(indexes map[string]aptprotocol.Availability) bool {
	for _, availability := range indexes {
		if !isAvailable(availability) {
			return false
		}
	}
	return true
}

// queryIndex returns the availability of the first of forms, the compressions of one index, that is not absent.
func (m *method) queryIndex(d *download, forms []debian.File) aptprotocol.Availability {
	// apt requests no empty index. The peer finds a file only by its SHA-256 hash.
	needsNoQuery := func(form debian.File) bool { return form.Size == 0 || form.SHA256 == index.Hash{} }
	if slices.ContainsFunc(forms, needsNoQuery) {
		return aptprotocol.AvailabilityListed
	}
	for _, form := range forms {
		request := d.Request
		request.Path, request.SHA256 = path.Join(path.Dir(d.Path), form.Path), form.SHA256.String()
		availability := m.queryAvailability(context.Background(), request)
		if availability != aptprotocol.AvailabilityAbsent {
			return availability
		}
	}
	return aptprotocol.AvailabilityAbsent
}

func (m *method) queryAvailability(ctx context.Context, request aptprotocol.Request) aptprotocol.Availability {
	ctx, cancel := context.WithTimeout(ctx, m.configuration.PeerTimeout())
	defer cancel()
	return m.gateway.endpoint.QueryAvailability(ctx, request)
}

// skipAbsentIndex returns the message for apt in place of message, which is about d. apt fails a whole suite for one
// missing index. If the generation lacks that index, and the mirror has another version, apt gets an empty list.
func (m *method) skipAbsentIndex(d *download, message child.Message) child.Message {
	name := filepath.Base(d.outputPath())
	if _, isAbsent := m.absentIndexes.Load(debian.TrimCompression(name)); !isAbsent || !d.hasExpectedHash() ||
		!message.IsResult() || message.HasStatus(child.StatusRedirect) {
		return message
	}
	switch result := d.classifyResult(message); {
	case result != eventMissing && result != eventForbidden && result != eventMismatch:
		return message
	case name != debian.TrimCompression(name) || d.position == positionBeforeAlternate:
		// After this failure, unlike after a wrong hash, apt continues until it requests the uncompressed form.
		d.removeOutput()
		return newFailure(d.uri(), "404  Not Found").WithHeader("FailReason", "HttpError404")
	default:
		m.toApt.WriteMessage(child.NewMessage(child.StatusWarning, d.aptURI).WithHeader("Message",
			"skipped, because neither the pkgswarm peer nor the mirror has this version of the index"))
		return m.maskListFailure(d, newFailure(d.uri(), ""))
	}
}
