package catalog

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

// TestDamagedFileGivesNoWrongEntryAndIsRebuilt damages each page of a database in turn.
func TestDamagedFileGivesNoWrongEntryAndIsRebuilt(t *testing.T) {
	origin, original := newPublisher(t, createCatalog(t)), createCatalog(t)
	head := origin.publishChanges(origin.createEntries("", 150))
	origin.updatePeer(original, nil)
	expected := listEntries(t, original.Reader)
	content, err := os.ReadFile(original.path)
	testcheck.RequireNoError(t, err)
	pageSize := os.Getpagesize()
	content = content[:(len(bytes.TrimRight(content, "\x00"))/pageSize+1)*pageSize]
	random := rand.NewChaCha8([32]byte{})
	for name, damagePage := range map[string]func(content []byte, offset int) []byte{
		"truncated": func(content []byte, offset int) []byte { return content[:offset] },
		"zeroed": func(content []byte, offset int) []byte {
			clear(content[offset : offset+pageSize])
			return content
		},
		"random": func(content []byte, offset int) []byte {
			_, _ = random.Read(content[offset : offset+pageSize])
			return content
		},
		"bit flip": func(content []byte, offset int) []byte {
			content[offset+pageSize/2] ^= 1
			return content
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "catalog.db")
			for offset := 0; offset < len(content); offset += pageSize {
				testcheck.RequireNoError(t, os.WriteFile(path, damagePage(bytes.Clone(content), offset), 0o600))
				peer := openCatalog(t, path)
				for entry, err := range peer.Entries("") {
					if err != nil {
						testcheck.RequireError(t, err, ErrCorrupt)
					} else if !slices.ContainsFunc(expected, entry.Equal) {
						t.Fatalf("offset %d: unexpected entry %+v", offset, entry)
					}
				}
				if peer.NeedsCatchUp(head, nil) {
					origin.updatePeer(peer, nil)
				}
				requireEntries(t, peer.Reader, expected)
				testcheck.RequireNoError(t, peer.Close())
			}
		})
	}
}

func TestSecondOpenFailsAndKeepsFile(t *testing.T) {
	origin, peer, _ := createLaggingPeer(t, 0)
	if _, err := Open(peer.path); err == nil {
		t.Fatal("expected an error for a locked file")
	}
	requireEntries(t, reopenCatalog(t, peer).Reader, listEntries(t, origin.Reader))
}
