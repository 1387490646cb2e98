package catalog

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"pkgswarm/internal/format/index"
)

func TestBuildRefusesInvalidRequests(t *testing.T) {
	origin, _, _ := createLaggingPeer(t, 1)
	expected := listEntries(t, origin.Reader)
	for expectedMessage, modifyRequest := range map[string]func(*BuildRequest){
		"is not above":          func(r *BuildRequest) { r.Generation-- },
		"below the current":     func(r *BuildRequest) { r.NextPieceNumber = 1 },
		"is not below the next": func(r *BuildRequest) { r.Entries[0].Key++ },
		"changed twice":         func(r *BuildRequest) { r.RemovedPaths = []string{r.Entries[0].Path} },
		`"../x" must be clean`:  func(r *BuildRequest) { r.Entries[0].Path = "../x" },
		"is invalid for size":   func(r *BuildRequest) { r.Entries[0].Key = 0 },
		"is unavailable": func(r *BuildRequest) {
			r.Put = func(index.Blob, []byte, *io.SectionReader) error { return errUnavailable }
		},
		"section count": func(r *BuildRequest) {
			for sectionIndex := range index.MaxSectionCount {
				r.Entries = append(r.Entries, index.Entry{
					Path: fmt.Sprint(sectionIndex), Section: fmt.Sprint(sectionIndex),
				})
			}
		},
	} {
		request := origin.createRequest(origin.createEntries("", 1))
		modifyRequest(&request)
		if _, err := origin.Build(t.Context(), request); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Fatalf("expected error with %q, actual %v", expectedMessage, err)
		}
		requireEntries(t, origin.Reader, expected)
	}
}

func TestRecoveredOriginContinuesChainWithoutOldObjects(t *testing.T) {
	origin, peer, parent := createLaggingPeer(t, 3)
	origin.updatePeer(peer, nil)
	recovered := newPublisher(t, createCatalog(t))
	origin.updatePeer(recovered.Catalog, nil)
	recovered.nextPieceNumber = parent.NextPieceNumber
	head := recovered.publishChanges(recovered.createEntries("", 1))
	if head.Parent != parent.Hash() || head.Sections[1] != parent.Sections[1] {
		t.Errorf("expected parent %s and an unchanged section amd64, actual %+v", parent.Hash(), head)
	}
	if cost := recovered.updatePeer(peer, nil); cost != head.Sections[0].Delta.Size {
		t.Errorf("expected %d fetched bytes, actual %d", head.Sections[0].Delta.Size, cost)
	}
	requireEntries(t, peer.Reader, listEntries(t, recovered.Reader))
}
