package export

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pkgswarm/internal/format/index"
)

// The files that describe a tree. One of version 0.2 or earlier has only markerPath and index.StatePath.
const (
	// markerPath identifies an exported tree or a copy of one, and names its generation.
	markerPath   = index.MetadataDirectory + "/export"
	markerFormat = "pkgswarm export 1 generation %d\n"
	// identityPath holds the result of readIdentity for the tree's root, which no copy of the tree has.
	identityPath = markerPath + "-identity"
	// swarmIDPath holds the ID of the tree's swarm.
	swarmIDPath = markerPath + "-swarm"
	// headStatePath holds [Generation.State] if index.StatePath holds [Generation.RosterState].
	headStatePath = markerPath + "-head"
	// obsoleteRetiredPath is a file of an earlier release, which the first update deletes.
	obsoleteRetiredPath = markerPath + "-retired"
)

// listMetadata returns the files that describe generation, in the order of their writes.
func listMetadata(generation Generation, identity []byte) []expectedFile {
	files := []expectedFile{
		newWrittenFile(identityPath, identity),
		newWrittenFile(swarmIDPath, []byte(generation.SwarmID.String())),
		newWrittenFile(markerPath, fmt.Appendf(nil, markerFormat, generation.Catalog.Generation())),
	}
	shownState := generation.State
	if generation.RosterState != nil {
		files = append(files, newWrittenFile(headStatePath, generation.State.Encode()))
		shownState = generation.RosterState
	}
	return append(files, newWrittenFile(index.WithdrawnPath, shownState.Roster.EncodeWithdrawn()),
		newWrittenFile(index.StatePath, shownState.Encode()))
}

// isMetadata reports whether relativePath is an object or a file of listMetadata.
func isMetadata(relativePath string) bool {
	relativePath = strings.ReplaceAll(relativePath, renewalSuffix, "")
	_, isObject := parseObjectPath(relativePath)
	return isObject || slices.Contains([]string{
		index.StatePath, index.WithdrawnPath, markerPath, identityPath, swarmIDPath, headStatePath, obsoleteRetiredPath,
	}, relativePath)
}

func parseObjectPath(relativePath string) (contentHash index.Hash, isObject bool) {
	isObject = strings.HasPrefix(relativePath, index.MetadataDirectory) &&
		contentHash.UnmarshalText([]byte(path.Base(relativePath))) == nil
	return contentHash, isObject && relativePath == index.FormatObjectPath(contentHash)
}

// IsPresent reports whether the directory holds an exported tree.
func (e *Exporter) IsPresent() bool {
	_, err := os.Stat(filepath.Join(e.directory, markerPath))
	return err == nil
}

// IsDeleted reports whether the exported tree has lost its marker, a directory of its root, or every file of its root.
// The store's deletions remove single files, but no directory.
func (e *Exporter) IsDeleted() bool {
	entries := e.rootEntries.Load()
	if isPresent := e.IsPresent(); !isPresent || entries == nil {
		return !isPresent
	}
	var lacksDirectory, lacksFile, hasFile bool
	for _, entry := range *entries {
		if entry.IsDir() || !hasFile {
			_, err := os.Lstat(filepath.Join(e.directory, entry.Name()))
			isMissing := errors.Is(err, fs.ErrNotExist)
			lacksDirectory, lacksFile = lacksDirectory || entry.IsDir() && isMissing, lacksFile || isMissing
			hasFile = hasFile || !entry.IsDir() && !isMissing
		}
	}
	return (lacksDirectory || lacksFile && !hasFile) && entries == e.rootEntries.Load()
}

// readMarker returns the generation in the marker of the exported tree, or zero.
func (e *Exporter) readMarker() uint64 { return readTreeGeneration(e.directory) }

// readTreeGeneration returns the generation in the marker of the tree at directory, or zero.
func readTreeGeneration(directory string) (generation uint64) {
	marker, _ := os.ReadFile(filepath.Join(directory, markerPath))
	_, _ = fmt.Sscanf(string(marker), markerFormat, &generation)
	return generation
}

// ReadMarkedGeneration returns the generation in the exported tree's marker, or zero if the tree is known to
// belong to another swarm. knownState is a state of swarm, or nil.
func (e *Exporter) ReadMarkedGeneration(swarm *index.Swarm, knownState *index.SignedState) uint64 {
	recorded, err := os.ReadFile(filepath.Join(e.directory, swarmIDPath))
	isForeign := string(recorded) != swarm.ID().String()
	if err != nil {
		encodedState, _ := e.ReadState()
		isForeign = swarm.IsForeignState(encodedState, knownState)
	}
	if isForeign {
		return 0
	}
	return e.readMarker()
}

// ReadUnidentifiedGeneration returns the generation in the marker of an exported tree that names no swarm, or zero.
func (e *Exporter) ReadUnidentifiedGeneration() uint64 {
	if _, err := os.ReadFile(filepath.Join(e.directory, swarmIDPath)); err == nil {
		return 0
	}
	return e.readMarker()
}

// ReadState returns the encoded signed state that the export shows to peers.
func (e *Exporter) ReadState() ([]byte, error) {
	return os.ReadFile(filepath.Join(e.directory, index.StatePath))
}

// ReadHeadState returns the state of swarm that has the exported head, or nil.
func (e *Exporter) ReadHeadState(swarm *index.Swarm) *index.SignedState {
	for _, statePath := range []string{index.StatePath, headStatePath} {
		encoded, _ := os.ReadFile(filepath.Join(e.directory, statePath))
		if state, _ := swarm.VerifyState(encoded); state == nil || state.Head != nil {
			return state
		}
	}
	return nil
}

// MarkerPath is the file that every exported tree and every copy of one has.
const MarkerPath = markerPath
